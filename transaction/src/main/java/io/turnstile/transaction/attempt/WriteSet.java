package io.turnstile.transaction.attempt;

import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.log.RowChanges;
import io.turnstile.sequencer.protocol.StagedWrites;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.CommandView;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionException.Reason;
import io.turnstile.transaction.TransactionLimits;
import io.turnstile.transaction.attempt.RemoteTransaction.LockCounts;
import io.turnstile.transaction.snapshot.Keys;
import io.turnstile.transaction.snapshot.Snapshot;
import io.turnstile.transaction.staging.Stage;
import io.turnstile.transaction.staging.StageDirectory;
import io.turnstile.transaction.staging.StageWriter;
import io.turnstile.transaction.staging.StagedKeyScan;
import io.turnstile.transaction.staging.StagedKeySummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's writes, as layers in the order of writing. A small transaction has one buffer. A
 * statement that outgrows {@link TransactionLimits#stagingThresholdBytes} adds a layer whose writes
 * are staged, so savepoints never fall inside a stage. Not thread-safe, except {@link #close}.
 */
final class WriteSet implements AutoCloseable {
  /** A point in the reads and writes. Each statement and each {@link CommandView} has one too. */
  static final class Savepoint implements Transaction.Savepoint {
    private final int layerIndex;
    private final int writeVersion;
    private final long writeCount;
    private final int readCount;
    private final LockCounts lockCounts;
    private final long bufferedBytes;
    private @Nullable Savepoint previous;
    private boolean isReleased;
    private int rowCountSavepoint;

    private Savepoint(
        int layerIndex,
        int writeVersion,
        long writeCount,
        int readCount,
        LockCounts lockCounts,
        long bufferedBytes,
        @Nullable Savepoint previous) {
      this.lockCounts = lockCounts;
      this.layerIndex = layerIndex;
      this.writeVersion = writeVersion;
      this.writeCount = writeCount;
      this.readCount = readCount;
      this.bufferedBytes = bufferedBytes;
      this.previous = previous;
    }

    LockCounts getLockCounts() {
      return lockCounts;
    }

    int getReadCount() {
      return readCount;
    }
  }

  /** Range deletions are never staged, and every node must apply their record in one piece. */
  private static final int MAX_RANGE_DELETION_COUNT = 250_000;

  /** Approximate heap bytes of a buffered write besides its key and value. */
  private static final long WRITE_OVERHEAD_BYTES = 128;

  /** The hashes that validate the lookups of one write in one open stage. */
  private static final long STAGE_LOOKUP_BYTES = 3 * Long.BYTES;

  /** A commit lists one staged key for this many bytes of the staging threshold. */
  private static final long THRESHOLD_BYTES_PER_LISTED_KEY = 32;

  /** The writes of {@code buffer} override those of {@code staged}. */
  private record Layer(@Nullable StageWriter staged, VersionedWrites buffer) {}

  private final OriginServices services;
  private final TransactionLimits limits;
  private final ReadSet reads;
  private final DeletedRanges deletedRanges;
  private final RowCounts rowCounts = new RowCounts();
  private final List<Layer> layers =
      new ArrayList<>(List.of(new Layer(null, new VersionedWrites())));

  /** Includes those that were rolled back, whose markers still protect their reads. */
  private final List<StageWriter> stageWriters = new CopyOnWriteArrayList<>();

  private Set<Long> stageIds = Set.of();
  private Set<Long> lockedRelationIds = Set.of();

  /**
   * The newest savepoint that is not released, or the initial one. Only the writes after it can be
   * staged.
   */
  private Savepoint statementStart = new Savepoint(0, 0, 0, 0, new LockCounts(0, 0), 0, null);

  private long bufferedBytes;

  /** The sum over the buffers of {@link #layers}, as is {@link #bufferedBytes}. */
  private long bufferedWriteCount;

  /** The number of buffered and staged writes that were not rolled back. */
  private long totalWriteCount;

  private int lastStagedReadIndex;

  /** The number of key hashes that the writers of {@link #layers} retain for the commit. */
  private long listedKeyCount;

  /** The heap of the reads and writes that {@link #lastFlush} holds until it ends. */
  private long flushingHeapBytes;

  private CompletableFuture<Long> lastFlush = CompletableFuture.completedFuture(0L);

  WriteSet(OriginServices services, ReadSet reads) {
    this.services = services;
    this.reads = reads;
    deletedRanges = new DeletedRanges(reads);
    limits = services.context().limits();
  }

  boolean isEmpty() {
    return stageWriters.isEmpty() && getTopBuffer().getVersion() == 0;
  }

  boolean hasStages() {
    return !stageWriters.isEmpty();
  }

  boolean hasStagedRowChanges() {
    return stageWriters.stream().anyMatch(StageWriter::hasRowChanges);
  }

  /** Makes later stages in these relations discard the stages of others that they overlap. */
  void setLockedRelationIds(Set<Long> relationIds) {
    lockedRelationIds = relationIds;
  }

  /** Returns the relations of all reads and writes, whether staged or not. */
  Set<Long> findAccessedRelationIds() {
    Stream<byte[]> writtenKeys =
        layers.stream().flatMap(layer -> layer.buffer().getMutations().stream()).map(Mutation::key);
    return Stream.concat(
            Stream.concat(writtenKeys, reads.getFirstKeys()).map(Keys::getRelationId),
            stageWriters.stream()
                .flatMap(writer -> writer.getStages().stream())
                .map(Stage::relationId))
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Completes with a position that includes everything staged, or fails if any flush failed. */
  CompletableFuture<Long> getLastFlush() {
    return lastFlush;
  }

  void add(Mutation mutation) {
    long sizeBytes = (long) mutation.key().length + mutation.value().length;
    requireBufferSpace(sizeBytes);
    if (mutation.kind() == Mutation.Kind.DELETE_RANGE
        && layers.stream().mapToInt(layer -> layer.buffer().getRangeDeletionCount()).sum()
            >= MAX_RANGE_DELETION_COUNT) {
      throw new TransactionException(
          Reason.LIMIT_EXCEEDED,
          "the transaction drops or truncates more than maxCount="
              + MAX_RANGE_DELETION_COUNT
              + " tables and indexes");
    }
    if (mutation.kind() == Mutation.Kind.PUT) {
      deletedRanges.handlePut(mutation.key());
    }
    getTopBuffer().add(mutation);
    bufferedBytes += sizeBytes;
    bufferedWriteCount++;
    totalWriteCount++;
  }

  void addRowChange(RowChanges.Change change) {
    requireBufferSpace(change.bytes().length);
    long previousBytes = getTopBuffer().getSizeBytes();
    getTopBuffer().addRowChange(change);
    bufferedBytes += getTopBuffer().getSizeBytes() - previousBytes;
    bufferedWriteCount++;
  }

  private void requireBufferSpace(long sizeBytes) {
    if (bufferedBytes + sizeBytes > limits.maxBufferedBytes()) {
      throw new TransactionException(
          Reason.LIMIT_EXCEEDED,
          "the transaction's writes, which savepoints keep in memory, exceed maxBytes="
              + limits.maxBufferedBytes());
    }
  }

  Savepoint createSavepoint(LockCounts lockCounts) {
    // Overlapping views would otherwise retain all released savepoints.
    for (Savepoint older = statementStart.previous;
        older != null && older.isReleased;
        older = older.previous) {
      statementStart.previous = older.previous;
    }
    int rowCountSavepoint = rowCounts.createSavepoint(statementStart.previous == null);
    statementStart =
        new Savepoint(
            layers.size() - 1,
            getTopBuffer().getVersion(),
            totalWriteCount,
            reads.getReadCount(),
            lockCounts,
            bufferedBytes,
            statementStart);
    statementStart.rowCountSavepoint = rowCountSavepoint;
    return statementStart;
  }

  void releaseSavepoint(Savepoint savepoint) {
    // Cursors release their savepoints in any order.
    savepoint.isReleased = true;
    while (statementStart.isReleased && statementStart.previous != null) {
      statementStart = statementStart.previous;
    }
  }

  /** See {@link CommandView#shouldRelease}. Only the top buffer can be staged. */
  boolean shouldReleaseSavepoint(Savepoint savepoint, MemoryAccount memory) {
    if (savepoint.layerIndex != layers.size() - 1) {
      return false;
    }
    long thresholdBytes = limits.stagingThresholdBytes();
    long retainedBytes = getTopBuffer().getSizeBytes() - (bufferedBytes - savepoint.bufferedBytes);
    return retainedBytes + WRITE_OVERHEAD_BYTES * savepoint.writeVersion > thresholdBytes / 4
        && (bufferedBytes > limits.maxBufferedBytes() / 2 || memory.isUnderPressure());
  }

  long estimateHeapBytes() {
    return bufferedBytes
        + WRITE_OVERHEAD_BYTES * bufferedWriteCount
        + Long.BYTES * listedKeyCount
        + (lastFlush.isDone() ? 0 : flushingHeapBytes);
  }

  void rollbackTo(Savepoint savepoint) {
    deletedRanges.clear();
    List<Layer> removedLayers = layers.subList(savepoint.layerIndex + 1, layers.size());
    for (Layer layer : removedLayers) {
      if (layer.staged() != null) {
        listedKeyCount -= layer.staged().getKeySummary().clearHashes();
      }
    }
    removedLayers.clear();
    getTopBuffer().rollbackTo(savepoint.writeVersion);
    rowCounts.rollbackTo(savepoint.rowCountSavepoint);
    updateBufferedBytes();
    statementStart = savepoint;
    totalWriteCount = savepoint.writeCount;
  }

  /** Returns the first {@code count} keys that the top buffer received. */
  List<byte[]> getFirstWrittenKeys(int count) {
    return getTopBuffer().getFirstWrittenKeys(count);
  }

  /** Returns the buffered keys in {@code relationId}. */
  Stream<byte[]> findWrittenKeys(long relationId) {
    KeyRange range = Keys.getRelationRange(relationId);
    return layers.stream().flatMap(layer -> layer.buffer().getWrittenKeys(range).stream());
  }

  /** Returns the first key of each deleted range. */
  List<byte[]> listRangeDeletionStarts() {
    List<byte[]> keys = new ArrayList<>(0);
    layers.forEach(layer -> layer.buffer().addRangeDeletionStartsTo(keys));
    return keys;
  }

  RowCounts getRowCounts() {
    return rowCounts;
  }

  DeletedRanges getDeletedRanges() {
    return deletedRanges;
  }

  /** Returns the number of writes before {@code end}, or of all if that is null. */
  long countWrites(@Nullable Savepoint end) {
    return end == null ? totalWriteCount : end.writeCount;
  }

  boolean hasWriteAfter(Savepoint start) {
    return totalWriteCount > start.writeCount;
  }

  boolean hasWriteAfter(byte[] key, Savepoint start) {
    for (int i = layers.size() - 1; i >= start.layerIndex; i--) {
      Layer layer = layers.get(i);
      if (layer.buffer().hasWriteFrom(key, i == start.layerIndex ? start.writeVersion : 0)
          || (i > start.layerIndex
              && layer.staged() != null
              && layer.staged().findMutation(key) != null)) {
        return true;
      }
    }
    return false;
  }

  private int getVisibleLayerCount(@Nullable Savepoint end) {
    return end == null ? layers.size() : end.layerIndex + 1;
  }

  private int getVisibleVersion(int layerIndex, @Nullable Savepoint end) {
    return end != null && end.layerIndex == layerIndex
        ? end.writeVersion
        : layers.get(layerIndex).buffer().getVersion();
  }

  /** Returns the last mutation of {@code key} before {@code end}, or of all if that is null. */
  @Nullable Mutation findMutation(byte[] key, @Nullable Savepoint end) {
    for (int i = getVisibleLayerCount(end) - 1; i >= 0; i--) {
      Layer layer = layers.get(i);
      Mutation mutation = layer.buffer().findMutation(key, getVisibleVersion(i, end));
      if (mutation == null && layer.staged() != null) {
        mutation = layer.staged().findMutation(key);
      }
      if (mutation != null) {
        return mutation;
      }
    }
    return null;
  }

  /** Returns {@code lower} with the writes before {@code end} applied, or all if that is null. */
  KeyValueIterator overlay(
      KeyValueIterator lower, KeyRange range, boolean isReverse, @Nullable Savepoint end) {
    KeyValueIterator entries = lower;
    for (int i = 0; i < getVisibleLayerCount(end); i++) {
      Layer layer = layers.get(i);
      if (layer.staged() != null) {
        entries = layer.staged().overlay(entries, range, isReverse);
      }
      entries = layer.buffer().overlay(entries, range, isReverse, getVisibleVersion(i, end));
    }
    return entries;
  }

  /**
   * Returns whether the writes since the newest live savepoint are large enough for {@link
   * #stageStatement}.
   */
  boolean shouldStageStatement(MemoryAccount memory) {
    long sizeBytes =
        isStagingStatement()
            ? getTopBuffer().getSizeBytes()
            : bufferedBytes - statementStart.bufferedBytes;
    int writeCount =
        getTopBuffer().getVersion() - (isStagingStatement() ? 0 : statementStart.writeVersion);
    long thresholdBytes = limits.stagingThresholdBytes();
    // Narrow rows take many times their size on the heap.
    return sizeBytes > thresholdBytes / (isStagingStatement() ? 4 : 1)
        || (sizeBytes + WRITE_OVERHEAD_BYTES * writeCount > thresholdBytes / 16
            && memory.isUnderPressure());
  }

  /** Starts to stage the current statement's reads and writes. The last flush has succeeded. */
  void stageStatement(long snapshotPosition) {
    int topIndex = layers.size() - 1;
    boolean isContinued = isStagingStatement();
    int fromVersion = isContinued ? 0 : statementStart.writeVersion;
    stageLayer(topIndex, fromVersion, isContinued, statementStart.readCount, snapshotPosition);
  }

  /** Stages until {@link #shouldStageForCommit} is false. Savepoints are invalid afterward. */
  CompletableFuture<Long> stageForCommit(long snapshotPosition, StageDirectory directory) {
    return lastFlush.thenComposeAsync(
        position -> {
          if (!shouldStageForCommit(directory)) {
            return CompletableFuture.completedFuture(position);
          }
          int index = 0;
          for (int i = 0; i < layers.size(); i++) {
            if (layers.get(i).buffer().getSizeBytes() > layers.get(index).buffer().getSizeBytes()) {
              index = i;
            }
          }
          long sizeBytes = bufferedBytes;
          int fromReadIndex = isTooLargeForOneRecord() ? 0 : lastStagedReadIndex;
          stageLayer(index, 0, true, fromReadIndex, snapshotPosition);
          return bufferedBytes < sizeBytes
              ? stageForCommit(snapshotPosition, directory)
              : lastFlush;
        },
        services.context().workers());
  }

  /**
   * Returns whether the buffered writes are too costly for the commit record. That record looks
   * each write up in the relation's open stages, and is built again whenever a stage opens or is
   * published.
   */
  boolean shouldStageForCommit(StageDirectory directory) {
    if (isTooLargeForOneRecord()) {
      return true;
    }
    if (directory.stages().isEmpty() && !hasStages()) {
      return false;
    }
    long openStageCount =
        directory.stages().stream()
            .filter(stage -> stage.state() == Stage.State.OPEN)
            .filter(stage -> !stageIds.contains(stage.stageId()))
            .map(stage -> Keys.getRelationRange(stage.relationId()))
            .filter(range -> layers.stream().anyMatch(layer -> layer.buffer().hasWriteIn(range)))
            .count();
    return bufferedWriteCount * (openStageCount + (hasStages() ? 1 : 0))
        > limits.chunkBytes() / STAGE_LOOKUP_BYTES;
  }

  /** Throws {@code CONFLICT} if a concurrent writer has invalidated a staged read. */
  void checkStagesAreOpen(Snapshot snapshot) {
    if (!stageIds.isEmpty()) {
      snapshot.getDirectory().requireOpenStages(stageIds);
    }
  }

  /** Adds the buffered writes to {@code plan}, and publishes the stages between them. */
  void addTo(CommitPlan plan) {
    for (Layer layer : layers) {
      StageWriter staged = layer.staged();
      if (staged != null) {
        publishStages(plan, staged);
      }
      layer.buffer().getMutations().forEach(mutation -> plan.addLogicalWrite(mutation, stageIds));
    }
    if (hasStages() || getTopBuffer().hasRowChanges() || !rowCounts.isEmpty()) {
      plan.setRowChanges(encodeRowChanges());
    }
    if (!stageIds.isEmpty()) {
      plan.discardStages(
          plan.readDirectory().stages().stream()
              .filter(
                  stage -> stage.state() == Stage.State.OPEN && stageIds.contains(stage.stageId()))
              .toList());
    }
  }

  private byte[] encodeRowChanges() {
    var block = new RowChanges.Builder();
    rowCounts.addTo(block);
    for (Layer layer : layers) {
      if (layer.staged() != null) {
        layer.staged().addRowChangesTo(block);
      }
      layer.buffer().listRowChanges().forEach(block::addChange);
    }
    return block.toByteArray();
  }

  /** Returns what the commit tells the sequencer about the stages that it publishes. */
  StagedWrites listStagedWrites() {
    return hasStages()
        ? StagedKeySummary.mergeSummaries(
            getPublishedWriters().map(StageWriter::getKeySummary).toList())
        : StagedWrites.NONE;
  }

  /**
   * Returns a scan of the stages that have keys which {@link #listStagedWrites} omits. The lock of
   * a relation has already waited for its row locks.
   */
  StagedKeyScan scanUnlistedStagedKeys() {
    return new StagedKeyScan(
        getPublishedWriters()
            .filter(writer -> writer.getKeySummary().hasUnlistedKeys())
            .flatMap(writer -> writer.getStages().stream().filter(writer::hasWrites))
            .filter(stage -> !lockedRelationIds.contains(stage.relationId()))
            .toList());
  }

  private Stream<StageWriter> getPublishedWriters() {
    return layers.stream().flatMap(layer -> Stream.ofNullable(layer.staged()));
  }

  private static void publishStages(CommitPlan plan, StageWriter writer) {
    Set<Long> writtenStageIds =
        writer.getStages().stream()
            .filter(writer::hasWrites)
            .map(Stage::stageId)
            .collect(Collectors.toSet());
    if (!writtenStageIds.isEmpty()) {
      List<Stage> published =
          plan.readDirectory().requireOpenStages(writtenStageIds).stream()
              .map(stage -> stage.withState(Stage.State.PUBLISHED))
              .toList();
      plan.updateDirectory(directory -> directory.withLast(published));
      published.forEach(stage -> plan.invalidateRelation(stage.relationId()));
    }
  }

  @Override
  public void close() {
    stageWriters.forEach(StageWriter::close);
  }

  private boolean isTooLargeForOneRecord() {
    return bufferedBytes > limits.stagingThresholdBytes()
        || reads.estimateHeapBytes() > 4 * limits.stagingThresholdBytes();
  }

  private boolean isStagingStatement() {
    return statementStart.layerIndex < layers.size() - 1;
  }

  private void stageLayer(
      int index, int fromVersion, boolean canContinue, int fromReadIndex, long snapshotPosition) {

    // Open iterators keep the old buffer, so it is replaced and not truncated.
    Layer layer = layers.get(index);
    long previousHeapBytes = estimateHeapBytes() + reads.estimateHeapBytes();
    VersionedWrites.Split split = layer.buffer().split(fromVersion);
    layers.set(index, new Layer(layer.staged(), split.kept()));
    StageWriter writer = layer.staged();
    if (writer == null || !canContinue || split.kept().getVersion() > 0) {
      if (stageWriters.isEmpty()) {
        stageIds = ConcurrentHashMap.newKeySet();
      }
      writer = new StageWriter(services, stageIds, lockedRelationIds);
      stageWriters.add(writer);
      layers.add(index + 1, new Layer(writer, new VersionedWrites()));
    }
    updateBufferedBytes();
    lastStagedReadIndex = fromReadIndex;
    List<ReadSet.PrefixRead> stagedReads = reads.removePrefixReads(fromReadIndex);
    flushingHeapBytes = previousHeapBytes - estimateHeapBytes() - reads.estimateHeapBytes();
    long maxListedCount = limits.stagingThresholdBytes() / THRESHOLD_BYTES_PER_LISTED_KEY;
    listedKeyCount +=
        writer
            .getKeySummary()
            .addWrites(split.removed().getMutations(), maxListedCount - listedKeyCount);
    lastFlush =
        writer.flush(
            split.removed(), stagedReads, Math.max(snapshotPosition, lastFlush.resultNow()));
  }

  private void updateBufferedBytes() {
    bufferedBytes = layers.stream().mapToLong(layer -> layer.buffer().getSizeBytes()).sum();
    bufferedWriteCount = layers.stream().mapToLong(layer -> layer.buffer().getVersion()).sum();
  }

  private VersionedWrites getTopBuffer() {
    return layers.getLast().buffer();
  }
}
