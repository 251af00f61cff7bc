# `SKIP LOCKED` locked a sold seat as free

**Found by** an independent tester (a model).

**How it showed.** A cursor fetched one seat, another session sold the next, and 300,000 unrelated writes followed. The next fetch locked the
sold seat and returned it as free. Its `COMMIT` succeeded if it had written nothing.

**Cause.** The sequencer granted a candidate if its conflict window had no later write, also when the window no longer reached back to the
snapshot. The origin compared the row only with its own old snapshot.

**Fix.** The grant reports a position that includes the window's floor and the table's last publication. The origin moves there before it
compares. [The commit validates the row](../lock-validation.md) as well.

**Test.** `LockValidationTest.lockReturnsNoValueFromBeforeTheLastWrite`, with `isEvicted`.
