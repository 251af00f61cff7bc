package io.turnstile.storage;

import io.turnstile.log.Cursor;
import io.turnstile.log.KeyRange;
import io.turnstile.log.LogPosition;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A node's shards. Each open shard applies exactly the batches after its own cursor from the change
 * log, and pins the log at its flushed cursor. Methods are thread-safe and never block; futures
 * complete on arbitrary threads.
 */
public interface Store {
  /** Callbacks, on arbitrary threads. */
  interface Listener {
    /**
     * The shard is closed and must be copied again: it is damaged, or the change log does not
     * continue from its cursor. {@link #acquireView} fails until the shard is installed again.
     */
    void onShardLost(int shardIndex, String reason);

    /** A read has found a damaged block. The shard stays open, and only such reads fail. */
    default void onReadFailure(int shardIndex, String reason) {
      onShardLost(shardIndex, reason);
    }

    /** Only for damage listeners: the scrub has found the damage, and will report it again. */
    default void onScrubFailure(int shardIndex, String reason) {
      onShardLost(shardIndex, reason);
    }
  }

  /** The immutable files in {@code directory} of one shard at {@code cursor}. */
  record Checkpoint(Cursor cursor, Path directory, List<CheckpointFile> files) {
    /** Describes a directory of which nothing is known, so that an installation verifies it all. */
    public static Checkpoint ofUnverifiedDirectory(Cursor cursor, Path directory) {
      return new Checkpoint(cursor, directory, List.of());
    }

    public List<Path> listPaths() {
      return files.stream().map(file -> directory.resolve(file.name())).toList();
    }
  }

  /** Every shard's running digest of its applied mutations, at a barrier. */
  record Digests(Cursor cursor, List<Long> shardDigests) {}

  /** One shard's running digest at {@code cursor}, which need not be a barrier. */
  record ShardDigest(Cursor cursor, long digest) {}

  /** Creates empty, durable shards at {@code cursor} for a new cluster, without opening them. */
  CompletableFuture<Void> createShards(int shardCount, Cursor cursor);

  /** Durably moves restored shards to {@code cursor} for a new cluster, without opening them. */
  CompletableFuture<Void> replaceShardCursors(int shardCount, Cursor cursor);

  /** Returns the indexes of the shards that have a directory, whether or not they are open. */
  CompletableFuture<List<Integer>> listStoredShards(int shardCount);

  /**
   * Returns the cursor from which a shard continues, which the change log may lack. Also works
   * before {@link #open}. Fails with {@link ShardException} if a closed shard does not open.
   *
   * @param shouldVerifyTables whether to read every table file, and fail if one is damaged
   */
  CompletableFuture<Cursor> readShardCursor(
      int shardIndex, int shardCount, boolean shouldVerifyTables);

  /**
   * Opens the shards on disk and starts applying. Called once, after the change log has bounds.
   * Returns the indexes of the shards that are absent; an unusable one is reported to the listener.
   *
   * @param shouldVerify whether to read first the files that have not been verified, or have
   *     changed since; otherwise damage is found by a read or by the background scrub
   */
  CompletableFuture<List<Integer>> open(int shardCount, boolean shouldVerify, Listener listener);

  /**
   * Closes all shards without a flush, waits for {@code whileClosed}, and opens those that are then
   * on disk, also if it has failed. No other operation on a shard runs in between. The result is as
   * in {@link #open}, which must precede it.
   */
  CompletableFuture<List<Integer>> reopenShards(Supplier<CompletableFuture<?>> whileClosed);

  /** Makes all that the shards have applied durable. Fails unless every shard is open. */
  CompletableFuture<Void> flushShards();

  /** Returns the present cursor and digest of each open shard, by shard index. */
  SortedMap<Integer, ShardDigest> getShardDigests();

  /**
   * Waits until the shard has applied the cursor of {@code expected}, and returns whether it had
   * that digest there. Fails if the shard is not open, or the change log lacks that cursor.
   */
  CompletableFuture<Boolean> matchesDigest(int shardIndex, ShardDigest expected);

  /**
   * Adds a listener for damaged files that the background scrub finds. The shard stays open, since
   * it may be the only copy, and the report is repeated each minute while the store is serving.
   */
  void addDamageListener(Listener listener);

  /**
   * Checkpoints an open shard into the new {@code directory}, off the apply thread. Waits until the
   * shard has applied {@code minimumPosition}, and the checkpoint's cursor is at least that.
   */
  CompletableFuture<Checkpoint> createCheckpoint(
      int shardIndex, LogPosition minimumPosition, Path directory);

  /**
   * Reads the metadata and the listed files of one of this store's checkpoints, and fails with a
   * {@link ShardException} if one is damaged. That file is then not reused, but the shard stays
   * open.
   */
  CompletableFuture<Void> verifyCheckpoint(int shardIndex, Checkpoint checkpoint);

  /** Describes the files that {@link #linkReusableFiles} would choose from. Changes nothing. */
  CompletableFuture<FileSample> sampleReusableFiles(int shardIndex);

  /** Estimates how many bytes of another node's {@code sample} this node's open shard has too. */
  CompletableFuture<Long> estimateSharedBytes(int shardIndex, FileSample sample);

  /**
   * Links into the existing {@code targetDirectory} those of {@code neededFiles} whose hash is
   * among the shard's old files. The links are synced files that must not be written. An old file
   * that may have changed is hashed again. Returns the names of the links.
   *
   * <p>A shard that is open, or that {@link #tryReopenShard} may open, stays complete, because it
   * can become the last copy. Any other is discarded, and its unneeded files are deleted in the
   * background.
   */
  CompletableFuture<Set<String>> linkReusableFiles(
      int shardIndex, List<CheckpointFile> neededFiles, Path targetDirectory);

  /**
   * Keeps {@code completeFiles} of an abandoned download for {@link #linkReusableFiles}. Digests
   * mean the same as in {@link #installShard}. The caller may delete {@code directory} afterwards.
   */
  CompletableFuture<Void> retainFiles(
      int shardIndex, Path directory, List<CheckpointFile> completeFiles);

  /**
   * Returns whether {@code checkpoint} has the digest that the old shard has at the same cursor,
   * and the change log is durable through that cursor. False if the shard has been discarded, or
   * its digest cannot be determined. Fails with {@link ShardException.Kind#STALE} if the log
   * contradicts the cursor.
   */
  CompletableFuture<Boolean> compareReplacement(int shardIndex, Checkpoint checkpoint);

  /**
   * Checks that {@code checkpoint} is shard {@code shardIndex} at its cursor, moves its directory
   * into place durably, opens it, and deletes the shard's old files. The shard then catches up
   * without delaying the others. A failure or a crash leaves either the new shard or one that
   * {@link #linkReusableFiles} would keep.
   *
   * <p>A table file that is listed with a digest is not read: the caller has compared it with that
   * digest, or has it from {@link #linkReusableFiles}. The blocks of all others are verified. The
   * caller has synced all files.
   */
  CompletableFuture<Void> installShard(int shardIndex, Checkpoint checkpoint);

  /**
   * Closes a shard and durably makes it absent, but keeps its files for {@link #linkReusableFiles}.
   * Views that use it fail from then on.
   */
  CompletableFuture<Void> discardShard(int shardIndex);

  /**
   * Opens a lost shard again, if it was lost to an error in its files, has not been discarded, and
   * its suspected files pass verification now. Returns whether it is open, also if it was never
   * closed. Attempts are several seconds apart; an earlier call returns false.
   */
  CompletableFuture<Boolean> tryReopenShard(int shardIndex);

  /**
   * Like {@link #tryReopenShard}, but completes with false for a shard that can be open despite
   * damage: one that was never closed, or whose compaction has failed.
   */
  CompletableFuture<Boolean> tryReopenIntactShard(int shardIndex);

  /** Returns whether the shard is open, or {@link #tryReopenShard} may open it. */
  CompletableFuture<Boolean> isShardRecoverable(int shardIndex);

  /** Returns the cursors of the open shards that the change log has yet to reach. */
  List<Cursor> listUnconfirmedCursors();

  /** Reports as lost the shards that wait at {@code cursor}, which no batch will ever confirm. */
  void rejectUnconfirmedCursor(Cursor cursor);

  /** Returns the cursor of an open shard, once the change log is known to contain it. */
  Optional<Cursor> findShardCursor(int shardIndex);

  /**
   * Completes when one shard has applied {@code cursor}, with its digest there if that is a recent
   * barrier. Fails if the shard is not open, or the change log does not contain {@code cursor}.
   */
  CompletableFuture<Optional<Long>> getShardDigest(int shardIndex, Cursor cursor);

  /**
   * Reads {@code key} once its shard has applied {@code minimumPosition}, also while other shards
   * are absent. Fails if that shard is not open.
   */
  CompletableFuture<Optional<byte[]>> readValue(byte[] key, LogPosition minimumPosition);

  /** Like {@link #discardShard}, but deletes the files, for a shard whose contents are wrong. */
  CompletableFuture<Void> deleteShard(int shardIndex);

  /**
   * While not serving (the initial state), the store favors apply throughput over reads, and does
   * not scrub. Reads are correct in both modes.
   *
   * <p>If {@code isServing}, completes once the change log is durable through the applied position:
   * a copied shard that is ahead of the durable log is unusable if no other node survives.
   */
  CompletableFuture<Void> setServing(boolean isServing);

  /** Returns the applied watermark: the lowest shard cursor, or zero while a shard is absent. */
  LogPosition getAppliedPosition();

  /** Completes when {@link #acquireView} returns a view at or after {@code position}. */
  CompletableFuture<Void> waitUntilApplied(LogPosition position);

  /** Returns the newest view; throws {@link IllegalStateException} if there is none. */
  ReadView acquireView();

  /**
   * Waits until every shard has applied the barrier batch that ends at {@code position}. Empty if a
   * shard did not pass through that barrier on this node, or the entry has expired.
   */
  CompletableFuture<Optional<Digests>> getDigests(LogPosition position);

  /** Like {@link #getDigests}, for the snapshot of a barrier that retains one. */
  CompletableFuture<Optional<ReadView>> acquireBarrierView(LogPosition position);

  /** Returns the size of the shards' live files. */
  long getDiskBytes();

  /** Estimates the size of {@code range} in the files of the open shards. It can read the disk. */
  long estimateDiskBytes(KeyRange range);

  /** Returns the estimated input of the compactions that are due. It does not block. */
  long getPendingCompactionBytes();
}
