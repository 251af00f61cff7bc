# A crash inside a log skip left a voter without a log

Found by an independent tester (a model).

Three nodes ran, but nothing committed until `recover`.

**Cause.** A skip wrote an empty manifest, deleted the files, and wrote the new manifest. After a crash in between, the voter had no log. It could neither
acknowledge nor count in a poll, and getting a log needs a commit.

**Fix.** A skip writes the new manifest first, so a crash leaves the old log or the new one. The empty manifest exists so that no old file continues the new
start. None can after a skip, whose point is not in the old log. A reset keeps it, because only a node without a vote resets.

**Cost.** None.

**Test.** `ConsensusLogTest.powerLossInsideASkipLeavesTheOldLogOrTheNewOne`.
