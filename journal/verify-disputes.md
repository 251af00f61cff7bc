# Deciding which copy is right

## Problem

`verify` compared one hash for each shard, and let a majority decide. Copies inherit a fault, so [witnesses](bugs/verify-deletes-correct-voter.md) and then [origins](bugs/verify-outvoted-correct-copy.md) restricted that vote.
The second entry shows that no rule can finish the job: a wrong earliest copy and a wrong majority have the same contents, digests and origins. In those cases `verify` only alerted, and the wrong node kept answering.

## Options

| Question | Options | Choice |
|---|---|---|
| Who is right | A vote. A checksum in each row, which costs [16% of every join](row-protection.md), and says nothing about a missing or stale row. The last write in the log | **The log.** It is hash-chained, and independent of every shard. Then the archive, and then the operator |
| How to repair | Copy the shard again: minutes without service for one row, from a source that may be wrong, and verdicts that must survive both nodes' crashes. Write the key again | **An ordinary commit.** It reaches nodes that are down or copying, and needs no state. Its conflict check keeps it from undoing a concurrent write |
| Where refusals live | A file on each node. A field of the membership. One key in the shards | **One key.** Restarts, joiners and backups need no code. Each new snapshot position costs one lookup, as for the stage directory |
| How to find keys | A stored Merkle tree, which blind writes cannot maintain. Splitting differing ranges | **Up to 256 parts for each level**, down to 1,024 entries, on one node for each distinct shard. Three keys among 600,000 cost two further scans of the shard. 3 million differing keys cost at most five, in pages of 65,536 |
| How to check an index | A lookup for each row. One sum of hashes | **4,096 sums**, so that a second scan looks up only the entries of the few that differ |

On two real nodes of a heavily loaded machine, a million wrong rows were located and repaired from the log in 105 s, in about 1,000 commits.

## Wrong guesses

- **"A log that starts at position 0 proves that an unwritten key is absent."** A cluster that is restored from a backup also starts at 0, with rows. A key that no log has written therefore goes to the operator.
- **"Equal nodes release a key."** The right node may have been removed, or have copied the shard again. Only a write releases one. The price is that a range, which does not say which of its keys differed, needs `--keep-node` even after an archive has repaired it.
- **"Refuse what has not been searched yet."** With a second page that is every other shard, and so the catalog. All keys are now located first, and merged into ranges at their longest common prefixes, which keeps them within their tables.
- **"A point write repairs any key."** A changed key usually belongs to another shard than the one that has it, where only a range deletion reaches it.
- **"Refusing new reads is enough."** An open transaction has an older snapshot, and may already have read the wrong row. The commit of a dispute therefore sends such transactions back for a refresh, and a node refuses older snapshots every key that it has seen disputed.
- **"The index check can take types and time zone rules from any later snapshot."** Beside 35 refreshes of the rules, 3 of 355 runs failed because `verify` had refused the entries of an intact index. Each such change also rewrites the table's definition, so the check compares that in both snapshots, and starts again if it differs.

## Costs

One faulty replica now makes the whole cluster refuse the old keys on which it differs, where two witnesses used to outvote it. That is the price of never trusting a majority; an archive removes it.
If a node fails between its scan and the search, its keys are unknown. Refusing the shard everywhere would turn one dead replica into an outage, so only that node refuses. If it was the right one, the others serve wrong rows, with the alert, until it returns.
The first version of that rule let a coordinator that was cut off for a moment stop all other nodes. The smaller side now refuses.

## Tests

`VerifySimulationTest` makes each proper subset of three nodes wrong. `VerifyTest` runs real nodes through the log, an archive and a choice. `DifferenceFinderTest` counts the reads.
The first test of a concurrent write, one write at each of 20 delays, still passed without the conflict check. It now writes throughout the repair, and reads past the refusal.
