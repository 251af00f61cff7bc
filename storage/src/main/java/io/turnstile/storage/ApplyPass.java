package io.turnstile.storage;

import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Mutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One read of the change log, decoded once and routed to shards that may be at different cursors.
 * It starts at the lowest cursor, and each shard takes the batches after its own. A pass ends at
 * the first barrier, so that digests and snapshots can be taken there.
 */
final class ApplyPass implements Batch.Visitor {
  /** One shard's part of the pass. */
  static final class ShardWrite {
    private final Shard shard;
    private final Cursor startCursor;
    private final EncodedMutations mutations = new EncodedMutations(0);

    /** Adds the range deletions to {@link #mutations}, from the first one on. */
    private @Nullable InterleavedMutations interleavedMutations;

    private @Nullable Cursor endCursor;
    private long logBytes;
    private @Nullable ShardException failure;

    private ShardWrite(Shard shard, Cursor startCursor) {
      this.shard = shard;
      this.startCursor = startCursor;
    }

    Shard getShard() {
      return shard;
    }

    @Nullable ShardException getFailure() {
      return failure;
    }

    /** Returns whether the shard has moved to the end of the pass. */
    boolean hasAdvanced() {
      return endCursor != null && failure == null;
    }

    void execute() {
      if (endCursor != null) {
        try {
          shard.apply(
              interleavedMutations == null ? mutations : interleavedMutations, endCursor, logBytes);
        } catch (ShardException e) {
          failure = e;
        }
      }
    }

    private void reject(String reason) {
      failure =
          new ShardException(
              ShardException.Kind.STALE,
              "the change log does not continue from the shard's position="
                  + startCursor.position()
                  + ": "
                  + reason);
    }

    /** Compares the shard's cursor with the first batch boundary at or after its position. */
    private boolean checkCursor(Cursor boundary) {
      if (boundary.equals(startCursor)) {
        shard.confirmCursor();
      } else {
        reject("the shard has cursor=" + startCursor + " and the log has " + boundary);
      }
      return failure == null;
    }
  }

  /** A pass retains its decompressed batches, and LZ4 compresses up to 255 times. */
  private static final int MAX_EXPANSION_FACTOR = 4;

  private final EncodedMutations rangeDeletions = new EncodedMutations(0);

  /** The writes in the order of their start positions. */
  private final List<ShardWrite> writes = new ArrayList<>();

  /** By shard index, the writes whose start cursor the pass has reached. */
  private final @Nullable ShardWrite[] activeWrites;

  private int reachedWriteCount;
  private int mutationCount;
  private boolean hasReachedLogEnd;
  private boolean endsAtBarrier;
  private boolean retainsSnapshot;

  /** Reads and routes up to {@code maxBytes} for at least one shard. May block on the disk. */
  ApplyPass(
      ChangeLog changeLog, List<Shard> shards, Function<Shard, Cursor> getStart, int maxBytes) {
    activeWrites = new ShardWrite[shards.getFirst().getState().shardCount()];
    shards.forEach(shard -> writes.add(new ShardWrite(shard, getStart.apply(shard))));
    writes.sort(Comparator.comparing(write -> write.startCursor.position()));
    Cursor start = writes.getFirst().startCursor;
    Optional<Cursor> logEnd = changeLog.getBounds().map(ChangeLog.Bounds::end);
    if (logEnd.isEmpty() || !start.position().isBefore(logEnd.get().position())) {
      // Shards can be ahead of the log after power loss. They wait until it reaches them.
      logEnd.ifPresent(this::activateWrites);
      hasReachedLogEnd = true;
      return;
    }
    switch (changeLog.read(start, maxBytes)) {
      case ChangeLog.ReadResult.Batches(List<Batch> batches) ->
          hasReachedLogEnd =
              !routeBatches(batches, start, (long) MAX_EXPANSION_FACTOR * maxBytes)
                  .isBefore(logEnd.get().position());
      case ChangeLog.ReadResult.Purged _ -> rejectShards(start, "it is purged");
      case ChangeLog.ReadResult.Diverged _ -> rejectShards(start, "the hash differs");
      case ChangeLog.ReadResult.Damaged _ ->
          writes.getFirst().failure =
              new ShardException(
                  ShardException.Kind.TRANSIENT,
                  "the batch after position=" + start.position() + " awaits repair from a peer");
    }
  }

  @Override
  public void visitMutation(
      Mutation.Kind kind,
      byte[] bytes,
      int keyStart,
      int keyLength,
      int valueStart,
      int valueLength) {
    if (kind == Mutation.Kind.DELETE_RANGE) {
      routeRangeDelete(bytes, keyStart, keyLength, valueStart, valueLength);
      return;
    }
    ShardWrite write =
        activeWrites[
            KeyLayout.getShardIndex(bytes, keyStart, keyStart + keyLength, activeWrites.length)];
    if (write != null) {
      write.mutations.add(kind, bytes, keyStart, keyLength, valueStart, valueLength);
      mutationCount++;
    }
  }

  @Override
  public void visitControlRecord(LogRecord record) {
    if (record instanceof LogRecord.Barrier barrier) {
      endsAtBarrier = true;
      retainsSnapshot |= barrier.retainsSnapshot();
    }
  }

  List<ShardWrite> getWrites() {
    return writes;
  }

  /** Returns the end of the pass, if every shard is to move there. */
  Optional<Cursor> findCommonEnd() {
    return writes.stream().allMatch(ShardWrite::hasAdvanced)
        ? Optional.ofNullable(writes.getFirst().endCursor)
        : Optional.empty();
  }

  /** Returns whether the pass is for exactly {@code shards}, as they are now. */
  boolean continuesFrom(List<Shard> shards) {
    return writes.size() == shards.size()
        && writes.stream()
            .allMatch(
                write ->
                    shards.contains(write.shard)
                        && write.startCursor.equals(write.shard.getCursor()));
  }

  int getMutationCount() {
    return mutationCount;
  }

  /** Returns whether the pass covers all batches that the log had when the pass began. */
  boolean hasReachedLogEnd() {
    return hasReachedLogEnd;
  }

  boolean endsAtBarrier() {
    return endsAtBarrier;
  }

  boolean retainsSnapshot() {
    return retainsSnapshot;
  }

  /** Routes the first batch, and further ones up to {@code maxUncompressedBytes} in total. */
  private LogPosition routeBatches(List<Batch> batches, Cursor start, long maxUncompressedBytes) {
    Cursor end = start;
    long uncompressedBytes = 0;
    for (int i = 0; i < batches.size() && !endsAtBarrier; i++) {
      Batch batch = batches.get(i);
      uncompressedBytes += batch.getUncompressedBytes();
      if (i > 0 && uncompressedBytes > maxUncompressedBytes) {
        break;
      }
      activateWrites(batch.getPreviousCursor());
      // A cached batch can have changed in memory. That halts the node, which then reads the file.
      Batch.parse(batch.getBytes()).visitRecords(this);
      end = batch.getEndCursor();
      for (ShardWrite write : activeWrites) {
        if (write != null) {
          write.endCursor = end;
          write.logBytes += batch.getBytes().length;
        }
      }
    }
    activateWrites(end);
    return end.position();
  }

  private void activateWrites(Cursor boundary) {
    for (; reachedWriteCount < writes.size(); reachedWriteCount++) {
      ShardWrite write = writes.get(reachedWriteCount);
      if (write.startCursor.position().isAfter(boundary.position())) {
        return;
      }
      if (write.checkCursor(boundary)) {
        activeWrites[write.shard.getIndex()] = write;
      }
    }
  }

  private void routeRangeDelete(
      byte[] bytes, int keyStart, int keyLength, int valueStart, int valueLength) {
    var range =
        new KeyRange(
            Arrays.copyOfRange(bytes, keyStart, keyStart + keyLength),
            Arrays.copyOfRange(bytes, valueStart, valueStart + valueLength));
    KeyRange clipped = SharedKeys.clip(range).orElse(null);
    if (clipped == null) {
      return;
    }
    if (SharedKeys.contains(range.start())) {
      rangeDeletions.add(
          Mutation.Kind.DELETE_RANGE, bytes, keyStart, keyLength, valueStart, valueLength);
    } else {
      rangeDeletions.add(new Mutation(Mutation.Kind.DELETE_RANGE, clipped.start(), clipped.end()));
    }
    for (ShardWrite write : activeWrites) {
      if (write != null) {
        if (write.interleavedMutations == null) {
          write.interleavedMutations = new InterleavedMutations(write.mutations, rangeDeletions);
        }
        write.interleavedMutations.includeNextRangeDeletion();
        mutationCount++;
      }
    }
  }

  private void rejectShards(Cursor cursor, String reason) {
    for (ShardWrite write : writes) {
      if (write.startCursor.equals(cursor)) {
        write.reject(reason);
      }
    }
  }
}
