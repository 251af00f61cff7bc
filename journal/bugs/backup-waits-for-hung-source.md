# A backup waited for a source whose disk hung

Suspected by an independent tester (a model), and reproduced on real nodes. With hung writes, `backup` still waited after 200 s. With hung reads it exited with 3 after 21 s,
although another node was healthy.

**Cause.** It knew only one source. A checkpoint has a timeout of 10 minutes, and chunk requests that timed out counted as failures only while another source answered a probe.

**Fix.** `BackupSources` has all members. A request for a barrier, a checkpoint, the log or the digests also goes to the next node after a failure or 30 s, and the first
response wins. The first request keeps its timeout, because a large shard's checkpoint can take minutes. A download that stalls by the joiners' rule starts again on another node.
Finished shards stay: the log's hash chain and the final digests check shards from any mix of nodes. If no other node can send, chunk requests may go unanswered for 2 minutes.

**Failed attempt.** That last limit alone did not end the wait, which was for the checkpoint.

**Cost.** A backup can load a node that `--endpoints` does not name, and `--base` reuses fewer files of another node. A checkpoint that takes over 30 s causes one on a further node
for each 30 s. If the hung node is the only one, the backup fails only after 10 minutes.

**Joiners** already left such a source: with its writes hung, or all its I/O, a real joiner served after 27 s and 42 s.

**Tests.** `HungBackupSourceTest`, `BackupSourcesTest`, and `ShardFetcherTest.failsIfTheSourceGrantsChunksButSendsNone`.
