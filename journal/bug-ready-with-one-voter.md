# Three ready nodes did not tolerate the loss of one

**Found by** reading, and reproduced on real processes.

**How it showed.**

| Start | Result once `/readyz` answered 200 |
|---|---|
| A third node | The view had one voter, although P1 promises two disks from three nodes on |
| A replacement at another address, 5 s after one of three voters had died | The stop of the next node ended all commits |

**Cause.** `PromotionMonitor` did not wait beside an only voter, counted a voter that is down, and stopped waiting after 10 s. A replacement takes 15 s.

**Fix.** Only live voters count, and the third node waits too. The timeout existed for nodes that are never promoted, but `VoterEligibility` tells those from the view.
So a candidate waits until the voters tolerate a stop. A voter still waits at most 10 s, so a faulty candidate cannot make all nodes unready.

**Cost.** A replica that starts while one of three voters is down is ready only after the replacement, about 15 s after the failure. It stays unready if no candidate can be promoted.
It answers SQL meanwhile. A voter is listed as down only after 5 s, so a node that begins to serve sooner does not wait.

**Test.** `PromotionMonitorTest`.
