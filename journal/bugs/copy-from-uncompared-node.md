# A backup and a joiner copied from a node whose rows `verify` doubted

**Found by** two independent testers (models).

**How it showed.** A node that `verify` had left uncompared refused all reads, but `backup` copied from it, and so did a replica that shared the
most files with it. The restored cluster and the replica then returned its wrong row, with no alert that lasted.

**Cause.** The doubt is a node ID, so a copy does not inherit it. Digests cover the applied mutations and not the stored rows, so they matched.

**Fix.** Such a node opens no snapshot and reports no usable copy, so both kinds of client take another source. One rule at the source replaces a
check in each client, and also binds the previous release's.

**Not covered.** A node that had yet to apply or poll its mark. [A later fix](backup-from-lagging-uncompared-node.md) closes that.

**Tests.** `VerifySimulationTest.uncomparedNodeRefusesItsOlderSnapshotsAndOffersNoCopy`, `uncomparedNodeReportsNoTrustedCopyOfItsShards`.
