# A change of a partition hit a target row that agreed only in the target's key

**Found by** a developer (a model), by reading [the earlier fix](partition-change-stopped-subscription.md).

**How it showed.** The root had the identity `(id, region, zone)`, a partition `(id, region)`, and the target the key `(id)`. The deletion of
`(1, 1)` deleted the target's `(1, 9)` without an error.

**Cause.** If a partition's identity was narrower than its root's, a lookup compared only the target's key.

**Fix.** The stream's catalog query returns the partitions' identities. The row must agree in every value of an old key, which has only the
columns of its partition. An update without an old key has kept its partition's identity, so the row must agree in one of the identities.

**Not covered.** Partitions with different identities, and an update without an old key. The stream does not name the partition, so a row that
agrees in only another partition's identity looks like a valid update there. Requiring all identities would stop at those valid updates.

**Test.** `SubscriptionStreamTest.narrowerIdentityOfAPartitionIsComparedBeyondTheTargetKey`.
`updateChangesNoRowThatHasOnlyTheIdentityOfAnotherPartition` is expected to fail.
