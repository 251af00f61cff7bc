# An uncompared node still read and committed in an open transaction

**Found by** an independent tester (a model).

**How it showed.** A node with a wrong row was paused during `verify`. New connections then got `57P03`, but a block that was already open read
a sold seat as free, and its second sale overwrote the first on every node.

**Cause.** The mark was checked only when a snapshot was created, and its commit invalidated only the relations of refused keys, of which there
were none.

**Fix.** A node that sees its mark refuses every key to its older snapshots. The commit of a new mark invalidates the catalog, which every
statement reads, so a transaction needs a later snapshot even if its node has not applied the mark yet.

**Tests.** `VerifySimulationTest.uncomparedNodeRefusesItsOlderSnapshotsAndOffersNoCopy`, `catalogReadThatPrecedesANewMarkDoesNotCommit`.
