# `setval` from `nextval` moved a sequence back

Found by an independent tester (a model). `setval('s', nextval('s') + 99)`, which applications use to take a range, made the
sequence repeat values that another node had returned. So did `setval` with the result of an earlier statement's `nextval`.

**Cause.** `nextval` came from an old block of this node, far below the other node's.

**Fix.** In a statement that calls `setval`, the node first discards its blocks if another node has reserved later ones. The session
also remembers its last `nextval`, and how many values its node had then handed out. A `setval` beyond that value and the node's later ones is an advance,
and [continues after all reserved blocks](setval-in-block-repeats-values.md). A lower one moves back, as in PostgreSQL.

A tester found that a second `setval`, one after a rollback, and one after the session's own `ALTER SEQUENCE` still moved back. The session now carries its
`nextval` over to each counter that continues the sequence (`setvalAfterItsSessionReplacedTheCounterRepeatsNoValue`).

Another session's `ALTER SEQUENCE` ended that knowledge, because nothing stored told it from a `RESTART`. The key that retires the old counter now names its
successor, and `setval` follows those keys (`setvalAfterAnAlterOfAnotherSessionRepeatsNoValue`, `setvalMovesBackOverAChangeThatPassedItsValue`).

**Rejected.** Returning the real position from `setval`: PostgreSQL returns the argument. A `40001` when the skipped range overlaps another
node's block: `setval('s', max(id))` would fail on every retry.

**Cost.** Up to two more round trips in such a statement, and a gap. After an earlier statement's `nextval`, the skipped values can still be in another node's block, as
with PostgreSQL's `CACHE`, so they are not the caller's to use.

**Test.** `SequenceTest.setvalFromNextvalStaysAboveTheValuesOfOtherNodes`, `setvalFromAnEarlierNextvalRepeatsNoValueOfOtherNodes` and
`setvalMovesBackOverTheLaterValuesOfItsOwnNode`. The second replaces an expected failure that demanded another result than the argument from `setval`.
