# `setval` from `nextval` moved a sequence back

Found by an independent tester (a model). `setval('s', nextval('s') + 99)`, which applications use to take a range, made the
sequence repeat values that another node had returned.

**Cause.** `nextval` came from an old block of this node, far below the other node's.

**Fix.** In a statement that calls `setval`, the node first discards its blocks if another node has reserved later ones.

**Cost.** One more round trip in such a statement. As in PostgreSQL, the two calls are not atomic. A `nextval` in an earlier
statement can still be low, which the manual states.

**Test.** `SequenceTest.setvalFromNextvalStaysAboveTheValuesOfOtherNodes`.
