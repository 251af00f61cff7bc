package io.turnstile.consensus.core;

import java.time.Duration;

/**
 * The timeouts and limits of consensus. None affects safety, except that a voter which does not
 * answer within {@code pollGracePeriod} counts as unreachable.
 *
 * @param election the longest time for which a leader may be silent
 * @param gapWindow for how long, at least, a gap between its messages lengthens a leader's timeout
 * @param pollGracePeriod how long the recovery gate waits for all voters before a quorum suffices
 * @param voterReplacement how long a voter may be down or stalled before it is replaced
 * @param zoneRebalancing the age at which a member that has never voted can replace a healthy voter
 * @param maxRequestBytes the batch bytes in one append. A larger batch goes in fragments, so that
 *     no heartbeat waits behind more than a few times this much
 */
public record ConsensusTuning(
    Duration election,
    Duration gapWindow,
    Duration pollGracePeriod,
    Duration voterReplacement,
    Duration zoneRebalancing,
    int maxRequestBytes) {
  public static final ConsensusTuning DEFAULT =
      new ConsensusTuning(
          Duration.ofSeconds(1),
          Duration.ofSeconds(10),
          Duration.ofSeconds(10),
          Duration.ofSeconds(15),
          Duration.ofDays(1),
          1 << 20);

  /**
   * The period of all timers. They count ticks, not elapsed time, so that a pause of this process
   * is not mistaken for the silence of a peer.
   */
  public static final Duration TICK = Duration.ofMillis(25);

  public static final Duration RPC = Duration.ofSeconds(2);

  public static long toTicks(Duration duration) {
    return duration.toMillis() / TICK.toMillis();
  }
}
