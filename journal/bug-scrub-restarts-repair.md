# The scrub restarted the repair that a failed read had begun

**Symptom.** `DamagedFilesTest` counted two copies for one damaged block.

**Cause.** A failed read reports the damage and marks its file as suspected. The scrub reads suspected files first, and runs until the repair has withdrawn the node from service. In those 300 ms it reported the same file, which restarted the copy.
The race was old. It showed once the scrub visited each shard of a small node every second.

**Fix.** For five seconds after a read's report, the scrub's report of that shard is only logged. The scrub repeats it a minute later if the shard is still there.

**The same race after a joiner's rejection.** The source found the damage in its snapshot and began the repair. 112 ms later the scrub reported the live file, and the copy restarted; the test failed once.
The scrub's report is now dropped if the node no longer offers that shard, whatever began the repair. Only that race tests it. This rule should make the five seconds unnecessary.
