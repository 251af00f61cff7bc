# `verify` made the correct one of two voters copy wrong data

The vote that this entry describes has been [replaced by the log](../verify-disputes.md), together with its tests.

Found by an independent tester (a model). Two voters differed, and a replica had copied the wrong one. `verify` deleted the correct voter's shard, and all nodes then returned the wrong row.

**Cause.** Half of the voters sufficed, and a copy counted as much as its source.

**Fix.** More voters must match than differ. Each node also records whether it is a *witness*: it has copied no shard since it was empty, or since a `verify` confirmed it.
Only witnesses outvote a witness, and two or more that agree and outnumber the other witnesses decide alone. A node deletes its marker durably before it installs a copy.
The rename that deletes a wrong shard's files is now synced, so that a power loss cannot bring them back for reuse.

**Rejected.** A strict majority of voters alone: a voter with a replaced disk is a copy too. Witnesses alone: the first `verify` of a cluster that grew from one loaded node,
or was upgraded, would repair nothing.

**Cost.** If the only witness differs from its copies, nothing is repaired, and all nodes have the alert.

**Limit.** A node that is no witness could still be outvoted by voters that had copied one wrong node, until [a later fix](verify-outvoted-correct-copy.md).
Unless witnesses decide, the node renames its shards to `outvoted-*` instead of deleting them, which takes their space twice.

**Tests.** `VerifyReportTest`, and `RepairSimulationTest.nodeIsAWitnessFromAVerificationUntilItsNextCopy`.
