package io.turnstile.transaction;

/**
 * The sizes that govern a transaction's writes, in bytes of keys and values.
 *
 * @param stagingThresholdBytes a statement or commit that writes more is staged in chunks
 * @param chunkBytes the size of one staged record
 * @param maxBufferedBytes the limit on the writes that are not staged
 */
public record TransactionLimits(long stagingThresholdBytes, int chunkBytes, long maxBufferedBytes) {
  /** The buffer has room for 64 MiB behind savepoints, and for one bulk statement after them. */
  public static final TransactionLimits DEFAULT =
      new TransactionLimits(8L << 20, 256 << 10, 80L << 20);
}
