package io.turnstile.server.backup;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.storage.Store;
import io.turnstile.transport.Address;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** What backups and log archives need from a node besides snapshots and the log. */
public final class BackupProtocol {
  /**
   * The archive has the log through {@code position} on its disk.
   *
   * @param recoveryCount identifies the history that {@code position} belongs to
   */
  public record ArchiveProgress(UUID archiveId, long recoveryCount, LogPosition position) {
    private static final long UNKNOWN_RECOVERY_COUNT = -1;

    /** Returns the progress of an archive that may need any record of a node's log. */
    public static ArchiveProgress createUnknown(UUID archiveId) {
      return new ArchiveProgress(archiveId, UNKNOWN_RECOVERY_COUNT, LogPosition.ZERO);
    }

    boolean isUnknown() {
      return recoveryCount == UNKNOWN_RECOVERY_COUNT;
    }

    public boolean isAfter(ArchiveProgress other) {
      return recoveryCount == other.recoveryCount
          ? position.isAfter(other.position)
          : recoveryCount > other.recoveryCount;
    }
  }

  /**
   * The archives that a node knows.
   *
   * @param released the last progress of each archive that {@code log release} has removed
   */
  public record KnownArchives(List<ArchiveProgress> archives, List<ArchiveProgress> released) {}

  /** The bounds of a node's log, and the archives for which it keeps that log. */
  public record LogRetention(LogPosition start, LogPosition end, KnownArchives knownArchives) {
    boolean containsRange(LogPosition rangeStart, LogPosition rangeEnd) {
      return !start.isAfter(rangeStart) && !end.isBefore(rangeEnd);
    }
  }

  /**
   * A node's change log.
   *
   * @param term that of its last batch
   * @param previousProgress what the node knew of the reporting archive before this report
   */
  public record LogDescription(
      ChangeLog.Bounds bounds,
      long term,
      boolean isSequencer,
      List<Address> memberAddresses,
      Optional<ArchiveProgress> previousProgress) {}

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
  public static final RpcMethod<RpcMethod.Empty, RpcMethod.Empty> RELEASE_ARCHIVES =
      RpcMethod.of(
          "backup.releaseArchives",
          TrafficClass.CONTROL,
          RpcMethod.Empty.class,
          RpcMethod.Empty.class);
  public static final RpcMethod<RpcMethod.Empty, KnownArchives> LIST_ARCHIVES =
      RpcMethod.of(
          "backup.listArchives", TrafficClass.CONTROL, RpcMethod.Empty.class, KnownArchives.class);
  public static final RpcMethod<RpcMethod.Empty, LogRetention> DESCRIBE_RETENTION =
      RpcMethod.of(
          "backup.describeRetention",
          TrafficClass.CONTROL,
          RpcMethod.Empty.class,
          LogRetention.class);
  public static final RpcMethod<RpcMethod.Empty, CatalogValues> READ_CATALOG =
      RpcMethod.of(
          "backup.readCatalog", TrafficClass.BULK, RpcMethod.Empty.class, CatalogValues.class);

  private BackupProtocol() {}
}
