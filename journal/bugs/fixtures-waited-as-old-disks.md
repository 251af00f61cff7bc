# The voters of the released fixtures waited as old disks

**Found by** CI, after the gate began to use [all reachable evidence](../recovery-evidence.md).

**How it showed.** `ReleasedDataTest` timed out for each release, with "this node had stored position=243".

**Cause.** A release's stopped and killed fixtures have the same disk IDs, and each run leaves voter marks in `/dev/shm`. The next run is thus
three old disks whose marks show later commits, which the gate rightly refuses. 0.4.0 had opened it, and lost those commits.

**Fix.** The test deletes those marks before its first start, as on a machine that has never run the disks. Its second start keeps them.

**Test.** `ReleasedDataTest`.
