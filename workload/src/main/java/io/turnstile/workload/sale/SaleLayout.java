package io.turnstile.workload.sale;

import io.turnstile.workload.Queries;
import io.turnstile.workload.WorkloadException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * The seats of a sale. Events 1 to {@code eventCount} are on public sale. Event 0 is divided among
 * the slow writers, whose long transactions would otherwise conflict most of the time.
 */
public record SaleLayout(int eventCount, int seatsPerEvent) {
  public static final SaleLayout DEFAULT = new SaleLayout(24, 40_000);

  /** The seats of one seat map, and of one search for the best available seats. */
  static final int SECTION_SEAT_COUNT = 50;

  public SaleLayout {
    if (eventCount < 1 || seatsPerEvent < SECTION_SEAT_COUNT) {
      throw new WorkloadException(
          "eventCount=%d and seatsPerEvent=%d must be at least 1 and %d"
              .formatted(eventCount, seatsPerEvent, SECTION_SEAT_COUNT));
    }
  }

  public static SaleLayout read(Connection connection) throws SQLException {
    List<SaleLayout> layouts = new ArrayList<>();
    Queries.forEachRow(
        connection,
        "SELECT count(*), min(seat_count) FROM events",
        row -> layouts.add(new SaleLayout(row.getInt(1) - 1, row.getInt(2))));
    return layouts.getFirst();
  }

  static int getLoadedPriceCents(int seatId) {
    return 2500 + 500 * ((seatId - 1) / SECTION_SEAT_COUNT % 40);
  }

  public long getSeatCount() {
    return (eventCount + 1L) * seatsPerEvent;
  }
}
