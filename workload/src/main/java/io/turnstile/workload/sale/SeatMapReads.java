package io.turnstile.workload.sale;

import io.turnstile.workload.EpochClock;
import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.WorkloadException;
import io.turnstile.workload.load.Category;
import io.turnstile.workload.load.ClientGroup;
import io.turnstile.workload.load.Operation;
import io.turnstile.workload.load.Session;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Seat maps whose answers are checked. A writer keeps raising the price of one seat, the marker,
 * and some reads ask for its section: they must show each price that was acknowledged before they
 * began, or before their staleness bound. A wrong answer fails the reader's generator. Thread-safe.
 */
public final class SeatMapReads {
  private static final double PRICE_CHANGES_PER_SECOND = 100;
  private static final int READS_PER_MARKER_READ = 32;

  private final SeatChooser chooser;

  /** Its first seat is the marker. Only first seats of sections ever change their price. */
  private final SeatRange markerSection;

  private final NavigableMap<Long, Integer> pricesByAcknowledgmentMicros =
      new ConcurrentSkipListMap<>();

  public SeatMapReads(SqlEndpoint endpoint) {
    try (Connection connection = endpoint.connect(SqlEndpoint.TRANSACTION_TIMEOUT)) {
      chooser = new SeatChooser(SaleLayout.read(connection));
    } catch (SQLException exception) {
      throw new WorkloadException("cannot read the sale's events on " + endpoint, exception);
    }
    markerSection = chooser.chooseSectionOfQuietestEvent(ThreadLocalRandom.current());
  }

  /** Returns the client that changes the marker. Run it on another node than the readers. */
  public ClientGroup createMarkerWriter() {
    return new ClientGroup(
        Category.WRITE, PRICE_CHANGES_PER_SECOND, List.of(PriceChange::new), List.of());
  }

  /** A {@code ratePerSecond} of zero runs a closed loop; no {@code maxStaleness}, strict reads. */
  public ClientGroup createReaders(
      double ratePerSecond, int clientCount, Optional<Duration> maxStaleness) {
    long stalenessMicros = TimeUnit.MICROSECONDS.convert(maxStaleness.orElse(Duration.ZERO));
    Supplier<Operation> reader =
        () -> {
          RandomGenerator random = ThreadLocalRandom.current();
          boolean isMarkerRead = random.nextInt(READS_PER_MARKER_READ) == 0;
          return new CheckedRead(
              isMarkerRead ? markerSection : chooser.chooseSection(random), stalenessMicros);
        };
    return new ClientGroup(
        Category.READ,
        ratePerSecond,
        Collections.nCopies(clientCount, reader),
        SeatRead.listSessionStatements(maxStaleness));
  }

  private final class PriceChange implements Operation {
    @Override
    public String getName() {
      return "RAISE_PRICE";
    }

    @Override
    public void attempt(Session session) throws SQLException {
      ResultSet rows =
          session.query(
              SaleStatements.RAISE_PRICE, markerSection.eventId(), markerSection.firstSeatId());
      int priceCents = AuditedWrite.getOnlyRow(rows).getInt(1);
      pricesByAcknowledgmentMicros.put(EpochClock.getMicros(), priceCents);
    }
  }

  private final class CheckedRead implements Operation {
    private final SeatRange section;
    private final long stalenessMicros;

    CheckedRead(SeatRange section, long stalenessMicros) {
      this.section = section;
      this.stalenessMicros = stalenessMicros;
    }

    @Override
    public String getName() {
      return SeatRead.Kind.READ_SEAT_MAP.name();
    }

    @Override
    public void attempt(Session session) throws SQLException {
      int loadedCents = SaleLayout.getLoadedPriceCents(section.firstSeatId());
      Map.Entry<Long, Integer> requiredChange =
          section.equals(markerSection)
              ? pricesByAcknowledgmentMicros.lowerEntry(EpochClock.getMicros() - stalenessMicros)
              : null;
      int minFirstCents = requiredChange == null ? loadedCents : requiredChange.getValue();
      ResultSet rows =
          session.query(
              SaleStatements.READ_SEAT_MAP,
              section.eventId(),
              section.firstSeatId(),
              section.lastSeatId());
      long missingSeatMask = (1L << SaleLayout.SECTION_SEAT_COUNT) - 1;
      while (rows.next()) {
        int index = rows.getInt(1) - section.firstSeatId();
        int priceCents = rows.getInt(3);
        if (index < 0 || index >= Long.SIZE || (missingSeatMask >>> index & 1) == 0) {
          throw createFailure("has an unexpected or repeated seatId=" + rows.getInt(1));
        }
        if (index == 0 ? priceCents < minFirstCents : priceCents != loadedCents) {
          throw createFailure(
              "has priceCents=%d for seatId=%d; expected %s"
                  .formatted(
                      priceCents,
                      rows.getInt(1),
                      index == 0 ? "at least " + minFirstCents : loadedCents));
        }
        missingSeatMask &= ~(1L << index);
      }
      if (missingSeatMask != 0) {
        throw createFailure("lacks " + Long.bitCount(missingSeatMask) + " seats");
      }
    }

    private WorkloadException createFailure(String description) {
      return new WorkloadException("the seat map of " + section + " " + description);
    }
  }
}
