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

**Failed attempt.** Without any timeout, a healthy third node stayed unready while the second had a full disk, as an independent tester (a model) showed: an only voter grows only by two.
A candidate therefore waits at most 60 s.

**Cost.** A replica that starts while one of three voters is down is ready only after the replacement, about 15 s after the failure. It is unready for 60 s if no candidate can be promoted.
It answers SQL meanwhile. A voter is listed as down only after 5 s, so a node that begins to serve sooner does not wait.

**Test.** `PromotionMonitorTest`.
