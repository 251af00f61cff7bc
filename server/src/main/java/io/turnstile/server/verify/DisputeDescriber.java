package io.turnstile.server.verify;

import io.turnstile.runtime.Futures;
import io.turnstile.server.verify.DifferenceFinder.Difference;
import io.turnstile.server.verify.DifferenceFinder.Version;
import io.turnstile.server.verify.VerifyReport.KeyVersion;
import io.turnstile.server.verify.VerifyReport.OpenDisputes;
import io.turnstile.server.verify.VerifyReport.UndecidedKey;
import io.turnstile.sql.ddl.StoredTables;
import io.turnstile.transaction.dispute.Disputes;
import io.turnstile.transaction.dispute.KeyRangeSet;
import io.turnstile.transaction.snapshot.Snapshot;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Shows the operator what to choose between, since no query can read it. {@code snapshot} has the
 * catalog, and ignores the disputes.
 */
record DisputeDescriber(ClusterScan scan, Snapshot snapshot, Executor executor) {
  private static final int MAX_SHOWN_RANGE_COUNT = 20;

  private record StoredVersion(Version version, Optional<byte[]> value) {}

  private record StoredKey(byte[] key, List<StoredVersion> versions) {}

  CompletableFuture<OpenDisputes> describeDisputes(
      Disputes disputes, List<Difference> differences) {
    return Futures.collectAll(differences.stream().map(this::readVersions).toList())
        .thenApplyAsync(keys -> describeKeys(disputes, keys), executor);
  }

  private OpenDisputes describeKeys(Disputes disputes, List<StoredKey> keys) {
    var tables = new StoredTables(snapshot);
    KeyRangeSet refusedKeys = disputes.getRefusedKeys();
    return new OpenDisputes(
        disputes.differingKeys().getRanges().size(),
        disputes.indexEntries().getRanges().size(),
        refusedKeys.getRanges().stream()
            .limit(MAX_SHOWN_RANGE_COUNT)
            .map(
                range ->
                    KeyRangeSet.isSingleKey(range)
                        ? tables.describeKey(range.start())
                        : "from %s to %s"
                            .formatted(
                                tables.describeKey(range.start()), tables.describeKey(range.end())))
            .toList(),
        keys.stream()
            .map(
                stored ->
                    new UndecidedKey(
                        tables.describeKey(stored.key()),
                        stored.versions().stream()
                            .map(version -> describeVersion(tables, stored.key(), version))
                            .toList()))
            .toList(),
        disputes.uncomparedNodeIds());
  }

  private static KeyVersion describeVersion(StoredTables tables, byte[] key, StoredVersion stored) {
    Version version = stored.version();
    return new KeyVersion(
        version.nodeIds(),
        stored
            .value()
            .map(value -> tables.describeValue(key, value))
            .or(() -> version.valueHash().map("a value with hash=%016x"::formatted))
            .orElse("absent"));
  }

  private CompletableFuture<StoredKey> readVersions(Difference difference) {
    return Futures.collectAll(
            difference.versions().stream()
                .map(
                    version ->
                        scan.findReplica(version.nodeIds().getFirst())
                            .orElseThrow()
                            .readValue(difference.shardIndex(), difference.key())
                            .exceptionally(_ -> Optional.empty())
                            .thenApply(value -> new StoredVersion(version, value)))
                .toList())
        .thenApply(versions -> new StoredKey(difference.key(), versions));
  }
}
