# With commits slower than 3 s, no failover or restart completed

Found by an independent tester (a model).

**Symptom.** Each fsync took 3.5 s. After the sequencer was killed, its successor's log grew, but no node opened a session. A
restarted only voter committed one start record after another.

**Cause.** Opening a session and each control command wait for a commit, with a timeout of 3 s. Each retry appended a new record,
and waited for that one.

**Fix.** A retry is the same request: it has the same session ID, or the command's ID. The sequencer answers it with the first
attempt's response, which it keeps for a minute. The timeouts are unchanged, so a dead sequencer is noticed as early as before.

**Cost.** The peer messages changed.

**Test.** `OverloadTest.sessionOpensWhileEachCommitTakesLongerThanACall` and `nodeStartsOnceWhileEachCommitTakesLongerThanACall`.
