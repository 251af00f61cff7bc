# A voter skipped its log although its replacement was down

Found by an independent tester (a model). One voter and the only replica were paused together. Another voter, behind the retention, [skipped its log](../purged-majority.md), discarded its shards
and acknowledged 50 MiB of commits. The loss of the leader's disk later lost every row, in 2 of 2 runs.

**Cause.** The leader took the replacement from the committed view. A stalled leader cannot commit a replica's failure.

**Fix.** The leader polls the candidates for each request, and offers the skip only if one answers with a log that the leader's continues. A voter whose skip fails its checks asks the leader again;
it used to retry with the old offer indefinitely.

**Cost.** Writes wait in this case, [as they do without a replica](purged-voter-stops-writes.md).

**Limit.** A replacement that fails between its answer and its promotion still leaves a voter without shards in the majority. That voter keeps its whole log, which starts within the absent voter's,
and the absent voter [keeps its shards for it](returning-voter-discards-second-copy.md). Together they are the second copy, as during a repair.

**Test.** `PendingDiscardTest.voterSkipsNoLogWhileItsReplacementIsDown` and `secondCopyRemainsIfTheReplacementFailsAfterTheSkip`.
