# An update or deletion in a partition stopped its subscription

**Found by** an independent tester (a model). No release had it.

**How it showed.** The root had the replica identity `(id, region)`, its partition and the target the key `(id)`. An update of `region`
stopped the subscription with "the row does not exist", and a deletion with "no value of the replica identity's column".

**Cause.** The stream describes the root's identity, but sends the partition's key. [A lookup compared every column of the
identity](resumed-copy-skipped-conflicting-row.md), which here was the new `region` or a null.

**Fix.** Each new stream asks the source's catalog for the roots whose identity has a column that a partition's lacks. Their rows are found by
the target's key alone. Comparing only if the change has an old key would need no query, but would let an update of any table overwrite
another row with the same target key.

**Not covered.** The catalog is newer than the stream. If the partition's identity has been widened since the change, the error remains.

**Test.** `SubscriptionStreamTest.appliesTheChangeOfAPartitionWithANarrowerIdentity`. `partitionWithTheIdentityOfItsRootChangesNoOtherRow`
shows that other tables keep the comparison.
