package io.turnstile.transaction.attempt;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.log.RowChanges;
import io.turnstile.sequencer.protocol.KeyHashes;
import io.turnstile.sequencer.protocol.ReadFootprint;
import io.turnstile.transaction.snapshot.Keys;
import io.turnstile.transaction.snapshot.Snapshot;
import io.turnstile.transaction.staging.Stage;
import io.turnstile.transaction.staging.StageDirectory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds one submission for one snapshot: its mutations and its read footprint. What it reads
 * itself is validated but never a conflict, because a stale plan is simply built again.
 */
public final class CommitPlan {
  private final Snapshot snapshot;
  private final List<Mutation> mutations = new ArrayList<>();
  private final LongStream.Builder pointHashes = LongStream.builder();
  private final List<KeyRange> ranges = new ArrayList<>();
  private final Set<Long> relationHashes = new HashSet<>();
  private final Set<Long> writtenRelationIds = new HashSet<>();
  private final List<Stage> conflictingStages = new ArrayList<>(0);
  private @Nullable StageDirectory changedDirectory;
  private byte[] rowChanges = RowChanges.NONE;

  public CommitPlan(Snapshot snapshot) {
    this.snapshot = snapshot;
  }

  public Snapshot getSnapshot() {
    return snapshot;
  }

  public void addPointRead(byte[] key) {
    addPointRead(key, KeyHashes.hashKey(key));
  }

  void addPointRead(byte[] key, long keyHash) {
    pointHashes.add(keyHash);
    addRelationRead(key);
  }

  public void addRangeRead(KeyRange range) {
    ranges.add(range);
    addRelationRead(range.start());
  }

  /** Returns the directory with this plan's changes, and validates it. */
  public StageDirectory readDirectory() {
    if (changedDirectory != null) {
      return changedDirectory;
    }
    addPointRead(StageDirectory.KEY);
    return snapshot.getDirectory();
  }

  public void updateDirectory(Function<StageDirectory, StageDirectory> update) {
    changedDirectory = update.apply(readDirectory());
  }

  /** Makes every transaction on the relation that has an older snapshot look at the directory. */
  public void invalidateRelation(long relationId) {
    byte[] start = Keys.getRelationRange(relationId).start();
    mutations.add(Keys.createRangeDeletion(new KeyRange(start, start)));
  }

  /** Like {@link #invalidateRelation}, for only the transactions that write to the relation. */
  public void invalidateWriters(long relationId) {
    invalidateRelation(getWriterRelationId(relationId));
  }

  /** Returns an empty relation that the writers of {@code relationId} count among their reads. */
  private static long getWriterRelationId(long relationId) {
    return -2 * relationId - 3;
  }

  /** Adds a mutation of stored keys, regardless of stages. */
  public void addStoredWrite(Mutation mutation) {
    mutations.add(mutation);
  }

  /**
   * Adds a mutation of the logical contents. It removes what it overrides from published stages,
   * and discards the open stages that it conflicts with, except {@code ownStageIds}.
   */
  void addLogicalWrite(Mutation mutation, Set<Long> ownStageIds) {
    mutations.add(mutation);
    addRelationRead(mutation.key());
    long relationId = Keys.getRelationId(mutation.key());
    if (writtenRelationIds.add(relationId)) {
      addRelationRead(KeyLayout.startKey(getWriterRelationId(relationId)).toByteArray());
    }
    if (mutation.kind() == Mutation.Kind.DELETE_RANGE) {
      deleteRangeInStages(new KeyRange(mutation.key(), mutation.value()), ownStageIds);
      return;
    }
    for (Stage stage : getDirectory().stages()) {
      if (stage.relationId() != relationId) {
        continue;
      }
      if (stage.state() == Stage.State.PUBLISHED) {
        // A published stage only shrinks, so an absent entry needs neither deletion nor validation.
        byte[] entryKey = stage.getEntryKey(mutation.key());
        if (snapshot.getStoredView().get(entryKey) != null) {
          mutations.add(new Mutation(Mutation.Kind.DELETE, entryKey, Keys.EMPTY_VALUE));
        }
      } else if (stage.state() == Stage.State.OPEN
          && !ownStageIds.contains(stage.stageId())
          && conflictsWithStage(stage, mutation)) {
        discardStage(stage);
      }
    }
  }

  /** Returns whether {@code write} changes what the open stage accessed, and validates that. */
  private boolean conflictsWithStage(Stage stage, Mutation write) {
    byte[] key = write.key();
    return containsStoredKey(stage.getEntryKey(key))
        || (write.kind() == Mutation.Kind.DELETE
            && containsStoredKey(stage.getExistenceMarkerKey(key)))
        || Keys.getPrefixes(key).stream()
            .map(stage::getMarkerKey)
            .anyMatch(this::containsStoredKey);
  }

  /** Returns the stages of other transactions that {@link #addLogicalWrite} has discarded. */
  List<Stage> getConflictingStages() {
    return conflictingStages;
  }

  private void discardStage(Stage stage) {
    conflictingStages.add(stage);
    discardStages(List.of(stage));
  }

  public void discardStages(List<Stage> stages) {
    if (!stages.isEmpty()) {
      updateDirectory(
          directory ->
              directory.withReplaced(
                  stages.stream().map(stage -> stage.withState(Stage.State.DISCARDED)).toList()));
    }
  }

  /** Logs a block of {@link RowChanges}. The plan must also have a mutation. */
  public void setRowChanges(byte[] block) {
    rowChanges = block;
  }

  byte[] getRowChanges() {
    return rowChanges;
  }

  public List<Mutation> getMutations() {
    return changedDirectory == null
        ? mutations
        : Stream.concat(mutations.stream(), Stream.of(changedDirectory.toMutation())).toList();
  }

  /** Ends the plan, and returns its reads. */
  ReadFootprint buildFootprint() {
    return new ReadFootprint(
        snapshot.getPosition(),
        new KeyHashes(pointHashes.build().toArray()),
        ranges,
        snapshot.getOwnCommitPositions());
  }

  private StageDirectory getDirectory() {
    return changedDirectory == null ? snapshot.getDirectory() : changedDirectory;
  }

  private void deleteRangeInStages(KeyRange range, Set<Long> ownStageIds) {
    for (Stage stage : readDirectory().stages()) {
      KeyRange entryRange = stage.findEntryRange(range);
      if (entryRange != null && stage.state() == Stage.State.PUBLISHED) {
        mutations.add(Keys.createRangeDeletion(entryRange));
      } else if (entryRange != null && !ownStageIds.contains(stage.stageId())) {
        discardStage(stage);
      }
    }
  }

  private boolean containsStoredKey(byte[] key) {
    addPointRead(key);
    return snapshot.getStoredView().get(key) != null;
  }

  private void addRelationRead(byte[] key) {
    long relationHash = KeyHashes.hashRelation(key);
    if (relationHashes.add(relationHash)) {
      pointHashes.add(relationHash);
    }
  }
}
