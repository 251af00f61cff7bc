package io.turnstile.server.retention;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.RetentionSlot;
import io.turnstile.log.SlotCursor;
import io.turnstile.log.Terms;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.EventLoop;
import io.turnstile.sequencer.MemberProgress;
import io.turnstile.sequencer.SequencerClient;
import io.turnstile.sequencer.SlotChange;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * On the sequencer, maintains the slots of joiners and lagging voters from their {@link
 * MemberProgress}, with at most one view for each call of {@link #updateSlots}, however many they
 * are. A cluster without such members commits nothing.
 *
 * <p>A voter's slot needs no commit that needs that voter: the log outruns it only by commits of a
 * majority without it, and that majority also commits the slot. Confined to one event loop.
 */
final class MemberSlotKeeper {
  /** What this sequencer knows of one slot's member. */
  private static final class Progress {
    /** Empty before a report; for a joiner, also once the report has been proposed. */
    Optional<MemberProgress> report = Optional.empty();

    /** When a joiner last reported, or a voter was last caught up; at first, when it was seen. */
    long lastActiveNanos;

    /** Whether the previous update has seen the joiner's slot. */
    boolean hadSlot;

    Progress(long nowNanos) {
      lastActiveNanos = nowNanos;
    }
  }

  private static final Duration ADVANCE_INTERVAL = Duration.ofSeconds(10);
  private static final Duration VOTER_LAG_TIMEOUT = Duration.ofSeconds(3);

  /** A joiner that has been silent for this long is assumed not to return. */
  private static final Duration JOINER_SILENCE_TIMEOUT = Duration.ofDays(1);

  private final Clock clock;
  private final Network network;
  private final ChangeLog changeLog;
  private final SequencerClient sequencerClient;
  private final BooleanSupplier isLeading;
  private final Map<String, Progress> progressBySlotName = new HashMap<>();

  /** No further change is planned until this one is done. */
  private CompletableFuture<?> pendingChange = CompletableFuture.allOf();

  private long lastAdvanceNanos;

  /** The log's end at the previous update. */
  private LogPosition previousEnd = LogPosition.ZERO;

  /** The log's end at the update before that, which precedes a running voter's last report. */
  private LogPosition dueEnd = LogPosition.ZERO;

  MemberSlotKeeper(
      Clock clock,
      Network network,
      EventLoop eventLoop,
      ChangeLog changeLog,
      SequencerClient sequencerClient,
      BooleanSupplier isLeading) {
    this.clock = clock;
    this.network = network;
    this.changeLog = changeLog;
    this.sequencerClient = sequencerClient;
    this.isLeading = isLeading;
    lastAdvanceNanos = clock.getMonotonicNanos();
    network.register(
        MemberProgress.REPORT,
        eventLoop,
        report -> {
          recordProgress(report);
          return CompletableFuture.completedFuture(new RpcMethod.Empty());
        });
  }

  /** Must be called about once a second. On another voter, reports its position instead. */
  void updateSlots(Membership view, int ownNodeId) {
    LogPosition end = changeLog.getBounds().map(bounds -> bounds.end().position()).orElse(null);
    if (end == null) {
      return;
    }
    if (!isLeading.getAsBoolean()) {
      pendingChange.cancel(false);
      progressBySlotName.clear();
      if (view.findMember(ownNodeId).filter(Member::isVoter).isPresent()) {
        new MemberProgress(RetentionSlot.Kind.VOTER, ownNodeId, end, List.of())
            .sendToSequencer(network, view);
      }
    } else if (pendingChange.isDone()) {
      recordProgress(new MemberProgress(RetentionSlot.Kind.VOTER, ownNodeId, end, List.of()));
      List<SlotChange> changes = planChanges(view);
      if (!changes.isEmpty()) {
        pendingChange = sequencerClient.changeSlots(changes);
      }
    }
    dueEnd = previousEnd;
    previousEnd = end;
  }

  private void recordProgress(MemberProgress report) {
    getProgress(RetentionSlot.getMemberSlotName(report.kind(), report.nodeId())).report =
        Optional.of(report);
  }

  private List<SlotChange> planChanges(Membership view) {
    progressBySlotName.keySet().retainAll(RetentionSlot.listMemberSlotNames(view.members()));
    boolean isAdvanceDue = hasElapsed(ADVANCE_INTERVAL, lastAdvanceNanos);
    if (isAdvanceDue) {
      lastAdvanceNanos = clock.getMonotonicNanos();
    }
    List<SlotChange> changes = new ArrayList<>();
    for (Member member : view.members()) {
      if (member.hasUnfinishedJoin()) {
        planJoinerChange(view, member.nodeId(), isAdvanceDue).ifPresent(changes::add);
      }
      if (member.isVoter()) {
        planVoterChange(view, member.nodeId(), isAdvanceDue).ifPresent(changes::add);
      }
    }
    return changes;
  }

  private Optional<SlotChange> planJoinerChange(Membership view, int nodeId, boolean isAdvanceDue) {
    String name = RetentionSlot.getMemberSlotName(RetentionSlot.Kind.JOINER, nodeId);
    boolean hasSlot = RetentionSlot.findSlot(view.slots(), name).isPresent();
    Progress progress = getProgress(name);
    if (progress.hadSlot && !hasSlot) {
      // An operator has dropped the slot, which only a later report may undo.
      progress.report = Optional.empty();
    }
    progress.hadSlot = hasSlot;
    Optional<MemberProgress> report = progress.report;
    if (report.isEmpty()) {
      return hasSlot && hasElapsed(JOINER_SILENCE_TIMEOUT, progress.lastActiveNanos)
          ? createDrop(name)
          : Optional.empty();
    }
    if (hasSlot && !isAdvanceDue) {
      return Optional.empty();
    }
    progress.report = Optional.empty();
    progress.lastActiveNanos = clock.getMonotonicNanos();
    return createAcquisition(view, name, RetentionSlot.Kind.JOINER, report);
  }

  private Optional<SlotChange> planVoterChange(Membership view, int nodeId, boolean isAdvanceDue) {
    String name = RetentionSlot.getMemberSlotName(RetentionSlot.Kind.VOTER, nodeId);
    boolean hasSlot = RetentionSlot.findSlot(view.slots(), name).isPresent();
    Progress progress = getProgress(name);
    if (progress.report.filter(report -> !report.position().isBefore(dueEnd)).isPresent()) {
      progress.lastActiveNanos = clock.getMonotonicNanos();
      return hasSlot ? createDrop(name) : Optional.empty();
    }
    boolean isDue =
        hasSlot
            ? isAdvanceDue && progress.report.isPresent()
            : hasElapsed(VOTER_LAG_TIMEOUT, progress.lastActiveNanos);
    return isDue
        ? createAcquisition(view, name, RetentionSlot.Kind.VOTER, progress.report)
        : Optional.empty();
  }

  private static Optional<SlotChange> createAcquisition(
      Membership view, String name, RetentionSlot.Kind kind, Optional<MemberProgress> report) {
    SlotCursor cursor =
        report
            .map(
                known ->
                    new SlotCursor(
                        Terms.getRecoveryCount(view.term()), known.position(), Optional.empty()))
            .orElse(SlotCursor.UNKNOWN);
    var slot =
        new RetentionSlot(
            name,
            kind,
            RetentionSlot.NO_OWNER,
            cursor,
            report.map(MemberProgress::holderNodeIds).orElse(List.of()));
    return view.slots().contains(slot)
        ? Optional.empty()
        : Optional.of(new SlotChange.Acquire(slot, List.of()));
  }

  private static Optional<SlotChange> createDrop(String name) {
    return Optional.of(new SlotChange.Drop(name, RetentionSlot.NO_OWNER));
  }

  private Progress getProgress(String slotName) {
    return progressBySlotName.computeIfAbsent(
        slotName, _ -> new Progress(clock.getMonotonicNanos()));
  }

  private boolean hasElapsed(Duration duration, long startNanos) {
    return clock.getMonotonicNanos() - startNanos >= duration.toNanos();
  }
}
