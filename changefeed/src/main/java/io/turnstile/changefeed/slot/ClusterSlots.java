package io.turnstile.changefeed.slot;

import io.turnstile.changefeed.decoding.ChangeListener;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Membership;
import io.turnstile.log.RetentionSlot;
import io.turnstile.log.TermHistory;
import io.turnstile.log.Terms;
import io.turnstile.runtime.EventLoop;
import io.turnstile.sequencer.SlotChange;
import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.replication.Lsns;
import io.turnstile.sql.replication.PublishedTable;
import io.turnstile.sql.replication.ReplicationSlots;
import io.turnstile.sql.replication.RowChange;
import io.turnstile.storage.ReadView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The replication slots, as retention slots of the membership view. Any node can therefore serve
 * any of them, and an owner's epoch fences the previous one. See journal/change-feed.md.
 * Thread-safe.
 */
public final class ClusterSlots implements ReplicationSlots {
  /**
   * A new slot.
   *
   * @param view exactly the transactions that the slot will not deliver; the caller closes it
   */
  public record CreatedSlot(ReadView view) {
    public long getPosition() {
      return view.getCursor().position().value();
    }

    /** Requires a slot that was created with an export. */
    public String getSnapshotName() {
      return SlotSnapshots.formatName(view.getCursor());
    }
  }

  private static final Duration MONITOR_INTERVAL = Duration.ofMillis(200);
  private static final Duration PURGE_CHECK_INTERVAL = Duration.ofSeconds(5);
  private static final Duration RELEASE_POLL_INTERVAL = Duration.ofMillis(100);

  /** A consumer that reconnects can arrive before its previous connection has ended. */
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(1);

  private final FeedContext node;
  private final SlotSnapshots snapshots;
  private final SlotMonitor monitor;
  private final ClusterLog.Limits limits;
  private final Map<UUID, SlotReader> readersByEpoch = new ConcurrentHashMap<>();

  /** Slots decode within {@code memoryBytes}, and one at a time beyond. */
  public ClusterSlots(FeedContext node, long memoryBytes) {
    limits = new ClusterLog.Limits(memoryBytes);
    this.node = node;
    snapshots = new SlotSnapshots(node);
    monitor = new SlotMonitor(node);
    EventLoop eventLoop = node.environment().createEventLoop("slots");
    node.network()
        .register(
            SlotUsage.DESCRIBE, eventLoop, _ -> CompletableFuture.completedFuture(createReport()));
    eventLoop.scheduleRepeatedly(
        MONITOR_INTERVAL,
        () -> {
          monitor.measureLags();
          readersByEpoch
              .values()
              .forEach(reader -> reader.disconnectIfReplaced(node.getMembership()));
        });
    eventLoop.scheduleRepeatedly(PURGE_CHECK_INTERVAL, this::markPurgedSlots);
  }

  public SlotMonitor getMonitor() {
    return monitor;
  }

  public UUID getClusterId() {
    return node.getMembership().clusterId();
  }

  @Override
  public Lsns getLsns() {
    return getLsns(node.getMembership());
  }

  private static Lsns getLsns(Membership view) {
    return new Lsns(view.history().getLsnOffset(Terms.getRecoveryCount(view.term())));
  }

  /** Returns a position that includes every acknowledged commit. */
  public long readCurrentPosition(ExecutionContext context) {
    return context.await(node.origin().requestReadIndex());
  }

  /** Includes every acknowledged commit. */
  public CatalogPublications readPublications(Collection<String> names, ExecutionContext context) {
    return InternalTransactions.run(
        node.origin(),
        "",
        context::findInterruption,
        transaction -> CatalogPublications.read(transaction, names));
  }

  @Override
  public List<Slot> listSlots(ExecutionContext context) {
    Membership view = node.getMembership();
    List<RetentionSlot> slots = FeedSlots.listSlots(view);
    if (slots.isEmpty()) {
      return List.of();
    }
    SlotUsage usage = context.await(collectUsage());
    Map<String, SlotMonitor.SlotLag> lagsByName = new HashMap<>();
    monitor.measureLags().forEach(lag -> lagsByName.put(lag.name(), lag));
    List<Slot> descriptions = new ArrayList<>();
    for (RetentionSlot slot : slots) {
      SlotMonitor.SlotLag lag = lagsByName.get(FeedSlots.getName(slot));
      Optional<Sender> sender = usage.findOwner(slot).map(SlotUsage.Owner::sender);
      descriptions.add(
          new Slot(
              FeedSlots.getName(slot),
              new Lsns(view.history().getLsnOffset(slot.cursor().recoveryCount())),
              slot.cursor().position().value(),
              Math.max(
                  slot.confirmedPosition().value(), sender.map(Sender::flushedPosition).orElse(0L)),
              usage.getLogStatus(slot, view),
              lag == null ? 0 : lag.lagMillis(),
              lag == null ? 0 : lag.retainedBytes(),
              sender));
    }
    return descriptions;
  }

  @Override
  public long createSlot(
      String name, String pluginName, boolean isTemporary, ExecutionContext context) {
    CreatedSlot slot = createSlot(name, pluginName, isTemporary, false, context);
    try (var _ = slot.view()) {
      return slot.getPosition();
    }
  }

  /**
   * Waits for the large transactions that have logged changes already, because the slot's cursor
   * must precede the chunks of every transaction after its snapshot.
   */
  public CreatedSlot createSlot(
      String name,
      String pluginName,
      boolean isTemporary,
      boolean shouldExport,
      ExecutionContext context) {
    requirePrivilege(context);
    String retentionName = FeedSlots.toRetentionName(name);
    if (!pluginName.equals(PLUGIN_NAME)) {
      throw SqlException.createUnsupported("output plugin \"" + pluginName + "\"")
          .withHint("Use " + PLUGIN_NAME + ".");
    }
    if (isTemporary) {
      throw SqlException.createUnsupported("a temporary replication slot");
    }
    // A recovery from here on leaves the slot lost.
    long recoveryCount = node.origin().getRecoveryCount();
    Cursor start;
    Set<Long> stageIds;
    try (ReadView view = snapshots.acquireCurrentView(context)) {
      start = view.getCursor();
      stageIds = SlotSnapshots.listChangeStageIds(view);
    }
    if (RetentionSlot.findSlot(node.getMembership().slots(), retentionName).isPresent()) {
      throw createDuplicateError(name);
    }
    ChangeLog.Pin pin = node.changeLog().createConsumerPin(start.position());
    ReadView view = null;
    try {
      snapshots.waitUntilStagesEnd(stageIds, context);
      view = shouldExport ? snapshots.exportView(context) : snapshots.acquireCurrentView(context);
      commitNewSlot(
          new RetentionSlot(
              retentionName,
              RetentionSlot.Kind.FEED,
              UUID.randomUUID(),
              FeedSlots.toSlotCursor(start, recoveryCount),
              List.of(),
              view.getCursor().position()),
          context);
      return new CreatedSlot(view);
    } catch (RuntimeException e) {
      if (view != null) {
        view.close();
      }
      throw e;
    } finally {
      pin.cancel();
    }
  }

  @Override
  public void dropSlot(String name, boolean shouldWait, ExecutionContext context) {
    requirePrivilege(context);
    while (true) {
      RetentionSlot slot = waitUntilUnused(name, shouldWait, context).slot;
      Membership view = changeSlot(new SlotChange.Drop(slot.name(), slot.ownerEpoch()), context);
      if (RetentionSlot.findSlot(view.slots(), slot.name()).isEmpty()) {
        return;
      }
    }
  }

  @Override
  public long advanceSlot(String name, long position, ExecutionContext context) {
    requirePrivilege(context);
    long endPosition = Math.min(position, readCurrentPosition(context));
    Lsns lsns = getLsns();
    var discarder =
        new ChangeListener() {
          @Override
          public void acceptChange(PublishedTable table, RowChange change, long lsn) {}

          @Override
          public void acceptMissingChunks(long commitPosition, long missingChunkCount) {}
        };
    try (SlotReader reader =
        acquireSlot(
            new SlotReader.Request(name, lsns, endPosition, discarder, () -> {}), context)) {
      if (endPosition < reader.getFlushedPosition()) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "cannot advance replication slot to %s, minimum is %s"
                .formatted(
                    lsns.formatEndLsn(endPosition),
                    lsns.formatEndLsn(reader.getFlushedPosition())));
      }
      // The slot's cursor must stay before the chunks of the transactions that are open there.
      while (reader.getReadPosition() < endPosition) {
        context.checkCancellation();
        if (!reader.readTransactions()) {
          Waits.sleep(RELEASE_POLL_INTERVAL, context);
        }
        reader.confirmPosition(Math.min(endPosition, reader.getReadPosition()));
      }
      reader.confirmPosition(endPosition);
      Waits.awaitCluster(reader.commitConfirmation(), context);
      return endPosition;
    }
  }

  @Override
  public ReadView importSnapshot(String snapshotName, ExecutionContext context) {
    return snapshots.importView(snapshotName, context);
  }

  /** Makes the caller the slot's owner, unless a connection that answers owns it. */
  public SlotReader acquireSlot(SlotReader.Request request, ExecutionContext context) {
    requirePrivilege(context);
    while (true) {
      UnusedSlot unused = waitUntilUnused(request.slotName(), false, context);
      RetentionSlot previous = unused.slot;
      FeedSlots.requireContinuable(previous, unused.view);
      if (unused.usage.getLogStatus(previous, unused.view) == LogStatus.LOST) {
        throw FeedSlots.createPurgedError(request.slotName());
      }
      if (!request.lsns().equals(getLsns(unused.view))) {
        throw new SqlException(
            SqlState.CANNOT_CONNECT_NOW, "this node has yet to apply a forced recovery");
      }
      requireOwnPosition(request.startPosition(), unused.view, context);
      UUID epoch = UUID.randomUUID();
      RetentionSlot owned = previous.withOwnerEpoch(epoch);
      // Other nodes find the reader as soon as the slot has its epoch.
      var reader =
          new SlotReader(node, limits, owned, request, context, () -> readersByEpoch.remove(epoch));
      readersByEpoch.put(epoch, reader);
      boolean isOwner = false;
      try {
        // If the previous owner has confirmed more meanwhile, the next attempt starts there.
        isOwner =
            changeSlot(
                    new SlotChange.TakeOver(previous.name(), previous.ownerEpoch(), epoch), context)
                .slots()
                .contains(owned);
      } finally {
        if (!isOwner) {
          reader.close();
        }
      }
      if (isOwner) {
        return reader;
      }
    }
  }

  /**
   * Fails unless {@code startPosition} is zero, which states none, or is in the present history.
   */
  private void requireOwnPosition(long startPosition, Membership view, ExecutionContext context) {
    long endPosition = readCurrentPosition(context);
    boolean isBefore = startPosition != 0 && startPosition < getFirstPosition(view, endPosition);
    if (isBefore || startPosition > endPosition) {
      throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE,
              "requested starting point %s is %s"
                  .formatted(
                      getLsns(view).formatEndLsn(startPosition),
                      isBefore
                          ? "before the last restore or forced recovery"
                          : "beyond the end of the log"))
          .withHint(
              "The consumer has stored an LSN of another cluster, or of a slot that is lost. Repeat its initial copy.");
    }
  }

  /** Returns the earliest position at which a slot that is not lost can have begun. */
  private static long getFirstPosition(Membership view, long endPosition) {
    // Only a restored cluster gets that far: any other needs 7 years at 40,000 txn/s.
    long restoredPosition = Cursor.createRestored(view.clusterId()).position().value();
    return view.history().entries().stream()
        .filter(TermHistory.Entry::isRecovery)
        .mapToLong(recovery -> recovery.position().value() + 1)
        .reduce(restoredPosition <= endPosition ? restoredPosition : 0, (_, later) -> later);
  }

  private record UnusedSlot(RetentionSlot slot, Membership view, SlotUsage usage) {}

  private UnusedSlot waitUntilUnused(String name, boolean hasNoTimeout, ExecutionContext context) {
    long startNanos = node.getNowNanos();
    while (true) {
      Membership view = Waits.awaitCluster(node.sequencerClient().changeSlots(List.of()), context);
      RetentionSlot slot = FeedSlots.getSlot(view, name);
      SlotUsage usage = context.await(collectUsage());
      SlotUsage.Owner owner = usage.findOwner(slot).orElse(null);
      if (owner == null || owner.isSilent()) {
        return new UnusedSlot(slot, view, usage);
      }
      if (!hasNoTimeout && node.getNowNanos() - startNanos > RELEASE_TIMEOUT.toNanos()) {
        throw new SqlException(
            SqlState.OBJECT_IN_USE,
            "replication slot \"%s\" is active for PID %d"
                .formatted(name, owner.sender().processId()));
      }
      Waits.sleep(RELEASE_POLL_INTERVAL, context);
    }
  }

  private void commitNewSlot(RetentionSlot slot, ExecutionContext context) {
    RetentionSlot stored =
        RetentionSlot.findSlot(
                changeSlot(new SlotChange.Acquire(slot, List.of()), context).slots(), slot.name())
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                        "all replication slots are in use: the limit is "
                            + RetentionSlot.MAX_CONSUMER_SLOT_COUNT));
    if (!stored.ownerEpoch().equals(slot.ownerEpoch())) {
      throw createDuplicateError(FeedSlots.getName(slot));
    }
  }

  private Membership changeSlot(SlotChange change, ExecutionContext context) {
    return Waits.awaitCluster(node.sequencerClient().changeSlots(List.of(change)), context);
  }

  /** On the sequencer, ends the claims that no node can honor, so that the nodes free that log. */
  private void markPurgedSlots() {
    Membership view = node.membershipView().getMembership().orElse(null);
    if (view == null || view.sequencerNodeId() != node.ownNodeId().getAsInt()) {
      return;
    }
    LogPosition logStart = createReport().logStart();
    List<RetentionSlot> candidates =
        FeedSlots.listSlots(view).stream()
            .filter(slot -> !slot.isLostFeed(view) && logStart.isAfter(slot.cursor().position()))
            .toList();
    if (candidates.isEmpty()) {
      return;
    }
    var _ =
        collectUsage()
            .thenAccept(
                usage -> {
                  List<SlotChange> changes =
                      candidates.stream()
                          .filter(slot -> usage.getLogStatus(slot, view) == LogStatus.LOST)
                          .<SlotChange>map(SlotChange.MarkPurged::new)
                          .toList();
                  if (!changes.isEmpty()) {
                    var _ =
                        node.sequencerClient()
                            .changeSlots(changes)
                            .orTimeout(PURGE_CHECK_INTERVAL.toSeconds(), TimeUnit.SECONDS);
                  }
                });
  }

  private CompletableFuture<SlotUsage> collectUsage() {
    return SlotUsage.collectUsage(node, createReport());
  }

  /** A node without a log may be replacing it, so it claims to have all. */
  private SlotUsage.NodeReport createReport() {
    return new SlotUsage.NodeReport(
        node.changeLog()
            .getBounds()
            .map(bounds -> bounds.start().position())
            .orElse(LogPosition.ZERO),
        readersByEpoch.values().stream().map(SlotReader::describeOwner).toList());
  }

  private static void requirePrivilege(ExecutionContext context) {
    if (!context.canReplicate()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: user \"%s\" needs REPLICATION to use replication slots"
              .formatted(context.getIdentity().currentUser()));
    }
  }

  private static SqlException createDuplicateError(String name) {
    return new SqlException(
        SqlState.DUPLICATE_OBJECT, "replication slot \"" + name + "\" already exists");
  }
}
