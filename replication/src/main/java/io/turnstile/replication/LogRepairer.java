package io.turnstile.replication;

import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLog.ReadResult;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces damaged entries of the change log with a peer's. It asks the members in turn; if none
 * has the entry, it reads the entry again. If the damage lasts, and a serving member has purged the
 * entry or its copy does not make it readable, this node's shards that need it are copied, and the
 * damaged segment is purged here too once nothing pins it. Damage that stays is marked
 * unrepairable, so that peers copy the shards instead of waiting. Confined to the tail's event
 * loop.
 */
final class LogRepairer {
  private static final Logger logger = LoggerFactory.getLogger(LogRepairer.class);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** After this time without a repair, the damage is discarded or marked unrepairable. */
  private static final Duration REPAIR_TIMEOUT = Duration.ofSeconds(10);

  /**
   * Covers twice the shards' flush interval. A pin that keeps unrepairable damage for this long
   * waits for the damaged batch.
   */
  private static final Duration FLUSH_TIMEOUT = Duration.ofMinutes(1);

  /**
   * A read error can end. Damage that would cost the log that a joiner pins is marked unrepairable
   * only after this time. The pin of an archive or a feed has no timeout.
   */
  private static final Duration PIN_REVOCATION_TIMEOUT = Duration.ofMinutes(5);

  /** Reads start at this size and double with each success, so a slow link completes them too. */
  private static final int MIN_READ_BYTES = 16 << 10;

  /** The time from the end of the first failed round to the retry after the latest. */
  private record RetryPeriod(long startNanos, long endNanos) {
    RetryPeriod extendThrough(RetryPeriod later) {
      return new RetryPeriod(startNanos, later.endNanos);
    }
  }

  private final TailContext context;
  private volatile @Nullable ShardCopies shardCopies;
  private int readBytes = MIN_READ_BYTES;
  private boolean isRepairing;
  private @Nullable RetryPeriod pinnedPeriod;

  /** By cursor, because the log reports only the damage that was read last. */
  private final Map<Cursor, RetryPeriod> retryPeriodsByDamage = new HashMap<>();

  LogRepairer(TailContext context) {
    this.context = context;
  }

  void enableDiscard(ShardCopies copies) {
    shardCopies = copies;
  }

  void runTick() {
    Optional<Cursor> damage =
        isRepairing ? Optional.empty() : context.changeLog().getRepair().findDamage();
    if (damage.isPresent()) {
      isRepairing = true;
      List<Member> members =
          new ArrayList<>(
              context.membershipView().getMembership().map(Membership::members).orElse(List.of()));
      Collections.shuffle(members, context.environment().getRandom());
      askNext(damage.get(), members.iterator(), /* isPurgedOnPeer= */ false);
    } else if (!isRepairing) {
      retryPeriodsByDamage.clear();
      pinnedPeriod = null;
    }
  }

  private void askNext(Cursor cursor, Iterator<Member> members, boolean isPurgedOnPeer) {
    if (!members.hasNext()) {
      finishRound(cursor, isPurgedOnPeer);
      return;
    }
    Member member = members.next();
    context
        .eventLoop()
        .onCompletion(
            context
                .network()
                .call(
                    member.getPeerAddress(),
                    LogReader.READ_FOR_REPAIR,
                    context.changeLog().getRepair().createRepairRequest(cursor, readBytes),
                    READ_TIMEOUT),
            response -> {
              ReadResult result = response.result();
              if (result instanceof ReadResult.Batches(List<Batch> batches) && !batches.isEmpty()) {
                readBytes = Math.min(2 * readBytes, LogReader.MAX_READ_BYTES);
                // The log refuses unconfirmed batches. A lagging peer may confirm them later.
                modifyLog(
                    cursor,
                    () -> context.changeLog().getRepair().repair(batches, response.sharedCursors()),
                    () -> {
                      if (context.changeLog().getRepair().isUnreadableAfterRepair(cursor)) {
                        finishRound(cursor, /* isUnrepairable= */ true);
                      } else {
                        askNext(cursor, members, isPurgedOnPeer);
                      }
                    });
              } else {
                // Shards from before this log's forced recovery cannot replace this node's.
                boolean hasCurrentHistory =
                    response.recoveryCount() >= context.changeLog().getRecoveryCount();
                boolean isPurged =
                    result instanceof ReadResult.Purged
                        || (response.isObsolete() && hasLasted(pinnedPeriod, FLUSH_TIMEOUT));
                askNext(
                    cursor,
                    members,
                    isPurgedOnPeer || (member.isServing() && isPurged && hasCurrentHistory));
              }
            },
            _ -> {
              readBytes = MIN_READ_BYTES;
              askNext(cursor, members, isPurgedOnPeer);
            });
  }

  private void finishRound(Cursor cursor, boolean isUnrepairable) {
    Runnable retryLater = () -> finishFailedRound(cursor);
    recheckDamage(isUnrepairable ? () -> discardIfReplaceable(cursor, retryLater) : retryLater);
  }

  /** Runs {@code onDamaged} on the event loop if any damage remains. */
  private void recheckDamage(Runnable onDamaged) {
    context
        .diskReaders()
        .execute(
            () -> {
              context.changeLog().getRepair().recheckDamage();
              boolean isDamaged = context.changeLog().getRepair().findDamage().isPresent();
              context.eventLoop().execute(isDamaged ? onDamaged : this::startNextRepair);
            });
  }

  private void discardIfReplaceable(Cursor cursor, Runnable onUnchanged) {
    ChangeLog log = context.changeLog();
    ShardCopies copies = shardCopies;
    RetryPeriod period = retryPeriodsByDamage.get(cursor);
    long recoveryCount = log.getRecoveryCount();
    Optional<Cursor> end = log.findEndOfCurrentHistory();
    if (copies == null || end.isEmpty() || !hasLasted(period, REPAIR_TIMEOUT)) {
      onUnchanged.run();
      return;
    }
    log.getRepair().findDamageEnd().ifPresent(copies::handleUnrepairableDamage);
    Consumer<LogPosition> discard =
        peerPosition -> {
          log.getRepair().recheckDamage();
          if (log.getRepair().findDamage().equals(Optional.of(cursor))
              && log.getRecoveryCount() == recoveryCount) {
            log.getRepair().discardDamage(peerPosition);
          }
        };
    context
        .eventLoop()
        .onCompletion(
            copies.findPeerPosition(end.get()),
            result ->
                result.ifPresentOrElse(
                    peerPosition ->
                        modifyLog(cursor, () -> discard.accept(peerPosition), onUnchanged),
                    onUnchanged),
            _ -> onUnchanged.run());
  }

  /** Runs {@code onUnchanged} on the event loop if the damage after {@code cursor} remains. */
  private void modifyLog(Cursor cursor, Runnable modification, Runnable onUnchanged) {
    context
        .diskReaders()
        .execute(
            () -> {
              try {
                if (context.changeLog().getRepair().findDamage().equals(Optional.of(cursor))) {
                  modification.run();
                }
                boolean isUnchanged =
                    context.changeLog().getRepair().findDamage().equals(Optional.of(cursor));
                context.eventLoop().execute(isUnchanged ? onUnchanged : this::startNextRepair);
              } catch (UncheckedIOException e) {
                logger.warn(
                    "Cannot repair the change log after position={}: {}",
                    cursor.position(),
                    e.getMessage());
                finishAfter(RETRY_DELAY);
              }
            });
  }

  private void finishFailedRound(Cursor cursor) {
    long nowNanos = context.environment().getClock().getMonotonicNanos();
    var delay = new RetryPeriod(nowNanos, nowNanos + RETRY_DELAY.toNanos());
    boolean hasWarned = hasLasted(retryPeriodsByDamage.get(cursor), REPAIR_TIMEOUT);
    RetryPeriod period = retryPeriodsByDamage.merge(cursor, delay, RetryPeriod::extendThrough);
    LogPosition consumerPosition = context.changeLog().getConsumerPinPosition();
    if (!hasWarned && hasLasted(period, REPAIR_TIMEOUT)) {
      logger.warn(
          "No member that answers has a matching copy of the change log after position={}; retrying. Nodes that need it will copy the shards",
          cursor.position());
      if (consumerPosition.isBefore(LogPosition.MAX)) {
        logger.warn(
            "An archive or a replication slot has not read the change log after position={}, so peers that need the damaged entries wait for their repair. If a node waits, run the archiver or the consumer; if that cannot pass the damage, stop it and give up its unread log with `turnstile log release` or pg_drop_replication_slot, or without a majority with `turnstile log drop-slot`",
            consumerPosition);
      }
    }
    // The mark makes a lagging member discard its log, which can have a slot's unread entries.
    boolean isStartConsumed =
        context
            .changeLog()
            .getBounds()
            .filter(bounds -> consumerPosition.isAfter(bounds.start().position()))
            .isPresent();
    Duration timeout =
        context.changeLog().isStartRevocablyPinned() ? PIN_REVOCATION_TIMEOUT : REPAIR_TIMEOUT;
    if (isStartConsumed && hasLasted(period, timeout)) {
      context.changeLog().getRepair().markUnrepairable(cursor);
      boolean isPinned =
          context
              .changeLog()
              .getOfferedBounds()
              .filter(bounds -> !bounds.start().position().isAfter(cursor.position()))
              .isPresent();
      pinnedPeriod =
          isPinned ? Objects.requireNonNullElse(pinnedPeriod, delay).extendThrough(delay) : null;
    }
    finishAfter(RETRY_DELAY);
  }

  private static boolean hasLasted(@Nullable RetryPeriod period, Duration timeout) {
    return period != null && period.endNanos - period.startNanos >= timeout.toNanos();
  }

  private void startNextRepair() {
    isRepairing = false;
    runTick();
  }

  private void finishAfter(Duration delay) {
    var _ =
        context
            .eventLoop()
            .schedule(
                delay,
                () -> {
                  isRepairing = false;
                  runTick();
                });
  }
}
