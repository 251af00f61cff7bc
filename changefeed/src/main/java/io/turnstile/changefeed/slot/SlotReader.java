package io.turnstile.changefeed.slot;

import io.turnstile.changefeed.decoding.ChangeDecoder;
import io.turnstile.changefeed.decoding.ChangeListener;
import io.turnstile.log.Batch;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Membership;
import io.turnstile.log.RetentionSlot;
import io.turnstile.runtime.Futures;
import io.turnstile.runtime.Registration;
import io.turnstile.sequencer.SlotChange;
import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.replication.Lsns;
import io.turnstile.sql.replication.ReplicationSlots;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one owner of a slot: decodes its log, and commits what its consumer confirms. Confined to the
 * connection's thread, except where noted.
 */
public final class SlotReader implements AutoCloseable {
  private static final int READ_BYTES = 256 << 10;

  /** For each slot of the cluster, because every confirmation logs the whole view. */
  private static final Duration CONFIRM_INTERVAL = Duration.ofSeconds(1);

  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(5);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(3);
  private static final Logger LOGGER = LoggerFactory.getLogger(SlotReader.class);

  private final FeedContext node;
  private final RetentionSlot slot;
  private final Lsns lsns;
  private final ClusterLog log;
  private final RestartPoints restartPoints;
  private final ReplicationSlots.Sender identity;
  private final Runnable disconnect;
  private final Runnable release;
  private final Registration logListener;
  private final ChangeDecoder decoder;

  /**
   * The end of the last decoded batch. It starts at the slot's cursor, so it can precede {@link
   * #sentPosition}.
   */
  private Cursor cursor;

  /** The running or last commit of {@link #flushedPosition}; the periodic ones never overlap. */
  private CompletableFuture<?> confirmation = CompletableFuture.completedFuture(null);

  private long confirmationNanos;
  private CompletableFuture<?> probe = CompletableFuture.completedFuture(null);
  private long probeNanos;

  /** Non-null only inside {@link #waitForLog}. */
  private volatile @Nullable Thread waitingThread;

  /** The listener has received every transaction through this position. */
  private volatile long sentPosition;

  /** At most {@link #sentPosition}, and never decreases. */
  private volatile long flushedPosition;

  private volatile boolean isCatchingUp = true;

  /** When the consumer last sent a status update, or acquired the slot. */
  private volatile long lastContactNanos;

  /**
   * What a consumer asks for.
   *
   * @param startPosition it has the transactions through this position, confirmed or not
   * @param disconnect ends its connection from another thread
   */
  public record Request(
      String slotName,
      Lsns lsns,
      long startPosition,
      ChangeListener listener,
      Runnable disconnect) {}

  /** {@code slot} has this reader's epoch. */
  SlotReader(
      FeedContext node,
      ClusterLog.Limits limits,
      RetentionSlot slot,
      Request request,
      ExecutionContext context,
      Runnable release) {
    this.node = node;
    this.slot = slot;
    this.release = release;
    lsns = request.lsns;
    disconnect = request.disconnect;
    cursor =
        new Cursor(
            node.getMembership().clusterId(),
            slot.cursor().position(),
            slot.cursor().hash().orElseThrow());
    flushedPosition = slot.confirmedPosition().value();
    sentPosition = Math.max(flushedPosition, request.startPosition);
    log = new ClusterLog(node, limits, request.slotName, context, this::disconnectIfSilent);
    restartPoints = new RestartPoints(cursor);
    decoder = new ChangeDecoder(log::readBatchAgain, request.listener, lsns, sentPosition);
    identity =
        new ReplicationSlots.Sender(
            node.ownNodeId().getAsInt(),
            context.getClusterSessions().getOwnProcessId(),
            context.getUserName(),
            Objects.requireNonNullElse(context.getSetting("application_name"), ""),
            0,
            0,
            true);
    lastContactNanos = node.getNowNanos();
    confirmationNanos = lastContactNanos;
    probeNanos = lastContactNanos;
    logListener = node.changeLog().addListener(_ -> LockSupport.unpark(waitingThread));
  }

  /** Passes further transactions to the listener. Returns false if this node has none yet. */
  public boolean readTransactions() {
    List<Batch> batches = log.readBatches(cursor, READ_BYTES);
    for (Batch batch : batches) {
      decoder.decodeBatch(batch);
      cursor = batch.getEndCursor();
      markSent(cursor.position().value());
    }
    if (batches.isEmpty()) {
      isCatchingUp = false;
    } else {
      restartPoints.addPoint(cursor.position().value(), decoder.findOldestChunk().orElse(cursor));
    }
    return !batches.isEmpty();
  }

  /**
   * Passes the transactions after {@link #getSentPosition} to another listener, through at least
   * {@code endPosition} unless {@code shouldContinue} ends that. The stream's listener may call
   * this.
   */
  public void readAhead(ChangeListener listener, long endPosition, BooleanSupplier shouldContinue) {
    var aheadDecoder = new ChangeDecoder(log::readBatchAgain, listener, lsns, sentPosition);
    Cursor aheadCursor = decoder.findOldestChunk().orElse(cursor);
    while (Math.max(sentPosition, aheadCursor.position().value()) < endPosition
        && shouldContinue.getAsBoolean()) {
      for (Batch batch : log.readBatchesAhead(aheadCursor, READ_BYTES)) {
        aheadDecoder.decodeBatch(batch);
        aheadCursor = batch.getEndCursor();
      }
    }
  }

  /** Returns after {@code timeout}, or earlier once the log has another batch. */
  public void waitForLog(Duration timeout) {
    waitingThread = Thread.currentThread();
    if (!node.changeLog().getLastBounds().end().position().isAfter(cursor.position())) {
      LockSupport.parkNanos(timeout.toNanos());
    }
    waitingThread = null;
  }

  /** Lets the consumer confirm the commit at {@code position} before the rest of its batch. */
  public void markSent(long position) {
    sentPosition = Math.max(sentPosition, position);
  }

  long getReadPosition() {
    return cursor.position().value();
  }

  public long getSentPosition() {
    return sentPosition;
  }

  public long getFlushedPosition() {
    return flushedPosition;
  }

  /** Records a message of the consumer. It cannot confirm what it has not been sent. */
  public void confirmPosition(long position) {
    lastContactNanos = node.getNowNanos();
    flushedPosition = Math.max(flushedPosition, Math.min(position, sentPosition));
  }

  /**
   * Commits the confirmed position when that is due. Fails if the slot has another owner or is
   * lost, or if this node no longer receives commits, so that the consumer tries another.
   */
  public void maintainSlot() {
    Membership view = node.getMembership();
    RetentionSlot current = FeedSlots.getSlot(view, FeedSlots.getName(slot));
    FeedSlots.requireContinuable(current, view);
    if (!current.ownerEpoch().equals(slot.ownerEpoch())) {
      throw new SqlException(
          SqlState.OBJECT_IN_USE,
          "another connection has taken over replication slot \"" + FeedSlots.getName(slot) + "\"");
    }
    long nowNanos = node.getNowNanos();
    if (probe.isDone() && nowNanos - probeNanos >= PROBE_INTERVAL.toNanos()) {
      InternalTransactions.await(probe);
      probeNanos = nowNanos;
      probe = node.origin().probeCommitPath();
    }
    commitConfirmationIfDue();
  }

  /** The part of {@link #maintainSlot} that never fails. */
  public void commitConfirmationIfDue() {
    Membership view = node.getMembership();
    long nowNanos = node.getNowNanos();
    if (confirmation.isDone()
        && RetentionSlot.findSlot(view.slots(), slot.name())
            .filter(current -> current.ownerEpoch().equals(slot.ownerEpoch()))
            .filter(current -> flushedPosition > current.confirmedPosition().value())
            .isPresent()
        && nowNanos - confirmationNanos
            >= CONFIRM_INTERVAL.toNanos() * FeedSlots.listSlots(view).size()) {
      confirmationNanos = nowNanos;
      confirmation = commitConfirmation();
    }
  }

  /** Completes once the slot has the confirmed position, unless only views follow its own. */
  CompletableFuture<Membership> commitConfirmation() {
    return node.sequencerClient()
        .changeSlots(
            List.of(
                new SlotChange.Confirm(
                    slot.name(),
                    slot.ownerEpoch(),
                    FeedSlots.toSlotCursor(
                        restartPoints.advanceTo(flushedPosition), slot.cursor().recoveryCount()),
                    new LogPosition(flushedPosition))));
  }

  /** Thread-safe. */
  SlotUsage.Owner describeOwner() {
    return new SlotUsage.Owner(
        slot.ownerEpoch(),
        new ReplicationSlots.Sender(
            identity.nodeId(),
            identity.processId(),
            identity.userName(),
            identity.applicationName(),
            sentPosition,
            flushedPosition,
            isCatchingUp),
        isConsumerSilent());
  }

  /** Ends a connection that has lost the slot while it is blocked in a write. Thread-safe. */
  void disconnectIfReplaced(Membership view) {
    if (view.slots().stream().noneMatch(other -> other.ownerEpoch().equals(slot.ownerEpoch()))) {
      disconnectIfSilent();
    }
  }

  private void disconnectIfSilent() {
    if (isConsumerSilent()) {
      disconnect.run();
    }
  }

  private boolean isConsumerSilent() {
    return node.getNowNanos() - lastContactNanos > ReplicationSlots.CONSUMER_TIMEOUT.toNanos();
  }

  /** Tries to commit the confirmed position, so that the next owner repeats nothing before it. */
  @Override
  public void close() {
    log.releaseMemory();
    logListener.cancel();
    confirmation.cancel(false);
    try {
      if (flushedPosition > slot.confirmedPosition().value()) {
        commitConfirmation().orTimeout(CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
      }
    } catch (CompletionException e) {
      LOGGER.info(
          "Cannot store flushedPosition={} of slot={}: {}",
          flushedPosition,
          slot.name(),
          Futures.unwrapFailure(e).toString());
    } finally {
      release.run();
    }
  }
}
