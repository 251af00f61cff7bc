package io.turnstile.join.copy;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Disk;
import io.turnstile.snapshot.CopyContext;
import io.turnstile.snapshot.TransferContext;
import io.turnstile.snapshot.fetch.PartialSnapshot;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The downloads on disk. Those of an earlier process go to the first copier that asks, whichever
 * generation it fills. Confined to the lifecycle's event loop.
 */
final class IncomingDirectory {
  private final TransferContext transfer;
  private final Path directory;

  /** Keeps the whole live log until the earlier downloads are known and have their own pins. */
  private final ChangeLog.Pin startupPin;

  private boolean areEarlierDownloadsClaimed;

  IncomingDirectory(CopyContext context) {
    transfer = context.transfer();
    directory = context.dataDirectory().resolve("incoming");
    startupPin = context.changeLog().createPin(LogPosition.ZERO);
  }

  /** The name is unique, so that the deletion of an earlier attempt cannot affect this one. */
  Path allocateDirectory(int shardIndex) {
    return directory.resolve(shardIndex + "-" + transfer.environment().generateUuid());
  }

  /** Completes with the unclaimed downloads of an earlier process, newest first. */
  CompletableFuture<List<PartialSnapshot>> loadEarlierDownloads() {
    return areEarlierDownloadsClaimed
        ? CompletableFuture.completedFuture(List.of())
        : CompletableFuture.supplyAsync(this::readDownloads, transfer.workers());
  }

  /** Follows the resumption or the deletion of each earlier download. */
  void markEarlierDownloadsClaimed() {
    areEarlierDownloadsClaimed = true;
    startupPin.cancel();
  }

  /** Unlike {@link #loadEarlierDownloads}, it deletes nothing, and so may run beside a copy. */
  CompletableFuture<Void> unpinLogIfEmpty() {
    return CompletableFuture.runAsync(
        () -> {
          if (listDownloads().isEmpty()) {
            startupPin.cancel();
          }
        },
        transfer.workers());
  }

  private List<Path> listDownloads() {
    return transfer.getDisk().listDirectory(directory, "\\d+-" + Disk.UUID_PATTERN);
  }

  private List<PartialSnapshot> readDownloads() {
    List<PartialSnapshot> snapshots = new ArrayList<>();
    for (Path path : listDownloads()) {
      PartialSnapshot.load(transfer.getDisk(), path)
          .ifPresentOrElse(snapshots::add, () -> transfer.deleteDirectory(path));
    }
    snapshots.sort(
        Comparator.comparing(
                (PartialSnapshot snapshot) -> snapshot.getManifest().cursor().position())
            .reversed());
    return snapshots;
  }
}
