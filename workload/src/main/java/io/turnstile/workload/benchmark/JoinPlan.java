package io.turnstile.workload.benchmark;

import io.turnstile.workload.probe.ProbeResult;
import io.turnstile.workload.sale.SaleOptions;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;

/**
 * The load and timing of a join benchmark. Windows are whole seconds.
 *
 * @param initialRatePerSecond if present, the rate until {@link #RISE_DELAY_SECONDS} into the joins
 * @param joinEpochSecond when the joiners start; by default, after the warm-up and the baseline
 * @param stagger the time between the starts of consecutive joiners
 * @param timeout how long the joiners may take, from the start of the last
 * @param probeResult the slowest joiner's rates, from which the floor is computed
 */
public record JoinPlan(
    SaleOptions saleOptions,
    OptionalInt initialRatePerSecond,
    Duration warmup,
    Duration before,
    Duration after,
    ReadPlan reads,
    OptionalLong joinEpochSecond,
    Duration stagger,
    Duration timeout,
    Optional<ProbeResult> probeResult) {
  /** Lets the joins begin under the initial rate. */
  public static final int RISE_DELAY_SECONDS = 3;
}
