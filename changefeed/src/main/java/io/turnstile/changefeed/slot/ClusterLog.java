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
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Reads the committed log for one slot: from this node, or from a peer where this node has joined
 * later, has purged or has damage. It reserves the memory for decoding what it returns. Not
 * thread-safe.
 */
final class ClusterLog {
  /** What the slots of a node share. */
  record Limits(DecodingMemory memory, Semaphore uncachedReads) {
    /**
     * A batch's size is unknown before its read, so only two reads at once precede their
     * reservation.
     */
    Limits(long memoryBytes) {
      this(new DecodingMemory(memoryBytes), new Semaphore(2));
    }
  }

  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** The records, a row's values, and the text of those. */
  private static final long HEAP_BYTES_PER_RECORD_BYTE = 4;

  private final FeedContext node;
  private final String slotName;
  private final ExecutionContext context;
  private final Semaphore uncachedReads;
  private final DecodingMemory.Account memory;
  private int lastSourceNodeId;

  /** The reservation for the result of {@link #readBatches}. */
  private long batchBytes;

  /** See {@link DecodingMemory#createAccount} for {@code onContention}. */
  ClusterLog(
      FeedContext node,
      Limits limits,
      String slotName,
      ExecutionContext context,
      Runnable onContention) {
    uncachedReads = limits.uncachedReads;
    memory = limits.memory.createAccount(onContention);
    this.node = node;
    this.slotName = slotName;
    this.context = context;
  }

  /** Returns no batch only if this node has none after {@code cursor} yet. */
  List<Batch> readBatches(Cursor cursor, int maxBytes) {
    releaseMemory();
    List<Batch> batches = readAndReserve(cursor, maxBytes, true);
    batchBytes = estimateHeapBytes(batches);
    return batches;
  }

  /** Like {@link #readBatchesAhead}, for one batch that has been returned before. */
  Batch readBatchAgain(Cursor cursor) {
    return readBatchesAhead(cursor, 1).getFirst();
  }

  /** Reads log that this node has applied, while the result of {@link #readBatches} is in use. */
  List<Batch> readBatchesAhead(Cursor cursor, int maxBytes) {
    return readAndReserve(cursor, maxBytes, false);
  }

  /** Declares that no returned batch is in use. */
  void releaseMemory() {
    batchBytes = 0;
    var _ = memory.tryResize(0);
  }

  private List<Batch> readAndReserve(Cursor cursor, int maxBytes, boolean canBeEmpty) {
    long startNanos = node.getNowNanos();
    while (true) {
      Attempt attempt = tryRead(cursor, maxBytes, canBeEmpty);
      if (attempt.batches != null) {
        return attempt.batches;
      }
      waitForMemory(attempt.sizeBytes, startNanos);
    }
  }

  /** {@code batches} is null if their {@code sizeBytes} were not available. */
  private record Attempt(@Nullable List<Batch> batches, long sizeBytes) {}

  private Attempt tryRead(Cursor cursor, int maxBytes, boolean canBeEmpty) {
    if (node.changeLog().readCached(cursor, maxBytes).orElse(null)
            instanceof ChangeLog.ReadResult.Batches(List<Batch> cached)
        && (canBeEmpty || !cached.isEmpty())) {
      return tryReserve(cached);
    }
    while (!uncachedReads.tryAcquire()) {
      Waits.sleep(Duration.ofMillis(1), context);
    }
    try {
      return tryReserve(readFromAnyNode(cursor, maxBytes, canBeEmpty));
    } finally {
      uncachedReads.release();
    }
  }

  private Attempt tryReserve(List<Batch> batches) {
    long sizeBytes = batchBytes + estimateHeapBytes(batches);
    return new Attempt(memory.tryResize(sizeBytes) ? batches : null, sizeBytes);
  }

  private void waitForMemory(long sizeBytes, long startNanos) {
    while (!memory.tryResize(sizeBytes)) {
      if (node.getNowNanos() - startNanos > MEMORY_TIMEOUT.toNanos()) {
        throw new SqlException(
                SqlState.OUT_OF_MEMORY,
                "replication slot \"%s\" needs sizeBytes=%d, which the consumers of other slots hold"
                    .formatted(slotName, sizeBytes))
            .withHint("Connect again, or to another node.");
      }
      Waits.sleep(POLL_INTERVAL, context);
    }
  }

  private static long estimateHeapBytes(List<Batch> batches) {
    long encodedBytes = 0;
    long maxRecordBytes = 0;
    for (Batch batch : batches) {
      encodedBytes += batch.getBytes().length;
      maxRecordBytes = Math.max(maxRecordBytes, batch.getUncompressedBytes());
    }
    return encodedBytes + HEAP_BYTES_PER_RECORD_BYTE * maxRecordBytes;
  }

  private List<Batch> readFromAnyNode(Cursor cursor, int maxBytes, boolean canBeEmpty) {
    return switch (node.changeLog().read(cursor, maxBytes)) {
      case ChangeLog.ReadResult.Batches(List<Batch> batches) ->
          canBeEmpty || !batches.isEmpty() ? batches : readFromPeers(cursor, maxBytes, false);
      case ChangeLog.ReadResult.Purged _ -> readFromPeers(cursor, maxBytes, true);
      case ChangeLog.ReadResult.Damaged _ -> readFromPeers(cursor, maxBytes, false);
      case ChangeLog.ReadResult.Diverged _ ->
          throw FeedSlots.createLostError(
              slotName, "this node's log has another history at position=" + cursor.position());
    };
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
