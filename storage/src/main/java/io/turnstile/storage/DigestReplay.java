package io.turnstile.storage;

import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Mutation;
import java.util.Arrays;
import java.util.List;

/**
 * Advances a shard's digest through the change log without its files, as {@link ApplyPass} would.
 */
final class DigestReplay implements Batch.Visitor {
  private static final int MAX_READ_BYTES = 1 << 20;

  private ShardState state;

  private DigestReplay(ShardState state) {
    this.state = state;
  }

  /**
   * Returns whether the batches between the two cursors turn one state into the other. False if
   * {@code changeLog} lacks one of them. Blocks.
   */
  static boolean areConsistent(ChangeLog changeLog, ShardState first, ShardState second) {
    return first.cursor().position().isAfter(second.cursor().position())
        ? new DigestReplay(second).tryReach(changeLog, first)
        : new DigestReplay(first).tryReach(changeLog, second);
  }

  @Override
  public void visitMutation(
      Mutation.Kind kind,
      byte[] bytes,
      int keyStart,
      int keyLength,
      int valueStart,
      int valueLength) {
    int keyEnd = keyStart + keyLength;
    if (kind != Mutation.Kind.DELETE_RANGE
        && KeyLayout.getShardIndex(bytes, keyStart, keyEnd, state.shardCount())
            != state.shardIndex()) {
      return;
    }
    byte[] key = Arrays.copyOfRange(bytes, keyStart, keyEnd);
    byte[] value = Arrays.copyOfRange(bytes, valueStart, valueStart + valueLength);
    if (kind == Mutation.Kind.DELETE_RANGE) {
      SharedKeys.clip(new KeyRange(key, value))
          .ifPresent(range -> addMutation(new Mutation(kind, range.start(), range.end())));
    } else {
      addMutation(new Mutation(kind, key, value));
    }
  }

  @Override
  public void visitControlRecord(LogRecord record) {}

  private void addMutation(Mutation mutation) {
    state = state.advance(List.of(mutation), state.cursor());
  }

  private boolean tryReach(ChangeLog changeLog, ShardState target) {
    while (isBefore(target)) {
      if (!(changeLog.read(state.cursor(), MAX_READ_BYTES)
              instanceof ChangeLog.ReadResult.Batches(List<Batch> batches))
          || batches.isEmpty()) {
        return false;
      }
      for (int i = 0; i < batches.size() && isBefore(target); i++) {
        batches.get(i).visitRecords(this);
        state = state.advance(List.of(), batches.get(i).getEndCursor());
      }
    }
    return state.equals(target);
  }

  private boolean isBefore(ShardState target) {
    return state.cursor().position().isBefore(target.cursor().position());
  }
}
