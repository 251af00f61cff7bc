package io.turnstile.backup;

import io.turnstile.backup.ArchiveSources.Source;
import io.turnstile.backup.BackupException.Kind;
import io.turnstile.log.LogPosition;
import io.turnstile.log.RetentionSlot;
import io.turnstile.log.SlotCursor;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.Futures;
import io.turnstile.sequencer.SlotChange;
import io.turnstile.server.backup.BackupProtocol.ArchiveProgress;
import io.turnstile.server.backup.BackupProtocol.CommittedSlots;
import io.turnstile.transport.Address;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an archive's retention slot at or before the archive's durable end. Archiving never waits
 * for a commit, so it continues without a majority. Thread-safe.
 */
final class ArchiveSlot {
  private static final Logger logger = LoggerFactory.getLogger(ArchiveSlot.class);

  /** Each advance logs a view. */
  private static final Duration ADVANCE_INTERVAL = Duration.ofSeconds(5);

  /** How soon a drop or a clone is noticed. A check appends nothing. */
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final Environment environment;
  private final ClusterConnection cluster;
  private final ArchiveSources sources;
  private final LogArchive archive;
  private ArchiveIdentity identity;

  /** What the archive has on its disk. */
  private SlotCursor cursor = SlotCursor.UNKNOWN;

  /** The slot's cursor; empty unless the last answer showed this run as its owner. */
  private Optional<SlotCursor> committedCursor = Optional.empty();

  /** The running or last change of the slot; at most one runs at a time. */
  private CompletableFuture<LogPosition> update =
      CompletableFuture.completedFuture(LogPosition.ZERO);

  /** The consecutive failed updates, which also selects the member for the next. */
  private int failureCount;

  private long nextCheckNanos = System.nanoTime();
  private long nextAdvanceNanos = System.nanoTime();

  ArchiveSlot(
      Environment environment,
      ClusterConnection cluster,
      ArchiveSources sources,
      LogArchive archive) {
    this.environment = environment;
    this.cluster = cluster;
    this.sources = sources;
    this.archive = archive;
    identity = ArchiveIdentity.startRun(environment, archive);
  }

  /** Records that the archive has {@code durableCursor}, and returns the report of that. */
  synchronized ArchiveProgress recordProgress(SlotCursor durableCursor) {
    cursor = durableCursor;
    return new ArchiveProgress(
        cluster.getClusterId(), identity.archiveId(), identity.getOwnerEpoch(), cursor);
  }

  synchronized SlotChange createAcquisition(SlotCursor slotCursor) {
    return new SlotChange.Acquire(
        new RetentionSlot(
            getName(), RetentionSlot.Kind.ARCHIVE, identity.getOwnerEpoch(), slotCursor),
        identity.ownerEpochs());
  }

  /** Does not block. */
  synchronized void updateIfDue() {
    if (update.isDone() && System.nanoTime() - nextCheckNanos >= 0) {
      startUpdate(System.nanoTime() - nextAdvanceNanos >= 0);
    }
  }

  /**
   * Commits the recorded progress, and returns the position of a view that has it.
   *
   * @throws BackupException if that fails throughout {@code timeout}
   */
  LogPosition commitProgress(Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        return startUpdateAfterPendingOne().join();
      } catch (CompletionException e) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw new BackupException(
              Kind.CONNECTION_FAILURE,
              "cannot commit the archive's retention slot: "
                  + Futures.unwrapFailure(e).getMessage());
        }
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
    }
  }

  private synchronized CompletableFuture<LogPosition> startUpdateAfterPendingOne() {
    if (!update.isDone()) {
      return update.thenCompose(_ -> startUpdateAfterPendingOne());
    }
    startUpdate(true);
    return update;
  }

  private void startUpdate(boolean shouldAdvance) {
    nextCheckNanos = System.nanoTime() + CHECK_INTERVAL.toNanos();
    if (shouldAdvance) {
      nextAdvanceNanos = System.nanoTime() + ADVANCE_INTERVAL.toNanos();
    }
    // After a forced recovery the archive finds the divergence itself, and continues from there.
    SlotChange change =
        committedCursor
            .filter(
                committed ->
                    committed.recoveryCount() == cursor.recoveryCount()
                        && !committed.isAfter(cursor))
            .<SlotChange>map(
                committed ->
                    new SlotChange.Advance(
                        getName(), identity.getOwnerEpoch(), shouldAdvance ? cursor : committed))
            .orElseGet(() -> createAcquisition(cursor));
    update =
        sendChange(change)
            .thenApplyAsync(result -> handleResult(change, result), Thread::startVirtualThread)
            .whenComplete((_, failure) -> countOutcome(failure));
  }

  /** Begins with the sequencer, and takes the next member after each failure. */
  private CompletableFuture<CommittedSlots> sendChange(SlotChange change) {
    List<Address> addresses =
        sources.listSources().stream()
            .sorted(Comparator.comparing((Source source) -> !source.log().isSequencer()))
            .map(Source::address)
            .toList();
    return addresses.isEmpty()
        ? CompletableFuture.failedFuture(new IllegalStateException("no member answers"))
        : cluster.startSlotChange(addresses.get(failureCount % addresses.size()), List.of(change));
  }

  private synchronized LogPosition handleResult(SlotChange change, CommittedSlots result) {
    Optional<RetentionSlot> slot = RetentionSlot.findSlot(result.slots(), getName());
    committedCursor =
        slot.filter(found -> found.ownerEpoch().equals(identity.getOwnerEpoch()))
            .map(RetentionSlot::cursor);
    if (committedCursor.isPresent()) {
      identity = identity.dropOldEpochs(archive.disk(), archive.directory());
      return result.viewPosition();
    }
    if (change instanceof SlotChange.Acquire) {
      if (slot.isEmpty()) {
        throw new IllegalStateException(
            "the cluster has no free retention slot; see 'turnstile log slots'");
      }
      identity = identity.replaceId(environment, archive.disk(), archive.directory());
    }
    nextCheckNanos = System.nanoTime();
    throw new IllegalStateException("the slot was dropped, or a clone has acquired it");
  }

  private synchronized void countOutcome(@Nullable Throwable failure) {
    failureCount = failure == null ? 0 : failureCount + 1;
    if (failure != null && failureCount % 10 == 0) {
      logger.warn(
          "Cannot commit the retention slot {}; retrying: {}",
          getName(),
          Futures.unwrapFailure(failure).getMessage());
    }
  }

  private String getName() {
    return RetentionSlot.getArchiveSlotName(identity.archiveId());
  }
}
