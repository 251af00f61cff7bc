package io.turnstile.workload.sale;

import io.turnstile.workload.WorkloadException;
import io.turnstile.workload.load.Operation;
import io.turnstile.workload.load.Session;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/** A read-only transaction of one statement. */
record SeatRead(Kind kind, SeatRange section) implements Operation {
  enum Kind {
    READ_SEAT_MAP,
    READ_SEAT,
    COUNT_SALES
  }

  static List<String> listSessionStatements(Optional<Duration> maxStaleness) {
    return maxStaleness.stream()
        .map(staleness -> "SET turnstile.max_staleness = '" + staleness.toMillis() + "ms'")
        .toList();
  }

  @Override
  public String getName() {
    return kind.name();
  }

  @Override
  public void attempt(Session session) throws SQLException {
    SeatRange seats =
        kind == Kind.READ_SEAT ? section.chooseSubrange(1, ThreadLocalRandom.current()) : section;
    ResultSet rows =
        switch (kind) {
          case READ_SEAT ->
              session.query(SaleStatements.READ_SEAT, seats.eventId(), seats.firstSeatId());
          case READ_SEAT_MAP, COUNT_SALES ->
              session.query(
                  kind == Kind.COUNT_SALES
                      ? SaleStatements.COUNT_SALES
                      : SaleStatements.READ_SEAT_MAP,
                  seats.eventId(),
                  seats.firstSeatId(),
                  seats.lastSeatId());
        };
    int rowCount = 0;
    while (rows.next()) {
      rowCount++;
    }
    int expectedCount = kind == Kind.READ_SEAT_MAP ? SaleLayout.SECTION_SEAT_COUNT : 1;
    if (rowCount != expectedCount) {
      throw new WorkloadException(
          "%s of %s returned rowCount=%d; expected %d"
              .formatted(kind, seats, rowCount, expectedCount));
    }
  }
}
