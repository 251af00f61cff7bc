# Replacing the nodes dropped the unread log of a stopped archive

Found by an independent tester (a model). New nodes joined and the old ones were removed. The lag alert resolved, and the next `log archive` reported
a gap.

**Cause.** Only the archiver's own reports registered it, and a joiner's log begins at its join.

**Fix.** Each node asks a random voter each second for the archives that it knows, and adopts those that it has not released. `node remove` compares
the logs of the removed and the remaining nodes, and refuses to remove the last copy of unread log. Copying old log to joiners would have slowed every
join.

**Cost.** One small call each second from each node. Such a removal needs a `log archive` or `log release` first.

**A direct `POST /remove`** was not checked at first, because it names one node at a time. The node that receives it now makes the same comparison
(`RemovalGuard`). It first marks the node to be removed, and a marked node does not count as remaining, so two concurrent requests cannot each rely on
the other's node. Both can be refused; repeating one succeeds. A node that does not answer within 4 s is removed unchecked, as a dead one must be.

**Test.** `ArchiveRegistryTest.adoptsAPeersArchiveUnlessItWasReleased`, `RemovalGuardTest`, and
`ArchiveTest.joinerLearnsOfAStoppedArchiveAndTheLastNodeWithItsLogIsNotRemoved`.
