# `/readyz` stayed 200 while the only voter's fsync hung

Found by an independent tester (a model).

It did so for 10 s after a write on the voter, and for 13 s on a replica. The promise is 5 s.

**Cause.** The probe of the commit path asks for a read index, which needs no disk. Only the voter's sync timeout of 10 s ended readiness.

**Fix.** A leader notes when it has had uncommitted batches and no commit for 4.5 s, whatever the cause. Its answers to the members' pings, twice a second, carry that, and each member is then not ready.

**Rejected.** A shorter sync timeout, which would depose leaders on slow disks. A probe that writes, which would grow the log of an idle cluster. So an idle node learns of a hung disk only from the first write.

**Cost.** All nodes are unready while one commit takes longer than 4.5 s.

**Test.** `DiskFaultTest.leaderReportsACommitThatWaitsForAHungFsync`.
