package io.turnstile.join.copy;

import io.turnstile.log.LogPosition;
import io.turnstile.snapshot.CopyContext;
import io.turnstile.snapshot.CopyLimit;
import io.turnstile.snapshot.CopyProgress;
import java.time.Duration;
import java.util.Map;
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

  private final CopyContext context;

  /** The size of each absent shard's old files, which its copy either reuses or deletes. */
  private final Map<Integer, Long> oldFileBytes = new TreeMap<>();

  /** For each copy that runs beside its old shard, the size of that shard. */
  private final Map<Integer, Long> replacementBytes = new TreeMap<>();

  /** Since when the copy has lacked disk space. */
  private OptionalLong shortageStartNanos = OptionalLong.empty();

  private boolean isBlockedByLog;
  private boolean isBlockedByOldShards;
  private boolean needsSpaceOfLog;

  /** From a lasting shortage until all copies have ended, only one replacement is admitted. */
  private boolean areRepairsSerial;

  LocalLimits(CopyContext context) {
    this.context = context;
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

  /**
   * Returns true once for each {@link #MIN_SPACE_SHORTAGE_DURATION} that the copy lacks disk space.
   */
  boolean pollSpaceShortage() {
    boolean hasLasted =
        shortageStartNanos.isPresent()
            && context
                .transfer()
                .hasElapsed(MIN_SPACE_SHORTAGE_DURATION, shortageStartNanos.getAsLong());
    if (hasLasted) {
      shortageStartNanos = OptionalLong.empty();
    }
    return hasLasted;
  }

  /** Returns whether the copy can continue, and updates the reason in the node's status. */
  boolean checkLimits() {
    CopyProgress progress = context.transfer().progress();
    CopyProgress.Summary summary = progress.getSummary();
    long missingBytes = summary.totalBytes() - summary.copiedBytes() - sumValues(oldFileBytes);
    long reservedBytes = CopyContext.computeReservedBytes(summary.totalBytes());
    long requiredBytes = Math.max(0, missingBytes) + reservedBytes;
    long freeBytes = context.getFreeBytes();
    boolean hasSpace = context.hasDiskSpace(requiredBytes);
    long logBytes =
        hasSpace ? 0 : context.changeLog().getSegmentBytesThrough(new LogPosition(Long.MAX_VALUE));
    isBlockedByLog = !hasSpace && freeBytes + logBytes >= requiredBytes;
    long freeBytesAfterDiscard = hasSpace ? freeBytes : freeBytes + sumValues(replacementBytes);
    isBlockedByOldShards = !hasSpace && freeBytesAfterDiscard + logBytes >= requiredBytes;
    needsSpaceOfLog = isBlockedByOldShards && freeBytesAfterDiscard < requiredBytes;
    if (hasSpace) {
      shortageStartNanos = OptionalLong.empty();
    } else if (shortageStartNanos.isEmpty()) {
      shortageStartNanos = OptionalLong.of(context.transfer().getNowNanos());
    }
    if (!hasSpace) {
      progress.setWaitReason(
          CopyLimit.DISK_SPACE,
          ("the disk of dataDirectory=%s has freeBytes=%d, but the rest of the copy needs"
                  + " requiredBytes=%d, including reservedBytes=%d for the log and compaction")
              .formatted(context.dataDirectory(), freeBytes, requiredBytes, reservedBytes));
    } else {
      progress.clearWaitReason(CopyLimit.DISK_SPACE);
    }
    long freeDescriptorCount = context.transfer().getDisk().getFreeDescriptorCount();
    if (freeDescriptorCount < MIN_FREE_DESCRIPTOR_COUNT) {
      progress.setWaitReason(
          CopyLimit.FILE_DESCRIPTORS,
          "the process can open freeDescriptorCount=%d more files, but a copy needs %d; raise 'ulimit -n'"
              .formatted(freeDescriptorCount, MIN_FREE_DESCRIPTOR_COUNT));
    } else {
      progress.clearWaitReason(CopyLimit.FILE_DESCRIPTORS);
    }
    return hasSpace && freeDescriptorCount >= MIN_FREE_DESCRIPTOR_COUNT;
  }

  /** Returns whether the last check lacked space, and would not have without the pinned log. */
  boolean isBlockedByLog() {
    return isBlockedByLog;
  }

  /** Like {@link #isBlockedByLog}, but also counts the old shards of the admitted replacements. */
  boolean isBlockedByOldShards() {
    return isBlockedByOldShards;
  }

  /** Returns whether {@link #isBlockedByOldShards} holds only because it counts the log. */
  boolean needsSpaceOfLog() {
    return needsSpaceOfLog;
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
