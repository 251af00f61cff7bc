package io.turnstile.transaction.staging;

import io.turnstile.transaction.attempt.CommitPlan;
import io.turnstile.transaction.attempt.OriginServices;
import io.turnstile.transaction.attempt.ReadSet;
import io.turnstile.transaction.snapshot.Snapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Commits the entries and markers of one flush without validation, and then validates the flush on
 * a snapshot that includes them. That snapshot has every earlier write. A later ordinary write
 * finds the entries and markers and discards the stage, and a later flush of another transaction
 * finds them in its own validation. See journal/large-transactions.md.
 */
final class StageFlush {
  /** Consecutive stored keys of {@code accesses}. */
  private record Slice(StagedAccesses accesses, int fromIndex, int toIndex) {}

  /** The stored keys that commit as one record. */
  private record Chunk(List<Slice> slices) {}

  /** Chunks commit in a few concurrent sequences, so that they never fill a connection. */
  private static final int SEQUENCE_COUNT = 4;

  private final OriginServices services;
  private final List<StagedAccesses> relations;
  private final Set<Long> ownStageIds;
  private final Set<Long> lockedRelationIds;

  StageFlush(
      OriginServices services,
      List<StagedAccesses> relations,
      Set<Long> ownStageIds,
      Set<Long> lockedRelationIds) {
    this.services = services;
    this.relations = relations;
    this.ownStageIds = ownStageIds;
    this.lockedRelationIds = lockedRelationIds;
  }

  /**
   * Returns the validated snapshot. The stages were opened at or before {@code openPosition}. The
   * validation also waits for {@code rowChangeCommits}.
   */
  CompletableFuture<Snapshot> commitAndValidate(
      long openPosition, CompletableFuture<Long> rowChangeCommits) {
    List<CompletableFuture<Long>> sequences =
        new ArrayList<>(
            Collections.nCopies(SEQUENCE_COUNT, CompletableFuture.completedFuture(openPosition)));
    List<Chunk> chunks = splitIntoChunks();
    for (int i = 0; i < chunks.size(); i++) {
      Chunk chunk = chunks.get(i);
      int index = i % SEQUENCE_COUNT;
      sequences.set(index, sequences.get(index).thenCompose(_ -> commitChunk(chunk, openPosition)));
    }
    sequences.add(rowChangeCommits);
    return sequences.stream()
        .reduce((first, second) -> first.thenCombine(second, Math::max))
        .orElseThrow()
        .thenCompose(this::validateFrom);
  }

  private List<Chunk> splitIntoChunks() {
    List<Chunk> chunks = new ArrayList<>();
    List<Slice> slices = new ArrayList<>();
    long sizeBytes = 0;
    for (StagedAccesses accesses : relations) {
      int fromIndex = 0;
      for (int i = 0; i < accesses.getStoredKeyCount(); i++) {
        sizeBytes += accesses.getStoredBytes(i);
        boolean isFull = sizeBytes >= services.context().limits().chunkBytes();
        if (isFull || i + 1 == accesses.getStoredKeyCount()) {
          slices.add(new Slice(accesses, fromIndex, i + 1));
          fromIndex = i + 1;
        }
        if (isFull) {
          chunks.add(new Chunk(slices));
          slices = new ArrayList<>();
          sizeBytes = 0;
        }
      }
    }
    if (!slices.isEmpty()) {
      chunks.add(new Chunk(slices));
    }
    return chunks;
  }

  private CompletableFuture<Long> commitChunk(Chunk chunk, long openPosition) {
    return services
        .commits()
        .commit(
            openPosition,
            plan -> {
              // Nothing would delete the keys of a chunk that followed its stage's deletion.
              requireOwnStagesOpen(plan.readDirectory());
              for (Slice slice : chunk.slices()) {
                for (int i = slice.fromIndex(); i < slice.toIndex(); i++) {
                  plan.addStoredWrite(slice.accesses().createStoredWrite(i));
                }
              }
            });
  }

  private CompletableFuture<Snapshot> validateFrom(long position) {
    return services
        .snapshots()
        .acquireSnapshot(position)
        .thenCompose(this::checkNonEmptyReads)
        .thenComposeAsync(this::validateOn, services.context().workers());
  }

  /** One task for a scan of a large table would be taken for a hung disk. */
  private CompletableFuture<Snapshot> checkNonEmptyReads(Snapshot snapshot) {
    return ReadSet.PrefixRead.checkResults(
            relations.stream().flatMap(StagedAccesses::getNonEmptyReads).toList(),
            snapshot,
            services.context().workers())
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                snapshot.close();
              }
            })
        .thenApply(_ -> snapshot);
  }

  private CompletableFuture<Snapshot> validateOn(Snapshot snapshot) {
    List<Stage> overlappingStages;
    try {
      overlappingStages = checkReadsAndFindOverlaps(snapshot);
    } catch (RuntimeException e) {
      snapshot.close();
      throw e;
    }
    if (overlappingStages.isEmpty()) {
      return CompletableFuture.completedFuture(snapshot);
    }
    snapshot.close();
    // An overlapping stage may have been published meanwhile, so the reads are validated again.
    return services
        .commits()
        .commit(snapshot.getPosition(), plan -> resolveOverlaps(plan, overlappingStages))
        .thenCompose(this::validateFrom);
  }

  private List<Stage> checkReadsAndFindOverlaps(Snapshot snapshot) {
    requireOwnStagesOpen(snapshot.getDirectory());
    relations.forEach(accesses -> accesses.checkEmptyReads(snapshot));
    List<Stage> otherStages =
        snapshot.getDirectory().stages().stream()
            .filter(stage -> stage.state() == Stage.State.OPEN)
            .filter(stage -> !ownStageIds.contains(stage.stageId()))
            .toList();
    return relations.stream()
        .flatMap(accesses -> accesses.findOverlappingStages(snapshot, otherStages).stream())
        .toList();
  }

  /**
   * Discards this transaction's stages, or the others if it has locked their relations, so that
   * publishing needs no comparison. Of two flushes that find each other, the second to commit this
   * finds the first one discarded, and continues.
   */
  private void resolveOverlaps(CommitPlan plan, List<Stage> overlappingStages) {
    StageDirectory directory = plan.readDirectory();
    requireOwnStagesOpen(directory);
    List<Stage> openStages =
        overlappingStages.stream()
            .flatMap(stage -> directory.findStage(stage.stageId()).stream())
            .filter(stage -> stage.state() == Stage.State.OPEN)
            .toList();
    if (openStages.stream().allMatch(this::hasPriorityOver)) {
      plan.discardStages(openStages);
    } else {
      plan.discardStages(directory.requireOpenStages(ownStageIds));
    }
  }

  /** A released stage, such as that of the previous attempt, stays open until it is deleted. */
  private boolean hasPriorityOver(Stage stage) {
    return lockedRelationIds.contains(stage.relationId()) || services.stages().isReleased(stage);
  }

  private void requireOwnStagesOpen(StageDirectory directory) {
    directory.requireOpenStages(ownStageIds);
  }
}
