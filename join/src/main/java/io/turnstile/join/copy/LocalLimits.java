package io.turnstile.join.copy;

import io.turnstile.log.LogPosition;
import io.turnstile.snapshot.CopyContext;
import io.turnstile.snapshot.CopyLimit;
import io.turnstile.snapshot.CopyProgress;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Stops a copy that this node's disk or descriptor limit would fail later, before its first chunk
 * if possible, and says what is missing. The copy continues once the limit is raised.
 */
final class LocalLimits {
  /** For the connections to other joiners, and the files that are being sent and written. */
  private static final long MIN_FREE_DESCRIPTOR_COUNT = 128;

  /** Covers the background deletion of replaced files, and the purging of the log. */
  private static final Duration MIN_SPACE_SHORTAGE_DURATION = Duration.ofSeconds(10);

  static final String OLD_DATA_REMEDY =
      "; the old data stays until its copy is complete, so add disk space, or delete that data now with `turnstile node discard-old-data`";

  private final CopyContext context;

  /** The live generation, if the copy fills its successor. */
  private final Optional<CopyContext> predecessor;

  /** The size of each absent shard's old files, which its copy either reuses or deletes. */
  private final Map<Integer, Long> oldFileBytes = new TreeMap<>();

  /** For each copy that runs beside its old shard, the size of that shard. */
  private final Map<Integer, Long> replacementBytes = new TreeMap<>();

  /** Since when the copy has lacked disk space. */
  private OptionalLong shortageStartNanos = OptionalLong.empty();

  private boolean isBlockedByLog;

  /** From a lasting shortage until all copies have ended, only one replacement is admitted. */
  private boolean areRepairsSerial;

  LocalLimits(CopyContext context, Optional<CopyContext> predecessor) {
    this.context = context;
    this.predecessor = predecessor;
  }

  /** {@code sizeBytes} is zero once the shard's download has accounted for its old files. */
  void setOldFileBytes(int shardIndex, long sizeBytes) {
    oldFileBytes.put(shardIndex, sizeBytes);
  }

  boolean hasOldFiles(int shardIndex) {
    return getOldFileBytes(shardIndex) > 0;
  }

  long getOldFileBytes(int shardIndex) {
    return oldFileBytes.getOrDefault(shardIndex, 0L);
  }

  /**
   * Admits a copy beside an old shard of {@code sizeBytes}, if it is the only such copy or all of
   * them fit.
   */
  boolean tryAddReplacement(int shardIndex, long sizeBytes) {
    long totalBytes = context.transfer().progress().getSummary().totalBytes();
    boolean isAdmitted =
        replacementBytes.isEmpty()
            || replacementBytes.containsKey(shardIndex)
            || (!areRepairsSerial
                && context.hasDiskSpace(
                    sumValues(replacementBytes)
                        + sizeBytes
                        + CopyContext.computeReservedBytes(totalBytes + sumValues(oldFileBytes))));
    if (isAdmitted) {
      addReplacement(shardIndex, sizeBytes);
    }
    return isAdmitted;
  }

  void addReplacement(int shardIndex, long sizeBytes) {
    replacementBytes.put(shardIndex, sizeBytes);
  }

  void removeReplacement(int shardIndex) {
    replacementBytes.remove(shardIndex);
  }

  /** Returns whether the copy has lacked disk space for {@link #MIN_SPACE_SHORTAGE_DURATION}. */
  boolean hasLastingShortage() {
    return shortageStartNanos.isPresent()
        && context
            .transfer()
            .hasElapsed(MIN_SPACE_SHORTAGE_DURATION, shortageStartNanos.getAsLong());
  }

  /** Publishes that the copy waits for disk space, until the next check that finds enough. */
  void reportShortage(String reason) {
    if (shortageStartNanos.isEmpty()) {
      shortageStartNanos = OptionalLong.of(context.transfer().getNowNanos());
    }
    boolean keepsOldData =
        !replacementBytes.isEmpty()
            || predecessor.filter(live -> !live.store().getShardDigests().isEmpty()).isPresent();
    context
        .transfer()
        .progress()
        .setWaitReason(CopyLimit.DISK_SPACE, keepsOldData ? reason + OLD_DATA_REMEDY : reason);
  }

  /** Returns whether the rest of the copy fits, and updates the reason in the node's status. */
  boolean checkDiskSpace() {
    CopyProgress progress = context.transfer().progress();
    CopyProgress.Summary summary = progress.getSummary();
    long missingBytes = summary.totalBytes() - summary.copiedBytes() - sumValues(oldFileBytes);
    long reservedBytes = CopyContext.computeReservedBytes(summary.totalBytes());
    long requiredBytes = Math.max(0, missingBytes) + reservedBytes;
    long freeBytes = context.getFreeBytes();
    boolean hasSpace =
        context.hasDiskSpace(requiredBytes)
            || predecessor.filter(live -> live.hasDiskSpace(requiredBytes)).isPresent();
    long logBytes =
        hasSpace ? 0 : context.changeLog().getSegmentBytesThrough(new LogPosition(Long.MAX_VALUE));
    isBlockedByLog = !hasSpace && freeBytes + logBytes >= requiredBytes;
    if (hasSpace) {
      shortageStartNanos = OptionalLong.empty();
      progress.clearWaitReason(CopyLimit.DISK_SPACE);
    } else {
      reportShortage(
          ("the disk of dataDirectory=%s has freeBytes=%d, but the rest of the copy needs"
                  + " requiredBytes=%d, including reservedBytes=%d for the log and compaction")
              .formatted(context.dataDirectory(), freeBytes, requiredBytes, reservedBytes));
    }
    return hasSpace;
  }

  /** Like {@link #checkDiskSpace}, for the descriptor limit. It lists all open descriptors. */
  boolean checkDescriptors() {
    CopyProgress progress = context.transfer().progress();
    long freeDescriptorCount = context.transfer().getDisk().getFreeDescriptorCount();
    if (freeDescriptorCount < MIN_FREE_DESCRIPTOR_COUNT) {
      progress.setWaitReason(
          CopyLimit.FILE_DESCRIPTORS,
          "the process can open freeDescriptorCount=%d more files, but a copy needs %d; raise 'ulimit -n'"
              .formatted(freeDescriptorCount, MIN_FREE_DESCRIPTOR_COUNT));
    } else {
      progress.clearWaitReason(CopyLimit.FILE_DESCRIPTORS);
    }
    return freeDescriptorCount >= MIN_FREE_DESCRIPTOR_COUNT;
  }

  /** Returns whether the last check lacked space, and would not have without the pinned log. */
  boolean isBlockedByLog() {
    return isBlockedByLog;
  }

  boolean areRepairsSerial() {
    return areRepairsSerial;
  }

  void serializeRepairs() {
    areRepairsSerial = true;
  }

  private static long sumValues(Map<Integer, Long> bytesByShard) {
    return bytesByShard.values().stream().mapToLong(Long::longValue).sum();
  }

  void clearWaitReasons() {
    areRepairsSerial = false;
    shortageStartNanos = OptionalLong.empty();
    context.transfer().progress().clearWaitReason(CopyLimit.SOURCE_UNAVAILABLE);
    context.transfer().progress().clearWaitReason(CopyLimit.DISK_SPACE);
    context.transfer().progress().clearWaitReason(CopyLimit.FILE_DESCRIPTORS);
  }
}
