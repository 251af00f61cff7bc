package io.turnstile.server.backup;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.RetentionSlot;
import io.turnstile.log.SlotCursor;
import io.turnstile.replication.LogReader;
import io.turnstile.sequencer.SlotChange;
import io.turnstile.server.ClusterVersionQuery;
import io.turnstile.snapshot.SnapshotProtocol;
import io.turnstile.storage.Store;
import io.turnstile.transport.Address;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** What backups and log archives need from a node besides snapshots and the log. */
public final class BackupProtocol {
  /** The process with {@code ownerEpoch} is running, and its archive has {@code cursor} on disk. */
  public record ArchiveProgress(
      UUID clusterId, UUID archiveId, UUID ownerEpoch, SlotCursor cursor) {}

  /**
   * A node's change log.
   *
   * @param term that of its last batch
   */
  public record LogDescription(
      ChangeLog.Bounds bounds, long term, boolean isSequencer, List<Address> memberAddresses) {}

  /** Changes that commit together. */
  public record SlotChanges(UUID clusterId, List<SlotChange> changes) {}

  /**
   * The slots of the committed view at {@code viewPosition}, which was current after the request.
   */
  public record CommittedSlots(LogPosition viewPosition, List<RetentionSlot> slots) {}

  /**
   * One node's knowledge of a slot.
   *
   * @param silenceMillis since the owner last reported to this node; empty if it never has
   */
  public record SlotDescription(
      RetentionSlot slot, boolean isInDoubt, Optional<Long> silenceMillis) {}

  /** The slots of a node's view, and the position after which its log begins. */
  public record NodeSlots(
      long viewTerm, LogPosition viewPosition, LogPosition logStart, List<SlotDescription> slots) {}

  /** How long a node tries to commit {@link #CHANGE_SLOTS} before it fails the call. */
  public static final Duration SLOT_CHANGE_TIMEOUT = Duration.ofSeconds(4);

  /** The encoded entries of the catalog. */
  public record CatalogValues(List<byte[]> values) {}

  public static final RpcMethod<RpcMethod.Empty, Cursor> APPEND_BARRIER =
      RpcMethod.of(
          "backup.appendBarrier", TrafficClass.CONTROL, RpcMethod.Empty.class, Cursor.class);
  public static final RpcMethod<LogPosition, Store.Digests> GET_DIGESTS =
      RpcMethod.of(
          "backup.getDigests", TrafficClass.CONTROL, LogPosition.class, Store.Digests.class);
  public static final RpcMethod<ArchiveProgress, LogDescription> REPORT_ARCHIVE =
      RpcMethod.of(
          "backup.reportArchive",
          TrafficClass.CONTROL,
          ArchiveProgress.class,
          LogDescription.class);
  public static final RpcMethod<SlotChanges, CommittedSlots> CHANGE_SLOTS =
      RpcMethod.of("slots.change", TrafficClass.CONTROL, SlotChanges.class, CommittedSlots.class);

  /** Like {@link #CHANGE_SLOTS}, but only acquires or advances the slots of archives. */
  public static final RpcMethod<SlotChanges, CommittedSlots> CHANGE_ARCHIVE_SLOTS =
      RpcMethod.of(
          "slots.changeArchive", TrafficClass.CONTROL, SlotChanges.class, CommittedSlots.class);

  public static final RpcMethod<RpcMethod.Empty, NodeSlots> DESCRIBE_SLOTS =
      RpcMethod.of("slots.describe", TrafficClass.CONTROL, RpcMethod.Empty.class, NodeSlots.class);
  public static final RpcMethod<RpcMethod.Empty, CatalogValues> READ_CATALOG =
      RpcMethod.of(
          "backup.readCatalog", TrafficClass.BULK, RpcMethod.Empty.class, CatalogValues.class);

  /** What a host with {@code backup.key} can call. None of them changes data or the membership. */
  public static final List<String> RESTRICTED_METHOD_NAMES =
      List.of(
          APPEND_BARRIER.name(),
          GET_DIGESTS.name(),
          REPORT_ARCHIVE.name(),
          CHANGE_ARCHIVE_SLOTS.name(),
          DESCRIBE_SLOTS.name(),
          READ_CATALOG.name(),
          ClusterVersionQuery.METHOD.name(),
          LogReader.READ.name(),
          SnapshotProtocol.OPEN_SNAPSHOT.name(),
          SnapshotProtocol.RENEW_LEASE.name(),
          SnapshotProtocol.CLAIM_CHUNKS.name(),
          SnapshotProtocol.PROBE_LINK.name(),
          SnapshotProtocol.FETCH_SOURCE_CHUNK.name());

  private BackupProtocol() {}

  /** Returns whether {@code change} is of a kind that {@link #CHANGE_ARCHIVE_SLOTS} accepts. */
  public static boolean isArchiveChange(SlotChange change) {
    return change instanceof SlotChange.Advance
        || (change instanceof SlotChange.Acquire acquire
            && acquire.slot().kind() == RetentionSlot.Kind.ARCHIVE);
  }
}
