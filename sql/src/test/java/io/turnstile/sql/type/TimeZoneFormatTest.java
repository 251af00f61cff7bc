package io.turnstile.sql.type;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

final class TimeZoneFormatTest {
  /** One region, which went from +01 to +02 in 2001, and has had summer time since. */
  private static final String VERSION_1 =
      "01053230323661010103412f4224a0380280a8d6b907c07006320ea03800"
          + "00a038a038c07014320ea0380000a038c070a038";

  @Test
  void readsAndWritesVersion1() {
    TimeZoneDatabase database = TimeZoneDatabase.decode(HexFormat.of().parseHex(VERSION_1));
    ZoneRules rules = database.findRegion("a/b").orElseThrow().rules();

    assertThat(database.getVersion()).isEqualTo("2026a");
    assertThat(rules.getOffset(Instant.parse("2001-09-09T01:46:39Z"))).hasToString("+01:00");
    assertThat(rules.getOffset(Instant.parse("2001-09-09T01:46:40Z"))).hasToString("+02:00");
    assertThat(rules.nextTransition(Instant.parse("2030-01-01T00:00:00Z")))
        .hasToString("Transition[Gap at 2030-03-31T02:00+01:00 to +02:00]");
    assertThat(HexFormat.of().formatHex(database.encode())).isEqualTo(VERSION_1);
  }

  @Test
  void storesAllRulesOfTheJdk() {
    TimeZoneDatabase stored = TimeZoneDatabase.decode(TimeZoneDatabase.readJdk().encode());
    for (String name : ZoneId.getAvailableZoneIds()) {
      ZoneRules expected = ZoneId.of(name).getRules();
      ZoneRules actual = stored.findRegion(Strings.toLowerCase(name)).orElseThrow().rules();
      assertThat(actual.getTransitions()).as(name).isEqualTo(expected.getTransitions());
      assertThat(actual.getTransitionRules()).as(name).isEqualTo(expected.getTransitionRules());
      // The rules of the tests' own zone change concurrently.
      if (!name.startsWith("Test/")) {
        assertThat(actual.getOffset(Instant.EPOCH)).isEqualTo(expected.getOffset(Instant.EPOCH));
      }
    }
  }

  @Test
  void updateKeepsTheRegionsThatTheNewRulesLack() {
    TimeZoneDatabase updated =
        TimeZoneDatabase.decode(HexFormat.of().parseHex(VERSION_1))
            .updateFrom(TimeZoneDatabase.readJdk());
    assertThat(updated.findRegion("a/b")).isPresent();
    assertThat(updated.findRegion("europe/paris")).isPresent();
  }
}
