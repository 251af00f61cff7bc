package io.turnstile.simulator;

import io.turnstile.consensus.core.EntryId;
import io.turnstile.consensus.core.Quorums;
import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ConsensusLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogState;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.Terms;
import io.turnstile.testing.Simulation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the safety properties of Raft (figure 3.2 of the dissertation) on the nodes' logs, after
 * each step. It trusts no node's account of its role: the leader of a term is the process in whose
 * log a batch of that term appears first.
 */
final class RaftChecker {
  /** What a leader has just done. */
  enum Event {
    ELECTION,
    VOTER_CHANGE,
    COMMIT,
    /** It has brought a follower's log to an entry of an earlier term, and no further. */
    PARTIAL_CATCH_UP
  }

  private final Simulation simulation;
  private final ReferenceModel model;
  private final SequencedMap<Cursor, Batch> proposals = new LinkedHashMap<>();
  private final Map<EntryId, Cursor> cursorsByEntry = new HashMap<>();
  private final NavigableMap<Long, LogObserver> leadersByTerm = new TreeMap<>();

  /** The end of what the leader of each term has committed. */
  private final NavigableMap<Long, Cursor> commitsByTerm = new TreeMap<>();

  private final Set<Integer> formerAndPresentVoterNodeIds = new HashSet<>();
  private List<Integer> committedVoterNodeIds = List.of();
  private List<Integer> proposedVoterNodeIds = List.of();
  private List<Member> committedMembers = List.of();
  private BiConsumer<Event, SimulatedNode> eventListener = (_, _) -> {};
  private @Nullable SimulatedNode lastLeader;
  private boolean isForkAllowed;

  RaftChecker(Simulation simulation, ReferenceModel model) {
    this.simulation = simulation;
    this.model = model;
  }

  void setEventListener(BiConsumer<Event, SimulatedNode> listener) {
    eventListener = listener;
  }

  /**
   * Ends all checks against the model, for a test in which the operator forces a second history.
   */
  void allowFork() {
    isForkAllowed = true;
  }

  boolean isForkAllowed() {
    return isForkAllowed;
  }

  /** Returns the node that has committed last. */
  Optional<SimulatedNode> findLastLeader() {
    return Optional.ofNullable(lastLeader);
  }

  List<Integer> getCommittedVoterNodeIds() {
    return committedVoterNodeIds;
  }

  /** Returns the voters of the last voter change that any leader has appended. */
  List<Integer> getProposedVoterNodeIds() {
    return proposedVoterNodeIds;
  }

  /** Returns the voters of the last committed membership view, which {@code node list} prints. */
  List<Integer> getListedVoterNodeIds() {
    return committedMembers.stream().filter(Member::isVoter).map(Member::nodeId).toList();
  }

  boolean hasBeenVoter(int nodeId) {
    return formerAndPresentVoterNodeIds.contains(nodeId);
  }

  /**
   * An origin that counts the majority can acknowledge a transaction before any node has committed
   * its batch. That batch then counts as committed, so that its loss violates the same properties.
   */
  void commitAcknowledged(LogKey logKey, LogPosition position) {
    if (model.hasCommitted(logKey)) {
      return;
    }
    Optional<Batch> acknowledged =
        proposals.reversed().values().stream()
            .filter(
                batch ->
                    position.isAfter(batch.getPreviousCursor().position())
                        && !position.isAfter(batch.getEndCursor().position())
                        && model.isProposedIn(batch, logKey))
            .findFirst();
    if (acknowledged.isEmpty()) {
      return;
    }
    long term = acknowledged.get().getTerm();
    Deque<Batch> suffix = new ArrayDeque<>();
    Cursor start = acknowledged.get().getEndCursor();
    while (!model.isCommitted(start)) {
      suffix.addFirst(Objects.requireNonNull(proposals.get(start)));
      start = suffix.getFirst().getPreviousCursor();
    }
    LogObserver leader = Objects.requireNonNull(leadersByTerm.get(term));
    if (start.position().equals(model.getCommittedPosition())) {
      simulation.countEvent("acknowledgmentsBeforeCommit");
      suffix.forEach(batch -> leader.recordCommit(batch, term));
    } else {
      model.discardIfRecovered(logKey, term);
    }
  }

  /** Returns the check to run after each step of the process that has opened {@code log}. */
  Runnable observeLog(SimulatedNode node, ConsensusLog log) {
    var observer = new LogObserver(node, log);
    var _ = log.addListener(batch -> observer.recordCommit(batch, log.getState().lastTerm()));
    return observer::checkLog;
  }

  private final class LogObserver {
    private final SimulatedNode node;
    private final ConsensusLog log;
    private @Nullable Cursor checkedCursor;

    LogObserver(SimulatedNode node, ConsensusLog log) {
      this.node = node;
      this.log = log;
    }

    void checkLog() {
      LogState state = log.getState();
      if (state.last().equals(checkedCursor) || state.lastTerm() == 0) {
        return;
      }
      boolean hasAppended = checkedCursor != null;
      checkedCursor = state.last();
      if (!proposals.containsKey(state.last())
          && log.readCachedWithSuffix(state.committed(), Integer.MAX_VALUE).orElse(null)
              instanceof ChangeLog.ReadResult.Batches(List<Batch> batches)) {
        for (Batch batch : batches) {
          if (proposals.putIfAbsent(batch.getEndCursor(), batch) == null) {
            recordProposal(batch, state);
          }
        }
      }
      Map.Entry<Long, LogObserver> leader = leadersByTerm.lastEntry();
      if (leader != null
          && state.lastTerm() < leader.getKey()
          && hasAppended
          && !model.isCommitted(state.last())) {
        eventListener.accept(Event.PARTIAL_CATCH_UP, leader.getValue().node);
      }
      EntryId entry = EntryId.getLast(state);
      simulation.checkInvariant(
          state.last().equals(cursorsByEntry.get(entry)),
          () ->
              "log matching: %s has cursor=%s at entry=%s; its leader had cursor=%s"
                  .formatted(node, state.last(), entry, cursorsByEntry.get(entry)));
    }

    private void recordProposal(Batch batch, LogState state) {
      long term = batch.getTerm();
      cursorsByEntry.putIfAbsent(
          new EntryId(term, batch.getEndCursor().position()), batch.getEndCursor());
      model.recordProposal(batch);
      LogObserver leader = leadersByTerm.putIfAbsent(term, this);
      if (leader == null) {
        checkLeaderCompleteness(term, state);
        reportEvent(Event.ELECTION);
      } else if (!leader.equals(this)) {
        simulation.reportViolation(
            "election safety: %s and %s both lead term=%d".formatted(leader.node, node, term),
            null);
      }
      List<Integer> voterNodeIds =
          batch.findLastVoters().map(Quorums::getNodeIds).orElse(proposedVoterNodeIds);
      if (!voterNodeIds.equals(proposedVoterNodeIds)) {
        proposedVoterNodeIds = voterNodeIds;
        formerAndPresentVoterNodeIds.addAll(voterNodeIds);
        reportEvent(Event.VOTER_CHANGE);
      }
    }

    /** A forced recovery may discard commits, within what {@link ReferenceModel} allows. */
    private void checkLeaderCompleteness(long term, LogState state) {
      Map.Entry<Long, Cursor> commit = commitsByTerm.lowerEntry(term);
      if (commit != null
          && Terms.getRecoveryCount(commit.getKey()) == Terms.getRecoveryCount(term)) {
        Cursor cursor = commit.getValue();
        simulation.checkInvariant(
            log.contains(cursor) || state.committed().position().isAfter(cursor.position()),
            () ->
                "leader completeness: %s leads term=%d without cursor=%s, committed in term=%d"
                    .formatted(node, term, cursor, commit.getKey()));
      }
    }

    private void recordCommit(Batch batch, long term) {
      if (!isForkAllowed && !model.isCommitted(batch.getEndCursor())) {
        model.commitBatch(batch);
        commitsByTerm.put(term, batch.getEndCursor());
        committedMembers =
            batch.findLastMembership().map(Membership::members).orElse(committedMembers);
        List<Integer> voterNodeIds =
            batch.findLastVoters().map(Quorums::getNodeIds).orElse(committedVoterNodeIds);
        if (voterNodeIds.size() == 1 && batch.getTerm() % Terms.RECOVERY_GAP != 0) {
          checkOtherVotersWereRemoved(voterNodeIds.getFirst());
        }
        committedVoterNodeIds = voterNodeIds;
        lastLeader = node;
        eventListener.accept(Event.COMMIT, node);
      }
    }

    private void checkOtherVotersWereRemoved(int lastVoterNodeId) {
      for (Member member : committedMembers) {
        simulation.checkInvariant(
            member.nodeId() == lastVoterNodeId
                || member.isLeaving()
                || !member.descriptor().voterProfile().canVote()
                || !committedVoterNodeIds.contains(member.nodeId()),
            () ->
                "durability: nodeId=%d is the only voter, although no operator has removed nodeId=%d"
                    .formatted(lastVoterNodeId, member.nodeId()));
      }
    }

    private void reportEvent(Event event) {
      simulation.countEvent("raft." + event);
      eventListener.accept(event, node);
    }
  }
}
