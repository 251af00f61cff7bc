package io.turnstile.sequencer;

import io.turnstile.consensus.Consensus;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Member;
import io.turnstile.log.Member.Liveness;
import io.turnstile.log.Membership;
import io.turnstile.log.NodeDescriptor;
import io.turnstile.log.VoterEligibility;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.VersionGate;
import io.turnstile.sequencer.ControlProtocol.Command;
import io.turnstile.sequencer.ControlProtocol.Request;
import io.turnstile.sequencer.ControlProtocol.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Executes the control requests of one term. All changes that arrive between two batches share one
 * membership record. Owned by the sequencer's event loop.
 */
final class MembershipEditor {
  /** Up to this size, a join does not wait for others. */
  private static final int MAX_UNPACED_MEMBER_COUNT = 32;

  /** A member takes about 130 bytes of a view, so joins add at most 65 KB a second to the log. */
  private static final Duration JOIN_INTERVAL_PER_MEMBER = Duration.ofMillis(2);

  /** Below the timeout of a control request. */
  private static final Duration MAX_JOIN_INTERVAL = Duration.ofSeconds(2);

  private final long term;
  private final int sequencerNodeId;
  private final Consensus consensus;
  private final EventLoop eventLoop;
  private final GroupCommit groupCommit;
  private final VersionGate versionGate;
  private final NavigableMap<Integer, Member> members = new TreeMap<>();
  private final Map<Integer, LogPosition> changePositions = new HashMap<>();
  private final PendingResponses<Response> openResponses = new PendingResponses<>();
  private final List<Runnable> pendingEdits = new ArrayList<>();

  /** Wait for the end of the join interval. Empty unless {@link #isJoinIntervalRunning}. */
  private final List<Runnable> deferredEdits = new ArrayList<>();

  private final List<BiConsumer<Cursor, Membership>> commitCallbacks = new ArrayList<>();
  private final LogPosition inheritedViewPosition;
  private final SlotTable slots;
  private Membership membership;

  /** As of the last {@link #appendChanges}, every record after this position is a view. */
  private LogPosition idlePosition = LogPosition.MAX;

  private int nextNodeId;

  /** The release of each of {@code members} supports it. */
  private ClusterVersion clusterVersion;

  private boolean isChanged = true;
  private boolean isJoinIntervalRunning;
  private boolean isClosed;

  MembershipEditor(
      long term,
      int sequencerNodeId,
      Membership membership,
      Consensus consensus,
      EventLoop eventLoop,
      GroupCommit groupCommit,
      VersionGate versionGate) {
    this.term = term;
    this.sequencerNodeId = sequencerNodeId;
    this.membership = membership;
    this.consensus = consensus;
    this.eventLoop = eventLoop;
    this.groupCommit = groupCommit;
    this.versionGate = versionGate;
    clusterVersion = membership.clusterVersion();
    inheritedViewPosition = membership.position();
    nextNodeId = membership.nextNodeId();
    slots = new SlotTable(membership.slots());
    membership.members().forEach(member -> members.put(member.nodeId(), member));
  }

  /** Returns why that incarnation of the node may not act, if it may not. */
  Optional<String> findFencingReason(int nodeId, long incarnation) {
    Member member = members.get(nodeId);
    if (member == null) {
      return Optional.of("nodeId=" + nodeId + " was removed from the cluster");
    }
    return member.incarnation().value() == incarnation
        ? Optional.empty()
        : Optional.of(
            "incarnation=%d of nodeId=%d was replaced by incarnation=%s"
                .formatted(incarnation, nodeId, member.incarnation()));
  }

  boolean isVoter(int nodeId) {
    Member member = members.get(nodeId);
    return member != null && member.isVoter();
  }

  CompletableFuture<Response> execute(Request request) {
    var response = openResponses.create();
    LogPosition viewPosition = request.viewPosition();
    switch (request.command()) {
      case Command.AppendBarrier barrier ->
          groupCommit.runAfterCommit(
              groupCommit.append(
                  new LogRecord.Barrier(barrier.nodeId(), barrier.retainsSnapshot()), 0),
              cursor -> response.complete(new Response.Committed(cursor, Optional.empty())));
      case Command.StartNode start ->
          enqueueJoinEdit(start.expectedNodeId(), () -> startNode(start, viewPosition, response));
      case Command.SetServing change ->
          enqueueJoinEdit(
              Optional.of(change.nodeId()),
              () -> setServing(change, /* mayKeepVote= */ false, viewPosition, response));
      case Command.StartRepair repair ->
          enqueueEdit(
              () ->
                  setServing(
                      new Command.SetServing(repair.nodeId(), repair.incarnation(), false),
                      /* mayKeepVote= */ true,
                      viewPosition,
                      response));
      case Command.SetLiveness change -> enqueueEdit(() -> setLiveness(change, response));
      case Command.ChangeSlots change -> enqueueEdit(() -> changeSlots(change, response));
      case Command.RemoveNode removal -> enqueueEdit(() -> removeNode(removal, response));
      case Command.FinalizeUpgrade upgrade ->
          enqueueEdit(() -> finalizeUpgrade(upgrade.version(), response));
    }
    return response;
  }

  void setVoters(List<Integer> voterNodeIds) {
    enqueueEdit(
        () -> {
          for (Member member : List.copyOf(members.values())) {
            if (member.isVoter() != voterNodeIds.contains(member.nodeId())) {
              putMember(member.withVoter(!member.isVoter()));
            }
          }
        });
  }

  /** Applies the pending edits, and returns whether it appended a membership record. */
  boolean appendChanges() {
    if (groupCommit.getAppendedPosition() != membership.position().value()) {
      idlePosition = new LogPosition(groupCommit.getAppendedPosition());
    }
    pendingEdits.forEach(Runnable::run);
    pendingEdits.clear();
    boolean shouldAppend = isChanged;
    if (shouldAppend) {
      isChanged = false;
      slots.retainMemberSlots(members.values());
      membership =
          new Membership(
              membership.clusterId(),
              getNextPosition(),
              membership.shardCount(),
              term,
              sequencerNodeId,
              nextNodeId,
              List.copyOf(members.values()),
              membership.history(),
              clusterVersion,
              slots.listSlots());
      groupCommit.append(new LogRecord.MembershipChange(membership), 0);
    }
    Membership view = membership;
    for (BiConsumer<Cursor, Membership> callback : commitCallbacks) {
      groupCommit.runAfterCommit(view.position().value(), cursor -> callback.accept(cursor, view));
    }
    commitCallbacks.clear();
    return shouldAppend;
  }

  void close() {
    isClosed = true;
    openResponses.completeAll(new Response.Retry(Optional.empty()));
  }

  private void startNode(
      Command.StartNode start, LogPosition viewPosition, CompletableFuture<Response> response) {
    NodeDescriptor descriptor = start.descriptor();
    Member previous = null;
    List<Member> displacedMembers = new ArrayList<>();
    for (Member member : members.values()) {
      if (member.descriptor().diskId().equals(descriptor.diskId())) {
        previous = member;
      } else if (member.getPeerAddress().equals(descriptor.peerAddress())) {
        displacedMembers.add(member);
      }
    }
    Integer expectedNodeId = start.expectedNodeId().orElse(null);
    Optional<String> versionMismatch =
        descriptor.release().findMismatch("the cluster", clusterVersion);
    if (versionMismatch.isPresent()) {
      reject(response, versionMismatch.get());
    } else if (expectedNodeId != null
        && (previous == null || previous.nodeId() != expectedNodeId)) {
      reject(response, "nodeId=" + expectedNodeId + " was removed from the cluster");
    } else if (previous != null && previous.descriptor().supersedes(descriptor)) {
      reject(
          response,
          "nodeId=" + previous.nodeId() + " has moved to peerAddress=" + previous.getPeerAddress());
    } else if (displacedMembers.stream().anyMatch(member -> member.nodeId() == sequencerNodeId)) {
      reject(response, "peerAddress=" + descriptor.peerAddress() + " belongs to the sequencer");
    } else if ((previous != null && isViewOutdated(viewPosition, previous))
        || displacedMembers.stream().anyMatch(member -> isViewOutdated(viewPosition, member))) {
      respondWithNewerView(response);
    } else {
      displacedMembers.forEach(member -> putMember(member.withLiveness(Liveness.DISPLACED)));
      int nodeId = previous == null ? nextNodeId++ : previous.nodeId();
      putMember(
          new Member(
              nodeId,
              descriptor,
              getNextPosition(),
              Optional.empty(),
              previous != null && previous.isVoter(),
              Liveness.LIVE,
              previous != null && previous.isLeaving(),
              previous == null
                  ? chooseNewSince(displacedMembers)
                  : previous.newSinceEpochMicros()));
      changePositions.put(nodeId, getNextPosition());
      respondAfterCommit(response);
    }
  }

  /**
   * A change without effect appends nothing, so only a confirmation shows that the view is current.
   */
  private void changeSlots(Command.ChangeSlots command, CompletableFuture<Response> response) {
    for (SlotChange change : command.changes()) {
      isChanged |= slots.applyChange(change, membership, idlePosition);
    }
    commitCallbacks.add(
        (cursor, view) ->
            groupCommit.runAfterConfirmation(
                () -> response.complete(new Response.Committed(cursor, Optional.of(view)))));
  }

  /** Registrations are edits too, so no node of an earlier release enters beside this one. */
  private void finalizeUpgrade(ClusterVersion version, CompletableFuture<Response> response) {
    if (clusterVersion.isAtLeast(version)) {
      respondAfterCommit(response);
      return;
    }
    // A voter can lead before it has registered its release.
    List<Integer> blockingNodeIds =
        members.values().stream()
            .filter(
                member ->
                    !member.descriptor().release().supports(version)
                        || (member.nodeId() == sequencerNodeId
                            && !versionGate.getRelease().supports(version)))
            .map(Member::nodeId)
            .toList();
    if (!blockingNodeIds.isEmpty()) {
      reject(response, "nodeIds=" + blockingNodeIds + " do not support clusterVersion=" + version);
    } else if (!versionGate.tryAdmitVersion(version)) {
      reject(response, "the sequencer cannot record clusterVersion=" + version + " on its disk");
    } else {
      clusterVersion = version;
      isChanged = true;
      respondAfterCommit(response);
    }
  }

  /** A machine that returns with an empty disk is as established as the member that it was. */
  private Optional<Long> chooseNewSince(List<Member> displacedMembers) {
    return displacedMembers.stream().anyMatch(member -> member.newSinceEpochMicros().isEmpty())
        ? Optional.empty()
        : Optional.of(groupCommit.getEpochMicros());
  }

  private void setLiveness(Command.SetLiveness change, CompletableFuture<Response> response) {
    Member member = members.get(change.nodeId());
    if (change.term() == term
        && member != null
        && member.incarnation().equals(change.incarnation())
        && member.isLive() != change.isLive()) {
      putMember(member.withLiveness(change.isLive() ? Liveness.LIVE : Liveness.DOWN));
    }
    respondAfterCommit(response);
  }

  private void setServing(
      Command.SetServing change,
      boolean mayKeepVote,
      LogPosition viewPosition,
      CompletableFuture<Response> response) {
    Optional<String> fencingReason =
        findFencingReason(change.nodeId(), change.incarnation().value());
    if (fencingReason.isPresent()) {
      reject(response, fencingReason.get());
      return;
    }
    Member member = Objects.requireNonNull(members.get(change.nodeId()));
    if (isViewOutdated(viewPosition, member)) {
      respondWithNewerView(response);
    } else if (change.isServing()) {
      setServingSince(member, member.servingSince().or(() -> Optional.of(getNextPosition())));
      respondAfterCommit(response);
    } else if (mayKeepVote) {
      setServingSince(member, Optional.empty());
      commitCallbacks.add(
          (_, _) ->
              eventLoop.onCompletion(
                  consensus.demoteVoterIfPossible(member.nodeId()),
                  _ -> enqueueEdit(() -> respondAfterCommit(response)),
                  _ -> respondUnavailable(response)));
    } else if (isIrreplaceable(member)) {
      rejectLastVoter(member, response);
    } else {
      setServingSince(member, Optional.empty());
      demoteAfterCommit(member.nodeId(), response, () -> respondAfterCommit(response), () -> {});
    }
  }

  private void removeNode(Command.RemoveNode removal, CompletableFuture<Response> response) {
    int nodeId = removal.nodeId();
    Member member = members.get(nodeId);
    if (member == null) {
      if (nodeId > 0 && nodeId < nextNodeId) {
        respondAfterCommit(response);
      } else {
        reject(response, "nodeId=" + nodeId + " has never been a member of the cluster");
      }
    } else if (isIrreplaceable(member)) {
      setLeaving(nodeId, false);
      rejectLastVoter(member, response);
    } else if (!member.isLeaving() && member.servingSince().isPresent() && !hasOtherCopy(member)) {
      reject(response, "nodeId=" + nodeId + " is the last node that serves a complete copy");
    } else if (isNeededForMajority(member)) {
      // An earlier attempt can have come before the other voter was known to be down.
      setLeaving(nodeId, false);
      reject(
          response,
          "without nodeId="
              + nodeId
              + " no majority of the voters would be live; start or remove the voters that are down first");
    } else {
      setLeaving(nodeId, true);
      demoteAfterCommit(
          nodeId,
          response,
          () -> finishRemoval(removal, response),
          () -> setLeaving(nodeId, false));
    }
  }

  private void finishRemoval(Command.RemoveNode removal, CompletableFuture<Response> response) {
    Member member = members.get(removal.nodeId());
    boolean isDraining =
        member != null
            && !removal.isDrained()
            && member.isLive()
            && member.servingSince().isPresent();
    // A node that restarted while it was leaving can have the only complete data without serving.
    boolean mayHaveLastCopy =
        member != null
            && (removal.isDrained() || member.servingSince().isPresent())
            && !hasOtherCopy(member);
    // The next sequencer removes this node; a view always contains its sequencer.
    if (isDraining || mayHaveLastCopy || removal.nodeId() == sequencerNodeId) {
      respondUnavailable(response);
    } else {
      isChanged |= members.remove(removal.nodeId()) != null;
      respondAfterCommit(response);
    }
  }

  private boolean isIrreplaceable(Member member) {
    return member.nodeId() == sequencerNodeId
        && listOtherStayingVoters(member).isEmpty()
        && !hasOtherCandidate(member);
  }

  private boolean hasOtherCopy(Member member) {
    return members.values().stream()
        .anyMatch(
            other -> other.nodeId() != member.nodeId() && other.isServing() && !other.isLeaving());
  }

  private boolean isNeededForMajority(Member member) {
    List<Member> remaining = listOtherStayingVoters(member);
    return member.isVoter()
        && !remaining.isEmpty()
        && 2 * remaining.stream().filter(Member::isLive).count() <= remaining.size()
        && !hasOtherCandidate(member);
  }

  private List<Member> listOtherStayingVoters(Member member) {
    return members.values().stream()
        .filter(other -> other.nodeId() != member.nodeId() && other.isVoter() && !other.isLeaving())
        .toList();
  }

  private boolean hasOtherCandidate(Member member) {
    return members.values().stream()
        .anyMatch(
            other ->
                other.nodeId() != member.nodeId()
                    && !other.isVoter()
                    && VoterEligibility.isCandidate(membership, other));
  }

  private void rejectLastVoter(Member member, CompletableFuture<Response> response) {
    reject(
        response, "nodeId=" + member.nodeId() + " is the last voter, and no node can replace it");
  }

  /** The view that keeps the member from being promoted again must commit before the demotion. */
  private void demoteAfterCommit(
      int nodeId, CompletableFuture<Response> response, Runnable nextEdit, Runnable editOnRefusal) {
    commitCallbacks.add(
        (_, _) ->
            eventLoop.onCompletion(
                consensus.demoteVoter(nodeId),
                _ -> enqueueEdit(nextEdit),
                failure -> {
                  if (failure instanceof Consensus.RefusedException) {
                    enqueueEdit(editOnRefusal);
                    response.complete(
                        new Response.Rejected(
                            String.valueOf(failure.getMessage()), Optional.empty()));
                  } else {
                    respondUnavailable(response);
                  }
                }));
  }

  private void setLeaving(int nodeId, boolean isLeaving) {
    Member member = members.get(nodeId);
    if (member != null && member.isLeaving() != isLeaving) {
      putMember(member.withLeaving(isLeaving));
    }
  }

  private void setServingSince(Member member, Optional<LogPosition> servingSince) {
    putMember(member.withServingSince(servingSince));
    changePositions.put(member.nodeId(), getNextPosition());
  }

  private boolean isViewOutdated(LogPosition viewPosition, Member member) {
    return viewPosition.isBefore(
        changePositions.getOrDefault(member.nodeId(), inheritedViewPosition));
  }

  private void putMember(Member member) {
    members.put(member.nodeId(), member);
    isChanged = true;
  }

  /** During an edit, returns the position that the membership record will have. */
  private LogPosition getNextPosition() {
    return new LogPosition(groupCommit.getAppendedPosition() + 1);
  }

  private void enqueueEdit(Runnable edit) {
    if (!isClosed) {
      pendingEdits.add(edit);
      groupCommit.requestProposal();
    }
  }

  /**
   * Each record holds the whole view and goes to every member, so the joins of a large cluster
   * share records. The edit is only delayed, as the network could have delayed its request.
   */
  private void enqueueJoinEdit(Optional<Integer> nodeId, Runnable edit) {
    if (members.size() <= MAX_UNPACED_MEMBER_COUNT || nodeId.filter(this::isVoter).isPresent()) {
      enqueueEdit(edit);
      return;
    }
    deferredEdits.add(edit);
    if (!isJoinIntervalRunning) {
      startJoinInterval();
    } else if (deferredEdits.size()
        >= members.values().stream().filter(Member::isJoining).count()) {
      // No further joiner is expected, so the last ones of a wave need not wait.
      releaseDeferredEdits();
    }
  }

  private void releaseDeferredEdits() {
    deferredEdits.forEach(this::enqueueEdit);
    deferredEdits.clear();
  }

  private void startJoinInterval() {
    isJoinIntervalRunning = !deferredEdits.isEmpty();
    if (isJoinIntervalRunning) {
      releaseDeferredEdits();
      var _ =
          eventLoop.schedule(
              Collections.min(
                  List.of(
                      JOIN_INTERVAL_PER_MEMBER.multipliedBy(members.size()), MAX_JOIN_INTERVAL)),
              this::startJoinInterval);
    }
  }

  private void respondAfterCommit(CompletableFuture<Response> response) {
    commitCallbacks.add(
        (cursor, view) -> response.complete(new Response.Committed(cursor, Optional.of(view))));
  }

  private void respondWithNewerView(CompletableFuture<Response> response) {
    commitCallbacks.add((_, view) -> response.complete(new Response.Retry(Optional.of(view))));
  }

  private static void respondUnavailable(CompletableFuture<Response> response) {
    response.complete(new Response.Retry(Optional.empty()));
  }

  /** A rejection is final, so it waits until its view is committed and known to be current. */
  private void reject(CompletableFuture<Response> response, String reason) {
    commitCallbacks.add(
        (_, view) ->
            groupCommit.runAfterConfirmation(
                () -> response.complete(new Response.Rejected(reason, Optional.of(view)))));
  }
}
