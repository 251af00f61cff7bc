# `setval` from `nextval` in a block repeated values

Found by an independent tester (a model). One session ran `setval('s', nextval('s') + 99)` in a block. Another took 200 values
before that commit, and got 100 of them again afterwards.

**Cause.** `setval` takes effect at commit, and did not read the old counter. Nothing conflicted with the later reservations.

**Fix.** If its value is beyond the statement's own `nextval`, `setval` does what `ALTER SEQUENCE` does: it gives up the node's
unused numbers, and reads the counter, so that any later reservation makes the commit conflict. If others have already passed
the value since that `nextval`, the sequence continues after them. Rejected: a conflict in that case, which starves the
statement on a busy node; and a conflict for every `setval`, most of which mean to discard the old position.

**Cost.** Up to two more round trips in such a statement, and `40001` for its block on a busy sequence.

**Test.** `SequenceTest.setvalFromNextvalConflictsWithALaterValue` and `setvalContinuesAfterValuesReservedSinceItsNextval`.
