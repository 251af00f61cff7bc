# A load ignores protected ranges after eight waits

Found by reading, and shown in simulation.

**How it shows.** Nine sessions, each after three lost conflicts, read a part of a table in turn while a load's commit waits. The load commits into the ninth one's range, and that transaction gets `40001`, although its writers should wait.
The history is serializable, and the next attempt is protected again. Table locks, scans of a whole table, and reads of a listed key are always awaited.

**Cause.** The sequencer knows only the hashes and [the bounding range of the staged keys](staged-write-ignores-row-locks.md), so it cannot tell whether a protected range contains one. It limits the waits that may be needless.

**Rejected, and not built.** Without the limit, contended transactions on other rows of the table could keep a load's `COMMIT` from ending, which is worse than one more retry.
An exact answer needs a new exchange, in which the origin looks each protected range up in its stages.

**Test.** `StagedLockingTest.publicationWaitsForANinthSuccessiveProtectedRange`, an expected failure.

**Later.** [The locks of a retry](../retry-locks.md#one-rule-for-cycles) fixed what remained, and its expected failures are ordinary tests now.
