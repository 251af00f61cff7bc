# `verify` made the only correct node copy wrong rows

The vote that this entry describes has been [replaced by the log](../verify-disputes.md), together with its tests.

Found by reading, as a limit of [the witnesses](verify-deletes-correct-voter.md), and reproduced on real nodes. Node 2 copied node 1, a row then changed in the memory of
node 1, and node 3 copied node 1. After `verify`, all three returned the wrong row.

**Cause.** A majority outvoted any node that was no witness, although the majority can consist of one fault and its copies.

**Fix.** Each copied shard has the file `ORIGIN`, with its source and snapshot. Without a majority of witnesses, a node is outvoted only if its source and one more matching node
already held the shard when it copied. It would have inherited any fault that those two share, so the fault is its own. `ShardAncestry` has the rule.
In the other cases nothing is deleted, no node becomes a witness, and all have the alert.

**Earlier attempts.** Renaming the outvoted shards kept the rows on disk, but no node served them. Origins had been rejected because they do not decide the case above:
the opposite change on node 2 leaves the same contents, digests and origins. That holds, so every rule that repairs the one case destroys the other. Origins do separate that
pair from the cases in which a repair is safe.

**Cost.** A wrong node is no longer repaired if it is no witness, two witnesses do not agree, and it is the earliest copy, its source is gone, or it has no origin, as after an upgrade
or `restore --replica`. It keeps serving until the operator acts on the alert. One `verify` after adding nodes avoids that. A copy writes one more small file for each shard,
and `verify.scan` has one more field. A disk image that rolls a source back can falsify the order, so the outvoted shards are still only renamed.

**Tests.** `VerifyReportTest.wrongWitnessAndItsCopyOutvoteNoCorrectCopy` and the three tests after it. `RepairSimulationTest.outvotedShardIsDeletedOnlyIfWitnessesOutvoteIt` needs the stored origins. `wrongEarliestCopyIsOutvoted` is the expected failure for the cost.
