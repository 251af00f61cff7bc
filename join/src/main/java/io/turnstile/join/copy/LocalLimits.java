package io.turnstile.join.copy;

import io.turnstile.log.LogPosition;
import io.turnstile.snapshot.CopyContext;
import io.turnstile.snapshot.CopyLimit;
import io.turnstile.snapshot.CopyProgress;
import java.util.Map;
import java.util.TreeMap;

/**
 * Stops a copy that this node's disk or descriptor limit would fail later, before its first chunk
 * if possible, and says what is missing. The copy continues once the limit is raised.
 */
final class LocalLimits {
  /** For the connections to other joiners, and the files that are being sent and written. */
  private static final long MIN_FREE_DESCRIPTOR_COUNT = 128;

  private final CopyContext context;

  /** The size of each absent shard's old files, which its copy either reuses or deletes. */
  private final Map<Integer, Long> oldFileBytes = new TreeMap<>();

  private boolean isBlockedByLog;

  LocalLimits(CopyContext context) {
    this.context = context;
  }

  /** {@code sizeBytes} is zero once the shard's download has accounted for its old files. */
  void setOldFileBytes(int shardIndex, long sizeBytes) {
    oldFileBytes.put(shardIndex, sizeBytes);
  }

  boolean hasOldFiles(int shardIndex) {
    return oldFileBytes.getOrDefault(shardIndex, 0L) > 0;
  }

  /** Returns whether the copy can continue, and updates the reason in the node's status. */
  boolean checkLimits() {
    CopyProgress progress = context.transfer().progress();
    CopyProgress.Summary summary = progress.getSummary();
    long missingBytes =
        summary.totalBytes()
            - summary.copiedBytes()
            - oldFileBytes.values().stream().mapToLong(Long::longValue).sum();
    long reservedBytes = CopyContext.computeReservedBytes(summary.totalBytes());
    long requiredBytes = Math.max(0, missingBytes) + reservedBytes;
    long freeBytes = context.getFreeBytes();
    boolean hasSpace = context.hasDiskSpace(requiredBytes);
    isBlockedByLog =
        !hasSpace
            && freeBytes
                    + context.changeLog().getSegmentBytesThrough(new LogPosition(Long.MAX_VALUE))
                >= requiredBytes;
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

  void clearWaitReasons() {
    context.transfer().progress().clearWaitReason(CopyLimit.SOURCE_UNAVAILABLE);
    context.transfer().progress().clearWaitReason(CopyLimit.DISK_SPACE);
    context.transfer().progress().clearWaitReason(CopyLimit.FILE_DESCRIPTORS);
  }
}
