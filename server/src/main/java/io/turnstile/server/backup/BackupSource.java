package io.turnstile.server.backup;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.RetentionSlot;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.sequencer.SlotChange;
import io.turnstile.server.NodeCore;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ReadView;
import io.turnstile.storage.Store;
import io.turnstile.transaction.snapshot.Keys;
import io.turnstile.transport.Address;
import io.turnstile.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Serves {@link BackupProtocol}. */
public final class BackupSource {
  private static final Duration LAG_UPDATE_INTERVAL = Duration.ofMillis(200);

  private BackupSource() {}

  public static ArchiveMonitor registerHandlers(
      Environment environment, Network network, NodeCore core) {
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
    var archives =
        new ArchiveMonitor(environment.getClock(), core.getChangeLog(), core.getRetention());
    eventLoop.scheduleRepeatedly(LAG_UPDATE_INTERVAL, archives::updateLag);
    network.register(
        BackupProtocol.REPORT_ARCHIVE,
        eventLoop,
        progress -> {
          checkClusterId(core, progress.clusterId());
          core.getRetention().recordArchive(progress.archiveId(), progress.cursor());
          archives.recordProgress(progress);
          return CompletableFuture.completedFuture(describeLog(core));
        });
    network.register(
        BackupProtocol.DESCRIBE_SLOTS,
        eventLoop,
        _ -> CompletableFuture.completedFuture(describeSlots(core, archives)));
    network.register(
        BackupProtocol.CHANGE_SLOTS, eventLoop, request -> changeSlots(core, eventLoop, request));
    network.register(
        BackupProtocol.CHANGE_ARCHIVE_SLOTS,
        eventLoop,
        request -> {
          request.changes().forEach(change -> requireArchiveChange(core, change));
          return changeSlots(core, eventLoop, request);
        });
    return archives;
  }

  private static void requireArchiveChange(NodeCore core, SlotChange change) {
    String name =
        change instanceof SlotChange.Acquire acquire
            ? acquire.slot().name()
            : change instanceof SlotChange.Advance advance ? advance.name() : "";
    if (!BackupProtocol.isArchiveChange(change)
        || core.getMembershipView().getMembership().orElseThrow().slots().stream()
            .anyMatch(
                slot -> slot.name().equals(name) && slot.kind() != RetentionSlot.Kind.ARCHIVE)) {
      throw new IllegalArgumentException(
          "change=" + change + " does not acquire or advance the slot of an archive");
    }
  }

  private static CompletableFuture<BackupProtocol.CommittedSlots> changeSlots(
      NodeCore core, EventLoop eventLoop, BackupProtocol.SlotChanges request) {
    checkClusterId(core, request.clusterId());
    CompletableFuture<Membership> change = core.getSequencerClient().changeSlots(request.changes());
    var _ =
        eventLoop.schedule(
            BackupProtocol.SLOT_CHANGE_TIMEOUT,
            () -> {
              if (change.isDone()) {
                return;
              }
              for (SlotChange requested : request.changes()) {
                if (requested instanceof SlotChange.Drop drop) {
                  core.getRetention().startDrop(drop);
                }
              }
              change.completeExceptionally(
                  new IllegalStateException(
                      "no sequencer has confirmed the change of the retention slots; it needs a majority of the voters"));
            });
    return change.thenApply(
        view -> new BackupProtocol.CommittedSlots(view.position(), view.slots()));
  }

  private static BackupProtocol.NodeSlots describeSlots(NodeCore core, ArchiveMonitor archives) {
    Membership view =
        core.getMembershipView()
            .getMembership()
            .orElseThrow(() -> new IllegalStateException("the node has no membership view"));
    return new BackupProtocol.NodeSlots(
        view.term(),
        view.position(),
        getLogBounds(core).start().position(),
        view.slots().stream()
            .map(
                slot ->
                    new BackupProtocol.SlotDescription(
                        slot,
                        slot.cursor().isInDoubt(view) || slot.isLostFeed(view),
                        archives.findSilenceMillis(slot)))
            .toList());
  }

  /** While a node starts, its network accepts calls for any cluster. */
  private static void checkClusterId(NodeCore core, UUID clusterId) {
    UUID ownClusterId = getLogBounds(core).end().clusterId();
    if (!ownClusterId.equals(clusterId)) {
      throw new IllegalStateException(
          "the node's log has clusterId=" + ownClusterId + "; expected " + clusterId);
    }
  }

  private static ChangeLog.Bounds getLogBounds(NodeCore core) {
    return core.getChangeLog()
        .getBounds()
        .orElseThrow(() -> new IllegalStateException("the node has no log"));
  }

  private static BackupProtocol.LogDescription describeLog(NodeCore core) {
    long term = core.getChangeLog().getCommitPoint().term();
    return new BackupProtocol.LogDescription(
        getLogBounds(core), term, core.getSequencer().isLeading(), listMemberAddresses(core));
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
