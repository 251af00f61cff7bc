package io.turnstile.changefeed.slot;

import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap of the batches that a node's slots are decoding. One account at a time may exceed
 * the limit, so any batch can be decoded, and that account never waits for another. Thread-safe.
 */
final class DecodingMemory {
  /** The reservation of one slot. */
  final class Account {
    private final Runnable onContention;
    private long reservedBytes;

    private Account(Runnable onContention) {
      this.onContention = onContention;
    }

    /** Returns false, and changes nothing, if only another account's release makes room. */
    boolean tryResize(long sizeBytes) {
      Account blocker = resize(this, sizeBytes);
      if (blocker != null) {
        blocker.onContention.run();
      }
      return blocker == null;
    }
  }

  private final long limitBytes;

  /** The reservations of all accounts but {@link #oversizedAccount}. At most the limit. */
  private long usedBytes;

  /** The one account whose reservation did not fit the limit, if any. */
  private @Nullable Account oversizedAccount;

  DecodingMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** {@code onContention} runs on the thread of another account that this one makes wait. */
  Account createAccount(Runnable onContention) {
    return new Account(onContention);
  }

  /** Returns null, or else the account that prevents the change. */
  private synchronized @Nullable Account resize(Account account, long sizeBytes) {
    boolean isOversized = account.equals(oversizedAccount);
    long otherBytes = usedBytes - (isOversized ? 0 : account.reservedBytes);
    boolean fits = otherBytes + sizeBytes <= limitBytes;
    if (!fits && !isOversized && oversizedAccount != null) {
      return oversizedAccount;
    }
    if (!fits || isOversized) {
      oversizedAccount = fits ? null : account;
    }
    usedBytes = otherBytes + (fits ? sizeBytes : 0);
    account.reservedBytes = sizeBytes;
    return null;
  }
}
