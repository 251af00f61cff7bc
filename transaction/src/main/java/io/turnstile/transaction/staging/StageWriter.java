package io.turnstile.transaction.staging;

import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.log.RowChanges;
import io.turnstile.runtime.Futures;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionException.Reason;
import io.turnstile.transaction.attempt.OriginServices;
import io.turnstile.transaction.attempt.ReadSet;
import io.turnstile.transaction.attempt.VersionedWrites;
import io.turnstile.transaction.snapshot.Keys;
import io.turnstile.transaction.snapshot.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Stages one statement's writes and reads, with one {@link Stage} per relation, and reads the
 * writes back. After a {@link StageFlush}, its entries and markers make any conflicting writer
 * discard the stage. The transaction can therefore forget both, and its commit only has to find the
 * stages still open.
 *
 * <p>The transaction's thread calls the methods. One flush runs at a time, in the background.
 */
public final class StageWriter implements AutoCloseable {
  private final OriginServices services;
  private final Set<Long> ownStageIds;
  private final Set<Long> lockedRelationIds;
  private final Map<Long, Stage> stagesByRelation = new TreeMap<>();

  /** The highest key flushed per relation; ascending loads then need no lookup in the stage. */
  private final Map<Long, byte[]> highestKeys = new HashMap<>();

  private final StagedKeySummary keySummary = new StagedKeySummary();

  private VersionedWrites flushingWrites = new VersionedWrites();
  private @Nullable Snapshot flushedSnapshot;
  private @Nullable RowChangeChunks rowChanges;

  private boolean isClosed;

  /** Creates a writer that adds its stages to {@code ownStageIds}, a thread-safe set. */
  public StageWriter(OriginServices services, Set<Long> ownStageIds, Set<Long> lockedRelationIds) {
    this.lockedRelationIds = lockedRelationIds;
    this.services = services;
    this.ownStageIds = ownStageIds;
  }

  public Collection<Stage> getStages() {
    return stagesByRelation.values();
  }

  public StagedKeySummary getKeySummary() {
    return keySummary;
  }

  /** Returns whether the statement wrote to the relation of {@code stage}, or only read it. */
  public boolean hasWrites(Stage stage) {
    return highestKeys.containsKey(stage.relationId());
  }

  /**
   * Stages {@code writes}, which has no range deletion and no longer changes, and {@code reads}.
   * Returns a position that includes them. The previous flush must have finished.
   */
  public synchronized CompletableFuture<Long> flush(
      VersionedWrites writes, List<ReadSet.PrefixRead> reads, long minimumPosition) {
    flushingWrites = writes;

    List<Stage> newStages = new ArrayList<>();
    var flush =
        new StageFlush(
            services, groupByRelation(writes, reads, newStages), ownStageIds, lockedRelationIds);
    if (writes.hasRowChanges() && rowChanges == null) {
      rowChanges =
          new RowChangeChunks(services, ensureStage(Stage.ROW_CHANGES_RELATION_ID, newStages));
    }
    RowChangeChunks chunks = rowChanges;
    return services
        .stages()
        .openStages(newStages, minimumPosition)
        .thenCompose(
            position ->
                flush.commitAndValidate(
                    position,
                    chunks == null
                        ? CompletableFuture.completedFuture(position)
                        : chunks.commitChunks(writes.listRowChanges().iterator(), position)))
        .handleAsync(this::finishFlush, services.context().workers());
  }

  public synchronized boolean hasRowChanges() {
    return rowChanges != null;
  }

  /** Makes the commit include the flushed row changes. The last flush has finished. */
  public synchronized void addRowChangesTo(RowChanges.Builder commitBlock) {
    if (rowChanges != null) {
      rowChanges.addReferenceTo(commitBlock);
    }
  }

  /** Returns the statement's last write to {@code key}. */
  public synchronized @Nullable Mutation findMutation(byte[] key) {
    Mutation mutation = flushingWrites.findMutation(key);
    if (mutation != null || flushedSnapshot == null) {
      return mutation;
    }
    long relationId = Keys.getRelationId(key);
    Stage stage = stagesByRelation.get(relationId);
    if (stage == null || isAboveHighestKey(relationId, key)) {
      return null;
    }
    byte[] entry = flushedSnapshot.getStoredView().get(stage.getEntryKey(key));
    if (entry == null) {
      return null;
    }
    byte[] value = Stage.decodeEntry(entry);
    return value == null
        ? new Mutation(Mutation.Kind.DELETE, key, Keys.EMPTY_VALUE)
        : new Mutation(Mutation.Kind.PUT, key, value);
  }

  public synchronized KeyValueIterator overlay(
      KeyValueIterator lower, KeyRange range, boolean isReverse) {
    KeyValueIterator entries = lower;
    for (Stage stage : stagesByRelation.values()) {
      if (flushedSnapshot != null && !isAboveHighestKey(stage.relationId(), range.start())) {
        entries = stage.overlay(entries, flushedSnapshot.getStoredView(), range, isReverse);
      }
    }
    return flushingWrites.overlay(entries, range, isReverse);
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    stagesByRelation.values().forEach(services.stages()::releaseStage);
    if (flushedSnapshot != null) {
      flushedSnapshot.close();
    }
  }

  private boolean isAboveHighestKey(long relationId, byte[] key) {
    byte[] highestKey = highestKeys.get(relationId);
    return highestKey == null || Arrays.compareUnsigned(key, highestKey) > 0;
  }

  private List<StagedAccesses> groupByRelation(
      VersionedWrites writes, List<ReadSet.PrefixRead> reads, List<Stage> newStages) {
    Map<Long, List<Mutation>> writesByRelation =
        writes.getMutations().stream()
            .collect(Collectors.groupingBy(write -> Keys.getRelationId(write.key())));
    Map<Long, List<ReadSet.PrefixRead>> readsByRelation =
        reads.stream().collect(Collectors.groupingBy(read -> Keys.getRelationId(read.prefix())));
    Set<Long> relationIds = new TreeSet<>(writesByRelation.keySet());
    relationIds.addAll(readsByRelation.keySet());
    List<StagedAccesses> relations = new ArrayList<>();
    for (long relationId : relationIds) {
      List<Mutation> relationWrites = writesByRelation.getOrDefault(relationId, List.of());
      if (!relationWrites.isEmpty()
          && isAboveHighestKey(relationId, relationWrites.getLast().key())) {
        highestKeys.put(relationId, relationWrites.getLast().key());
      }
      relations.add(
          new StagedAccesses(
              ensureStage(relationId, newStages),
              relationWrites,
              readsByRelation.getOrDefault(relationId, List.of())));
    }
    return relations;
  }

  private Stage ensureStage(long relationId, List<Stage> newStages) {
    Stage stage = stagesByRelation.get(relationId);
    if (stage == null) {
      stage = services.stages().createStage(relationId);
      stagesByRelation.put(relationId, stage);
      ownStageIds.add(stage.stageId());
      newStages.add(stage);
    }
    return stage;
  }

  private synchronized long finishFlush(@Nullable Snapshot snapshot, @Nullable Throwable failure) {
    if (snapshot == null) {
      Throwable cause = Futures.unwrapFailure(Objects.requireNonNull(failure));
      if (cause instanceof TransactionException exception
          && exception.getReason() == Reason.OUTCOME_UNKNOWN) {
        if (exception.getCause() instanceof TransactionException outage
            && outage.getReason() == Reason.NOT_SERVING) {
          // A conflict would be retried, and wait for a sequencer a second time.
          throw outage;
        }
        throw new TransactionException(
            Reason.CONFLICT, "the connection to the sequencer failed during a bulk write");
      }
      throw new CompletionException(cause);
    }
    Snapshot unusedSnapshot = isClosed ? snapshot : flushedSnapshot;
    flushedSnapshot = isClosed ? flushedSnapshot : snapshot;
    if (unusedSnapshot != null) {
      unusedSnapshot.close();
    }
    flushingWrites = new VersionedWrites();
    return snapshot.getPosition();
  }
}
