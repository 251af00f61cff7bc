# A large transaction's `COMMIT` never ended

Found by a rerun of an independent tester's (a model's) script, in which the `COMMIT` after a `CREATE INDEX` on 15,000,000 rows had no answer after 467 s. The cause was found by reading.

**How it showed.** On an idle node, a block that updates 12 MB with `WHERE id > 5 AND code % 1000 = 0` in a table of 12,000,000 rows did not commit in 150 s. It was refreshed 28 times.

**Cause.** A staged commit reads the stage directory, which the stages' own heartbeat rewrites every 5 s. Each refusal made the origin repeat its reads on a newer snapshot.
If that took over 5 s, the directory had changed again. Only reads without a marker are repeated: ranges that are no prefix, and reads that preceded the staged statement.

**Fix.** After a comparison of 100 ms or more, a refused commit takes a new snapshot, and then submits its reads alone, as a read-only transaction.
If the sequencer accepts them, they hold on that snapshot without a comparison. If the conflict window is too short, the refusal creates a watch, so the next check passes after one more comparison.

**Rejected.** Suspending the heartbeat invites a takeover of the stages, and other transactions' stages rewrite the directory too. Markers cannot stand for arbitrary ranges.

**Cost.** One or two round trips for such a commit.

**Test.** `SlowRefreshTest.commitsDespiteChangesOfTheStageDirectory`. `conflictsWithAWriteDuringAComparison` checks that a changed read still conflicts.
