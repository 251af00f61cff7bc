package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.sql.type.Collation;
import io.turnstile.sql.type.TimeZones;
import java.time.Instant;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.threeten.bp.zone.ZoneRulesProvider;

/** The keys of an index must not depend on the Unicode and time zone data of a node's JDK. */
final class JdkDataTest {
  @Test
  void caseMappingsAreThoseOfUnicode16() {
    assertThat(countMappedCodePoints(Collation.DEFAULT::toLowerCase)).isEqualTo(1460);
    assertThat(countMappedCodePoints(Collation.DEFAULT::toUpperCase)).isEqualTo(1477);
    // Unicode 17 gives both a case.
    assertThat(Collation.DEFAULT.toUpperCase(0xA7D3)).isEqualTo(0xA7D3);
    assertThat(Collation.DEFAULT.toLowerCase(0x16EA0)).isEqualTo(0x16EA0);
  }

  private static long countMappedCodePoints(IntUnaryOperator mapping) {
    return IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
        .filter(codePoint -> mapping.applyAsInt(codePoint) != codePoint)
        .count();
  }

  /**
   * Other rules change index keys, so docs/upgrade.md must name each zone that an update alters.
   */
  @Test
  void zoneRulesAreThoseOfVersion2026e() {
    Instant end = Instant.parse("2100-01-01T00:00:00Z");
    var transitions = new StringBuilder();
    for (String name : new TreeSet<>(ZoneRulesProvider.getAvailableZoneIds())) {
      ZoneRules rules = TimeZones.findByName(name).orElseThrow().getRules();
      transitions.append(name).append(rules.getOffset(Instant.MIN));
      for (ZoneOffsetTransition transition = rules.nextTransition(Instant.MIN);
          transition != null && transition.getInstant().isBefore(end);
          transition = rules.nextTransition(transition.getInstant())) {
        transitions.append(transition.toEpochSecond()).append(transition.getOffsetAfter());
      }
    }
    assertThat(transitions.toString().hashCode()).isEqualTo(-265932871);
  }

  /** JDK 25.0.3 still ends Vancouver's daylight saving time in November 2026. */
  @Test
  void indexOnLocalTimeUsesThePinnedZoneRules() {
    var database = new TestDatabase();
    String localTime = "(at AT TIME ZONE 'America/Vancouver')";
    database.query("CREATE TABLE shows (at timestamptz)");
    database.query("CREATE UNIQUE INDEX by_time ON shows (" + localTime + ")");
    database.query("INSERT INTO shows VALUES ('2026-12-01 12:00+00')");
    assertThat(
            database.query(
                "SELECT count(*) FROM shows WHERE " + localTime + " = '2026-12-01 05:00'"))
        .isEqualTo("1");
    String duplicate = "INSERT INTO shows VALUES ('2026-12-01 05:00 America/Vancouver')";
    assertThat(database.tryExecute(duplicate).sqlState()).isEqualTo("23505");
  }
}
