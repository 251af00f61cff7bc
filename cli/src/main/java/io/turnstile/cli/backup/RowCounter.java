package io.turnstile.cli.backup;

import io.turnstile.log.Hashes;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Mutation;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.transaction.snapshot.Keys;
import io.turnstile.transaction.staging.Stage;
import io.turnstile.transaction.staging.StageDirectory;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Counts the rows that each commit changes in each table. It must see the commits in log order. */
final class RowCounter {
  /** The changes of one table. */
  static final class Counts {
    long writtenRowCount;
    long deletedRowCount;

    /** Whether all rows were removed uncounted, as by {@code TRUNCATE} or {@code DROP}. */
    boolean isCleared;

    /** Whether the relation was replaced or dropped before the archive read the catalog. */
    boolean isUnnamed;

    /**
     * The catalog entries that a commit changes, if it clears this unnamed relation, or may have
     * renamed it before the archive read the catalog.
     */
    final Set<String> possibleNames = new TreeSet<>();

    /** The further names that a renamed table has at this commit or later. */
    final Set<String> otherNames = new TreeSet<>();

    private final Set<Long> relationIds = new HashSet<>();

    private void addRow(boolean isDeletion) {
      deletedRowCount += isDeletion ? 1 : 0;
      writtenRowCount += isDeletion ? 0 : 1;
    }
  }

  /** The hashes of a stage's entry keys. */
  private static final class StagedKeys {
    private long[] hashes = new long[16];
    private int hashCount;
    private boolean isSorted;
    private final Set<Long> deletedHashes = new HashSet<>();

    void addKey(byte[] entryKey) {
      if (hashCount == hashes.length) {
        hashes = Arrays.copyOf(hashes, 2 * hashCount);
      }
      hashes[hashCount++] = Hashes.hashBytes(entryKey, 0);
      isSorted = false;
    }

    void deleteKey(byte[] entryKey) {
      deletedHashes.add(Hashes.hashBytes(entryKey, 0));
    }

    boolean containsKey(byte[] entryKey) {
      if (!isSorted) {
        Arrays.sort(hashes, 0, hashCount);
        isSorted = true;
      }
      long hash = Hashes.hashBytes(entryKey, 0);
      return Arrays.binarySearch(hashes, 0, hashCount, hash) >= 0 && !deletedHashes.contains(hash);
    }
  }

  private final TableNames tableNames;

  /** A large statement's rows precede its commit, in the records of a {@link Stage}. */
  private final Map<Long, Counts> countsByStageId = new HashMap<>();

  // Only for the log of releases before 0.3.0.
  private final Map<Long, StagedKeys> keysByStageId = new HashMap<>();
  private StageDirectory version1Directory = StageDirectory.EMPTY;

  RowCounter(TableNames tableNames) {
    this.tableNames = tableNames;
  }

  /**
   * Like {@link #countRows}, for a batch of version 1, which has no user names. A commit only moves
   * rows if a published stage has all its keys: a user's write of such a key also deletes the
   * entry.
   */
  Map<String, Counts> countVersion1Rows(LogRecord.Commit commit, long position) {
    boolean isInternal = commit.mutations().stream().allMatch(this::isInPublishedStage);
    for (Mutation mutation : commit.mutations()) {
      long relationId = Keys.getRelationId(mutation.key());
      if (Arrays.equals(mutation.key(), StageDirectory.KEY)) {
        version1Directory = StageDirectory.decode(Keys.getResultingValue(mutation));
      } else if (relationId < 0 && relationId % 2 == 0) {
        StagedKeys keys = keysByStageId.computeIfAbsent(relationId, _ -> new StagedKeys());
        switch (mutation.kind()) {
          case PUT -> keys.addKey(mutation.key());
          case DELETE -> keys.deleteKey(mutation.key());
          case DELETE_RANGE -> keysByStageId.remove(relationId);
        }
      }
    }
    return countRows(commit, position, isInternal);
  }

  private boolean isInPublishedStage(Mutation mutation) {
    for (Stage stage : version1Directory.findPublishedStages(Keys.getRelationId(mutation.key()))) {
      StagedKeys keys = keysByStageId.get(stage.stageId());
      if (keys != null && keys.containsKey(stage.getEntryKey(mutation.key()))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the counts by table name.
   *
   * @param isInternal whether the commit's rows, if any, only move out of a published stage
   */
  Map<String, Counts> countRows(LogRecord.Commit commit, long position, boolean isInternal) {
    tableNames.addDumpedCommit(commit);
    Map<String, Counts> tables = new TreeMap<>();
    for (Mutation mutation : commit.mutations()) {
      long relationId = Keys.getRelationId(mutation.key());
      boolean isPut = mutation.kind() == Mutation.Kind.PUT;
      if (Arrays.equals(mutation.key(), StageDirectory.KEY) && isPut) {
        addPublishedStages(StageDirectory.decode(mutation.value()), tables);
      } else if (relationId < 0 && relationId % 2 == 0) {
        if (isPut) {
          countsByStageId
              .computeIfAbsent(relationId, _ -> new Counts())
              .addRow(Stage.decodeEntry(mutation.value()) == null);
        }
      } else if (mutation.kind() != Mutation.Kind.DELETE_RANGE) {
        if (!isInternal || relationId == Catalog.RELATION_ID) {
          getCounts(tables, relationId).addRow(!isPut);
        }
      } else if (!Arrays.equals(mutation.key(), mutation.value())) {
        getCounts(tables, relationId).isCleared = true;
      }
    }
    tables.remove("");
    for (Counts counts : tables.values()) {
      for (long relationId : counts.relationIds) {
        counts.otherNames.addAll(tableNames.listOtherNames(relationId, position));
        counts.possibleNames.addAll(tableNames.listPossibleNames(relationId, position));
      }
    }
    List<Counts> unnamed =
        tables.values().stream().filter(counts -> counts.isUnnamed && counts.isCleared).toList();
    if (!unnamed.isEmpty()) {
      Set<String> changedNames = TableNames.listChangedNames(commit);
      unnamed.forEach(counts -> counts.possibleNames.addAll(changedNames));
    }
    return tables;
  }

  private void addPublishedStages(StageDirectory directory, Map<String, Counts> tables) {
    for (Stage stage : directory.stages()) {
      Counts staged =
          stage.state() == Stage.State.OPEN ? null : countsByStageId.remove(stage.stageId());
      if (staged != null && stage.state() == Stage.State.PUBLISHED) {
        Counts counts = getCounts(tables, stage.relationId());
        counts.writtenRowCount += staged.writtenRowCount;
        counts.deletedRowCount += staged.deletedRowCount;
      }
    }
  }

  private Counts getCounts(Map<String, Counts> tables, long relationId) {
    String systemName = relationId == Catalog.RELATION_ID ? "pg_catalog" : "";
    Counts counts =
        tables.computeIfAbsent(
            Catalog.isUserRelation(relationId) ? tableNames.getName(relationId) : systemName,
            _ -> new Counts());
    counts.isUnnamed = Catalog.isUserRelation(relationId) && !tableNames.hasName(relationId);
    counts.relationIds.add(relationId);
    return counts;
  }
}
