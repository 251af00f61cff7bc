# `backup` kept the log although all shards fit

**Found by** an independent tester (a model). With 64 shards, `ulimit -n 1024` and continuous updates, a backup filled a 330 MiB volume that had sufficed
before [the fix for file descriptors](backup-descriptors-per-shard.md). No release had this regression.

**Cause.** `BackupWriter` chose groups at its start, from the worst case of 16 descriptors for each shard. Small shards hold about half of that.

**Fix.** If the worst case does not fit, it counts the free descriptors after each shard. It closes the shards and keeps the log only once fewer than 128
plus four for each open shard remain, and then prints that a higher limit avoids it.

**Cost.** If the open shards add more table files than that reserve between two counts or after the last, the command fails with "Too many open files", as 0.3.0 did.

**Tests.** `BackupTest.keepsAllShardsOpenIfTheirDescriptorsFit`. `backsUpWithFourDescriptorsPerShard` covers the change of mode under writes.
