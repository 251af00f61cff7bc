package io.turnstile.server.verify;

import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.Futures;
import io.turnstile.server.verify.VerifyProtocol.ArchivedWrites;
import io.turnstile.server.verify.VerifyProtocol.Rewrite;
import io.turnstile.server.verify.VerifyProtocol.Rewrites;
import io.turnstile.server.verify.VerifyProtocol.TargetKey;
import io.turnstile.transaction.attempt.CommitPlan;
import io.turnstile.transaction.dispute.KeyRangeSet;
import io.turnstile.transaction.snapshot.Keys;
import io.turnstile.transaction.snapshot.Snapshot;
import io.turnstile.transaction.staging.SystemCommits;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * Commits the right values of some keys, which repairs them on every node, including those that are
 * down or still copy. Each commit validates its keys, so it never undoes a concurrent write. An
 * instance serves one request.
 */
final class KeyRewriter {
  private static final int MAX_COMMIT_KEY_COUNT = 1024;
  private static final int MAX_COMMIT_BYTES = 1 << 20;
  private static final int LOG_READ_BYTES = 4 << 20;

  /** Knows the right values. Methods block. */
  private interface WriteSource {
    /** Does the slow part of {@link #findWrite} outside the origin's workers. */
    default void prepareCommit() {}

    /** Returns the write that gives {@code key} its right value in {@code snapshot}, if known. */
    Optional<Mutation> findWrite(Snapshot snapshot, byte[] key);
  }

  /** Reads and pins this node's log from a cursor on. */
  private final class LogFollower implements WriteSource {
    private final LastWrites writes;
    private final ChangeLog.Pin pin;

    /** {@link #writes} has the batches through this cursor. */
    private Cursor cursor;

    LogFollower(LastWrites writes, Cursor start) {
      this.writes = writes;
      pin = changeLog.createPin(start.position());
      cursor = start;
    }

    /** Reads at least once, which compares the first cursor with this node's history. */
    @Override
    public void prepareCommit() {
      readBatches();
      readThrough(changeLog.getLastBounds().end().position().value());
    }

    /** A write after the snapshot is returned too, but then the commit is stale. */
    @Override
    public Optional<Mutation> findWrite(Snapshot snapshot, byte[] key) {
      readThrough(snapshot.getPosition());
      return writes.findWrite(key);
    }

    private void readThrough(long position) {
      while (cursor.position().value() < position) {
        if (readBatches() == 0) {
          throw new IllegalStateException("the log ends at position=" + cursor.position());
        }
      }
    }

    private int readBatches() {
      ChangeLog.ReadResult result = changeLog.read(cursor, LOG_READ_BYTES);
      if (!(result instanceof ChangeLog.ReadResult.Batches(List<Batch> batches))) {
        throw new IllegalStateException(
            "the log does not continue from position=%s of clusterId=%s: %s"
                .formatted(
                    cursor.position(), cursor.clusterId(), result.getClass().getSimpleName()));
      }
      for (Batch batch : batches) {
        writes.addBatch(batch);
        cursor = batch.getEndCursor();
      }
      pin.moveTo(cursor.position());
      return batches.size();
    }
  }

  private final SystemCommits commits;
  private final ChangeLog changeLog;
  private final Executor scanPool;
  private final List<TargetKey> keys;
  private final List<Rewrite> committedRewrites = new ArrayList<>();

  /** The indexes in {@link #keys} that the running pass has yet to commit. */
  private List<Integer> remainingIndexes;

  // What the last plan has written, and how many of remainingIndexes it has covered.
  private List<Rewrite> plannedRewrites = List.of();
  private int plannedKeyCount;

  KeyRewriter(SystemCommits commits, ChangeLog changeLog, Executor scanPool, List<TargetKey> keys) {
    this.commits = commits;
    this.changeLog = changeLog;
    this.scanPool = scanPool;
    this.keys = keys;
    remainingIndexes = IntStream.range(0, keys.size()).boxed().toList();
  }

  /** Repeats each key's last write in this node's log. */
  CompletableFuture<Rewrites> rewriteFromLog() {
    List<Integer> passIndexes = remainingIndexes;
    var writes = new LastWrites(passIndexes.stream().map(index -> keys.get(index).key()).toList());
    return followLog(writes, changeLog.getOfferedBounds().orElseThrow().start())
        .thenCompose(
            rewrites -> {
              remainingIndexes =
                  passIndexes.stream()
                      .filter(index -> writes.isOmitted(keys.get(index).key()))
                      .toList();
              return remainingIndexes.isEmpty()
                  ? CompletableFuture.completedFuture(rewrites)
                  : rewriteFromLog();
            });
  }

  /** Repeats the archived writes, or later ones. Fails unless the log continues the archive. */
  CompletableFuture<Rewrites> rewriteFromArchive(ArchivedWrites archived) {
    var writes = new LastWrites(keys.stream().map(TargetKey::key).toList());
    archived.writes().forEach(writes::addWrite);
    return commits
        .acquireStrictSnapshot()
        .thenCompose(
            snapshot -> {
              snapshot.close();
              // The read index is a batch boundary, and every archived batch is committed.
              if (archived.cursor().position().value() > snapshot.getPosition()) {
                throw new IllegalArgumentException(
                    "the archive ends at position=%s, after the cluster's position=%d"
                        .formatted(archived.cursor().position(), snapshot.getPosition()));
              }
              return followLog(writes, archived.cursor());
            });
  }

  /** Writes the values that this node has. */
  CompletableFuture<Rewrites> rewriteFromShards() {
    return commitRemainingKeys(
        (snapshot, key) -> {
          snapshot.ignoreDisputes();
          byte[] value = snapshot.getStoredView().get(key);
          return Optional.of(
              value == null
                  ? new Mutation(Mutation.Kind.DELETE, key, Keys.EMPTY_VALUE)
                  : new Mutation(Mutation.Kind.PUT, key, value));
        });
  }

  private CompletableFuture<Rewrites> followLog(LastWrites writes, Cursor start) {
    var follower = new LogFollower(writes, start);
    return commitRemainingKeys(follower).whenComplete((_, _) -> follower.pin.cancel());
  }

  private CompletableFuture<Rewrites> commitRemainingKeys(WriteSource source) {
    return Futures.repeatWhile(
            () -> !remainingIndexes.isEmpty(),
            () -> {
              source.prepareCommit();
              return commits
                  .commit(0, plan -> planCommit(plan, source))
                  .thenRun(
                      () -> {
                        committedRewrites.addAll(plannedRewrites);
                        remainingIndexes =
                            remainingIndexes.subList(plannedKeyCount, remainingIndexes.size());
                      });
            },
            scanPool)
        .thenApply(_ -> new Rewrites(List.copyOf(committedRewrites)));
  }

  private void planCommit(CommitPlan plan, WriteSource source) {
    plannedRewrites = new ArrayList<>();
    plannedKeyCount = 0;
    long sizeBytes = 0;
    while (plannedKeyCount < remainingIndexes.size()
        && plannedRewrites.size() < MAX_COMMIT_KEY_COUNT
        && sizeBytes < MAX_COMMIT_BYTES) {
      int keyIndex = remainingIndexes.get(plannedKeyCount++);
      TargetKey target = keys.get(keyIndex);
      Mutation write = source.findWrite(plan.getSnapshot(), target.key()).orElse(null);
      if (write == null) {
        continue;
      }
      plan.addPointRead(target.key());
      if (target.isMisplaced()) {
        plan.addStoredWrite(Keys.createRangeDeletion(KeyRangeSet.getRangeOfKey(target.key())));
      }
      plan.addStoredWrite(write);
      sizeBytes += write.getEncodedSizeBytes();
      plannedRewrites.add(
          new Rewrite(
              keyIndex,
              Optional.ofNullable(Keys.getResultingValue(write)).map(ViewScanner::hashValue)));
    }
  }
}
