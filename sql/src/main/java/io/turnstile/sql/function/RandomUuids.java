package io.turnstile.sql.function;

import java.nio.ByteBuffer;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.UUID;

/**
 * Generates UUIDs of version 4 without a shared lock. The default {@link SecureRandom} has one, and
 * on a busy node its waiters starved for seconds. See journal/statement-scheduler.md.
 */
final class RandomUuids {
  /** Each call of the generator has a fixed cost of several hashes. */
  private static final int BUFFER_SIZE_BYTES = 1024;

  private static final ThreadLocal<RandomUuids> INSTANCES =
      ThreadLocal.withInitial(RandomUuids::new);

  private final SecureRandom random;
  private final ByteBuffer bytes =
      ByteBuffer.allocate(BUFFER_SIZE_BYTES).position(BUFFER_SIZE_BYTES);

  private RandomUuids() {
    try {
      random = SecureRandom.getInstance("DRBG");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK has no SecureRandom algorithm=DRBG", e);
    }
  }

  /** Returns a version 4 UUID. Applications use these as tokens, so the generator is secure. */
  static UUID generateUuid() {
    return INSTANCES.get().takeUuid();
  }

  private UUID takeUuid() {
    if (!bytes.hasRemaining()) {
      random.nextBytes(bytes.clear().array());
    }
    return new UUID(
        (bytes.getLong() & ~0xF000L) | 0x4000L, (bytes.getLong() >>> 2) | Long.MIN_VALUE);
  }
}
