package io.turnstile.backup;

import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.TableDefinition;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Searches the log before a dump's first commit for table definitions, newest segment first. */
final class EarlierTables {
  private final LogArchive archive;
  private final Map<Long, TableDefinition> tablesByRelationId = new HashMap<>();
  private LogPosition lastUnreadPosition;

  EarlierTables(LogArchive archive, LogPosition lastPosition) {
    this.archive = archive;
    lastUnreadPosition = lastPosition;
  }

  /** Returns the last definition that has {@code relationId} as an index or a pending index. */
  Optional<TableDefinition> findTable(long relationId) {
    try {
      while (!tablesByRelationId.containsKey(relationId)
          && lastUnreadPosition.isAfter(LogPosition.ZERO)) {
        readPreviousSegment();
      }
    } catch (MalformedDataException | UncheckedIOException _) {
      // The search ends without an error, because --from is also the way to dump after damage.
      lastUnreadPosition = LogPosition.ZERO;
    }
    return Optional.ofNullable(tablesByRelationId.get(relationId));
  }

  private void readPreviousSegment() {
    LogPosition end = lastUnreadPosition;
    lastUnreadPosition =
        archive.listSegmentStarts().reversed().stream()
            .filter(end::isAfter)
            .findFirst()
            .orElse(LogPosition.ZERO);
    Map<Long, TableDefinition> tables = new HashMap<>();
    archive.visitBatches(
        lastUnreadPosition.plus(1),
        end,
        batch -> {
          long position = batch.getPreviousCursor().position().value();
          for (LogRecord record : batch.decodeRecords()) {
            if (++position <= end.value() && record instanceof LogRecord.Commit commit) {
              addTables(commit, tables);
            }
          }
          return true;
        });
    tables.forEach(tablesByRelationId::putIfAbsent);
  }

  private static void addTables(LogRecord.Commit commit, Map<Long, TableDefinition> tables) {
    for (byte[] value : TableNames.streamCatalogWrites(commit).toList()) {
      if (Catalog.decodeEntry(value) instanceof TableDefinition table) {
        Stream.concat(table.indexes().stream(), table.pendingIndexes().stream())
            .forEach(index -> tables.put(index.relationId(), table));
      }
    }
  }
}
