# Tests that failed at random

## Problem

CI failed once in `HandoffTest.successiveJoinsFromASourceWhoseApplyLagsLoseNothing`, on code that had passed before: the lagging source had
sent no bytes in one join. With about 1,000 tests, a few that each fail in one run of twenty make CI a matter of chance.

## The first cause

The test had clients on node 0 only, and slowed the apply of node 1. [Leader placement](leader-placement.md), which is newer than the test,
moves the leadership to a voter without clients after 20 to 40 s of load, and the sequencer is no source. The default run usually ended
just before that. Four runs with 50 joins all moved the leadership: the two that chose node 1 failed in the same line, and the other two passed.

| Option | Verdict |
|---|---|
| Clients on all voters | The leadership can still move for latency, or by an election after a stall. |
| A source with `--never-vote` | Certain, but only a voter's log has an uncommitted suffix, so it tests less. |
| Require bytes only if node 1 does not lead | Passes without testing anything in half of the long runs. |
| **Two of the three voters lag** | One of them is a source whichever node leads. Chosen. |

## The search for others

Every process test was read for assumptions about roles, sources and speed. All suites then ran repeatedly on 32 cores at a load average of
50 to 200.

| Test | Rate | Cause | Change |
|---|---|---|---|
| `RocksDbEngineTest.warmsOnlyTheBlocksOfRecentlyWrittenKeys` | 6 of 60 | The cache had 16 parts of 128 KiB, and a memtable reserves 256 KiB in a random one, which then keeps no block. | A 64 MiB cache: 0 of 100 |
| `SaleCheckerTest`, two cases | Once | They altered seat 1 of the slow writers' event, which the random sale had used. | They query for an unused seat, and for a writer with orders. |
| `FileReuseJoinTest.damagedFileOfAServingNode…` | 1 of 5 | A node counts a restarted copy just before it leaves `SERVING`, so the wait for the end of the copy returned at once. | It waits for `totalBytes`; so does `DamagedFilesTest`. |
| `RocksDbEngineTest.keepsSnapshotsStable…` | Once | **A product fault.** RocksDB refuses a flush that does not wait during a write stop, and the drain reported that to its caller. | The drain skips that flush. The new test failed 10 of 10 times before. |
| `LoadGeneratorTest.keepsHistoriesValid…` | 1 of about 45 | **PostgreSQL 15.18** returned a cycle at `SERIALIZABLE`: a reader saw one append, and missed another whose transaction had missed the first. [A report for 18.4](https://hackorum.dev/topics/139733) has the same workload. | The whole check runs with one client, and everything but cycles with four. Cycles among concurrent clients are still checked on Turnstile, in the process fault tests. |
| `FileReuseJoinTest.copiesOfOneStaleVolume…` | Once | Passing runs reused exactly the files that the source still had: 28%, against a bound of 25%. It had probably compacted more of its small shards. | The history is compacted before the first copy, and 90 to 96% is reused. A bound relative to the shared files was rejected in review, as vacuous when there are none. |
| `StoreFaultTest` | Twice in one stress loop | **Not reproduced**, and the logs were deleted. The build directory was replaced during that loop. Exactly two of its cases compile a deliberate defect from the sources against the class path while they run, and those two fail when either is missing, so that is the likely cause. | None. On a fixed copy of the build, those two passed 148 of 148 runs, and the other sixteen 159 of 159 each, with three JVMs on two cores at a load average of 20 to 70. |
| `SimulatorTest.detectsRepeatedBatch` | Always, at one commit | 24 of 60 seeds end with a violation, and each commit shifts them, so the eight fixed seeds all pass at about one commit in 60. | It stops at the first violation in 200 seeds, as does the test of a skipped batch. That would not notice a lower rate of detection. |
| `NodeFailureTest`, `AdvisoryLockFailoverTest`, `MembershipTest` | By reading | They assumed that some node leads at the moment of one poll. | They wait for a sequencer. |

Load was a poor guide. The process tests, which were the suspects, passed at a third of their usual speed. The most frequent failure needed no
load, only repetition, and had been in the suite for hours.

These still rest on a margin of time, and did not fail: `JoinTest`, `SchemaChangeJoinTest`, `BackupTest` and `DashboardTest` act during a
copy that `--max-copy-rate` stretches to several seconds, and `CopyInterruptionTest` assumes that a voter returns within the 15 s after which the joiner replaces it.

## A test whose data had grown

`freesDiskSpaceAfterRangeDelete` had gone from 4 to 40 MB without a recorded reason. It passed 180 of 180 runs at 4 MB, so the change hid nothing,
and both sizes now run. Reading the code for a possible race found a different fault, though. If compactions take a range tombstone to the last
level while a snapshot still needs its rows, the later manual compaction skips that level, and RocksDB's own rewrite of such files is
[turned off](compaction.md). Of 40 MB, 20 to 29 MB stayed for good.

| Option | Result |
|---|---|
| `kForceOptimized` on the deleted ranges | Failed 2 of 3 runs. It skips files that are written during the manual compaction, probably those of an automatic one that began under the snapshot. |
| `kForce` on the whole shard | Not tried: it rewrites the other tables, which ends the reuse of their files. |
| **`kForce` on the deleted ranges** | 18 of 18 |
