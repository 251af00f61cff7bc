package io.turnstile.changefeed.slot;

import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.storage.ReadView;
import io.turnstile.transaction.staging.Stage;
import io.turnstile.transaction.staging.StageDirectory;
import java.time.Duration;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The snapshots at which slots begin. An exported one is that of a barrier, which every node keeps
 * for a while, so a consumer's other connections can reach any node. Thread-safe.
 */
final class SlotSnapshots {
  private static final Pattern NAME = Pattern.compile("([0-7][0-9A-F]{15})-[0-9A-F]{16}");
  private static final Duration STAGE_POLL_INTERVAL = Duration.ofMillis(100);

  private final FeedContext node;

  SlotSnapshots(FeedContext node) {
    this.node = node;
  }

  static String formatName(Cursor cursor) {
    return "%016X-%016X".formatted(cursor.position().value(), cursor.hash());
  }

  /** Returns a view with every acknowledged commit. */
  ReadView acquireCurrentView(ExecutionContext context) {
    var position = new LogPosition(context.await(node.origin().requestReadIndex()));
    Waits.awaitCluster(node.store().waitUntilApplied(position).thenApply(_ -> true), context);
    return node.store().acquireView();
  }

  /** Returns the view of a new barrier. */
  ReadView exportView(ExecutionContext context) {
    Cursor barrier =
        Waits.awaitCluster(
            node.sequencerClient().appendBarrier(node.ownNodeId().getAsInt(), true), context);
    return importView(formatName(barrier), context);
  }

  ReadView importView(String name, ExecutionContext context) {
    Matcher parts = NAME.matcher(name);
    if (!parts.matches()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "invalid snapshot identifier: \"" + name + "\"");
    }
    var position = new LogPosition(Long.parseLong(parts.group(1), 16));
    ReadView view = null;
    try (ReadView current = acquireCurrentView(context)) {
      if (!position.isAfter(current.getCursor().position())) {
        view = InternalTransactions.await(node.store().acquireBarrierView(position)).orElse(null);
      }
    }
    if (view != null && formatName(view.getCursor()).equals(name)) {
      return view;
    }
    if (view != null) {
      view.close();
    }
    throw new SqlException(
            SqlState.UNDEFINED_OBJECT, "snapshot \"" + name + "\" does not exist on this node")
        .withHint(
            "The nodes that were running at the slot's creation keep its snapshot for 2 minutes, or until 8 later ones exist.");
  }

  /** Returns the stages of the large transactions that have begun to log row changes. */
  static Set<Long> listChangeStageIds(ReadView view) {
    return StageDirectory.decode(view.get(StageDirectory.KEY)).stages().stream()
        .filter(stage -> stage.relationId() == Stage.ROW_CHANGES_RELATION_ID)
        .filter(stage -> stage.state() == Stage.State.OPEN)
        .map(Stage::stageId)
        .collect(Collectors.toSet());
  }

  void waitUntilStagesEnd(Set<Long> stageIds, ExecutionContext context) {
    long startNanos = node.getNowNanos();
    Optional<Duration> lockTimeout = context.getLockTimeout();
    for (boolean isOpen = !stageIds.isEmpty(); isOpen; ) {
      if (lockTimeout.isPresent()
          && node.getNowNanos() - startNanos > lockTimeout.get().toNanos()) {
        throw new SqlException(
                SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout")
            .withDetail("A new slot waits for the large transactions that write published tables.");
      }
      Waits.sleep(STAGE_POLL_INTERVAL, context);
      try (ReadView view = acquireCurrentView(context)) {
        isOpen = !Collections.disjoint(stageIds, listChangeStageIds(view));
      }
    }
  }
}
