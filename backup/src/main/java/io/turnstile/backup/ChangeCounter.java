package io.turnstile.backup;

import io.turnstile.changefeed.decoding.ChangeDecoder;
import io.turnstile.changefeed.decoding.ChangeListener;
import io.turnstile.log.Batch;
import io.turnstile.sql.catalog.Publication;
import io.turnstile.sql.replication.PublishedTable;
import io.turnstile.sql.replication.RowChange;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Counts the logged row changes of each commit, by table. It must see the batches in log order. */
final class ChangeCounter implements ChangeListener {
  /** The changes of one published table in one commit. */
  static final class TableChanges {
    final Set<Long> relationIds = new HashSet<>();
    final long[] countsByOperation = new long[Publication.Operation.values().length];
    String name = "";

    /** Whether no publication has omitted an operation, and no chunk precedes the dump. */
    boolean isComplete = true;

    long getCount(Publication.Operation operation) {
      return countsByOperation[operation.ordinal()];
    }
  }

  private final ChangeDecoder decoder;

  /** For the commits of the last batch, by table OID. */
  private final Map<Long, Map<Long, TableChanges>> tablesByPosition = new HashMap<>();

  private Map<Long, TableChanges> tables = new HashMap<>();
  private boolean hasMissingChunks;

  /** A table is counted with the same description many times in a row. */
  private @Nullable PublishedTable lastTable;

  ChangeCounter(ChunkReader chunks) {
    decoder = new ChangeDecoder(chunks, this, 0);
  }

  void countBatch(Batch batch) {
    tablesByPosition.clear();
    decoder.decodeBatch(batch);
  }

  /** {@code position} is in the last batch. */
  Collection<TableChanges> listTables(long position) {
    return tablesByPosition.getOrDefault(position, Map.of()).values();
  }

  @Override
  public void beginTransaction(long position, long commitEpochMicros) {
    tables = new HashMap<>();
    tablesByPosition.put(position, tables);
    hasMissingChunks = false;
    lastTable = null;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public void acceptChange(PublishedTable table, RowChange change, long lsn) {
    TableChanges changes = tables.computeIfAbsent(table.oid(), _ -> new TableChanges());
    changes.countsByOperation[change.operation().ordinal()]++;
    if (table != lastTable) {
      lastTable = table;
      changes.name = table.getFullName().toString();
      changes.relationIds.add(table.relationId());
      changes.isComplete &= table.hasAllOperations();
    }
  }

  @Override
  public void acceptMissingChunks(long position, long missingChunkCount) {
    hasMissingChunks = true;
  }

  @Override
  public void commitTransaction(long position) {
    tables.values().forEach(changes -> changes.isComplete &= !hasMissingChunks);
  }
}
