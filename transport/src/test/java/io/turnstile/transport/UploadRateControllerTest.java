package io.turnstile.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the controller against a fluid model of a link, in steps of a millisecond. */
final class UploadRateControllerTest {
  private static final int DURATION_MILLIS = 120_000;
  private static final int SETTLING_MILLIS = 10_000;
  private static final double MIN_SOCKET_BUFFER_BYTES = 2 << 20;

  /**
   * @param noiseMillis the mean of an exponential wait for a processor, added to each round trip
   */
  record Link(double megabits, double queueMillis, double baseMillis, double noiseMillis) {}

  private record Probe(double endMillis, double roundTripMillis) {}

  /** The delay is that of the link's queue, which commits share with the uploads. */
  private record Result(double spareFraction, double meanDelayMillis, double p95DelayMillis) {}

  static Stream<Link> listLinks() {
    List<Link> links = new ArrayList<>();
    for (double megabits : new double[] {4, 32, 400, 25_000}) {
      for (double queueMillis : new double[] {30, 150, 1000}) {
        links.add(new Link(megabits, queueMillis, 0.2, 0.2));
        links.add(new Link(megabits, queueMillis, 2, 5));
        links.add(new Link(megabits, queueMillis, 30, 1));
      }
    }
    return links.stream();
  }

  @ParameterizedTest
  @MethodSource("listLinks")
  void keepsQueueShortAndUsesSpareRateWhileLoadRises(Link link) {
    Result result = simulateLink(link, millis -> 0.1 + 0.6 * millis / DURATION_MILLIS, _ -> 0);

    assertThat(result.meanDelayMillis()).isLessThan(10);
    assertThat(result.p95DelayMillis()).isLessThan(30);
    assertThat(result.spareFraction()).isGreaterThan(0.8);
  }

  @ParameterizedTest
  @MethodSource("listLinks")
  void followsLoadThatChangesInSteps(Link link) {
    Result result = simulateLink(link, millis -> (int) (millis / 10_000) % 2 * 0.6 + 0.1, _ -> 0);

    assertThat(result.meanDelayMillis()).isLessThan(15);
    assertThat(result.spareFraction()).isGreaterThan(0.8);
  }

  @ParameterizedTest
  @MethodSource("listLinks")
  void keepsRateWhenDelayRisesForAnotherReason(Link link) {
    Result result = simulateLink(link, _ -> 0.3, millis -> 40 * Math.floor(millis / 30_000));

    assertThat(result.spareFraction()).isGreaterThan(0.8);
    assertThat(result.meanDelayMillis()).isLessThan(15);
  }

  @ParameterizedTest
  @MethodSource("listLinks")
  void doesNotReplaceEndedDelayWithItsOwnQueue(Link link) {
    Result result = simulateLink(link, _ -> 0.3, millis -> millis < 15_000 ? 100 : 0);

    assertThat(result.meanDelayMillis()).isLessThan(15);
    assertThat(result.spareFraction()).isGreaterThan(0.8);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 3, 4.5, 5, 5.5, 6, 7, 8, 9, 10, 11, 15})
  void keepsRateWhenDelayRisesSlightlyForAnotherReason(double riseMillis) {
    Result result =
        simulateLink(
            new Link(400, 150, 0.2, 0.2), _ -> 0.3, millis -> millis < 15_000 ? 0 : riseMillis);

    assertThat(result.spareFraction()).isGreaterThan(0.8);
    assertThat(result.meanDelayMillis()).isLessThan(10);
  }

  @Test
  void keepsRateBesideSaturatedProcessors() {
    Result result = simulateLink(new Link(1000, 150, 0.2, 25), _ -> 0.1, _ -> 0);

    assertThat(result.spareFraction()).isGreaterThan(0.8);
  }

  @Test
  void raisesRateWhileNoPeerAnswers() {
    var controller = new UploadRateController();
    for (int index = 0; index < 40; index++) {
      controller.updateRate(
          new UploadRateController.Interval(
              50_000_000, 1 << 20, true, new LongSummaryStatistics()));
    }

    assertThat(controller.getBytesPerSecond()).isGreaterThan(10_000_000_000L);
  }

  /**
   * TCP moves bytes from the sockets' buffers to the link's queue while that has space.
   *
   * @param loadFraction gives the part of the link that other traffic takes at a time
   * @param foreignDelayMillis gives a delay that does not depend on the uploads
   */
  private static Result simulateLink(
      Link link, DoubleUnaryOperator loadFraction, DoubleUnaryOperator foreignDelayMillis) {
    var controller = new UploadRateController();
    var random = new SplittableRandom(1);
    var probes = new PriorityQueue<>(Comparator.comparingDouble(Probe::endMillis));
    double bytesPerMilli = link.megabits() * 125;
    // Linux sizes a send buffer by the congestion window.
    double socketBufferBytes =
        MIN_SOCKET_BUFFER_BYTES + 2 * bytesPerMilli * (link.baseMillis() + link.queueMillis());
    double bufferedBytes = 0;
    double queuedBytes = 0;
    double deliveredBytes = 0;
    double totalBytes = 0;
    double spareBytes = 0;
    boolean wasLimited = false;
    int intervalStartMillis = 0;
    List<Double> delays = new ArrayList<>();
    for (int millis = 0; millis < DURATION_MILLIS; millis++) {
      double allowedBytes = controller.getBytesPerSecond() / 1000.0;
      double bufferSpace = socketBufferBytes - bufferedBytes;
      wasLimited |= allowedBytes < bufferSpace;
      bufferedBytes += Math.min(allowedBytes, bufferSpace);
      double spareRate = bytesPerMilli * (1 - loadFraction.applyAsDouble(millis));
      double enteringBytes =
          Math.min(bufferedBytes, link.queueMillis() * bytesPerMilli - queuedBytes + spareRate);
      bufferedBytes -= enteringBytes;
      double leavingBytes = Math.min(queuedBytes + enteringBytes, spareRate);
      queuedBytes += enteringBytes - leavingBytes;
      deliveredBytes += leavingBytes;
      double delayMillis = queuedBytes / bytesPerMilli;
      if (millis >= SETTLING_MILLIS) {
        totalBytes += leavingBytes;
        spareBytes += spareRate;
        delays.add(delayMillis);
      }
      if (millis % 10 == 0) {
        double roundTripMillis =
            link.baseMillis()
                + delayMillis
                + foreignDelayMillis.applyAsDouble(millis)
                + link.noiseMillis() * random.nextExponential();
        probes.add(new Probe(millis + roundTripMillis, roundTripMillis));
      }
      if (millis - intervalStartMillis >= controller.getInterval().toMillis()) {
        controller.updateRate(
            new UploadRateController.Interval(
                (millis - intervalStartMillis) * 1_000_000L,
                (long) deliveredBytes,
                wasLimited,
                takeRoundTrips(probes, millis)));
        intervalStartMillis = millis;
        deliveredBytes = 0;
        wasLimited = false;
      }
    }
    delays.sort(null);
    return new Result(
        totalBytes / spareBytes,
        delays.stream().mapToDouble(Double::doubleValue).average().orElseThrow(),
        delays.get(delays.size() * 95 / 100));
  }

  private static LongSummaryStatistics takeRoundTrips(PriorityQueue<Probe> probes, int nowMillis) {
    List<Probe> ended = new ArrayList<>();
    while (!probes.isEmpty() && probes.element().endMillis() <= nowMillis) {
      ended.add(probes.remove());
    }
    return ended.stream()
        .mapToLong(probe -> (long) (probe.roundTripMillis() * 1e6))
        .summaryStatistics();
  }
}
