# `backup` of many shards ran out of file descriptors

**Found by** an independent tester (a model).

**How it showed.** With 256 shards and a hard `ulimit -n 1024`, the command failed after shard 117 with "Too many open files". It continued under a higher limit.

**Cause.** Every copied shard stays open, to apply the log until the end barrier. RocksDB holds six descriptors for each, besides its table files. The node itself held about 1,800.

**Fix.** With fewer than 128 free descriptors plus 16 for each shard, `BackupWriter` replaces each copied shard with a checkpoint, and keeps the log. After the end barrier it reopens one
group of shards at a time, replays the log, and compares each digest. On real processes, 256 shards under load were backed up with `ulimit -n 1024`, also after SIGKILL and with `--base`, and restored.

**Cost.** In that mode, the output needs room for the log of the whole copy, and each group reads it once. A [later fix](backup-grouped-shards-that-fit.md) defers that mode.

**Open.** A checkpoint needs hard links, so without them all shards stay open. `restore` also opens all shards, as does the node that starts on its output.

**Tests.** `BackupTest.backsUpWithFourDescriptorsPerShard`. `backsUpWithoutHardLinksWithFourDescriptorsPerShard` and `restoresWithFourDescriptorsPerShard` are expected to fail.
