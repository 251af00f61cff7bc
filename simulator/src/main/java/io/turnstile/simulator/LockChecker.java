package io.turnstile.simulator;

import io.turnstile.testing.Simulation;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks that no two committed transactions were told that they held one lock at the same time. */
final class LockChecker {
  private final Simulation simulation;

  /** For each key, the end of each committed hold by its start. The holds are disjoint. */
  private final Map<byte[], NavigableMap<Long, Long>> holdsByKey =
      new TreeMap<>(Arrays::compareUnsigned);

  LockChecker(Simulation simulation) {
    this.simulation = simulation;
  }

  /** A hold lasts from the grant's arrival until the client requests the commit. */
  void recordCommittedHold(byte[] key, long startNanos, long endNanos) {
    NavigableMap<Long, Long> holds = holdsByKey.computeIfAbsent(key, _ -> new TreeMap<>());
    Map.Entry<Long, Long> other = holds.lowerEntry(endNanos);
    simulation.checkInvariant(
        other == null || other.getValue() <= startNanos,
        () ->
            "mutual exclusion: the committed holds %d=%d and %s (nanoseconds) of key=%s overlap"
                .formatted(startNanos, endNanos, other, HexFormat.of().formatHex(key)));
    holds.merge(startNanos, endNanos, Math::max);
  }
}
