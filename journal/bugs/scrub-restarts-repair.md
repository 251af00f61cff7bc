# The scrub restarted the repair that a failed read had begun

**Symptom.** `DamagedFilesTest` counted two copies for one damaged block.

**Cause.** A failed read reports the damage and marks its file as suspected. The scrub reads suspected files first, and runs until the repair has withdrawn the node from service. In those 300 ms it reported the same file, which restarted the copy.
The race was old. It showed once the scrub visited each shard of a small node every second.

**First fix.** For five seconds after a read's report, the scrub's report of that shard was only logged.

**The same race after a joiner's rejection.** The source found the damage in its snapshot and began the repair. 112 ms later the scrub reported the live file, and the copy restarted; the test failed once.
The second fix dropped the scrub's report if the node no longer offered that shard.

**One rule for all reports.** A deterministic test of the opposite order failed: a checkpoint restarted the repair that the scrub had begun. Both rules are gone.
`ShardTransfers` ignores any report of an open shard whose repair has begun. That hides no damage: the store marks the file as suspected before it reports, so no copy reuses it, and the scrub reads it again if it outlasts the repair.
`RepairSimulationTest` has both orders, and verifies every table file afterwards.
