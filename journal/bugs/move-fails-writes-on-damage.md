# A move between families failed writes at a damaged block

**Problem.** A review found that `RelationMover` reads old rows inside a shard's write. A damaged block in those rows failed the write, which closes the shard.
A reopening verifies the files unless a compaction has failed, so a node without an intact peer stayed down, although a damaged block should fail only its reads.
`RangeDeletionFilter` had the same fault.

| Option | Result |
|---|---|
| Reopen without compaction, which also stops moves | The shard closes first, and then grows, for a read that nothing needs. |
| Continue the write without the read | Chosen. The move stays at the block and tries again at its next step; the range deletion is written. The scrub and reads report the damage. |

A memory error in the block cache still fails the write, because it must halt the node.

**Wrong guess.** The test failed with the fix too, at first: with its small sizes a compaction reached the block. That case has its own recovery.
