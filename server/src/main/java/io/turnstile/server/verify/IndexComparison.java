package io.turnstile.server.verify;

import io.turnstile.log.KeyRange;
import io.turnstile.runtime.Futures;
import io.turnstile.server.verify.VerifyProtocol.TargetKey;
import io.turnstile.server.verify.VerifyReport.IndexResult;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.ddl.IndexChecker;
import io.turnstile.sql.ddl.IndexChecker.Mismatch;
import io.turnstile.sql.ddl.StoredTables;
import io.turnstile.sql.ddl.StoredTables.TableReference;
import io.turnstile.transaction.dispute.KeyRangeSet;
import io.turnstile.transaction.snapshot.Snapshot;
import io.turnstile.transaction.staging.SystemCommits;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Compares each index with its table on the coordinator, whose rows the other nodes have too. The
 * rows and entries of a mismatch are written again from the log, and the entries that contradict
 * their table after that stay refused. An instance runs once.
 */
final class IndexComparison {
  /** Bounds the memory when many indexes mismatch. The next verification repairs further keys. */
  private static final int MAX_REWRITTEN_KEY_COUNT = DifferenceFinder.PAGE_KEY_COUNT;

  /** {@code error} says why the table was not checked, or is empty. */
  private record TableResult(
      TableReference reference,
      List<KeyRange> indexRanges,
      List<Mismatch> mismatches,
      String error) {}

  private final IndexChecker checker;
  private final SystemCommits commits;
  private final ClusterScan scan;
  private final DisputeEditor editor;
  private final Executor scanPool;
  private final Runnable cancellationCheck;

  IndexComparison(
      IndexChecker checker,
      SystemCommits commits,
      ClusterScan scan,
      DisputeEditor editor,
      Executor scanPool,
      Runnable cancellationCheck) {
    this.checker = checker;
    this.commits = commits;
    this.scan = scan;
    this.editor = editor;
    this.scanPool = scanPool;
    this.cancellationCheck = cancellationCheck;
  }

  /** Returns the indexes that have mismatched, and the tables that could not be checked. */
  CompletableFuture<List<IndexResult>> checkIndexes() {
    if (!editor.getDisputes().differingKeys().intersect(StoredTables.CATALOG_RANGE).isEmpty()) {
      return CompletableFuture.completedFuture(
          List.of(IndexResult.ofError("", "the catalog has disputed keys")));
    }
    return CompletableFuture.supplyAsync(
            () -> readSnapshot(snapshot -> new StoredTables(snapshot).listIndexedTables()),
            scanPool)
        .thenCompose(this::checkTables)
        .thenCompose(first -> disputeEntries(first).thenCompose(_ -> repairMismatches(first)));
  }

  private CompletableFuture<List<IndexResult>> repairMismatches(List<TableResult> first) {
    List<TableResult> mismatched =
        first.stream().filter(table -> !table.mismatches().isEmpty()).toList();
    List<TableResult> others =
        first.stream().filter(table -> table.mismatches().isEmpty()).toList();
    List<TargetKey> targets =
        listMismatches(mismatched)
            .flatMap(
                mismatch ->
                    Stream.concat(mismatch.entryKeys().stream(), mismatch.rowKeys().stream()))
            .limit(MAX_REWRITTEN_KEY_COUNT)
            .map(key -> new TargetKey(key, /* isMisplaced= */ false))
            .toList();
    return scan.rewriteFromLog(targets)
        .thenCompose(_ -> checkTables(mismatched.stream().map(TableResult::reference).toList()))
        .thenCompose(
            second -> {
              List<TableResult> latest = Stream.concat(others.stream(), second.stream()).toList();
              return disputeEntries(latest).thenApply(_ -> listResults(mismatched, latest));
            });
  }

  private static List<IndexResult> listResults(List<TableResult> first, List<TableResult> latest) {
    List<IndexResult> results = new ArrayList<>();
    for (TableResult table : latest) {
      if (!table.error().isEmpty()) {
        results.add(IndexResult.ofError(table.reference().name().toString(), table.error()));
        continue;
      }
      table.mismatches().forEach(mismatch -> results.add(IndexResult.of(mismatch, false)));
      listMismatches(
              first.stream()
                  .filter(earlier -> earlier.reference().equals(table.reference()))
                  .toList())
          .filter(
              earlier ->
                  table.mismatches().stream()
                      .noneMatch(
                          later -> later.index().relationId() == earlier.index().relationId()))
          .forEach(earlier -> results.add(IndexResult.of(earlier, true)));
    }
    return results;
  }

  /** Replaces the disputed entries, except those of the tables that were not checked. */
  private CompletableFuture<?> disputeEntries(List<TableResult> tables) {
    KeyRangeSet earlierEntries = editor.getDisputes().indexEntries();
    Stream<KeyRange> keptRanges =
        tables.stream()
            .filter(table -> !table.error().isEmpty())
            .flatMap(table -> table.indexRanges().stream())
            .flatMap(range -> earlierEntries.intersect(range).stream());
    Stream<KeyRange> foundRanges =
        listMismatches(tables)
            .flatMap(
                mismatch ->
                    mismatch.isTruncated()
                        ? Stream.of(mismatch.index().getKeyRange())
                        : mismatch.entryKeys().stream().map(KeyRangeSet::getRangeOfKey));
    return editor.commitDisputes(
        editor
            .getDisputes()
            .withIndexEntries(KeyRangeSet.of(Stream.concat(keptRanges, foundRanges).toList())));
  }

  private static Stream<Mismatch> listMismatches(List<TableResult> tables) {
    return tables.stream().flatMap(table -> table.mismatches().stream());
  }

  private CompletableFuture<List<TableResult>> checkTables(List<TableReference> references) {
    return Futures.collectAll(
        references.stream()
            .map(reference -> CompletableFuture.supplyAsync(() -> checkTable(reference), scanPool))
            .toList());
  }

  private TableResult checkTable(TableReference reference) {
    Optional<TableResult> result = Optional.empty();
    while (result.isEmpty()) {
      result = readSnapshot(snapshot -> tryCheckTable(snapshot, reference));
    }
    return result.get();
  }

  /** Returns empty if a schema change of the table has followed {@code snapshot}. */
  private Optional<TableResult> tryCheckTable(Snapshot snapshot, TableReference reference) {
    TableDefinition table = new StoredTables(snapshot).findTable(reference).orElse(null);
    if (table == null) {
      return Optional.of(new TableResult(reference, List.of(), List.of(), ""));
    }
    List<KeyRange> ranges = table.indexes().stream().map(IndexDefinition::getKeyRange).toList();
    KeyRangeSet differingKeys = editor.getDisputes().differingKeys();
    if (ranges.stream().anyMatch(range -> !differingKeys.intersect(range).isEmpty())) {
      return Optional.of(new TableResult(reference, ranges, List.of(), "it has disputed keys"));
    }
    try {
      cancellationCheck.run();
      return checker
          .checkTable(snapshot, table, cancellationCheck)
          .map(mismatches -> new TableResult(reference, ranges, mismatches, ""));
    } catch (RuntimeException e) {
      return Optional.of(new TableResult(reference, ranges, List.of(), e.toString()));
    }
  }

  /** Blocks. The snapshot includes the repairs, whichever node has committed them. */
  private <T> T readSnapshot(Function<Snapshot, T> reader) {
    try (Snapshot snapshot = commits.acquireStrictSnapshot().join()) {
      snapshot.ignoreDisputes();
      return reader.apply(snapshot);
    }
  }
}
