package io.turnstile.backup;

import io.turnstile.backup.StagedRows.Change;
import io.turnstile.log.Hashes;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Mutation;
import io.turnstile.log.RowChanges;
import io.turnstile.log.RowChanges.CountKind;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.CatalogEntry;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.replication.CountedTable;
import io.turnstile.transaction.snapshot.Keys;
import io.turnstile.transaction.staging.Stage;
import io.turnstile.transaction.staging.StageDirectory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Counts the rows that each commit changes in each table: as the commit states them, or for the log
 * of earlier releases from its mutations. It must see the commits in log order.
 */
public final class RowCounter {
  /** The changes of one table. */
  public static final class Counts {
    long writtenRowCount;
    long deletedRowCount;

    /** The insertions among the written rows, if the commit states its counts. */
    OptionalLong insertedRowCount = OptionalLong.empty();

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

    public long getWrittenRowCount() {
      return writtenRowCount;
    }

    public OptionalLong getInsertedRowCount() {
      return insertedRowCount;
    }

    public long getDeletedRowCount() {
      return deletedRowCount;
    }

    public boolean isCleared() {
      return isCleared;
    }

    public Set<String> getPossibleNames() {
      return Collections.unmodifiableSet(possibleNames);
    }

    public Set<String> getOtherNames() {
      return Collections.unmodifiableSet(otherNames);
    }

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

  /** Leaves room for many tables with open stages. */
  private static final long MAX_STAGE_BYTES = Runtime.getRuntime().maxMemory() / 32;

  private final LogArchive archive;
  private final TableNames tableNames;
  private @Nullable EarlierTables earlierTables;

  /** A large statement's rows precede its commit, in the records of a {@link Stage}. */
  private final Map<Long, StagedRows> rowsByStageId = new HashMap<>();

  /** The relation that an online {@code ADD PRIMARY KEY} copies, by the ID of the copy. */
  private final Map<Long, Long> sourceIdsByCopyId = new HashMap<>();

  // Only for the log of releases before 0.3.0.
  private final Map<Long, StagedKeys> keysByStageId = new HashMap<>();
  private StageDirectory version1Directory = StageDirectory.EMPTY;

  RowCounter(LogArchive archive) {
    this.archive = archive;
    tableNames = new TableNames(archive.disk(), archive.getRootDirectory());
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

  /** Returns the counts that a commit of 0.4.0 or later states, by the table's name then. */
  Map<String, Counts> readLoggedCounts(LogRecord.Commit commit, long position) {
    Map<String, Counts> tables = new TreeMap<>();
    RowChanges.visitCounts(
        ByteBuffer.wrap(commit.rowChanges()),
        (encodedTable, logged) -> {
          CountedTable table = CountedTable.decodeTable(encodedTable);
          tableNames.addLoggedName(table.relationId(), table.name().toString());
          Counts counts = tables.computeIfAbsent(table.name().toString(), _ -> new Counts());
          long insertedRowCount = logged[CountKind.INSERT.ordinal()];
          counts.insertedRowCount =
              OptionalLong.of(counts.insertedRowCount.orElse(0) + insertedRowCount);
          counts.writtenRowCount += insertedRowCount + logged[CountKind.UPDATE.ordinal()];
          counts.deletedRowCount += logged[CountKind.DELETE.ordinal()];
          counts.isCleared |= logged[CountKind.CLEAR.ordinal()] > 0;
          counts.otherNames.addAll(tableNames.listOtherNames(table.relationId(), position));
        });
    for (Mutation mutation : commit.mutations()) {
      if (Keys.getRelationId(mutation.key()) == Catalog.RELATION_ID
          && mutation.kind() != Mutation.Kind.DELETE_RANGE) {
        getCounts(tables, Catalog.RELATION_ID).addRow(mutation.kind() == Mutation.Kind.DELETE);
      }
    }
    return tables;
  }

  /**
   * Returns the counts by table name.
   *
   * @param isInternal whether the commit's rows, if any, only move out of a published stage
   */
  Map<String, Counts> countRows(LogRecord.Commit commit, long position, boolean isInternal) {
    tableNames.addDumpedCommit(commit);
    Map<String, Counts> tables = new TreeMap<>();
    Map<Long, StagedRows> publishedRows = trackStages(commit);
    trackEarlierDeclarations(commit, position, publishedRows.keySet());
    Set<Long> copiedRelationIds = trackCopies(commit);
    Map<Long, StagedRows> changedRows = new HashMap<>();
    for (Mutation mutation : commit.mutations()) {
      long relationId = Keys.getRelationId(mutation.key());
      boolean isPut = mutation.kind() == Mutation.Kind.PUT;
      if (mutation.kind() != Mutation.Kind.DELETE_RANGE) {
        if (!publishedRows.isEmpty()) {
          // A publication's own writes can repeat a key.
          changedRows
              .computeIfAbsent(relationId, _ -> new StagedRows(MAX_STAGE_BYTES))
              .setChange(mutation.key(), isPut ? Change.WRITE : Change.DELETION);
        } else if (!isInternal || relationId == Catalog.RELATION_ID) {
          getCounts(tables, relationId).addRow(!isPut);
        }
      } else if (!Arrays.equals(mutation.key(), mutation.value())
          && !copiedRelationIds.contains(relationId)) {
        getCounts(tables, relationId).isCleared = true;
      }
    }
    // A stage's entry overrides the commit's write of its key. A later write has deleted the entry.
    publishedRows.forEach(
        (relationId, rows) -> changedRows.merge(relationId, rows, StagedRows::addChanges));
    changedRows.forEach(
        (relationId, rows) -> {
          Counts counts = getCounts(tables, relationId);
          counts.writtenRowCount += rows.getRowCount(Change.WRITE);
          counts.deletedRowCount += rows.getRowCount(Change.DELETION);
          rows.releaseFile();
        });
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

  /**
   * Finds the pending primary keys that {@code commit} uses, if they precede the dump. It reads the
   * earlier log only for a relation that may be pending, or that a publication may have cleared.
   */
  private void trackEarlierDeclarations(
      LogRecord.Commit commit, long position, Set<Long> stagedRelationIds) {
    if (earlierTables == null) {
      earlierTables = new EarlierTables(archive, new LogPosition(position - 1));
    }
    boolean addsIndexName =
        TableNames.streamCatalogWrites(commit)
            .anyMatch(value -> Catalog.decodeEntry(value) instanceof CatalogEntry.IndexName);
    for (Mutation mutation : commit.mutations()) {
      long relationId = Keys.getRelationId(mutation.key());
      if ((addsIndexName && mutation.kind() == Mutation.Kind.DELETE_RANGE)
          || tableNames.mayBePending(relationId, position)) {
        trackEarlierDeclaration(earlierTables, relationId);
      }
    }
    for (long relationId : stagedRelationIds) {
      if (tableNames.mayBePending(relationId, position)) {
        trackEarlierDeclaration(earlierTables, relationId);
      }
    }
  }

  private void trackEarlierDeclaration(EarlierTables tables, long relationId) {
    if (!Catalog.isUserRelation(relationId) || tableNames.isDumped(relationId)) {
      return;
    }
    tables
        .findTable(relationId)
        .ifPresent(
            table -> {
              if (table.getPrimaryIndex().relationId() == relationId) {
                table
                    .findPendingPrimaryKey()
                    .ifPresent(key -> sourceIdsByCopyId.put(key.relationId(), relationId));
              } else {
                tableNames.addDumpedIndex(relationId);
              }
            });
  }

  /** Returns the relations that {@code commit} replaces with a copy of all their rows. */
  private Set<Long> trackCopies(LogRecord.Commit commit) {
    Set<Long> copiedRelationIds = new HashSet<>();
    for (byte[] value : TableNames.streamCatalogWrites(commit).toList()) {
      if (Catalog.decodeEntry(value) instanceof TableDefinition table) {
        long relationId = table.getPrimaryIndex().relationId();
        table
            .findPendingPrimaryKey()
            .ifPresent(key -> sourceIdsByCopyId.put(key.relationId(), relationId));
        Long sourceId = sourceIdsByCopyId.remove(relationId);
        if (sourceId != null) {
          copiedRelationIds.add(sourceId);
        }
      }
    }
    return copiedRelationIds;
  }

  /**
   * Records the entries of open stages, and returns those that {@code commit} publishes, by
   * relation ID.
   */
  private Map<Long, StagedRows> trackStages(LogRecord.Commit commit) {
    StageDirectory directory = StageDirectory.EMPTY;
    for (Mutation mutation : commit.mutations()) {
      long relationId = Keys.getRelationId(mutation.key());
      boolean isPut = mutation.kind() == Mutation.Kind.PUT;
      if (isPut && Arrays.equals(mutation.key(), StageDirectory.KEY)) {
        directory = StageDirectory.decode(mutation.value());
      } else if (isPut && relationId < 0 && relationId % 2 == 0) {
        rowsByStageId
            .computeIfAbsent(relationId, _ -> new StagedRows(MAX_STAGE_BYTES))
            .setChange(
                mutation.key(),
                Stage.decodeEntry(mutation.value()) == null ? Change.DELETION : Change.WRITE);
      } else if (mutation.kind() == Mutation.Kind.DELETE) {
        StagedRows rows = rowsByStageId.get(relationId);
        if (rows != null) {
          rows.setChange(mutation.key(), Change.NONE);
        }
      }
    }
    // A transaction can have several stages for one relation, and the last one takes precedence.
    Map<Long, StagedRows> rowsByRelationId = new HashMap<>();
    for (Stage stage : directory.stages()) {
      if (stage.state() == Stage.State.OPEN && tableNames.getName(stage.relationId()).isEmpty()) {
        // The count of an index is not printed, so its keys need no memory.
        rowsByStageId.put(stage.stageId(), new StagedRows(0));
      }
      StagedRows rows =
          stage.state() == Stage.State.OPEN ? null : rowsByStageId.remove(stage.stageId());
      if (rows != null && stage.state() == Stage.State.PUBLISHED) {
        rowsByRelationId.merge(stage.relationId(), rows, StagedRows::addChanges);
      } else if (rows != null) {
        rows.releaseFile();
      }
    }
    return rowsByRelationId;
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
