# Three old voters elected a leader beside a replica with later commits

**Found by** an independent tester (a model).

**How it showed.** Three voters restarted on old copies of their directories, beside a running replica. They elected a leader within 2 s, and
sold a seat again. The replica, which had the only copy of 20 sales, exited.

**Cause.** The gate polled replicas only for an only voter or an unconfirmed change of voters. A mark beyond the log stopped only one or two
voters. The comparison with a replica also used positions alone, so a long uncommitted suffix hid a commit of a later term.

**Fix.** A poll without a current voter in every majority includes the replicas, and each voter remembers the highest commit that it has
found. Answers carry the entry that a mark shows as forgotten. See [recovery-evidence.md](../recovery-evidence.md).

**Tests.** `RollbackEvidenceTest`, of whose 32 cases 10 lost a commit before;
`RecoveryGateTest.waitsWhenAReplicaHasCommittedInALaterTermAtAnEarlierPosition`; `models/rollback_evidence.pml`.
