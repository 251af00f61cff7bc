# A load on a slow disk never ended, and kept its table lock

Found by the simulator's `progress` invariant, in one seed: healthy clients waited over 20 minutes for a lock of a node with a slow disk.

**Wrong guess.** The log grew by a record every 1.3 s, which looked like a load of 800 chunks that was merely slow. The workload's loads have at most 18 rows.
A build that gave every seed a slow disk during a staged load had waits of over two minutes in 2 of 250 seeds. One of them outlasted the 20 minutes, and its trace of internal commits showed the cause.

**Cause.** Opening a stage, each chunk and the publication validate their read of the stage directory, which is one key. The heartbeat of every open stage rewrote that key every 5 s.
On a node that needed about that long from a snapshot to its commit, nearly every attempt was stale. The other open stages belonged to loads that waited for the slow one's table lock, so their heartbeats never ended.

| Option | Verdict |
|---|---|
| A chunk validates only the deletion of its own stage | Leaves the opening and the publication starving |
| A refused internal commit locks the directory | Every load in the cluster would wait seconds for each chunk of the slow node |
| A heartbeat key for each stage (chosen) | The directory changes only when a stage opens, changes its state or owner, or is deleted |

The first two were not built. A heartbeat still reads the directory, so that it cannot follow the stage's deletion, and a takeover reads the heartbeat.

**Left open.** Loads of other tables that open stages faster than the slow node commits a step still delay it, for as long as they continue.

**Test.** `SlowStagingTest`. `SlowRefreshTest` and `StagedLockingTest` relied on [heartbeats](heartbeat-starves-staged-commit.md) to make the directory stale, and now rewrite it every 5 s themselves.
