package io.turnstile.testing.defect;

import static io.turnstile.testing.defect.SourceEdit.insertAfter;
import static io.turnstile.testing.defect.SourceEdit.replace;

import java.util.List;

/**
 * Deliberate defects, with which tests prove that their checkers can fail. Each one loses or
 * corrupts data, so the product has no switch for it: {@link DefectiveBuild} compiles edited copies
 * of the product's sources.
 */
public enum Defect {
  /** A joiner drops tail transactions whose log key is below the highest key in its snapshot. */
  HANDOFF_BY_LOG_KEY,
  /** A joiner drops tail transactions that began before the wall-clock time of its snapshot. */
  HANDOFF_BY_CLOCK,
  /** An installed shard omits its first batch of mutations. */
  SKIPPED_BATCH,
  /** An installed shard applies its first batch of mutations again after the second. */
  REPEATED_BATCH,
  /** A joiner serves before its shards have reached the ready barrier. */
  EARLY_READ_GATE,
  /** A node discards its verified shards before it has built their successor. */
  DISCARD_BEFORE_COPY,
  /** A copy reuses an old table file that has the name of a needed one. */
  REUSE_BY_FILE_NAME,
  /** An origin accepts a read index without a majority's confirmation of the sequencer's term. */
  UNCONFIRMED_READ_INDEX,
  /** A parent answers a child from a round that was already running. */
  READ_INDEX_OF_RUNNING_ROUND,
  /** An origin acknowledges a commit that one follower fewer than a majority has. */
  ORIGIN_COUNTS_MINORITY,

  /** An origin counts the acknowledgments of other terms. */
  ORIGIN_COUNTS_OTHER_TERM,

  /** The read index omits the commits that only their origins know to be committed. */
  READ_INDEX_WITHOUT_EARLY_REPLIES,
  /** A poll of the followers takes the lowest of their positions. */
  READ_INDEX_OF_SLOWEST_FOLLOWER,

  /** A transaction that has ended can still request locks. */
  REQUEST_AFTER_RELEASE,
  /** A transaction whose lock wait was canceled sends no release. */
  NO_RELEASE_AFTER_CANCELLATION,
  /** The sequencer logs the commit of a transaction that has lost an explicit lock. */
  COMMIT_AFTER_LOCK_LOSS,
  /** A new session repeats a lock request, but not the release that followed it. */
  UNREPEATED_RELEASE,

  /** A leader counts as reachable although no follower's probe arrives. */
  NO_LEADER_PROBES,
  /** Voters support a candidate that they cannot connect to. */
  VOTE_FOR_UNREACHABLE_CANDIDATE,
  /** A voter that takes no entries still votes. */
  VOTE_WITH_FAULTY_DISK,
  /** Storing a term needs free disk space. */
  VOTE_IN_NEW_FILE,
  /** No voter fetches the log that its recovery gate waits for. */
  NO_SUFFIX_FETCH,
  /** A voter whose log does not reach its gate's floor raises the terms at every poll. */
  REPEATED_TERM_RAISE,
  /** A fence must commit within the timeout of other calls. */
  SHORT_FENCE_TIMEOUT,
  /** A gate stays closed for as long as the open voters seem able to elect a leader. */
  UNBOUNDED_WAIT_FOR_ELECTION,
  /** A leader stays although every commit waits seconds for its disk. */
  NO_TRANSFER_FROM_SLOW_DISK,
  /** A node offers its log to new subscribers although its disk reads hang. */
  OFFER_OF_HUNG_LOG,
  /** A node that moves its published stages very slowly keeps them. */
  NO_TAKEOVER_FROM_SLOW_MOVER,
  /** Gates wait for a leader that hears no majority, until it steps down. */
  WAIT_FOR_STARVED_LEADER,
  /** A dead leader does not count as a holder of its own change of voters. */
  UNCOUNTED_PREDECESSOR,
  /** One member that cannot open connections fails the address check of every starting node. */
  ADDRESS_CHECK_BY_HOLDERS_ONLY,
  /** The sequencer finalizes an upgrade although a member runs the old release. */
  FINALIZE_WITHOUT_SUPPORT,
  /** A node does not record the cluster version in its directory. */
  NO_VERSION_MARKER,
  /** A log takes a batch that raises the cluster version beyond the node's release. */
  UNCHECKED_BATCH_VERSION,
  /** Voters acknowledge appends without fsync. */
  NO_FSYNC,
  /** A restarted voter votes immediately. */
  NO_RECOVERY_GATE,
  /** A restarted voter opens its gate although its log does not reach its mark. */
  MARK_WITHOUT_ENTRY,
  /** A restarted voter takes its vote from its disk alone. */
  MARK_WITHOUT_VOTE,
  /** Voters behind closed gates suffice to accept each other's marks. */
  MARK_WITHOUT_OPEN_GATE,
  /** A witness accepts every claim of a clean stop's token. */
  REUSABLE_STOP_TOKEN,
  /** A poll counts every responder as current, so that any majority opens a gate. */
  GATED_VOTER_IS_CURRENT,
  /** No gate opens by a voter mark. */
  UNUSED_VOTER_MARK,
  /** A clean stop leaves no mark in the data directory. */
  NO_STOP_FILE,
  /** A voter ignores the operator's confirmation of its disk. */
  IGNORED_DISK_CONFIRMATION,
  /** A voter keeps its term and vote only in memory. */
  NO_VOTE_PERSISTENCE,
  /** A leader commits an earlier term's entry as soon as a majority has it. */
  EARLIER_TERM_COMMIT,
  /** A leader changes the voters again before its last change is committed. */
  CONCURRENT_VOTER_CHANGES;

  /** The source of this class is a resource, which is compiled with the edits that name it. */
  static final String APPLY_FILTER = "io.turnstile.storage.DefectiveApplyFilter";

  private static final String GET_FILTER = APPLY_FILTER + ".getFilter(changeLog, shardIndex)";

  private static final SourceEdit SKIP_DIGEST_COMPARISON =
      insertAfter(
          "DigestComparison",
          "createStep(int nodeId) {",
          "if (true) return () -> CompletableFuture.completedFuture(List.of());");

  private static final SourceEdit ADD_FILTER_FIELD =
      insertAfter("Shard", "final class Shard {", APPLY_FILTER + " filter;");

  private static final SourceEdit ATTACH_FILTER =
      replace(
          "ShardedStore",
          "_ -> loader.installShard(shardIndex, shardCount, checkpoint)",
          "_ -> { Shard shard = loader.installShard(shardIndex, shardCount, checkpoint);"
              + " shard.filter = "
              + GET_FILTER
              + "; return shard; }");

  private static final SourceEdit FILTER_COMMITS =
      replace(
          "ApplyPass",
          "if (write != null) { write.mutations.add(kind,",
          """
          if (write != null
              && (write.shard.filter == null || !write.shard.filter.isBeforeCutoff(logKey))) {
            write.mutations.add(kind,
          """);

  private static final SourceEdit RECORD_LOG_KEY =
      insertAfter(
          "ApplyPass",
          "implements Batch.Visitor {",
          """
          io.turnstile.log.LogKey logKey;
          @Override public void visitCommit(io.turnstile.log.LogKey key) { logKey = key; }
          """);

  List<SourceEdit> listEdits() {
    return switch (this) {
      case HANDOFF_BY_LOG_KEY ->
          listHandoffEdits(
              replace(
                  "ShardedStore",
                  "shard.filter =",
                  GET_FILTER
                      + ".setCutoffToHighestKey(changeLog, checkpoint.cursor()); shard.filter ="));
      case HANDOFF_BY_CLOCK ->
          listHandoffEdits(
              insertAfter(
                  "ShardCopy",
                  "private void install(Download complete) {",
                  APPLY_FILTER
                      + ".getFilter(context.changeLog(), shardIndex)"
                      + ".setCutoff(complete.getManifest().createdEpochMicros());"));
      case SKIPPED_BATCH -> listBatchEdits("skipFirstBatch");
      case REPEATED_BATCH -> listBatchEdits("repeatFirstBatch");
      case EARLY_READ_GATE ->
          List.of(
              insertAfter(
                  "NodeLifecycle",
                  "private void catchUp() {",
                  "if (getIdentity().hasUnverifiedShards()) { publishPhase(Phase.SERVING); return; }"));
      case DISCARD_BEFORE_COPY ->
          List.of(replace("NodeLifecycle", "Set.of(Status.UNVERIFIED)", "Set.of(Status.values())"));
      case REUSE_BY_FILE_NAME ->
          List.of(
              replace(
                  "SpareFiles",
                  ".map(missingByHash::get)",
                  ".map(missingByHash::get).or(() -> missingByHash.values().stream()"
                      + ".filter(other -> other.name().equals(file.name())).findFirst())"),
              replace("FileInventory", "status.sizeBytes() != file.sizeBytes()", "false"));
      case UNCONFIRMED_READ_INDEX -> List.of(replace("QuorumReads", " && isConfirmed(report)", ""));
      case READ_INDEX_OF_RUNNING_ROUND ->
          List.of(
              replace(
                  "ReadIndexRounds",
                  "nextRound.childResponses.add(response)",
                  "(runningRounds.isEmpty() ? nextRound : runningRounds.element()).childResponses.add(response)"));
      case ORIGIN_COUNTS_MINORITY ->
          List.of(
              replace(
                  "QuorumCommits",
                  "positions[positions.length - getRequiredFollowerCount()]",
                  "followers.size() < 3 ? Long.MAX_VALUE : positions[positions.length - 1]"));
      case ORIGIN_COUNTS_OTHER_TERM ->
          List.of(replace("QuorumCommits", "&& entry.term() == term", ""));
      case READ_INDEX_WITHOUT_EARLY_REPLIES ->
          List.of(
              replace(
                  "QuorumReads",
                  "? new ReadIndex(term, leaderReport.earlyPosition()",
                  "? new ReadIndex(term, leaderReport.position()"));
      case READ_INDEX_OF_SLOWEST_FOLLOWER ->
          List.of(
              replace(
                  "QuorumReads",
                  "Math.max(position, logReport.syncedPosition())",
                  "Math.min(position == 0 ? Long.MAX_VALUE : position, logReport.syncedPosition())"));
      case MARK_WITHOUT_ENTRY -> List.of(replace("MarkVerifier", "|| !mark.isReachedBy(log)", ""));
      case MARK_WITHOUT_OPEN_GATE ->
          List.of(replace("MarkVerifier", "&& hasOpenGateAcceptance(log.voters())", ""));
      case MARK_WITHOUT_VOTE ->
          List.of(
              replace(
                  "RaftConsensus", "lastMark.map(VoterMark::vote).orElse(Vote.NONE)", "Vote.NONE"));
      case REUSABLE_STOP_TOKEN ->
          List.of(replace("StopTokens", "claimed.equals(depositsByNodeId.get(nodeId))", "true"));
      case GATED_VOTER_IS_CURRENT -> List.of(replace("PollResult", "&& state.isCurrent()", ""));
      case UNUSED_VOTER_MARK ->
          List.of(
              replace("MarkVerifier", "isFinished |= node.hasGateOpened();", "isFinished = true;"));
      case NO_STOP_FILE -> List.of(replace("StopFile", "file.write(mark);", ""));
      case IGNORED_DISK_CONFIRMATION ->
          List.of(replace("RecoveryGate", "isDiskConfirmed = true;", ""));
      case NO_VOTE_PERSISTENCE ->
          List.of(replace("VoteFile", "files.get(index).overwrite(vote);", ""));
      case EARLIER_TERM_COMMIT ->
          List.of(
              replace("Leader", "&& canCommit(position)", ""),
              // The sequencer still starts only after the term's first entry.
              replace(
                  "Leader",
                  "if (state == State.STARTING) {",
                  "if (state == State.STARTING && canCommit(position.value())) {"));
      case CONCURRENT_VOTER_CHANGES ->
          List.of(
              replace("Leader", "&& requestedVoters.equals(committedVoters)", ""),
              replace("Leader", "checkSingleChange(newVoters);", ""),
              replace(
                  "Leader",
                  "if (!previousVoters.isEmpty()) { if (canCommit",
                  "if (false) { if (canCommit"),
              replace("Leader", "return committedVoters;", "return requestedVoters;"));
      case REQUEST_AFTER_RELEASE -> List.of(replace("RemoteTransaction", "isReleased = true;", ""));
      case NO_RELEASE_AFTER_CANCELLATION ->
          List.of(
              insertAfter(
                  "RemoteTransaction",
                  "isReleased = true;",
                  "if (isLockWaitCanceled) { return; }"));
      case COMMIT_AFTER_LOCK_LOSS ->
          List.of(replace("CommitProcessor", "submission.hasLostRequiredLocks()", "false"));
      case UNREPEATED_RELEASE ->
          List.of(replace("CommitClient", "lastOutcome != null && !lastOutcome.isDone()", "false"));
      case NO_LEADER_PROBES ->
          List.of(replace("QuorumSilence", "::getUnprobedSinceTick", "::getUnansweredSinceTick"));
      case VOTE_FOR_UNREACHABLE_CANDIDATE ->
          List.of(replace("LeaderMonitor", "unreachableNodeIds.add(nodeId);", ""));
      case VOTE_WITH_FAULTY_DISK ->
          List.of(
              replace(
                  "Election",
                  "node.getTerm() && node.findDiskProblem().isEmpty()",
                  "node.getTerm()"),
              replace("RaftNode", "&& findDiskProblem().isEmpty()", ""));
      case VOTE_IN_NEW_FILE -> List.of(replace("VoteFile", ".overwrite(vote);", ".write(vote);"));
      case NO_SUFFIX_FETCH -> List.of(replace("SuffixFetcher", "!batches.isEmpty()", "false"));
      case REPEATED_TERM_RAISE ->
          List.of(
              replace(
                  "GateOpener",
                  ".map(RaftState::lastEntry)",
                  ".filter(state -> !state.canCampaign()).map(RaftState::lastEntry)"));
      case SHORT_FENCE_TIMEOUT ->
          List.of(replace("GateOpener", "FENCE_TIMEOUT,", "ConsensusTuning.RPC,"));
      case UNBOUNDED_WAIT_FOR_ELECTION ->
          List.of(
              replace(
                  "GateOpener",
                  "|| node.hasElapsed(lastLeaderTick,",
                  "|| false && node.hasElapsed(lastLeaderTick,"));
      case NO_TRANSFER_FROM_SLOW_DISK ->
          List.of(replace("Leader", "|| node.hasElapsed(diskWaitStartTick, maxSilence)", ""));
      case OFFER_OF_HUNG_LOG ->
          List.of(replace("TailServer", "readWaitTickCount < HUNG_READ_TICK_COUNT", "true"));
      case NO_TAKEOVER_FROM_SLOW_MOVER ->
          List.of(replace("StageService", "waitCount == MAX_WAIT_COUNT", "false"));
      case WAIT_FOR_STARVED_LEADER ->
          List.of(replace("RaftNode", "!leader.isMajoritySilent()", "true"));
      case UNCOUNTED_PREDECESSOR ->
          List.of(replace("Leader", "changeHolderNodeId = predecessorNodeId;", ""));
      case ADDRESS_CHECK_BY_HOLDERS_ONLY ->
          List.of(replace("AddressCheck", "listsMemberAt(holder, address)", "false"));
      case FINALIZE_WITHOUT_SUPPORT ->
          List.of(
              replace(
                  "MembershipEditor", "!member.descriptor().release().supports(version)", "false"));
      case NO_VERSION_MARKER ->
          List.of(replace("VersionGate", "marker.writeVersion(version);", ""));
      case UNCHECKED_BATCH_VERSION ->
          List.of(
              insertAfter(
                  "SegmentedChangeLog",
                  "boolean tryAdmitVersion(Batch batch) {",
                  "if (true) return true;"));
      case NO_FSYNC ->
          List.of(
              insertAfter(
                  "Follower",
                  "boolean isSynced(LogPosition position) {",
                  "if (true) return true;"));
      case NO_RECOVERY_GATE ->
          List.of(
              insertAfter(
                  "RecoveryGate",
                  "final class RecoveryGate {",
                  "RecoveryGate() { openAtCommittedEntry(new EntryId(0, io.turnstile.log.LogPosition.ZERO)); }"));
    };
  }

  /** The digest comparison is skipped, because it would detect the defect before any checker. */
  private static List<SourceEdit> listHandoffEdits(SourceEdit setCutoff) {
    return List.of(
        ADD_FILTER_FIELD,
        ATTACH_FILTER,
        RECORD_LOG_KEY,
        FILTER_COMMITS,
        SKIP_DIGEST_COMPARISON,
        setCutoff);
  }

  private static List<SourceEdit> listBatchEdits(String filterMethodName) {
    return List.of(
        ADD_FILTER_FIELD,
        ATTACH_FILTER,
        insertAfter(
            "Shard",
            "void apply(List<Mutation> mutations, Cursor endCursor, long logBytes) {",
            "if (filter != null) mutations = filter." + filterMethodName + "(this, mutations);"));
  }
}
