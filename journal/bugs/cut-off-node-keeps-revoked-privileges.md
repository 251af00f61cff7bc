# A node that was cut off kept revoked privileges

**Found by** an independent tester (a model).

**How it showed.** In an open transaction on a node that was cut off, a dropped role still read, and an `INSERT` that was sent 20 s after the
acknowledged `REVOKE` committed when the partition ended. A pause of 3 s had the same effect.

**Cause.** Open transactions were checked against the node's applied state, however old that was.

**Fix.** Such a statement [needs a recent read index](../privileges.md#a-node-that-does-not-hear-of-a-revocation). It waits on a node without a
majority.

**Test.** `RevocationTest.openTransactionLearnsOfARevocationThatItsNodeHasNotApplied`.
