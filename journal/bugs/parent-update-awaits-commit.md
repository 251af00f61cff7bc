# An update of a parent row can wait for a commit with many foreign key checks

Found by reading, and shown in simulation and with a real node. An independent tester (a model) found the case with one parent.

**How it shows.** A block inserted children of 100,000 parents, while another session kept updating one parent. The `COMMIT` took 2.3 s, and one update waited for 0.6 s. Nothing was aborted.
Beside a staged statement with 300,000 parents, the slowest update took 14 ms, because markers replace staged reads.

One parent suffices if the load is just below the staging threshold. On three nodes, two sessions updated the parent during a `COPY` of 50,000 to 120,000 narrow children.
They waited for 0.3 to 0.7 s, and some got `55P03` with `lock_timeout = 200`. With 120,000 parents they waited for 1.3 to 1.6 s, and the `COPY` took 5 to 7 s instead of 0.7 s.
Every load committed. Staged loads delayed no update by more than 0.15 s. Release 0.3.0 has this wait too.

**Cause.** The sequencer takes an update for a change of an existence read. After three refusals a commit protects its reads, so such updates wait until it has been submitted again, with all its unstaged writes.
With over 4,096 unstaged existence reads, that [includes a comparison of all its reads](loads-starve-slow-commit.md).

**Rejected, and not built.** Without the protection the commit starves. Staging the reads at the commit would make every small transaction with many checks lose against overlapping stages.
A sequencer that tells deletions from updates needs another kind of read in the protocol, the conflict window, its watches and the protections. A mistake there would store orphans, whereas this bug costs a bounded wait.

**Test.** `SlowRefreshTest.updatesOfAParentRowAwaitNoComparisonOfManyExistenceReads` and `updatesOfTheOnlyParentRowAwaitNoUnstagedLoad`, both expected failures.

**Later.** [The locks of a retry](../retry-locks.md#one-rule-for-cycles) fixed what remained, and its expected failures are ordinary tests now.
