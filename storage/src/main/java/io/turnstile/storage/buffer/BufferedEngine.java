package io.turnstile.storage.buffer;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.BlockingHook;
import io.turnstile.storage.EncodedMutations;
import io.turnstile.storage.InterleavedMutations;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ReferenceCount;
import io.turnstile.storage.ShardEngine;
import io.turnstile.storage.ShardException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects writes in a {@link RecordBuffer} and drains them to RocksDB in key order on a background
 * thread, because its memtable takes sorted rows several times faster than random ones. See
 * journal/write-buffer.md.
 *
 * <p>A full active buffer is frozen and then drained. The drain stops at each open snapshot and
 * moves it onto a RocksDB snapshot, and then suspends the open scans, so only running reads can
 * keep a drained buffer on the heap. The writer waits if both buffers are full.
 *
 * <p>A range deletion must follow all buffered writes into RocksDB. The writer does not wait for
 * that: it leaves a {@link DeferredWrite} to the drain, and only a read of the deleted range waits.
 *
 * <p>The monitor guards the buffers, the empty ranges and the open snapshots. {@code drainLock}
 * serializes the writes to RocksDB and is taken first.
 */
final class BufferedEngine implements ShardEngine {
  private static final Logger logger = LoggerFactory.getLogger(BufferedEngine.class);

  /**
   * How full the active buffer is when the frozen one is drained. Most snapshots of the frozen
   * buffer are closed by then, and each one that is not splits the sorted rows.
   */
  private static final int DRAIN_DELAY_PERCENT = 40;

  /**
   * Two buffers of up to this size share a flush, because each compaction of the flushed files
   * rewrites the next level regardless of their size. See journal/sale-storage-cost.md.
   */
  private static final int MAX_SMALL_BUFFER_BYTES = 4 << 20;

  /** A queue's empty range is extended four times as often as another. */
  private static final int KEPT_QUEUE_RANGE_COUNT = 4;

  /** For 16 shards, once a second, this takes a joiner about 0.03 cores. */
  private static final int WARMED_KEY_COUNT = 48;

  /** A full cache removes the pages that no read has used for about 10 s. */
  private static final int PAGE_EXPIRY_MAINTENANCE_COUNT = 10;

  /** Each read checks all deferred ranges, so a write beyond these limits waits for the drain. */
  private static final int MAX_DEFERRED_WRITE_COUNT = 8;

  private static final int MAX_DEFERRED_RANGE_COUNT = 16;

  /** A deferred write is a second copy of its rows, of at most this fraction of a buffer. */
  private static final int DEFERRED_BUFFER_FRACTION = 32;

  /** The contents at one write: {@code active} over {@code frozen} over {@code base}. */
  private record Layers(BufferVersion active, BufferVersion frozen, BaseSnapshot base) {}

  private final BaseEngine database;
  private final ArrayPool pool;

  private final Executor drainExecutor;
  private final RowPageCache pageCache;
  private final AtomicLong maintenanceCount = new AtomicLong();
  private final Object drainLock = new Object();
  private final EmptyRanges emptyRanges = new EmptyRanges();
  private final Set<SuspendableIterator> openIterators = ConcurrentHashMap.newKeySet();

  /** In write order. Each stays until all snapshots that include it read it from RocksDB. */
  private final List<DeferredWrite> deferredWrites = new CopyOnWriteArrayList<>();

  /** The end of the linked list of open snapshots, which is in the order of their writes. */
  private @Nullable LayeredSnapshot newestSnapshot;

  private volatile Consumer<byte[]> writeAheadAction = _ -> {};
  private Layers current;
  private long writeNumber;
  private boolean isDrainPending;

  // Guarded by drainLock: the last write in RocksDB, and where it ends in the frozen buffer.
  private long drainedWriteNumber;
  private int drainedOffset;
  private KeyGaps drainedGaps = new KeyGaps();

  /** The records drained since this class last started a flush. Guarded by {@code drainLock}. */
  private long unflushedBytes;

  BufferedEngine(
      BaseEngine database, ArrayPool pool, RowPageCache pageCache, Executor drainExecutor) {
    this.pageCache = pageCache;
    this.database = database;
    this.pool = pool;
    this.drainExecutor = drainExecutor;
    current = new Layers(BufferVersion.EMPTY, BufferVersion.EMPTY, createBase(new KeyGaps()));
  }

  @Override
  public void write(List<Mutation> mutations, byte[] state) {
    database.checkOpen();
    EncodedMutations points = selectPointMutations(mutations);
    int rangeCount = mutations.size() - points.size();
    int bufferBytes = pool.getBufferBytes();
    if (!ArrayPool.fitsEmptyBuffer(points, bufferBytes)
        || (rangeCount > 0 && !canDefer(points, rangeCount, bufferBytes))) {
      writeUnbuffered(mutations, points, state);
      return;
    }
    List<Mutation> deferred = rangeCount == 0 ? List.of() : List.copyOf(mutations);
    while (!tryAppend(points, deferred, bufferBytes, state)) {
      drainFrozenBuffer();
    }
    if (rangeCount > 0) {
      drainExecutor.execute(() -> drainInBackground(this::drainDeferredWrites));
    }
  }

  @Override
  public void setWriteAheadAction(Consumer<byte[]> action) {
    writeAheadAction = action;
  }

  @Override
  public synchronized Snapshot createSnapshot() {
    database.checkOpen();
    if (newestSnapshot == null || newestSnapshot.snapshotWriteNumber != writeNumber) {
      newestSnapshot = new LayeredSnapshot(writeNumber, current, newestSnapshot);
    }
    newestSnapshot.openCount++;
    return newestSnapshot;
  }

  @Override
  public void flush() {
    drainForFlush();
    database.flush();
  }

  @Override
  public byte[] getDurableState() {
    return database.getDurableState();
  }

  @Override
  public void runMaintenance() {
    database.runMaintenance();
    if (maintenanceCount.incrementAndGet() % PAGE_EXPIRY_MAINTENANCE_COUNT == 0) {
      pageCache.removeUnusedPages();
    }
  }

  @Override
  public boolean hasBackgroundError() {
    return database.hasBackgroundError();
  }

  @Override
  public void warmCache(boolean shouldLoadRows) {
    Layers retained;
    synchronized (this) {
      database.checkOpen();
      retained = current;
      retained.base().getReferences().retain();
    }
    try {
      List<byte[]> keys = retained.active().sampleKeys(WARMED_KEY_COUNT);
      retained.base().getSnapshot().warmCache(keys, shouldLoadRows);
    } finally {
      retained.base().getReferences().release();
    }
  }

  @Override
  public byte[] createCheckpoint(Path directory) {
    // No drain intervenes, so the files hold exactly the state that the database returns.
    synchronized (drainLock) {
      drainForFlush();
      return database.createCheckpoint(directory);
    }
  }

  @Override
  public List<String> listTableFiles() {
    return database.listTableFiles();
  }

  @Override
  public void setServing(boolean isServing) {
    database.setServing(isServing);
  }

  @Override
  public long getDiskBytes() {
    return database.getDiskBytes();
  }

  @Override
  public long estimateDiskBytes(KeyRange range) {
    return database.estimateDiskBytes(range);
  }

  @Override
  public void close() {
    database.close();
    pageCache.removeAllPages();
  }

  private static EncodedMutations selectPointMutations(List<Mutation> mutations) {
    if (mutations instanceof InterleavedMutations interleaved) {
      return interleaved.getPointMutations();
    }
    EncodedMutations encoded = EncodedMutations.of(mutations);
    return encoded.hasRangeDelete()
        ? EncodedMutations.of(
            mutations.stream()
                .filter(mutation -> mutation.kind() != Mutation.Kind.DELETE_RANGE)
                .toList())
        : encoded;
  }

  private boolean canDefer(EncodedMutations points, int rangeCount, int bufferBytes) {
    return rangeCount <= MAX_DEFERRED_RANGE_COUNT
        && deferredWrites.size() < MAX_DEFERRED_WRITE_COUNT
        && points.getPayloadBytes() <= bufferBytes / DEFERRED_BUFFER_FRACTION;
  }

  /** {@code deferred} is empty, or the point {@code mutations} with their range deletions. */
  private synchronized boolean tryAppend(
      EncodedMutations mutations, List<Mutation> deferred, int bufferBytes, byte[] state) {
    if (current.active().endOffset() > 0
        && !mutations.isEmpty()
        && !current.active().buffer().canAppend(mutations)) {
      if (!tryFreeze()) {
        return false;
      }
      isDrainPending = true;
    }
    RecordBuffer buffer = current.active().buffer();
    int endOffset = current.active().endOffset();
    if (!mutations.isEmpty()) {
      if (endOffset == 0) {
        buffer = pool.acquireBuffer(bufferBytes);
        current.base().addBuffer(buffer, pool);
      }
      endOffset = buffer.append(mutations);
      emptyRanges.excludePuts(mutations);
      if (isDrainPending && buffer.getUsedPercent() >= DRAIN_DELAY_PERCENT) {
        isDrainPending = false;
        drainExecutor.execute(() -> drainInBackground(this::drainFrozenBuffer));
      }
    }
    var version = new BufferVersion(buffer, endOffset, ++writeNumber, state);
    if (!deferred.isEmpty()) {
      deferredWrites.add(DeferredWrite.create(deferred, current.active(), version));
    }
    current = new Layers(version, current.frozen(), current.base());
    return true;
  }

  private synchronized boolean tryFreeze() {
    boolean canFreeze = current.frozen().isEmpty();
    if (canFreeze) {
      current = new Layers(BufferVersion.EMPTY, current.active(), current.base());
    }
    return canFreeze;
  }

  /** {@code puts} includes all puts of {@code mutations}. */
  private void writeUnbuffered(List<Mutation> mutations, EncodedMutations puts, byte[] state) {
    synchronized (drainLock) {
      drainBothBuffers();
      writeAheadAction.accept(state);
      database.write(mutations, state);
      pageCache.removeAllPages();
      BaseSnapshot base = createBase(new KeyGaps());
      synchronized (this) {
        emptyRanges.excludePuts(puts);
        drainedWriteNumber = ++writeNumber;
        replaceBase(base);
      }
      openIterators.forEach(SuspendableIterator::suspend);
    }
  }

  private static void drainInBackground(Runnable drain) {
    try {
      drain.run();
    } catch (ShardException e) {
      logger.debug("A drain failed; the next flush or full buffer repeats it and reports it", e);
    }
  }

  private void drainDeferredWrites() {
    synchronized (drainLock) {
      if (!deferredWrites.isEmpty()) {
        drainBothBuffers();
      }
    }
  }

  private void drainForFlush() {
    synchronized (drainLock) {
      drainBothBuffers();
      unflushedBytes = 0;
    }
  }

  private void drainBothBuffers() {
    synchronized (drainLock) {
      drainFrozenBuffer();
      // If this fails, the writer has just frozen the buffer that holds all earlier writes.
      var _ = tryFreeze();
      drainFrozenBuffer();
    }
  }

  private void drainFrozenBuffer() {
    synchronized (drainLock) {
      BufferVersion frozen = getFrozenBuffer();
      if (frozen.isEmpty()) {
        return;
      }
      writeAheadAction.accept(frozen.state());
      // A snapshot from before the buffer's first write shares the base that retains the buffer.
      moveSnapshots(createBase(new KeyGaps()), drainedWriteNumber, /* isBufferDrained= */ false);
      while (drainedWriteNumber < frozen.writeNumber()) {
        BufferVersion version = drainNextWrites(frozen);
        BaseSnapshot base = createBase(drainedGaps);
        boolean isFinished = version.writeNumber() == frozen.writeNumber();
        drainedWriteNumber = version.writeNumber();
        drainedOffset = isFinished ? 0 : version.endOffset();
        moveSnapshots(base, version.writeNumber(), isFinished);
      }
      deferredWrites.removeIf(write -> write.getWriteNumber() <= frozen.writeNumber());
      openIterators.forEach(SuspendableIterator::suspend);
      unflushedBytes += frozen.endOffset();
      if (unflushedBytes > Math.min(pool.getBufferBytes(), MAX_SMALL_BUFFER_BYTES)
          && shouldFlushAfter(frozen)) {
        unflushedBytes = 0;
        database.startFlush();
      }
    }
  }

  /** Writes one deferred write, or the records until the next or a snapshot. Returns their end. */
  private BufferVersion drainNextWrites(BufferVersion frozen) {
    DeferredWrite deferred =
        deferredWrites.stream()
            .filter(write -> write.getWriteNumber() > drainedWriteNumber)
            .findFirst()
            .filter(write -> write.getWriteNumber() <= frozen.writeNumber())
            .orElse(null);
    if (deferred != null && deferred.getWriteNumber() == drainedWriteNumber + 1) {
      database.write(deferred.mutations(), deferred.version().state());
      pageCache.removeAllPages();
      drainedGaps = new KeyGaps();
      return deferred.version();
    }
    BufferVersion version = findNextVersion(deferred == null ? frozen : deferred.previous());
    var records = new SortedRecords(version, drainedOffset, pool);
    database.writeSorted(records, version.state());
    pageCache.applyWrites(records.getRun());
    drainedGaps =
        (drainedOffset == 0 ? getBase().getGaps().selectUsedGaps() : drainedGaps)
            .excludeWrites(records.getRun());
    return version;
  }

  /**
   * Narrow rows cost mostly their insertion, which is fastest into an empty memtable. Wide rows
   * cost mostly their compaction, of which larger tables need less.
   */
  private static boolean shouldFlushAfter(BufferVersion drained) {
    return drained.endOffset() > 0
        && drained.buffer().getUsedPercent() > 50
        && drained.buffer().getWideRecordBytes() < drained.endOffset() / 2;
  }

  private synchronized BaseSnapshot getBase() {
    return current.base();
  }

  private synchronized BufferVersion getFrozenBuffer() {
    return current.frozen();
  }

  /** Returns the oldest undrained version before {@code limit} that a snapshot reads, or that. */
  private synchronized BufferVersion findNextVersion(BufferVersion limit) {
    BufferVersion version = limit;
    for (LayeredSnapshot snapshot = newestSnapshot;
        snapshot != null && snapshot.snapshotWriteNumber > drainedWriteNumber;
        snapshot = snapshot.older) {
      if (snapshot.snapshotWriteNumber < limit.writeNumber()) {
        version = snapshot.layers.active();
      }
    }
    return version;
  }

  /** Takes ownership of {@code base}, which holds the writes through {@code baseWriteNumber}. */
  private synchronized void moveSnapshots(
      BaseSnapshot base, long baseWriteNumber, boolean isBufferDrained) {
    if (isBufferDrained && current.active().endOffset() > 0) {
      base.shareNewestBuffer(current.base());
    }
    long lastWriteNumber = isBufferDrained ? writeNumber : baseWriteNumber;
    for (LayeredSnapshot snapshot = newestSnapshot;
        snapshot != null && snapshot.snapshotWriteNumber >= baseWriteNumber;
        snapshot = snapshot.older) {
      if (snapshot.snapshotWriteNumber > lastWriteNumber) {
        continue;
      }
      Layers previous = snapshot.layers;
      BufferVersion active =
          snapshot.snapshotWriteNumber == baseWriteNumber ? BufferVersion.EMPTY : previous.active();
      base.getReferences().retain();
      snapshot.layers = new Layers(active, BufferVersion.EMPTY, base);
      previous.base().getReferences().release();
    }
    if (isBufferDrained) {
      replaceBase(base);
    } else {
      base.getReferences().release();
    }
  }

  private synchronized void replaceBase(BaseSnapshot base) {
    current.base().getReferences().release();
    current = new Layers(current.active(), BufferVersion.EMPTY, base);
  }

  private BaseSnapshot createBase(KeyGaps gaps) {
    return new BaseSnapshot(
        new CachedSnapshot(database.createSnapshot(), pageCache), gaps, drainExecutor);
  }

  /** All open snapshots after one write. */
  private final class LayeredSnapshot implements Snapshot {
    private final long snapshotWriteNumber;
    private volatile Layers layers;
    private int openCount;

    private @Nullable LayeredSnapshot older;
    private @Nullable LayeredSnapshot newer;

    LayeredSnapshot(long snapshotWriteNumber, Layers layers, @Nullable LayeredSnapshot older) {
      this.older = older;
      if (older != null) {
        older.newer = this;
      }
      this.snapshotWriteNumber = snapshotWriteNumber;
      this.layers = layers;
      layers.base().getReferences().retain();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      if (!deferredWrites.isEmpty()) {
        drainDeletionsOf(new KeyRange(key, KeyLayout.getSuccessor(key)));
      }
      Layers retained = retainLayers();
      try {
        BufferVersion buffer = retained.active();
        int offset = buffer.findRecord(key);
        if (offset == RecordBuffer.NO_RECORD) {
          buffer = retained.frozen();
          offset = buffer.findRecord(key);
        }
        return offset == RecordBuffer.NO_RECORD
            ? retained.base().get(key)
            : buffer.copyValue(offset);
      } finally {
        retained.base().getReferences().release();
      }
    }

    @Override
    public KeyValueIterator scan(KeyRange range, boolean isReverse) {
      drainDeletionsOf(range);
      List<KeyRange> parts = emptyRanges.subtractFrom(range, snapshotWriteNumber);
      boolean isQueueOnAllShards =
          !isReverse
              && (parts.size() != 1 || !Arrays.equals(parts.getFirst().start(), range.start()))
              && !KeyLayout.isWithinOnePartition(range);
      return new SkippingIterator(
          range,
          isReverse,
          isQueueOnAllShards,
          parts,
          part -> scanLayers(part, isReverse, (base, remaining) -> base.scan(remaining, isReverse)),
          keys -> addEmptyRange(keys, isReverse, isQueueOnAllShards ? KEPT_QUEUE_RANGE_COUNT : 1));
    }

    @Override
    public KeyValueIterator scanWithoutCaching(KeyRange range) {
      drainDeletionsOf(range);
      return scanLayers(range, false, Snapshot::scanWithoutCaching);
    }

    @Override
    public void close() {
      synchronized (BufferedEngine.this) {
        if (--openCount == 0) {
          unlink();
          layers.base().getReferences().release();
        }
      }
    }

    /** Afterward the layers include each range deletion of this snapshot within {@code range}. */
    private void drainDeletionsOf(KeyRange range) {
      for (DeferredWrite write : deferredWrites) {
        if (write.getWriteNumber() <= snapshotWriteNumber && write.deletesPartOf(range)) {
          BlockingHook.prepareToBlock();
          drainDeferredWrites();
          return;
        }
      }
    }

    private void unlink() {
      if (older != null) {
        older.newer = newer;
      }
      if (newer != null) {
        newer.older = older;
      } else {
        newestSnapshot = older;
      }
      older = null;
      newer = null;
    }

    /** Drops the range if the puts since this snapshot are no longer all in the active buffer. */
    private void addEmptyRange(KeyRange keys, boolean isReverse, int keptCount) {
      int relationSlot = RelationSlots.findSlot(keys);
      synchronized (BufferedEngine.this) {
        BufferVersion own = layers.active();
        BufferVersion newest = current.active();
        boolean isNewest = snapshotWriteNumber == writeNumber;
        if (relationSlot != RelationSlots.SEVERAL
            && (isNewest || (own.endOffset() > 0 && own.buffer().equals(newest.buffer())))) {
          var range =
              new EmptyRanges.EmptyRange(keys, relationSlot, snapshotWriteNumber, isReverse);
          emptyRanges.addRange(
              isNewest ? range : newest.excludePutsFrom(own.endOffset(), range), keptCount);
        }
      }
    }

    private KeyValueIterator scanLayers(
        KeyRange range,
        boolean isReverse,
        BiFunction<Snapshot, KeyRange, KeyValueIterator> scanBase) {
      return new SuspendableIterator(
          this,
          range,
          isReverse,
          remaining -> openLayers(remaining, isReverse, scanBase),
          openIterators);
    }

    private KeyValueIterator openLayers(
        KeyRange range,
        boolean isReverse,
        BiFunction<Snapshot, KeyRange, KeyValueIterator> scanBase) {
      Layers retained = retainLayers();
      ReferenceCount references = retained.base().getReferences();
      try {
        return new BufferedIterator(
            List.of(retained.active(), retained.frozen()),
            scanBase.apply(retained.base().getSnapshot(), range),
            range,
            isReverse,
            references::release);
      } catch (ShardException e) {
        references.release();
        throw e;
      }
    }

    /** Retaining fails only if a drain has just replaced the layers. */
    private Layers retainLayers() {
      database.checkOpen();
      Layers retained = layers;
      while (!retained.base().getReferences().tryRetain()) {
        retained = layers;
      }
      return retained;
    }
  }
}
