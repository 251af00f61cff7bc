# A replica that restarted while it copied again never served

**Found by** an independent tester (a model).

**How it showed.** A returning replica chose to copy, and was restarted halfway. It then chose replay, filled its disk with log, and stayed
in `CATCHING_UP` without a reason.

**Cause.** The planner required space for the whole copy, a part of which the download already took. The replay deleted the successor only
once the node served, and until then the unclaimed download pinned the whole log.

**Fix.** With a stored successor, the planner skips its space check: the copy has its own, and falls back to the replay. If the node replays
for any reason, it deletes the successor and the downloads as soon as its shards apply a batch that the earlier process lacked.

**Rejected, by reasoning.** Always resuming: the files do not say why the copy began, and one that replaces a damaged entry must keep the
live log. Deleting at the start: the loss of the tail is not known yet, so every restart would lose the download.

**Tests.** `JoinLivenessTest.restartResumesACopyThatHasTakenItsSpace`, `replayAfterARestartDeletesTheSuccessorBeforeItCatchesUp`, and
`copyFinishes` with a restart in each phase.
