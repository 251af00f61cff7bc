package io.turnstile.changefeed.slot;

import io.turnstile.log.Batch;
import io.turnstile.log.Membership;
import io.turnstile.log.RetentionSlot;
import io.turnstile.runtime.LagTracker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Measures the lag of every slot against this node's log, with its own clock. Thread-safe. */
public final class SlotMonitor {
  /**
   * One slot, by its committed position. The component names are part of {@code
   * /replication-slots}.
   *
   * @param lagMillis how long this node has had the oldest commit that the slot has not confirmed
   * @param retainedBytes this node's log that the slot keeps
   */
  public record SlotLag(
      String name, long confirmedPosition, long lagMillis, long retainedBytes, boolean lost) {}

  private final FeedContext node;

  /** Guarded by this object's lock. */
  private final Map<String, LagTracker> trackersByName = new HashMap<>();

  /**
   * The end of the log, without a last record that may be a view: a slot does not pass the views
   * that its confirmations log.
   */
  private volatile long lastPosition;

  SlotMonitor(FeedContext node) {
    this.node = node;
    var _ = node.changeLog().addListener(this::recordBatch);
  }

  /** Returns the slots in name order. */
  public synchronized List<SlotLag> measureLags() {
    Membership view = node.membershipView().getMembership().orElse(null);
    if (view == null || node.changeLog().getBounds().isEmpty()) {
      return List.of();
    }
    List<RetentionSlot> slots = FeedSlots.listSlots(view);
    trackersByName.keySet().retainAll(slots.stream().map(RetentionSlot::name).toList());

    List<SlotLag> lags = new ArrayList<>();
    for (RetentionSlot slot : slots) {
      long confirmedPosition = slot.confirmedPosition().value();
      boolean isLost = slot.isLostFeed(view);
      lags.add(
          new SlotLag(
              FeedSlots.getName(slot),
              confirmedPosition,
              trackersByName
                  .computeIfAbsent(slot.name(), _ -> new LagTracker(node.environment().getClock()))
                  .updateLagMillis(lastPosition, confirmedPosition),
              isLost ? 0 : node.changeLog().estimateBytesAfter(slot.cursor().position()),
              isLost));
    }
    return lags;
  }

  /** Runs on the commit path, so it decodes nothing. */
  private void recordBatch(Batch batch) {
    long position = batch.getEndCursor().position().value() - (batch.hasControlRecords() ? 1 : 0);
    if (position > batch.getPreviousCursor().position().value()) {
      lastPosition = position;
    }
  }
}
