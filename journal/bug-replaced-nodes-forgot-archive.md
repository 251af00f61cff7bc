# Replacing the nodes dropped the unread log of a stopped archive

Found by an independent tester (a model). New nodes joined and the old ones were removed. The lag alert resolved, and the next `log archive` reported
a gap.

**Cause.** Only the archiver's own reports registered it, and a joiner's log begins at its join.

**Fix.** Each node asks a random voter each second for the archives that it knows, and adopts those that it has not released. `node remove` compares
the logs of the removed and the remaining nodes, and refuses to remove the last copy of unread log. Copying old log to joiners would have slowed every
join.

**Cost.** One small call each second from each node. Such a removal needs a `log archive` or `log release` first. A direct `POST /remove` is not
checked, because it names one node at a time.

**Test.** `ArchiveRegistryTest.adoptsAPeersArchiveUnlessItWasReleased`, and
`ArchiveTest.joinerLearnsOfAStoppedArchiveAndTheLastNodeWithItsLogIsNotRemoved`.
