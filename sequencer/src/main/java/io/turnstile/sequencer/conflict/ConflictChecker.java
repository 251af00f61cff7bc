package io.turnstile.sequencer.conflict;

import io.turnstile.log.Mutation;
import io.turnstile.sequencer.protocol.EncodedWrites;
import io.turnstile.sequencer.protocol.Operation;
import io.turnstile.sequencer.protocol.Outcome.ForwardedValue;
import io.turnstile.sequencer.protocol.ReadFootprint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Decides whether a transaction's reads still hold, and what a retry must see. Not thread-safe. */
public final class ConflictChecker {
  private static final int MAX_REPORTED_KEY_COUNT = 1024;

  /** The writes that may have changed a commit's reads. */
  public static final class Conflicts {
    private final Set<Long> keyHashes = new HashSet<>();
    private long lastPosition = -1;

    public boolean isEmpty() {
      return lastPosition < 0;
    }

    public boolean containsKey(long keyHash) {
      return keyHashes.contains(keyHash);
    }

    private void includePosition(long position) {
      lastPosition = Math.max(lastPosition, position);
    }

    private void add(long keyHash, long position) {
      includePosition(position);
      if (keyHashes.size() < MAX_REPORTED_KEY_COUNT) {
        keyHashes.add(keyHash);
      }
    }
  }

  /** A snapshot at {@code position}, with {@code values}, has every conflicting write. */
  public record RetryInput(long position, List<ForwardedValue> values) {}

  /** Tracks the reads of one transaction whose snapshot is older than the window. */
  public static final class WatchSlot {
    private ConflictWindow.@Nullable Watch watch;
  }

  private final ConflictWindow window;
  private final RecentValues recentValues = new RecentValues();

  /** Creates a checker that knows no write at or before {@code floorPosition}. */
  public ConflictChecker(int windowWriteCount, long floorPosition) {
    window = new ConflictWindow(windowWriteCount, floorPosition);
  }

  public void addWrites(long position, EncodedWrites writes) {
    window.addWrites(position, writes);
  }

  /** Keeps a value that was written under a lock, for the lock's next holder. */
  public void retainValue(long keyHash, long position, Mutation mutation) {
    recentValues.recordWrite(keyHash, position, mutation);
  }

  /** Returns whether {@link #retainValue} has kept the key's write at {@code position}. */
  public boolean wasWrittenUnderLock(long keyHash, long position) {
    ForwardedValue value = recentValues.findValue(keyHash);
    return value != null && value.position() == position;
  }

  /**
   * Compares the commit's reads with the window. An older snapshot also needs {@link
   * #addEvictedConflicts}.
   */
  public Conflicts findConflicts(Operation.Commit commit) {
    long snapshotPosition = commit.reads().snapshotPosition();
    var conflicts = new Conflicts();
    Map<Long, Long> assumedPositions =
        commit.assumedValues().isEmpty() ? Map.of() : new HashMap<>();
    for (ForwardedValue assumed : commit.assumedValues()) {
      // A write after the snapshot is in the window, as is any later write or range deletion.
      ForwardedValue actual = recentValues.findValue(assumed.keyHash());
      if (actual != null
          && actual.position() > snapshotPosition
          && Arrays.equals(actual.key(), assumed.key())
          && Arrays.equals(actual.value(), assumed.value())) {
        assumedPositions.put(assumed.keyHash(), actual.position());
      } else {
        conflicts.add(assumed.keyHash(), snapshotPosition);
      }
    }
    window.findConflicts(
        commit.reads(),
        (keyHash, position, isPointRead) -> {
          if (!isPointRead || assumedPositions.getOrDefault(keyHash, -1L) != position) {
            conflicts.add(keyHash, position);
          }
        });
    return conflicts;
  }

  /** Returns whether the window holds every write after {@code snapshotPosition}. */
  public boolean coversSnapshot(long snapshotPosition) {
    return window.coversSnapshot(snapshotPosition);
  }

  /**
   * Adds what may have been evicted since the snapshot. The watch in {@code slot} outlives the
   * window, so the next submission of the same reads passes however slow its refresh is.
   */
  public void addEvictedConflicts(
      Conflicts conflicts, ReadFootprint reads, WatchSlot slot, long appendedPosition) {
    if (slot.watch == null) {
      slot.watch = window.addWatch(reads.withoutIncludedPositions(), appendedPosition);
    }
    long changedPosition = window.updateWatch(slot.watch);
    if (changedPosition > reads.snapshotPosition()) {
      conflicts.includePosition(changedPosition);
    }
  }

  public void removeWatch(WatchSlot slot) {
    if (slot.watch != null) {
      window.removeWatch(slot.watch);
      slot.watch = null;
    }
  }

  /** {@code canForward} accepts the hashes of the keys whose last values the retry can take. */
  public RetryInput findRetryInput(
      ReadFootprint reads, Conflicts conflicts, LongPredicate canForward) {
    List<ForwardedValue> values = new ArrayList<>();
    var remaining = new Conflicts();
    remaining.lastPosition = Math.max(reads.snapshotPosition(), window.getFloorPosition());
    // A retry does not see the client's own commits before they are applied.
    window.findConflicts(
        reads.withoutIncludedPositions(),
        (keyHash, position, isPointRead) -> {
          ForwardedValue value =
              isPointRead && canForward.test(keyHash) ? recentValues.findValue(keyHash) : null;
          if (value != null && value.position() == position) {
            values.add(value);
          } else {
            remaining.includePosition(position);
          }
        });
    return new RetryInput(
        values.isEmpty()
            ? Math.max(remaining.lastPosition, conflicts.lastPosition)
            : remaining.lastPosition,
        values);
  }

  /** Returns the position of the key's last write in the window, or at least the snapshot's. */
  public long findLastWrite(long keyHash, long snapshotPosition) {
    return window.findLastWrite(keyHash, snapshotPosition);
  }

  /**
   * Returns a position that includes the last write to anything in {@code reads}, and the snapshot.
   */
  public long findLastWrite(ReadFootprint reads) {
    var conflicts = new Conflicts();
    conflicts.lastPosition = Math.max(reads.snapshotPosition(), window.getFloorPosition());
    window.findConflicts(reads, (_, position, _) -> conflicts.includePosition(position));
    return conflicts.lastPosition;
  }
}
