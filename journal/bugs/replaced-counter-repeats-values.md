# `nextval` repeated a value after a concurrent `ALTER SEQUENCE`

Found by an independent tester (a model). A block that began before another session's `ALTER SEQUENCE` ran a writing
statement with `nextval`, and received a value that the other session had too.

**Cause.** The change gives the sequence a new counter, which continues after the old one. The block still saw the old
counter, and reserved more of it. Only statements without writes checked that the definition was current.

**Fix.** `ALTER SEQUENCE`, `setval` and `RESTART` write a key that retires the old counter, and each reservation reads it.
Blocks from before that commit precede the new counter, so they stay usable. The failed reservation makes the statement run
again on a newer snapshot, or fail with `40001`. Rejected: checking the catalog in each writing statement, which costs every
insert a round trip, and is skipped once writes are staged.

**Cost.** One small key for each such change.

**Test.** `SequenceTest.writerWithAnOlderSnapshotDoesNotContinueAReplacedCounter`.
