package io.turnstile.server.backup;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.Member;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Futures;
import io.turnstile.server.NodeCore;
import io.turnstile.server.backup.BackupProtocol.ArchiveProgress;
import io.turnstile.server.backup.BackupProtocol.LogRetention;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ReadView;
import io.turnstile.storage.Store;
import io.turnstile.transaction.snapshot.Keys;
import io.turnstile.transport.Address;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Serves {@link BackupProtocol}. */
public final class BackupSource {
  /** How often a node asks a peer for the archives and releases that it has missed. */
  private static final Duration PEER_POLL_INTERVAL = Duration.ofSeconds(1);

  private static final Duration PEER_POLL_TIMEOUT = Duration.ofSeconds(5);

  private BackupSource() {}

  /** Precedes the start of {@code core}, which may purge the log. */
  public static ArchiveRegistry registerHandlers(
      Environment environment, Network network, NodeCore core, Path dataDirectory) {
    EventLoop eventLoop = environment.createEventLoop("backup");
    network.register(
        BackupProtocol.APPEND_BARRIER,
        eventLoop,
        _ -> {
          core.getOrigin()
              .getNotServingReason()
              .ifPresent(
                  reason -> {
                    throw new IllegalStateException(reason);
                  });
          return core.getSequencerClient()
              .appendBarrier(core.getLifecycle().getStatus().nodeId(), false);
        });
    network.register(
        BackupProtocol.GET_DIGESTS,
        eventLoop,
        position ->
            core.getStore()
                .getDigests(position)
                .thenApply(
                    digests ->
                        digests.orElseThrow(
                            () ->
                                new IllegalStateException("no digests at position=" + position))));
    network.register(
        BackupProtocol.READ_CATALOG,
        eventLoop,
        _ -> CompletableFuture.completedFuture(readCatalog(core.getStore())));
    var archives = new ArchiveRegistry(environment, core.getChangeLog(), dataDirectory);
    core.getLifecycle()
        .setUnarchivedLogCheck(
            peerAddresses -> checkUnarchivedLog(network, eventLoop, archives, peerAddresses));
    eventLoop.scheduleRepeatedly(Duration.ofMillis(200), archives::runMaintenance);
    eventLoop.scheduleRepeatedly(
        PEER_POLL_INTERVAL,
        () -> {
          List<Address> addresses = listPeersToPoll(core, archives);
          if (!addresses.isEmpty()) {
            eventLoop.onCompletion(
                network.call(
                    addresses.get(environment.getRandom().nextInt(addresses.size())),
                    BackupProtocol.LIST_ARCHIVES,
                    new RpcMethod.Empty(),
                    PEER_POLL_TIMEOUT),
                archives::mergeArchives,
                _ -> {});
          }
        });
    network.register(
        BackupProtocol.LIST_ARCHIVES,
        eventLoop,
        _ -> CompletableFuture.completedFuture(archives.listKnownArchives()));
    network.register(
        BackupProtocol.DESCRIBE_RETENTION,
        eventLoop,
        _ -> {
          ChangeLog.Bounds bounds = getLogBounds(core);
          return CompletableFuture.completedFuture(
              new LogRetention(
                  bounds.start().position(),
                  bounds.end().position(),
                  archives.listKnownArchives()));
        });
    network.register(
        BackupProtocol.REPORT_ARCHIVE,
        eventLoop,
        progress -> {
          Optional<ArchiveProgress> previous = archives.findProgress(progress.archiveId());
          archives.recordProgress(progress);
          return CompletableFuture.completedFuture(describeLog(core, previous));
        });
    network.register(
        BackupProtocol.RELEASE_ARCHIVES,
        eventLoop,
        request -> archives.releaseArchives().thenApply(_ -> request));
    return archives;
  }

  /** Calls {@code peerAddresses} only if this node's own positions require its log. */
  private static CompletableFuture<Boolean> checkUnarchivedLog(
      Network network, EventLoop eventLoop, ArchiveRegistry archives, List<Address> peerAddresses) {
    return CompletableFuture.supplyAsync(() -> archives.hasUnarchivedLog(List.of()), eventLoop)
        .thenCompose(
            hasUnarchivedLog ->
                hasUnarchivedLog
                    ? fetchRetentions(network, peerAddresses)
                        .thenApplyAsync(archives::hasUnarchivedLog, eventLoop)
                    : CompletableFuture.completedFuture(false));
  }

  /** Omits the peers that do not answer. */
  private static CompletableFuture<List<LogRetention>> fetchRetentions(
      Network network, List<Address> peerAddresses) {
    return Futures.collectAll(
            peerAddresses.stream().map(address -> fetchRetention(network, address)).toList())
        .thenApply(answers -> answers.stream().flatMap(Optional::stream).toList());
  }

  private static CompletableFuture<Optional<LogRetention>> fetchRetention(
      Network network, Address address) {
    return network
        .call(address, BackupProtocol.DESCRIBE_RETENTION, new RpcMethod.Empty(), PEER_POLL_TIMEOUT)
        .handle((retention, _) -> Optional.ofNullable(retention));
  }

  private static ChangeLog.Bounds getLogBounds(NodeCore core) {
    return core.getChangeLog()
        .getBounds()
        .orElseThrow(() -> new IllegalStateException("the node has no log"));
  }

  private static BackupProtocol.LogDescription describeLog(
      NodeCore core, Optional<ArchiveProgress> previousProgress) {
    long term = core.getChangeLog().getCommitPoint().term();
    return new BackupProtocol.LogDescription(
        getLogBounds(core),
        term,
        core.getSequencer().isLeading(),
        listMemberAddresses(core),
        previousProgress);
  }

  /** Usually only the voters, so that the nodes do not all connect to each other. */
  private static List<Address> listPeersToPoll(NodeCore core, ArchiveRegistry archives) {
    int ownNodeId = core.getLifecycle().getStatus().nodeId();
    List<Member> peers =
        core.getMembershipView().getMembership().stream()
            .flatMap(view -> view.members().stream())
            .filter(member -> member.nodeId() != ownNodeId && member.isLive())
            .toList();
    List<Member> voters = peers.stream().filter(Member::isVoter).toList();
    return (voters.isEmpty() && archives.hasStoppedArchive() ? peers : voters)
        .stream().map(Member::getPeerAddress).toList();
  }

  private static List<Address> listMemberAddresses(NodeCore core) {
    return core.getMembershipView().getMembership().stream()
        .flatMap(view -> view.members().stream())
        .map(Member::getPeerAddress)
        .toList();
  }

  private static BackupProtocol.CatalogValues readCatalog(Store store) {
    List<byte[]> values = new ArrayList<>();
    try (ReadView view = store.acquireView();
        KeyValueIterator entries = view.scan(Keys.getRelationRange(Catalog.RELATION_ID), false)) {
      while (entries.advance()) {
        values.add(entries.getValue());
      }
    }
    return new BackupProtocol.CatalogValues(values);
  }
}
