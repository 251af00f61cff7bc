package io.turnstile.workload.sale;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Chooses events with Zipf's law (exponent 1), and seats within them. Thread-safe. */
final class SeatChooser {
  /** Cumulative percentages of parties of 1 to 6 seats. The mean size is 2. */
  private static final int[] PARTY_SIZE_PERCENTILES = {40, 80, 88, 96, 98, 100};

  private final SaleLayout layout;
  private final double[] cumulativeWeights;

  /** The end of the most recent sale of the hot event, as an application would cache it. */
  private volatile int hotEventSeatId;

  SeatChooser(SaleLayout layout) {
    this.layout = layout;
    cumulativeWeights = new double[layout.eventCount()];
    Arrays.setAll(cumulativeWeights, index -> 1.0 / (index + 1));
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
  }

  static int choosePartySize(RandomGenerator random) {
    int index = Arrays.binarySearch(PARTY_SIZE_PERCENTILES, random.nextInt(1, 101));
    return index >= 0 ? index + 1 : -index;
  }

  SeatRange chooseSection(RandomGenerator random) {
    double weight = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, weight);
    return getSection(index >= 0 ? index + 1 : -index, random.nextInt(Integer.MAX_VALUE));
  }

  SeatRange chooseSectionOfQuietestEvent(RandomGenerator random) {
    return getSection(layout.eventCount(), random.nextInt(Integer.MAX_VALUE));
  }

  /** Returns a section of event 0; consecutive writer IDs get different sections. */
  SeatRange getReservedSection(int writerId) {
    return getSection(0, writerId);
  }

  private SeatRange getSection(int eventId, int sectionIndex) {
    int sectionCount = layout.seatsPerEvent() / SaleLayout.SECTION_SEAT_COUNT;
    int offset = sectionIndex % sectionCount * SaleLayout.SECTION_SEAT_COUNT;
    return new SeatRange(eventId, offset + 1, offset + SaleLayout.SECTION_SEAT_COUNT);
  }

  /** Returns the seats of event 1 after its most recent sale: all buyers compete for the first. */
  SeatRange getHotEventRemainder() {
    return new SeatRange(1, hotEventSeatId + 1, layout.seatsPerEvent());
  }

  /** Advances the hot event, or restarts at its first seat when a search found nothing. */
  synchronized void recordHotEventSale(SeatRange searchedSeats, int lastSeatId) {
    boolean isFromEarlierPass = searchedSeats.firstSeatId() > hotEventSeatId + 1;
    if (!isFromEarlierPass && (lastSeatId == 0 || lastSeatId > hotEventSeatId)) {
      hotEventSeatId = lastSeatId;
    }
  }
}
