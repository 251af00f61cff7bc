# A backlog of compressible rows ended a restarted node or a joiner

Found by independent testers (models). A node missed 1 GB of updates to padded rows, which took 4 MB of log. At each start it
exhausted its heap in apply.

**Cause.** An apply pass read 1 MiB of encoded batches, and retained all of them decompressed. LZ4 compresses up to 255 times, and two
passes are in memory at once.

**Fix.** `ApplyPass.routeBatches` also stops at 4 MiB of uncompressed batches. It always takes the first batch, and never splits one.
The other readers of the log decode one batch at a time.

**Cost.** A backlog that compresses more than four times is read from the log more than once.

**Test.** `ApplyMemoryTest.appliesABacklogOfCompressibleRows` replays 300 MiB in a heap of 128 MiB.
