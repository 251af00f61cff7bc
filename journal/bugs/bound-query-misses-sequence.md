# A bound query missed later changes of a sequence

**Found by.** An independent tester (a model).

**How it showed.** A bound `lastval()` got `55000` after a later `CREATE SEQUENCE` and `nextval`. A bound read of `last_value` missed a later `setval`.

**Cause.** [A bound query sees no later write](bound-query-with-effects.md), and a sequence's definition is such a write. Only `nextval`, `currval` and `setval` were exempt.

**Fix.** `lastval`, a scan of a sequence and `pg_sequence_last_value` also use the present definition.

**Cost.** One catalog read, in a query that has later writes hidden.

**Test.** `PortalTest.boundLastvalUsesALaterSequence` and `boundReadOfASequenceFollowsALaterSetval`.
