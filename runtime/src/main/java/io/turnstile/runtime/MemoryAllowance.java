package io.turnstile.runtime;

import org.jspecify.annotations.Nullable;

/**
 * The memory that one owner may use outside its {@link MemoryBudget}, so that small statements run
 * while large ones fill that. A sixteenth, and at least 4 KiB, is guaranteed. The rest comes from a
 * reserve that all allowances share, which bounds their sum. Not thread-safe.
 */
public final class MemoryAllowance {
  private static final long GRANULARITY_BYTES = 4 << 10;

  private final @Nullable MemoryBudget reserve;
  private final long maxBytes;
  private final long guaranteedBytes;
  private long reservedBytes;

  MemoryAllowance(@Nullable MemoryBudget reserve, long maxBytes) {
    this.reserve = reserve;
    this.maxBytes = maxBytes;
    guaranteedBytes = Math.max(GRANULARITY_BYTES, maxBytes / 16);
  }

  /** Records the owner's use, and returns the part of {@code usedBytes} that this covers. */
  public long coverBytes(long usedBytes) {
    long requestedBytes = Math.min(usedBytes, maxBytes);
    if (reserve == null || (requestedBytes <= guaranteedBytes && reservedBytes == 0)) {
      return requestedBytes;
    }
    long targetBytes =
        Math.ceilDiv(Math.max(0, requestedBytes - guaranteedBytes), GRANULARITY_BYTES)
            * GRANULARITY_BYTES;
    if (targetBytes <= reservedBytes) {
      reserve.release(reservedBytes - targetBytes);
    } else if (!reserve.tryReserve(targetBytes - reservedBytes)) {
      return guaranteedBytes + reservedBytes;
    }
    reservedBytes = targetBytes;
    return requestedBytes;
  }

  /** Returns everything to the reserve. The allowance stays usable. */
  public void releaseAll() {
    var _ = coverBytes(0);
  }
}
