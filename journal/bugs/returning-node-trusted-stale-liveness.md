# A returning node discarded the last copy of an unread log before its peer was marked down

**Found by** a developer (a model), by reading [the earlier fix](returning-node-discarded-last-copy.md). The simulator reproduced it.

**How it showed.** The only peer that continued the node's log had just stopped, or was cut off from that node alone. The node copied, and
deleted the log that an archive needed.

**Cause.** The node waited only for members that the view marked as down. A member that was live there counted as having refused.

**Fix.** The search that gives up the log records who has answered. While a slot needs the log, the node installs its copy only after a
search that every member has answered.

**What failed.** The first version stopped all writes in an existing test. Without a majority nobody is marked down, so a returning voter
waited for a dead one that it also counted toward the others' majority. A voter now waits for an unmarked peer only if a barrier commits
within 10 s. A node without a vote always waits.

An independent tester (a model) then lost the log beside a peer whose disk stalled. That peer answers without its log's bounds, which counted as
an answer. Only an answer with bounds counts now.

**Cost.** Such a node serves later. A voter does not probe members without data, so it also waits for running joins.

**Still open.** A voter that the majority needs does not wait. It acknowledges only what continues its one log, so it must choose between the
slot and all writes, and no write waits for a consumer. Keeping the old log beside the new one would avoid the choice. That was not built:
the readers, the slot reports, the guard of `node remove` and the disk budget all assume one contiguous log on a node.

**Test.** `JoinLivenessTest.logThatAnArchiveNeedsIsKeptWhileASilentPeerMayContinueIt`, with `CUT_OFF` and `HUNG_LOG_READS`.
`RetentionSlotTest.aVoterThatTheMajorityNeedsKeepsTheLogOfASlot` is expected to fail.
