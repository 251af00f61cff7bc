package io.turnstile.backup;

import io.turnstile.backup.BackupException.Kind;
import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.replication.LogReader;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.Release;
import io.turnstile.server.ClusterVersionQuery;
import io.turnstile.server.backup.BackupProtocol;
import io.turnstile.storage.Store;
import io.turnstile.transport.Address;
import io.turnstile.transport.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Follows the log from a backup's start barrier to its end barrier, whenever the backup waits. The
 * source therefore keeps no extra log. Runs on the calling thread.
 */
final class BackupSession {
  private static final Duration LOG_POLL_INTERVAL = Duration.ofMillis(50);

  private final BackupSources sources;
  private final Consumer<Batch> batchConsumer;
  private final Runnable failureCheck;
  private Cursor end;

  /** The log is fetched up to this position only. */
  private LogPosition logLimit = LogPosition.MAX;

  private long nextLogPollNanos = System.nanoTime();
  private long lastLogProgressNanos = System.nanoTime();

  /** {@code failureCheck} runs during each wait, and throws to end it. */
  BackupSession(
      BackupSources sources, Cursor start, Consumer<Batch> batchConsumer, Runnable failureCheck) {
    this.sources = sources;
    this.batchConsumer = batchConsumer;
    this.failureCheck = failureCheck;
    end = start;
  }

  /** Returns the start barrier, and binds the network to its cluster. */
  static Cursor appendStartBarrier(BackupSources sources) {
    Cursor start = appendBarrier(sources);
    sources.getNetwork().bindCluster(start.clusterId());
    return start;
  }

  /** Returns the end of the fetched log. */
  Cursor getEnd() {
    return end;
  }

  /** Waits until the log is fetched through the end barrier. */
  void fetchRemainingLog() {
    while (end.position().isBefore(logLimit)) {
      var _ =
          await(
              new CompletableFuture<Boolean>()
                  .completeOnTimeout(true, LOG_POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS));
    }
  }

  /** Ends the log at a new barrier, and returns the source's digests there. */
  Store.Digests appendEndBarrier() {
    Cursor barrier = appendBarrier(sources);
    lastLogProgressNanos = System.nanoTime();
    logLimit = barrier.position();
    Store.Digests digests =
        await(
            sources.call(
                BackupProtocol.GET_DIGESTS, barrier.position(), ClusterConnection.CALL_TIMEOUT));
    if (!digests.cursor().equals(barrier)) {
      throw new MalformedDataException(
          "the source has digests at cursor=" + digests.cursor() + "; expected " + barrier);
    }
    return digests;
  }

  /** An upgrade can have been finalized since the backup began. */
  ClusterVersion fetchClusterVersion(Cursor barrier) {
    ClusterVersion version =
        await(
            sources.call(
                ClusterVersionQuery.METHOD, barrier.position(), ClusterConnection.CALL_TIMEOUT));
    Release.CURRENT.checkSupports("the cluster", version);
    return version;
  }

  /** Waits for {@code future} while following the log, so that the source need not retain it. */
  <T> T await(CompletableFuture<T> future) {
    do {
      pollLog();
      failureCheck.run();
    } while (!OfflineStore.waitForCompletion(future, LOG_POLL_INTERVAL));
    return future.join();
  }

  private void pollLog() {
    if (System.nanoTime() - nextLogPollNanos < 0) {
      return;
    }
    long byteCount;
    do {
      byteCount = fetchBatches();
    } while (byteCount > LogReader.MAX_READ_BYTES / 2);
    nextLogPollNanos = System.nanoTime() + LOG_POLL_INTERVAL.toNanos();
  }

  /** Returns the number of bytes appended. */
  private long fetchBatches() {
    Cursor cursor = end;
    if (!end.position().isBefore(logLimit)) {
      return 0;
    }
    // A node whose writes hang keeps answering that its log has no further batch.
    boolean isOverdue =
        logLimit.isBefore(LogPosition.MAX)
            && System.nanoTime() - lastLogProgressNanos >= ClusterConnection.CALL_TIMEOUT.toNanos();
    List<Batch> batches =
        sources.sendRequest(address -> readBatches(address, cursor, isOverdue)).join();
    if (!batches.isEmpty()) {
      lastLogProgressNanos = System.nanoTime();
    }
    long byteCount = 0;
    for (Batch batch : batches) {
      if (!batch.getEndCursor().position().isAfter(logLimit)) {
        batchConsumer.accept(batch);
        end = batch.getEndCursor();
        byteCount += batch.getBytes().length;
      }
    }
    return byteCount;
  }

  private CompletableFuture<List<Batch>> readBatches(
      Address address, Cursor cursor, boolean isOverdue) {
    return LogCopier.startFetch(sources.getNetwork(), address, cursor)
        .thenApply(
            result -> {
              if (result instanceof ChangeLog.ReadResult.Batches(List<Batch> batches)
                  && !(isOverdue && batches.isEmpty())) {
                return batches;
              }
              throw new BackupException(
                  Kind.FAILURE,
                  "the source cannot continue the log from position="
                      + cursor.position()
                      + ": "
                      + result);
            });
  }

  private static Cursor appendBarrier(BackupSources sources) {
    return sources
        .call(BackupProtocol.APPEND_BARRIER, new RpcMethod.Empty(), ClusterConnection.CALL_TIMEOUT)
        .join();
  }
}
