# `recover` accepted a log that ended before the shards

Found by an independent tester (a model).

The survivor had a damaged log manifest, and a damaged entry after the mark of the spare manifest. Its start cut the log at 216, while its intact shards were at
217. `recover` succeeded and reused position 217. Every shard was then rejected, and the node waited in `COPYING`.

**Cause.** The plan never compared the shards' cursors with the kept log.

**Fix.** [The check of the replay](recover-accepts-unreadable-log.md), which lists the costs, counts a shard only if the kept log contains its cursor, hash
included. With a single survivor the command refuses; it cannot start a new log from the shards alone.

**Test.** `DamagedSurvivorTest.refusesALogThatEndsBeforeTheShards`.
