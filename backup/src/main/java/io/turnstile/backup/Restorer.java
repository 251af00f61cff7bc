package io.turnstile.backup;

import io.turnstile.backup.BackupException.Kind;
import io.turnstile.log.Batch;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Mutation;
import io.turnstile.log.Terms;
import io.turnstile.membership.identity.OfflineIdentity;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.VersionGate;
import io.turnstile.runtime.VersionMarker;
import io.turnstile.sql.subscription.SubscriptionStore;
import io.turnstile.storage.ReadView;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Creates one data directory from a backup, and optionally a log archive. */
public final class Restorer {
  /**
   * What to restore.
   *
   * @param isReplica whether the directory keeps the backup's cluster ID
   * @param lastPosition inclusive, or {@link LogPosition#MAX}
   * @param beforeTime exclusive, or {@link Instant#MAX}
   */
  public record Request(
      StorageLocation backup,
      Path dataDirectory,
      boolean isReplica,
      Optional<StorageLocation> archive,
      LogPosition lastPosition,
      Instant beforeTime) {}

  /**
   * A finished restore.
   *
   * @param end the last restored position, in the backup's cluster
   * @param clusterId that of the data directory
   */
  public record Result(Cursor end, UUID clusterId) {}

  /** How long a cancellation waits for the output to be deleted. */
  private static final Duration CANCELLATION_TIMEOUT = Duration.ofSeconds(60);

  private final Request request;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private volatile boolean isCancelled;

  public Restorer(Request request) {
    this.request = request;
  }

  /** Blocks. Leaves the data directory empty if it fails. */
  public Result restoreBackup() {
    try {
      return OutputDirectory.fill("--data-dir", request.dataDirectory, this::writeDirectory);
    } finally {
      completion.complete(null);
    }
  }

  /** Makes a running {@link #restoreBackup} fail, and waits for that. Callable on any thread. */
  public void cancelRestore() {
    isCancelled = true;
    var _ = OfflineStore.waitForCompletion(completion, CANCELLATION_TIMEOUT);
  }

  private void checkNotCancelled() {
    if (isCancelled) {
      throw new BackupException(Kind.FAILURE, "a signal has cancelled the restore");
    }
  }

  /** The log comes first and the identity last, so that a node refuses an interrupted restore. */
  private Result writeDirectory(Environment environment) {
    Disk backupDisk = request.backup.openDisk();
    BackupManifest manifest = BackupManifest.read(backupDisk, request.backup.path());
    var shards =
        new ShardRestorer(backupDisk, request.backup.path(), manifest, this::checkNotCancelled);
    int shardCount = manifest.shards().size();
    Cursor cursor = manifest.toCursor();
    LogArchive archive =
        request
            .archive
            .map(location -> LogArchive.openExisting("--archive", location))
            .orElse(null);
    if (archive != null) {
      archive.checkContains(cursor);
    }
    VersionGate gate = environment.getVersionGate();
    gate.attachMarker(new VersionMarker(environment.getDisk(), request.dataDirectory));
    gate.admitVersion(new ClusterVersion(manifest.clusterVersion()));
    Cursor end;
    try (var offline =
        new OfflineStore(environment, request.dataDirectory, shardCount, shards.getLogStart())) {
      shards.restoreShards(
          offline, environment.getDisk(), request.dataDirectory.resolve("restoring"));
      end = archive == null ? cursor : replayArchive(archive, manifest, offline);
      Cursor storeEnd = request.isReplica ? end : disableSubscriptions(offline, end);
      offline.checkNoShardIsLost();
      cursor = request.isReplica ? end : Cursor.createInitial(environment.generateUuid());
      offline.restartLog(storeEnd, cursor);
    }
    checkNotCancelled();
    if (request.isReplica) {
      OfflineIdentity.writeForReplica(environment, request.dataDirectory, cursor.clusterId());
    } else {
      OfflineIdentity.writeForNewCluster(
          environment, request.dataDirectory, cursor.clusterId(), shardCount);
    }
    return new Result(end, cursor.clusterId());
  }

  /**
   * A subscription would take its slot from the backup's cluster, and consume that one's changes.
   * Returns the cursor at which the shards then are.
   */
  private static Cursor disableSubscriptions(OfflineStore offline, Cursor end) {
    offline.waitUntilApplied(end.position());
    List<Mutation> mutations;
    try (ReadView view = offline.getStore().acquireView()) {
      mutations = SubscriptionStore.listDisablingMutations(view);
    }
    if (mutations.isEmpty()) {
      return end;
    }
    // The log is discarded, so the term only has to pass its check of recoveries.
    Batch batch =
        Batch.create(
            offline.getChangeLog().getRecoveryCount() * Terms.RECOVERY_GAP,
            end,
            List.of(new LogRecord.Commit(new LogKey(0, 0, LogPosition.ZERO), mutations)));
    offline.replayBatch(batch);
    offline.waitUntilApplied(batch.getEndCursor().position());
    return batch.getEndCursor();
  }

  private Cursor replayArchive(LogArchive archive, BackupManifest manifest, OfflineStore offline) {
    Cursor end =
        ArchiveReplay.replayBatches(
            archive,
            manifest,
            request.lastPosition,
            request.beforeTime,
            batch -> {
              checkNotCancelled();
              offline.replayBatch(batch);
            });
    offline.waitUntilApplied(end.position());
    return end;
  }
}
