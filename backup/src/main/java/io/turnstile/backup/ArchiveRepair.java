package io.turnstile.backup;

import io.turnstile.backup.BackupException.Kind;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Futures;
import io.turnstile.server.verify.LastWrites;
import io.turnstile.server.verify.VerifyProtocol;
import io.turnstile.server.verify.VerifyProtocol.ArchivedWrites;
import io.turnstile.server.verify.VerifyProtocol.TargetKey;
import io.turnstile.transport.Address;
import io.turnstile.transport.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Commits the last archived write of each key that {@code verify} disputes. The next verification
 * finds those writes in the log, and releases their keys. {@code timeout} limits each call.
 */
public record ArchiveRepair(ClusterConnection cluster, LogArchive archive, Duration timeout) {
  /** Reads the archive once for each page of disputed keys. Blocks. */
  public void rewriteDisputedKeys() {
    Set<byte[]> previousKeys = new TreeSet<>(Arrays::compareUnsigned);
    while (true) {
      List<TargetKey> page = listDisputedKeys();
      List<TargetKey> targets =
          page.stream().filter(target -> !previousKeys.contains(target.key())).toList();
      if (targets.isEmpty()) {
        return;
      }
      previousKeys.clear();
      page.forEach(target -> previousKeys.add(target.key()));
      while (!targets.isEmpty()) {
        targets = rewriteKeys(targets);
      }
    }
  }

  private List<TargetKey> listDisputedKeys() {
    Address address = cluster.getServingAddress();
    try {
      return cluster
          .network()
          .call(address, VerifyProtocol.LIST_DISPUTED_KEYS, new RpcMethod.Empty(), timeout)
          .join()
          .keys();
    } catch (CompletionException e) {
      throw new BackupException(
          Kind.CONNECTION_FAILURE,
          "cannot list the disputed keys: " + Futures.unwrapFailure(e).getMessage());
    }
  }

  /** Returns the keys whose values did not fit into this pass. */
  private List<TargetKey> rewriteKeys(List<TargetKey> targets) {
    var writes = new LastWrites(targets.stream().map(TargetKey::key).toList());
    var end = new AtomicReference<@Nullable Cursor>();
    archive.visitBatches(
        LogPosition.ZERO,
        LogPosition.MAX,
        batch -> {
          writes.addBatch(batch);
          end.set(batch.getEndCursor());
          return true;
        });
    Cursor cursor = end.get();
    if (cursor != null) {
      sendWrites(
          new ArchivedWrites(
              cursor,
              targets,
              targets.stream()
                  .flatMap(target -> writes.findWrite(target.key()).stream())
                  .toList()));
    }
    return targets.stream().filter(target -> writes.isOmitted(target.key())).toList();
  }

  /** Only a node that has the log after the archive knows that those writes are the last. */
  private void sendWrites(ArchivedWrites writes) {
    List<String> refusals = new ArrayList<>();
    for (Address address : cluster.listMemberAddresses()) {
      try {
        cluster
            .network()
            .call(address, VerifyProtocol.REWRITE_FROM_ARCHIVE, writes, timeout)
            .join();
        return;
      } catch (CompletionException e) {
        refusals.add(String.valueOf(Futures.unwrapFailure(e).getMessage()));
      }
    }
    throw new BackupException(
        Kind.MISMATCH,
        "no node's log continues the archive in directory=%s, so it decides no key:%n%s"
            .formatted(archive.directory(), String.join("\n", refusals)));
  }
}
