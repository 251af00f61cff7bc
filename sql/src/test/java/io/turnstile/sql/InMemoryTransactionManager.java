package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Release;
import io.turnstile.runtime.VersionGate;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.ClientHistory;
import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionManager;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Serializable transactions over a multi-version map, with optimistic validation and row locks. The
 * local snapshot can be frozen, and commits can be made to fail.
 */
public final class InMemoryTransactionManager implements TransactionManager {
  /** A committed value, or a deletion if {@code value} is null. */
  private record Version(long position, byte[] value, Version previous) {}

  private record Write(byte[] key, Optional<byte[]> previousValue) {}

  private record Mark(int writeCount, int readCount) implements Transaction.Savepoint {}

  private record Lock(Transaction owner, CompletableFuture<Void> release) {}

  /** The results of the next commits; an empty element lets one succeed. */
  public final Queue<Optional<TransactionException.Reason>> commitFailures =
      new ConcurrentLinkedQueue<>();

  /** The failures of the next attempts to stage writes. */
  public final Queue<TransactionException.Reason> stagingFailures = new ConcurrentLinkedQueue<>();

  /** The results of the next calls of {@code lockRelations}; an empty element lets one succeed. */
  public final Queue<Optional<TransactionException.Reason>> relationLockFailures =
      new ConcurrentLinkedQueue<>();

  private final AtomicBoolean isNextCommitBlocked = new AtomicBoolean();

  /** Makes each commit with writes wait, as if another transaction had protected its keys. */
  volatile boolean areAllReadsProtected;

  /** Makes a transaction with a strict snapshot never begin on this thread, as in an outage. */
  final AtomicReference<Thread> disconnectedThread = new AtomicReference<>();

  /** Each transaction begins only once this is complete. */
  volatile CompletableFuture<Boolean> outageEnd = CompletableFuture.completedFuture(true);

  /** Makes a snapshot that is not strict show current values, except in scans. */
  public volatile boolean arePointReadsForwarded;

  public final Queue<Freshness> requestedFreshness = new ConcurrentLinkedQueue<>();

  /** The rollbacks to a savepoint that would release locks. This manager keeps them. */
  public final AtomicInteger lockReleaseRequestCount = new AtomicInteger();

  public final AtomicInteger lockOrderCallCount = new AtomicInteger();
  public final AtomicInteger idlePeriodCount = new AtomicInteger();
  public final AtomicInteger openTransactionCount = new AtomicInteger();
  public volatile WeakReference<Transaction> lastTransaction = new WeakReference<>(null);

  /** The scans that were closed before their end, whose reads a real transaction cannot stage. */
  public final AtomicInteger partialScanCount = new AtomicInteger();

  public final AtomicInteger trackedScanCount = new AtomicInteger();

  volatile Duration connectedDuration = Duration.ofDays(1);
  public volatile Optional<String> notServingReason = Optional.empty();

  private final NavigableMap<byte[], Version> versions =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
  private final Map<ByteBuffer, Lock> locks = new HashMap<>();
  private final AtomicLong entryReadCount = new AtomicLong();
  private final AtomicLong lockRequestCount = new AtomicLong();
  private volatile long position;
  private final AtomicLong recoveryCount = new AtomicLong();
  private final AtomicLong failoverCount = new AtomicLong();
  private volatile Runnable lockListener = () -> {};
  private volatile long frozenPosition = Long.MAX_VALUE;
  private volatile Runnable commitListener = () -> {};

  /** Delays the end of each {@code restartFrom}, after its reads were compared, until complete. */
  public volatile CompletableFuture<Void> restartDelay = CompletableFuture.completedFuture(null);

  /** Whether transactions ask to protect their reads, which {@link #readProtectionCount} counts. */
  public volatile boolean isClientStarving;

  public final AtomicInteger readProtectionCount = new AtomicInteger();

  /** The result of {@code confirmRelease}. */
  public volatile CompletableFuture<Void> releaseConfirmation =
      CompletableFuture.completedFuture(null);

  /** Counts the calls of {@code getLastCall}. */
  public final AtomicInteger lastCallRequestCount = new AtomicInteger();

  /** Counts the reads that ran while a {@code restartFrom} of their transaction was incomplete. */
  public final AtomicInteger racingReadCount = new AtomicInteger();

  @Override
  public CompletableFuture<Transaction> begin(Freshness freshness, ClientHistory history) {
    if (!outageEnd.isDone()) {
      return outageEnd.thenCompose(_ -> begin(freshness, history));
    }
    requestedFreshness.add(freshness);
    if (freshness instanceof Freshness.Strict
        && Thread.currentThread().equals(disconnectedThread.get())) {
      return new CompletableFuture<>();
    }
    long snapshot =
        freshness instanceof Freshness.Strict ? position : Math.min(position, frozenPosition);
    return CompletableFuture.completedFuture(new MemoryTransaction(snapshot, freshness));
  }

  @Override
  public Optional<String> getNotServingReason() {
    return notServingReason;
  }

  /** From now on, every snapshot that need not be strict shows the current data. */
  public void freezeLocalSnapshot() {
    frozenPosition = position;
  }

  @Override
  public boolean hasHotRows(long statementId) {
    return false;
  }

  @Override
  public long getRecoveryCount() {
    return recoveryCount.get();
  }

  @Override
  public VersionGate getVersionGate() {
    return new VersionGate(Release.CURRENT);
  }

  @Override
  public long getSessionTerm() {
    return recoveryCount.get() + failoverCount.get();
  }

  /** Acts like a new sequencer, which discards no commit. */
  public void simulateFailover() {
    failoverCount.incrementAndGet();
  }

  public long getPosition() {
    return position;
  }

  /** Does what a forced recovery does. No transaction may be open. */
  public void discardCommitsAfter(long keptPosition) {
    versions.forEach(
        (key, newest) -> {
          Version kept = newest;
          while (kept != null && kept.position > keptPosition) {
            kept = kept.previous;
          }
          if (kept == null) {
            versions.remove(key);
          } else {
            versions.put(key, kept);
          }
        });
    position = keptPosition;
    recoveryCount.incrementAndGet();
  }

  /** Sets a callback that runs before each request of {@code SKIP LOCKED}. */
  public void setLockListener(Runnable listener) {
    lockListener = listener;
  }

  /** Returns the number of point reads and scanned entries so far. */
  public long getEntryReadCount() {
    return entryReadCount.get();
  }

  public long getLockRequestCount() {
    return lockRequestCount.get();
  }

  public long countStoredKeys() {
    return versions.values().stream().filter(version -> version.value != null).count();
  }

  /** Sets a callback that runs before each commit with writes, and can fail it by throwing. */
  public void setCommitListener(Runnable listener) {
    commitListener = listener;
  }

  /** Makes the next commit with writes wait for a lock that is never released. */
  public void blockNextCommit() {
    isNextCommitBlocked.set(true);
  }

  private final class MemoryTransaction implements Transaction {
    private final CompletableFuture<Void> lockWaitEnd = new CompletableFuture<>();
    private Optional<Duration> lockTimeout = Optional.empty();
    private final NavigableMap<byte[], Optional<byte[]>> writes =
        new TreeMap<>(Arrays::compareUnsigned);
    private final List<Write> undoLog = new ArrayList<>();

    /** By the size of {@link #undoLog}. They also delete the keys of concurrent commits. */
    private final NavigableMap<Integer, KeyRange> rangeDeletions = new TreeMap<>();

    private final List<AtomicReference<KeyRange>> reads = new ArrayList<>();
    private final List<AtomicReference<KeyRange>> revocableReads = new ArrayList<>();
    private final Freshness freshness;
    private long snapshot;
    private Mark visibleEnd;
    private int openIteratorCount;
    private boolean isClosed;
    private boolean shouldIgnoreReadProtections;
    private boolean isStrict;
    private boolean isReadIndexPrefetched;
    private CompletableFuture<Void> lastRestart = CompletableFuture.completedFuture(null);

    MemoryTransaction(long snapshot, Freshness freshness) {
      this.snapshot = snapshot;
      this.freshness = freshness;
      isStrict = freshness instanceof Freshness.Strict;
      openTransactionCount.incrementAndGet();
      lastTransaction = new WeakReference<>(this);
    }

    @Override
    public LogKey getLogKey() {
      return new LogKey(snapshot, 1, LogPosition.ZERO);
    }

    @Override
    public byte[] get(byte[] key) {
      reads.add(new AtomicReference<>(new KeyRange(key, KeyLayout.getSuccessor(key))));
      return getUntracked(key);
    }

    @Override
    public byte[] getRevocably(byte[] key) {
      byte[] value = get(key);
      revocableReads.add(reads.getLast());
      return value;
    }

    @Override
    public byte[] getUntracked(byte[] key) {
      entryReadCount.incrementAndGet();
      Optional<byte[]> written = getVisibleWrites().get(key);
      if (written == null && !isStrict && arePointReadsForwarded && versions.containsKey(key)) {
        return versions.get(key).value;
      }
      return written != null ? written.orElse(null) : getVisibleValue(versions.get(key));
    }

    @Override
    public Savepoint hideWritesAfter(Savepoint savepoint) {
      Mark previous = visibleEnd;
      visibleEnd = (Mark) savepoint;
      return previous;
    }

    @Override
    public boolean hasWritten(byte[] key) {
      return getVisibleWrites().containsKey(key);
    }

    @Override
    public boolean hasHiddenChange(byte[] key) {
      return visibleEnd != null
          && undoLog.stream()
              .skip(visibleEnd.writeCount)
              .anyMatch(write -> Arrays.equals(write.key, key));
    }

    @Override
    public WriteWatch watchWrites(Savepoint savepoint, List<byte[]> writtenKeys) {
      return key ->
          undoLog.stream()
              .skip(((Mark) savepoint).writeCount)
              .anyMatch(write -> Arrays.equals(write.key, key));
    }

    private NavigableMap<byte[], Optional<byte[]>> getVisibleWrites() {
      if (visibleEnd == null) {
        return writes;
      }
      NavigableMap<byte[], Optional<byte[]>> visibleWrites = new TreeMap<>(writes);
      for (Write write : undoLog.subList(visibleEnd.writeCount, undoLog.size()).reversed()) {
        visibleWrites.compute(write.key, (_, _) -> write.previousValue);
      }
      return visibleWrites;
    }

    private byte[] getVisibleValue(Version newest) {
      Version version = newest;
      while (version != null && version.position > snapshot) {
        version = version.previous;
      }
      return version == null ? null : version.value;
    }

    @Override
    public KeyValueIterator scan(KeyRange range, boolean isReverse) {
      trackedScanCount.incrementAndGet();
      reads.add(new AtomicReference<>(new KeyRange(range.start(), range.start())));
      return openIterator(range, isReverse, reads.getLast());
    }

    @Override
    public KeyValueIterator scanUntracked(KeyRange range, boolean isReverse) {
      if (freshness instanceof Freshness.Validated && !isStrict) {
        throw new IllegalStateException("an untracked scan needs a strict snapshot");
      }
      return openIterator(range, isReverse, new AtomicReference<>());
    }

    private NavigableMap<byte[], byte[]> readRange(KeyRange range) {
      NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
      versions
          .subMap(range.start(), range.end())
          .forEach((key, version) -> entries.put(key, getVisibleValue(version)));
      getVisibleWrites()
          .subMap(range.start(), range.end())
          .forEach((key, value) -> entries.put(key, value.orElse(null)));
      entries.values().removeIf(Objects::isNull);
      return entries;
    }

    private KeyValueIterator openIterator(
        KeyRange range, boolean isReverse, AtomicReference<KeyRange> passedRange) {
      var entries =
          (isReverse ? readRange(range).descendingMap() : readRange(range)).entrySet().iterator();
      openIteratorCount++;
      return new KeyValueIterator() {
        private Map.Entry<byte[], byte[]> entry;

        @Override
        public boolean advance() {
          if (!entries.hasNext()) {
            passedRange.set(range);
            return false;
          }
          entryReadCount.incrementAndGet();
          racingReadCount.addAndGet(lastRestart.isDone() ? 0 : 1);
          entry = entries.next();
          passedRange.set(
              isReverse
                  ? new KeyRange(getKey(), range.end())
                  : new KeyRange(range.start(), KeyLayout.getSuccessor(getKey())));
          return true;
        }

        @Override
        public byte[] getKey() {
          return entry.getKey();
        }

        @Override
        public byte[] getValue() {
          return entry.getValue();
        }

        @Override
        public void close() {
          openIteratorCount--;
          if (!range.equals(passedRange.get())) {
            partialScanCount.incrementAndGet();
          }
        }
      };
    }

    @Override
    public void put(byte[] key, byte[] value) {
      undoLog.add(new Write(key, writes.put(key, Optional.ofNullable(value))));
    }

    @Override
    public void delete(byte[] key) {
      put(key, null);
    }

    @Override
    public void deleteRange(KeyRange range) {
      rangeDeletions.put(undoLog.size(), range);
      // The start is deleted even if absent, so that a rollback can tell this call from a later
      // one.
      delete(range.start());
      readRange(range).keySet().forEach(this::delete);
    }

    @Override
    public Savepoint createSavepoint() {
      return new Mark(undoLog.size(), reads.size());
    }

    @Override
    public void rollbackTo(Savepoint savepoint) {
      lockReleaseRequestCount.incrementAndGet();
      rollbackWritesTo(savepoint);
    }

    @Override
    public void unlockKeysAfter(Savepoint savepoint) {
      lockReleaseRequestCount.incrementAndGet();
    }

    @Override
    public void discardReadsAtRollback(Savepoint statementStart) {}

    @Override
    public void rollbackWritesTo(Savepoint savepoint) {
      for (AtomicReference<KeyRange> read : revocableReads) {
        if (reads.indexOf(read) >= ((Mark) savepoint).readCount) {
          read.set(new KeyRange(read.get().start(), read.get().start()));
        }
      }
      rangeDeletions.tailMap(((Mark) savepoint).writeCount()).clear();
      while (undoLog.size() > ((Mark) savepoint).writeCount) {
        Write write = undoLog.removeLast();
        writes.compute(write.key, (_, _) -> write.previousValue);
      }
    }

    @Override
    public CompletableFuture<Void> restartFrom(Savepoint savepoint) {
      rollbackWritesTo(savepoint);
      reads.subList(((Mark) savepoint).readCount, reads.size()).clear();
      lastRestart =
          (isReadIndexPrefetched ? moveToCurrentSnapshot() : refreshSnapshot())
              .thenCompose(_ -> restartDelay);
      return lastRestart;
    }

    @Override
    public CompletableFuture<?> getLastCall() {
      lastCallRequestCount.incrementAndGet();
      return lastRestart;
    }

    private CompletableFuture<Void> refreshSnapshot() {
      synchronized (locks) {
        if (hasChangedRead()) {
          return createFailure(TransactionException.Reason.CONFLICT);
        }
        snapshot = position;
      }
      return CompletableFuture.completedFuture(null);
    }

    private boolean hasChangedRead() {
      return hasChangedRead(reads.stream());
    }

    private boolean hasChangedRead(Stream<AtomicReference<KeyRange>> ranges) {
      return ranges
          .flatMap(read -> versions.subMap(read.get().start(), read.get().end()).values().stream())
          .anyMatch(version -> version.position > snapshot);
    }

    private boolean isUnchanged(byte[] key) {
      return !versions.containsKey(key) || versions.get(key).position <= snapshot;
    }

    private Lock acquireLock(byte[] key) {
      return locks.computeIfAbsent(
          ByteBuffer.wrap(key), _ -> new Lock(this, new CompletableFuture<>()));
    }

    @Override
    public CompletableFuture<Boolean> lock(List<byte[]> keys, boolean shouldWait) {
      lockRequestCount.incrementAndGet();
      synchronized (locks) {
        for (byte[] key : keys) {
          Lock lock = acquireLock(key);
          if (!lock.owner.equals(this)) {
            return shouldWait
                ? lock.release.thenComposeAsync(_ -> lock(keys, true))
                : createFailure(TransactionException.Reason.LOCK_NOT_AVAILABLE);
          }
        }
        return CompletableFuture.completedFuture(keys.stream().allMatch(this::isUnchanged));
      }
    }

    @Override
    public CompletableFuture<Boolean> lockForWrite(List<byte[]> keys) {
      return lock(keys, true);
    }

    @Override
    public CompletableFuture<Boolean> lockForImplicitWrite(List<byte[]> keys) {
      return lockForWrite(keys);
    }

    @Override
    public void recordLockOrder(List<byte[]> keys) {
      lockOrderCallCount.incrementAndGet();
    }

    @Override
    public CompletableFuture<Selection> lockAvailable(List<byte[]> candidateKeys, int count) {
      lockRequestCount.incrementAndGet();
      lockListener.run();
      List<Integer> indexes = new ArrayList<>();
      List<Integer> changedIndexes = new ArrayList<>();
      synchronized (locks) {
        for (int i = 0; i < candidateKeys.size() && indexes.size() < count; i++) {
          byte[] key = candidateKeys.get(i);
          if (isUnchanged(key) && acquireLock(key).owner.equals(this)) {
            indexes.add(i);
          } else if (!locks.containsKey(ByteBuffer.wrap(key))) {
            changedIndexes.add(i);
          }
        }
      }
      return CompletableFuture.completedFuture(new Selection(indexes, changedIndexes));
    }

    @Override
    public CompletableFuture<Void> confirmRelease() {
      return releaseConfirmation;
    }

    @Override
    public void cancelLockWait() {
      lockWaitEnd.complete(null);
    }

    @Override
    public void releaseSavepoint(Savepoint savepoint) {}

    @Override
    public CompletableFuture<Void> stageWritesIfNeeded() {
      TransactionException.Reason failure = stagingFailures.poll();
      return failure == null ? CompletableFuture.completedFuture(null) : createFailure(failure);
    }

    @Override
    public void startStatement(long statementId) {}

    @Override
    public CompletableFuture<Void> lockRelations(Set<Long> relationIds) {
      Optional<TransactionException.Reason> failure =
          Objects.requireNonNullElse(relationLockFailures.poll(), Optional.empty());
      return failure.isEmpty()
          ? CompletableFuture.completedFuture(null)
          : createFailure(failure.get());
    }

    @Override
    public boolean hasWritesOrLocks() {
      synchronized (locks) {
        return !writes.isEmpty()
            || locks.values().stream().anyMatch(lock -> lock.owner.equals(this));
      }
    }

    @Override
    public boolean shouldLockReads() {
      return isClientStarving;
    }

    @Override
    public boolean isStarving() {
      return isClientStarving;
    }

    @Override
    public CompletableFuture<Boolean> lockContendedReads(Savepoint statementStart) {
      readProtectionCount.incrementAndGet();
      return CompletableFuture.completedFuture(true);
    }

    @Override
    public void setLockTimeout(Optional<Duration> timeout) {
      lockTimeout = timeout;
    }

    @Override
    public void ignoreReadProtections() {
      shouldIgnoreReadProtections = true;
    }

    @Override
    public void setIdle(Optional<Duration> lockRetention) {
      idlePeriodCount.incrementAndGet();
    }

    @Override
    public void setActive() {}

    @Override
    public CompletableFuture<Void> confirmLocks() {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public boolean isSnapshotStrict() {
      return isStrict;
    }

    @Override
    public void prefetchReadIndex() {
      isReadIndexPrefetched = !isStrict;
    }

    @Override
    public CompletableFuture<Boolean> awaitPrefetchedReadIndex() {
      return isReadIndexPrefetched
          ? moveToCurrentSnapshot().handle((_, failure) -> failure == null)
          : CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletableFuture<Void> ensureStrictSnapshot() {
      return isStrict ? CompletableFuture.completedFuture(null) : moveToCurrentSnapshot();
    }

    @Override
    public CompletableFuture<Void> moveToCurrentSnapshot() {
      return refreshSnapshot()
          .thenRun(
              () -> {
                isStrict = true;
                isReadIndexPrefetched = false;
              });
    }

    @Override
    public CompletableFuture<Boolean> hasChangedReads(Savepoint savepoint, long relationId) {
      if (isReadIndexPrefetched) {
        return awaitPrefetchedReadIndex().thenApply(isUnchanged -> !isUnchanged);
      }
      return CompletableFuture.completedFuture(
          isStrict
              && hasChangedRead(
                  IntStream.range(0, reads.size())
                      .filter(
                          i ->
                              i >= ((Mark) savepoint).readCount
                                  || KeyLayout.readInteger(reads.get(i).get().start(), 0)
                                      == relationId)
                      .mapToObj(reads::get)));
    }

    @Override
    public CompletableFuture<LogPosition> commit() {
      Optional<TransactionException.Reason> failure = commitFailures.poll();
      if (failure != null && failure.isPresent()) {
        return createFailure(failure.get());
      }
      if (writes.isEmpty()) {
        return freshness instanceof Freshness.Validated && !isStrict
            ? refreshSnapshot().thenApply(_ -> new LogPosition(snapshot))
            : CompletableFuture.completedFuture(new LogPosition(snapshot));
      }
      commitListener.run();
      if (isNextCommitBlocked.getAndSet(false)
          || (areAllReadsProtected && !shouldIgnoreReadProtections)) {
        lockTimeout.ifPresent(
            timeout ->
                lockWaitEnd.completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS));
        return lockWaitEnd.thenCompose(
            _ -> createFailure(TransactionException.Reason.LOCK_NOT_AVAILABLE));
      }
      synchronized (locks) {
        if (hasChangedRead()) {
          return createFailure(TransactionException.Reason.CONFLICT);
        }
        rangeDeletions
            .values()
            .forEach(
                range ->
                    versions
                        .subMap(range.start(), range.end())
                        .keySet()
                        .forEach(key -> writes.putIfAbsent(key, Optional.empty())));
        writes.forEach(
            (key, value) ->
                versions.put(
                    key, new Version(position + 1, value.orElse(null), versions.get(key))));
        position = position + 1;
        return CompletableFuture.completedFuture(new LogPosition(position));
      }
    }

    @Override
    public CompletableFuture<Transaction> retry() {
      return CompletableFuture.completedFuture(new MemoryTransaction(position, freshness));
    }

    @Override
    public void close() {
      openTransactionCount.addAndGet(isClosed ? 0 : -1);
      isClosed = true;
      synchronized (locks) {
        locks.values().removeIf(lock -> lock.owner.equals(this) && lock.release.complete(null));
      }
      assertThat(openIteratorCount).as("iterators left open").isZero();
    }

    private static <T> CompletableFuture<T> createFailure(TransactionException.Reason reason) {
      return CompletableFuture.failedFuture(new TransactionException(reason, reason.name()));
    }
  }

  @Override
  public Duration getConnectedDuration() {
    return connectedDuration;
  }
}
