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
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces damaged entries of the change log with a peer's. It asks the members in turn; if none
 * has the entry, it reads the entry again. If the damage lasts, a serving member has purged the
 * entry, and a peer's shards have applied this whole log, the damaged part of the log is purged
 * here too. Damage that stays is marked unrepairable, so that peers copy the shards instead of
 * waiting. Confined to the tail's event loop.
 */
final class LogRepairer {
  private static final Logger logger = LoggerFactory.getLogger(LogRepairer.class);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** After this many rounds without a repair, the damage is discarded or marked unrepairable. */
  private static final int UNREPAIRABLE_ROUND_COUNT = 10;

  /**
   * Covers twice the shards' flush interval. A pin that keeps unrepairable damage for this many
   * rounds waits for the damaged batch.
   */
  private static final int MAX_PINNED_ROUND_COUNT = 60;

  /**
   * A read error can end, and no shard replaces an archive's unread log. Damage that would cost
   * that log is discarded or marked unrepairable only after this many rounds.
   */
  private static final int PIN_REVOCATION_ROUND_COUNT = 300;

  /** Reads start at this size and double with each success, so a slow link completes them too. */
  private static final int MIN_READ_BYTES = 16 << 10;

  private final TailContext context;
  private volatile @Nullable ShardCopies shardCopies;
  private int readBytes = MIN_READ_BYTES;
  private boolean isRepairing;
  private int pinnedRoundCount;

  /** By cursor, because the log reports only the damage that was read last. */
  private final Map<Cursor, Integer> roundCountsByDamage = new HashMap<>();

  LogRepairer(TailContext context) {
    this.context = context;
  }

  void enableDiscard(ShardCopies copies) {
    shardCopies = copies;
  }

  void runTick() {
    Optional<Cursor> damage = isRepairing ? Optional.empty() : context.changeLog().findDamage();
    if (damage.isPresent()) {
      isRepairing = true;
      List<Member> members =
          new ArrayList<>(
              context.membershipView().getMembership().map(Membership::members).orElse(List.of()));
      Collections.shuffle(members, context.environment().getRandom());
      askNext(damage.get(), members.iterator(), false, true);
    } else if (!isRepairing) {
      roundCountsByDamage.clear();
      pinnedRoundCount = 0;
    }
  }

  private void askNext(
      Cursor cursor, Iterator<Member> members, boolean isPurgedOnPeer, boolean haveAllAnswered) {
    if (!members.hasNext()) {
      Runnable finishRound = () -> finishFailedRound(cursor, haveAllAnswered);
      recheckDamage(isPurgedOnPeer ? () -> discardIfReplaceable(cursor, finishRound) : finishRound);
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
                    context.changeLog().createRepairRequest(cursor, readBytes),
                    READ_TIMEOUT),
            response -> {
              ReadResult result = response.result();
              if (result instanceof ReadResult.Batches(List<Batch> batches) && !batches.isEmpty()) {
                readBytes = Math.min(2 * readBytes, LogReader.MAX_READ_BYTES);
                // The log refuses unconfirmed batches. A lagging peer may confirm them later.
                modifyLog(
                    cursor,
                    () -> context.changeLog().repair(batches, response.sharedCursors()),
                    () -> askNext(cursor, members, isPurgedOnPeer, false));
              } else {
                // Shards from before this log's forced recovery cannot replace this node's.
                boolean hasCurrentHistory =
                    response.recoveryCount() >= context.changeLog().getRecoveryCount();
                boolean isPurged =
                    result instanceof ReadResult.Purged
                        || (response.isObsolete() && pinnedRoundCount >= MAX_PINNED_ROUND_COUNT);
                askNext(
                    cursor,
                    members,
                    isPurgedOnPeer || (member.isServing() && isPurged && hasCurrentHistory),
                    haveAllAnswered);
              }
            },
            _ -> {
              readBytes = MIN_READ_BYTES;
              askNext(cursor, members, isPurgedOnPeer, false);
            });
  }

  /** Runs {@code onDamaged} on the event loop if any damage remains. */
  private void recheckDamage(Runnable onDamaged) {
    context
        .diskReaders()
        .execute(
            () -> {
              context.changeLog().recheckDamage();
              boolean isDamaged = context.changeLog().findDamage().isPresent();
              context.eventLoop().execute(isDamaged ? onDamaged : this::startNextRepair);
            });
  }

  private void discardIfReplaceable(Cursor cursor, Runnable onUnchanged) {
    ChangeLog log = context.changeLog();
    ShardCopies copies = shardCopies;
    int roundCount = roundCountsByDamage.getOrDefault(cursor, 0);
    long recoveryCount = log.getRecoveryCount();
    Optional<Cursor> end = log.findEndOfCurrentHistory();
    if (copies == null || end.isEmpty() || roundCount < UNREPAIRABLE_ROUND_COUNT) {
      onUnchanged.run();
      return;
    }
    Consumer<LogPosition> discard =
        peerPosition -> {
          log.recheckDamage();
          if (log.findDamage().equals(Optional.of(cursor))
              && log.getRecoveryCount() == recoveryCount) {
            log.discardDamage(
                peerPosition,
                copies.getAppliedPosition(),
                roundCount >= PIN_REVOCATION_ROUND_COUNT);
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
                if (context.changeLog().findDamage().equals(Optional.of(cursor))) {
                  modification.run();
                }
                boolean isUnchanged = context.changeLog().findDamage().equals(Optional.of(cursor));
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

  private void finishFailedRound(Cursor cursor, boolean haveAllAnswered) {
    int roundCount = roundCountsByDamage.merge(cursor, 1, Integer::sum);
    if (roundCount == UNREPAIRABLE_ROUND_COUNT) {
      logger.warn(
          "No member that answers has a matching copy of the change log after position={}; retrying. Nodes that need it will copy the shards once every member has answered that it has no part of it",
          cursor.position());
    }
    // The mark makes a lagging member discard its log, which can have an archive's unread entries.
    int requiredRoundCount =
        context.changeLog().isStartRevocablyPinned()
            ? PIN_REVOCATION_ROUND_COUNT
            : UNREPAIRABLE_ROUND_COUNT;
    // A member whose log ends inside the damage would discard the last copy of those entries.
    if (roundCount >= requiredRoundCount && haveAllAnswered) {
      context.changeLog().markUnrepairable(cursor);
      boolean isPinned =
          context
              .changeLog()
              .getOfferedBounds()
              .filter(bounds -> !bounds.start().position().isAfter(cursor.position()))
              .isPresent();
      pinnedRoundCount = isPinned ? pinnedRoundCount + 1 : 0;
    }
    finishAfter(RETRY_DELAY);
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
