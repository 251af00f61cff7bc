package io.turnstile.sql.catalog;

import io.turnstile.log.Hashes;
import io.turnstile.log.KeyLayout;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.type.TimeZoneDatabase;
import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionManager;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The time zone rules that the cluster stores. The first node that needs any stores its JDK's as
 * the initial rules. Those never change, and apply to every snapshot without an update, even an
 * older one, so storing them conflicts with no transaction. Thread-safe.
 */
public final class ClusterTimeZones {
  private record Cached(TimeZoneDatabase database, long stamp) {}

  private static final long RELATION_ID = 4;
  private static final byte[] INITIAL_KEY = encodeKey(0);
  private static final byte[] UPDATE_KEY = encodeKey(1);
  private static final byte[] UPDATE_HASH_KEY = encodeKey(2);
  private static final long MAX_RECENT_AGE_NANOS = Duration.ofSeconds(1).toNanos();

  private final TransactionManager manager;
  private final Map<Long, TimeZoneDatabase> updatesByHash = new ConcurrentHashMap<>();

  /** Stamped with the session's term, because a forced recovery can discard the commit. */
  private volatile @Nullable Cached initial;

  /** Stamped with the time of its read, in nanoseconds. */
  private volatile @Nullable Cached recent;

  public ClusterTimeZones(TransactionManager manager) {
    this.manager = manager;
  }

  /** Returns the rules of a snapshot. The transaction conflicts with their next update. */
  public TimeZoneDatabase read(Transaction transaction) {
    byte[] hash = transaction.get(UPDATE_HASH_KEY);
    if (hash == null) {
      return getInitial();
    }
    return updatesByHash.computeIfAbsent(
        ByteBuffer.wrap(hash).getLong(),
        _ -> TimeZoneDatabase.decode(Objects.requireNonNull(transaction.get(UPDATE_KEY))));
  }

  /**
   * Returns rules that this node had applied a second ago. They serve the session's zone and input,
   * which have no transaction, and on which no stored key depends.
   */
  public TimeZoneDatabase getRecent() {
    Cached cached = recent;
    long nowNanos = System.nanoTime();
    if (cached == null || nowNanos - cached.stamp > MAX_RECENT_AGE_NANOS) {
      try {
        cached = new Cached(readLocally(this::read), nowNanos);
        recent = cached;
      } catch (TransactionException e) {
        // A session must be able to roll back while its node does not serve.
        if (cached == null) {
          throw e;
        }
      }
    }
    return cached.database;
  }

  /** Replaces the rules with {@code encoded}, a result of {@link TimeZoneDatabase#encode}. */
  public static void write(byte[] encoded, Transaction transaction) {
    transaction.put(UPDATE_KEY, encoded);
    transaction.put(
        UPDATE_HASH_KEY,
        ByteBuffer.allocate(Long.BYTES).putLong(Hashes.hashBytes(encoded, 0)).array());
  }

  private TimeZoneDatabase getInitial() {
    Cached cached = initial;
    long term = manager.getSessionTerm();
    if (cached == null || cached.stamp != term) {
      byte[] stored = readLocally(transaction -> transaction.get(INITIAL_KEY));
      if (stored == null) {
        stored = InternalTransactions.run(manager, ClusterTimeZones::storeInitialIfAbsent);
      }
      cached = new Cached(TimeZoneDatabase.decode(stored), term);
      initial = cached;
    }
    return cached.database;
  }

  private static byte[] storeInitialIfAbsent(Transaction transaction) {
    byte[] stored = transaction.get(INITIAL_KEY);
    if (stored == null) {
      stored = TimeZoneDatabase.readJdk().encode();
      transaction.put(INITIAL_KEY, stored);
    }
    return stored;
  }

  /** Needs no sequencer. */
  private <T extends @Nullable Object> T readLocally(Function<Transaction, T> reader) {
    try (Transaction transaction =
        InternalTransactions.await(manager.begin(new Freshness.Validated(LogPosition.ZERO)))) {
      return reader.apply(transaction);
    }
  }

  private static byte[] encodeKey(long component) {
    BinaryWriter key = KeyLayout.startKey(RELATION_ID);
    KeyLayout.writeInteger(key, component);
    return key.toByteArray();
  }
}
