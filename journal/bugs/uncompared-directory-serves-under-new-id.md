# An uncompared directory served its wrong rows under a new node ID

**Found by** an independent tester (a model).

**How it showed.** A node with a wrong row failed during `verify`. After `node remove` and `node rejoin`, or a start of its directory on another
machine, it returned a sold seat as free, and its second sale overwrote the first on all nodes.

**Cause.** The doubt is recorded by node ID, and such a directory keeps its shards under a new one. The next `verify` also dropped a removed ID.

**Fix.** A directory records each ID that it gives up, in an empty file that the previous release ignores. It refuses reads while one of them is
listed, starts a `verify`, and deletes the files once that has compared it. It does not release the listed ID, since the original directory can
still exist. A removed ID stays listed, but raises no alert; [at first](uncompared-node-forgotten-before-finalize.md) only from cluster version 2 on.

Treating every node that is newer than the doubt as uncompared needs no file. It was rejected, because one dead replica would then keep all
joiners from serving until a scan of all data had ended.

**Cost.** A cluster that is restored from a backup with such an entry can give the ID to another node, which then runs one needless `verify`.

**Test.** `VerifySimulationTest.copyOfAnUncomparedDirectoryRefusesReadsUntilItIsCompared`.
