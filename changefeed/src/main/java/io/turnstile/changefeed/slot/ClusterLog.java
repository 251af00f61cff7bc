package io.turnstile.changefeed.slot;

import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.Member;
import io.turnstile.replication.LogReader;
import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Reads the committed log for one slot: from this node, or from a peer where this node has joined
 * later, has purged or has damage. Not thread-safe.
 */
final class ClusterLog {
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(10);

  private final FeedContext node;
  private final String slotName;
  private final ExecutionContext context;
  private int lastSourceNodeId;

  ClusterLog(FeedContext node, String slotName, ExecutionContext context) {
    this.node = node;
    this.slotName = slotName;
    this.context = context;
  }

  /** Returns no batch only if this node has none after {@code cursor} yet. */
  List<Batch> readBatches(Cursor cursor, int maxBytes) {
    return switch (node.changeLog().read(cursor, maxBytes)) {
      case ChangeLog.ReadResult.Batches(List<Batch> batches) -> batches;
      case ChangeLog.ReadResult.Purged _ -> readFromPeers(cursor, maxBytes, true);
      case ChangeLog.ReadResult.Damaged _ -> readFromPeers(cursor, maxBytes, false);
      case ChangeLog.ReadResult.Diverged _ ->
          throw FeedSlots.createLostError(
              slotName, "this node's log has another history at position=" + cursor.position());
    };
  }

  /** Reads a batch that {@link #readBatches} has returned before. */
  Batch readBatchAgain(Cursor cursor) {
    List<Batch> batches = readBatches(cursor, 1);
    return (batches.isEmpty() ? readFromPeers(cursor, 1, false) : batches).getFirst();
  }

  private List<Batch> readFromPeers(Cursor cursor, int maxBytes, boolean isPurgedHere) {
    List<Integer> undecidedNodeIds = new ArrayList<>();
    if (!isPurgedHere) {
      undecidedNodeIds.add(node.ownNodeId().getAsInt());
    }
    List<Member> members = new ArrayList<>(node.listOtherMembers());
    members.sort(
        Comparator.comparing((Member member) -> member.nodeId() != lastSourceNodeId)
            .thenComparing(member -> !member.isLive()));
    for (Member member : members) {
      ChangeLog.ReadResult result = readFromPeer(member, cursor, maxBytes).orElse(null);
      if (result instanceof ChangeLog.ReadResult.Batches(List<Batch> batches)
          && !batches.isEmpty()) {
        lastSourceNodeId = member.nodeId();
        return batches;
      }
      if (!(result instanceof ChangeLog.ReadResult.Purged)) {
        undecidedNodeIds.add(member.nodeId());
      }
    }
    throw undecidedNodeIds.isEmpty()
        ? FeedSlots.createPurgedError(slotName)
        : new SqlException(
            SqlState.CANNOT_CONNECT_NOW,
            "replication slot \"%s\" needs the log after position=%s, which only nodeIds=%s can have, and they do not deliver it"
                .formatted(slotName, cursor.position(), undecidedNodeIds));
  }

  private Optional<ChangeLog.ReadResult> readFromPeer(Member member, Cursor cursor, int maxBytes) {
    return context.await(
        node.network()
            .call(
                member.getPeerAddress(),
                LogReader.READ,
                new LogReader.Request(cursor, maxBytes),
                PEER_TIMEOUT)
            .handle((result, _) -> Optional.ofNullable(result)));
  }
}
