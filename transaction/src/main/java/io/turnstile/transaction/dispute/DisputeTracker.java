package io.turnstile.transaction.dispute;

import io.turnstile.log.KeyRange;
import io.turnstile.storage.ReadView;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionException.Reason;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Creates the {@link ReadGuard} of each of a node's snapshots. Thread-safe. */
public final class DisputeTracker {
  public static final String UNCOMPARED_REASON =
      "its rows may differ from the other nodes', and verify has yet to compare them";

  private static final KeyRangeSet ALL_KEYS =
      KeyRangeSet.of(List.of(new KeyRange(new byte[] {1}, new byte[] {(byte) 0xFF})));

  /** The decoded {@link Disputes} of the snapshot at {@code position}. */
  private record Entry(
      long position,
      byte @Nullable [] value,
      KeyRangeSet refusedKeys,
      List<Integer> uncomparedNodeIds) {}

  /**
   * @param keys includes every key that this process has seen refused; all keys once it was
   *     uncompared
   * @param position that of the snapshot in which it last saw other refused keys. An older snapshot
   *     can have wrong values for {@code keys}, also after their repair.
   */
  private record History(long position, KeyRangeSet keys) {}

  /** Throws {@link TransactionException} for the reads of one snapshot that may be wrong. */
  public final class ReadGuard {
    private final long position;
    private final KeyRangeSet refusedKeys;

    private ReadGuard(long position, KeyRangeSet refusedKeys) {
      this.position = position;
      this.refusedKeys = refusedKeys;
    }

    public void checkKey(byte[] key) {
      if (refusedKeys.contains(key)) {
        throw createRefusal(key);
      }
      History current = history;
      if (position < current.position() && current.keys().contains(key)) {
        throw createConflict();
      }
    }

    /** Precedes each step of a scan, because a dispute can begin while it is open. */
    public void checkLaterDisputes(KeyRange range) {
      History current = history;
      if (position < current.position() && !current.keys().intersect(range).isEmpty()) {
        throw createConflict();
      }
    }

    /** Returns the first refused range that a scan of {@code range} reaches, if there is one. */
    public @Nullable KeyRange findRefusedRange(KeyRange range, boolean isReverse) {
      List<KeyRange> parts = refusedKeys.intersect(range);
      return parts.isEmpty() ? null : isReverse ? parts.getLast() : parts.getFirst();
    }
  }

  /** Tells whether a node ID stands for this node's rows. */
  private final IntPredicate isOwnNodeId;

  /** For {@code verify} itself, which must read what it disputes. */
  private final ReadGuard permissiveGuard = new ReadGuard(Long.MAX_VALUE, KeyRangeSet.EMPTY);

  /** A cache, usually of the highest position read. A race only costs another read. */
  private volatile Entry newestEntry = new Entry(-1, null, KeyRangeSet.EMPTY, List.of());

  /** Its position and its keys only grow. Written under this object's lock. */
  private volatile History history = new History(-1, KeyRangeSet.EMPTY);

  public DisputeTracker(IntPredicate isOwnNodeId) {
    this.isOwnNodeId = isOwnNodeId;
  }

  public static TransactionException createRefusal(byte[] key) {
    return new TransactionException(
        Reason.DISPUTED,
        "verify has found conflicting copies of the data at key="
            + HexFormat.of().formatHex(key, 0, Math.min(key.length, 64)));
  }

  /** Throws {@code NOT_SERVING} if {@code view} lists this node as uncompared. Blocks. */
  public ReadGuard createGuard(ReadView view) {
    long position = view.getCursor().position().value();
    Entry entry = readEntry(view, position);
    if (includesThisNode(entry.uncomparedNodeIds())) {
      throw new TransactionException(Reason.NOT_SERVING, UNCOMPARED_REASON);
    }
    return new ReadGuard(position, entry.refusedKeys());
  }

  public ReadGuard getPermissiveGuard() {
    return permissiveGuard;
  }

  /** Makes the older snapshots refuse what {@code view} disputes, and returns that. Blocks. */
  public Disputes readDisputes(ReadView view) {
    return Disputes.decode(readEntry(view, view.getCursor().position().value()).value());
  }

  private Entry readEntry(ReadView view, long position) {
    Entry cached = newestEntry;
    if (cached.position() == position) {
      return cached;
    }
    byte[] value = view.get(Disputes.KEY);
    Entry entry =
        Arrays.equals(value, cached.value())
            ? new Entry(position, value, cached.refusedKeys(), cached.uncomparedNodeIds())
            : decodeEntry(position, value);
    if (position > cached.position()) {
      newestEntry = entry;
    }
    return entry;
  }

  private synchronized Entry decodeEntry(long position, byte @Nullable [] value) {
    Disputes disputes = Disputes.decode(value);
    KeyRangeSet refusedKeys = disputes.getRefusedKeys();
    KeyRangeSet doubtedKeys =
        includesThisNode(disputes.uncomparedNodeIds()) ? ALL_KEYS : refusedKeys;
    if (!doubtedKeys.isEmpty()) {
      history =
          new History(
              Math.max(position, history.position()), history.keys().union(doubtedKeys).coarsen());
    }
    return new Entry(position, value, refusedKeys, disputes.uncomparedNodeIds());
  }

  private boolean includesThisNode(List<Integer> nodeIds) {
    return !nodeIds.isEmpty() && nodeIds.stream().anyMatch(isOwnNodeId::test);
  }

  private static TransactionException createConflict() {
    return new TransactionException(
        Reason.CONFLICT,
        "could not serialize access: verify has disputed the data after the transaction began");
  }
}
