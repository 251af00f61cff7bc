package io.turnstile.server.retention;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.CommitPoint;
import io.turnstile.log.ConsensusLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Membership;
import io.turnstile.log.RetentionSlot;
import io.turnstile.log.SlotCursor;
import io.turnstile.log.Terms;
import io.turnstile.replication.LogReader;
import io.turnstile.replication.MembershipView;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Futures;
import io.turnstile.sequencer.SequencerClient;
import io.turnstile.sequencer.SlotChange;
import io.turnstile.transport.Address;
import io.turnstile.transport.Network;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Turns the slots of the newest known view into pins of this node's log. A view is committed and no
 * older than the log, so a stale one has only earlier cursors. Methods are thread-safe.
 */
public final class RetentionService {
  private static final Duration UPDATE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(4);

  private final Network network;
  private final EventLoop eventLoop;
  private final ConsensusLog changeLog;
  private final MembershipView membershipView;
  private final SequencerClient sequencerClient;
  private final ProvisionalSlots provisionalSlots;
  private final MemberSlotKeeper memberSlots;

  /** Guarded by this object's lock. */
  private final Map<RetentionSlot.Kind, ChangeLog.Pin> pinsByKind =
      new EnumMap<>(RetentionSlot.Kind.class);

  /** The running commits of {@link #startDrop}. Guarded by this object's lock. */
  private final Map<SlotChange.Drop, CompletableFuture<?>> commitsByDrop = new HashMap<>();

  /** Zero until {@link #start}; meanwhile the node holds every slot. */
  private volatile int nodeId;

  /** Creates the pins, and so precedes any purge. */
  public RetentionService(
      Environment environment,
      Network network,
      ConsensusLog changeLog,
      MembershipView membershipView,
      SequencerClient sequencerClient,
      BooleanSupplier isLeading,
      Path dataDirectory) {
    this.network = network;
    this.changeLog = changeLog;
    this.membershipView = membershipView;
    this.sequencerClient = sequencerClient;
    eventLoop = environment.createEventLoop("retention");
    provisionalSlots = new ProvisionalSlots(environment.getDisk(), dataDirectory);
    memberSlots =
        new MemberSlotKeeper(
            environment.getClock(), network, eventLoop, changeLog, sequencerClient, isLeading);
    for (RetentionSlot.Kind kind : RetentionSlot.Kind.values()) {
      pinsByKind.put(
          kind,
          switch (kind) {
            case ARCHIVE, FEED -> changeLog.createConsumerPin(LogPosition.MAX);
            case JOINER -> changeLog.createRevocablePin(LogPosition.MAX);
            case VOTER -> changeLog.createVoterPin(LogPosition.MAX);
          });
    }
    var _ = membershipView.addListener(_ -> updatePins());
    updatePins();
    eventLoop.scheduleRepeatedly(
        UPDATE_INTERVAL,
        () -> {
          updatePins();
          if (nodeId != 0) {
            provisionalSlots.startDecision(sequencerClient, eventLoop);
            membershipView.getMembership().ifPresent(view -> memberSlots.updateSlots(view, nodeId));
          }
        });
  }

  /** Allows changes of slots, once this node is known to be a member. */
  public void start(int ownNodeId) {
    nodeId = ownNodeId;
  }

  /** Includes this node's {@link ProvisionalSlots}. */
  public List<RetentionSlot> listSlots() {
    return provisionalSlots.listSlots(membershipView);
  }

  /** Omits the feeds that can never continue. */
  public List<RetentionSlot> listUsableSlots() {
    return listSlots().stream()
        .filter(slot -> membershipView.getMembership().filter(slot::isLostFeed).isEmpty())
        .toList();
  }

  /** Keeps log for a running archive also if this node's view lacks its slot. Can block. */
  public void recordArchive(UUID archiveId, SlotCursor cursor) {
    membershipView
        .getMembership()
        .ifPresent(view -> provisionalSlots.recordArchive(archiveId, cursor, view));
    cancelDrops(RetentionSlot.getArchiveSlotName(archiveId));
    updatePins();
  }

  /**
   * Stops pinning a slot that an operator gives up, and commits that once a majority exists. That
   * majority can need a voter which waits for the discard of a damaged entry that the slot pins. A
   * restart, or a report of the archive, cancels the drop.
   */
  public synchronized void startDrop(SlotChange.Drop drop) {
    var _ = commitsByDrop.computeIfAbsent(drop, _ -> sequencerClient.changeSlots(List.of(drop)));
    updatePins();
  }

  private synchronized void cancelDrops(String slotName) {
    commitsByDrop.entrySet().stream()
        .filter(entry -> entry.getKey().name().equals(slotName))
        .forEach(entry -> entry.getValue().cancel(false));
  }

  /**
   * Returns the position after which an archive at {@code cursor} may need this node's log. A
   * forced recovery reuses positions, and can do so from the log's end at any moment.
   */
  private LogPosition getPinPosition(SlotCursor cursor) {
    CommitPoint point = changeLog.getCommitPoint();
    return cursor.recoveryCount() < Terms.getRecoveryCount(point.term())
        ? LogPosition.ZERO
        : LogPosition.min(cursor.position(), point.cursor().position());
  }

  /** Returns the position after which the reader at {@code cursor} lacks the current history. */
  public LogPosition getUnreadPosition(SlotCursor cursor) {
    return membershipView.getMembership().stream()
        .flatMap(view -> view.history().entries().stream())
        .filter(
            entry ->
                entry.isRecovery() && Terms.getRecoveryCount(entry.term()) > cursor.recoveryCount())
        .map(recovery -> LogPosition.min(recovery.position(), cursor.position()))
        .reduce(LogPosition::min)
        .orElseGet(() -> getPinPosition(cursor));
  }

  /**
   * Completes with whether an archive or a feed may need a batch of this node's log. The node's own
   * view dates from before its restart, so it asks its peers for theirs before it answers true.
   */
  public CompletableFuture<Boolean> checkUnarchivedLog(List<Address> peerAddresses) {
    return hasUnarchivedLog()
        ? Futures.collectAll(peerAddresses.stream().map(membershipView::refreshFrom).toList())
            .thenCompose(_ -> checkUnarchivedLogInCurrentView())
        : CompletableFuture.completedFuture(false);
  }

  /**
   * A log whose end a recovery has discarded cannot be replayed, so its node waits for the
   * archiver. That is worth it only for kept batches that no voter has.
   */
  private CompletableFuture<Boolean> checkUnarchivedLogInCurrentView() {
    Membership view = membershipView.getMembership().orElse(null);
    SlotCursor end = SlotCursor.of(changeLog.getCommitPoint());
    if (view == null || !end.isInDoubt(view)) {
      return CompletableFuture.completedFuture(hasUnarchivedLog());
    }
    LogPosition keptPosition = getUnreadPosition(end);
    return Futures.collectAll(
            listUsableSlots().stream()
                .filter(slot -> !slot.isForMember())
                .map(RetentionSlot::cursor)
                .filter(
                    cursor ->
                        cursor.recoveryCount() <= end.recoveryCount()
                            && cursor.position().isBefore(keptPosition))
                .map(cursor -> checkAnyVoterContinues(view, cursor))
                .toList())
        .thenApply(answers -> answers.contains(false));
  }

  /** Asks only voters, because another member can be about to replace its log too. */
  private CompletableFuture<Boolean> checkAnyVoterContinues(Membership view, SlotCursor cursor) {
    if (cursor.hash().isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    var request =
        new LogReader.Request(
            new Cursor(view.clusterId(), cursor.position(), cursor.hash().get()), 0);
    return Futures.collectAll(
            view.members().stream()
                .filter(member -> member.isVoter() && member.nodeId() != nodeId)
                .map(
                    voter ->
                        network
                            .call(voter.getPeerAddress(), LogReader.READ, request, READ_TIMEOUT)
                            .handle((result, _) -> result instanceof ChangeLog.ReadResult.Batches))
                .toList())
        .thenApply(answers -> answers.contains(true));
  }

  private boolean hasUnarchivedLog() {
    updatePins();
    return changeLog
        .getBounds()
        .filter(bounds -> changeLog.getConsumerPinPosition().isBefore(bounds.end().position()))
        .isPresent();
  }

  /** A cursor before the log's start keeps the whole log, because a peer may have the rest. */
  private synchronized void updatePins() {
    commitsByDrop.values().removeIf(CompletableFuture::isDone);
    List<RetentionSlot> slots =
        listUsableSlots().stream()
            .filter(
                slot ->
                    !commitsByDrop.containsKey(new SlotChange.Drop(slot.name(), slot.ownerEpoch())))
            .toList();
    pinsByKind.forEach(
        (kind, pin) ->
            pin.moveTo(
                slots.stream()
                    .filter(slot -> slot.kind() == kind && (nodeId == 0 || slot.isHeldBy(nodeId)))
                    .map(
                        slot ->
                            slot.isForMember() || changeLog.getBounds().isEmpty()
                                ? slot.cursor().position()
                                : getPinPosition(slot.cursor()))
                    .reduce(LogPosition.MAX, LogPosition::min)));
  }
}
