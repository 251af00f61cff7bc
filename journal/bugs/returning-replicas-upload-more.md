# Returning replicas with different old files make the sources upload more than one copy

**Found by.** CI; an independent tester (a model) rejected the first response.

**How it showed.** `RejoinSimulationTest.replicasThatReturnTogetherShareTheirSnapshots` began to fail with its one seed, at 1.8 copies against a limit
of 1.5. About one seed in 30 fails, also without the changes that had shifted it.

**Cause.** Each joiner chooses the source whose files are most like its own. Replicas that have compacted differently can disagree, and then share no
snapshot.

A seed with 2.0 copies showed two kinds of disagreement. Some joiners left the regular source to save 4% of a shard, because the tolerance is a share of
their own reusable files and not of the shard. Others saved about half of it.

**Fix.** None yet. It costs uploads, and no data. A tolerance relative to the shard would remove only the first kind. The second needs every joiner, also
an empty one, to look for a shared snapshot on all nodes, and to download files that it could have reused.

**Rejected or failed.** The test was first changed to give all replicas the same files, which hid the case. That version stays as a second test, beside the original.

**Cost.** The sources upload more in such a rejoin.

**Test.** `RejoinSimulationTest.replicasWithDifferentOldFilesShareTheirSnapshots`, an expected failure. It first searched up to 300 seeds, which took minutes after an
unrelated change had shifted them. It now gives the replicas the files of different voters, and five of five seeds had 3.9 to 6.0 copies of the differences.
