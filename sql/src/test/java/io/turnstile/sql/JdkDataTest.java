package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.sql.type.Collation;
import io.turnstile.testing.KnownIssue;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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

  @Test
  void indexOnLocalTimeSurvivesAChangeOfZoneRules() {
    var database = new TestDatabase();
    String localTime = "(at AT TIME ZONE '" + MutableZoneRulesProvider.ZONE_ID + "')";
    String insert = "INSERT INTO shows VALUES ('2027-06-01 12:00+00')";
    MutableZoneRulesProvider.setOffsetHours(2);
    database.query("CREATE TABLE shows (at timestamptz)");
    database.query("CREATE UNIQUE INDEX by_time ON shows (" + localTime + ")");
    database.query(insert);
    MutableZoneRulesProvider.setOffsetHours(3);
    assertThat(database.query("SELECT " + localTime + " FROM shows"))
        .isEqualTo("2027-06-01 15:00:00");
    String count =
        database.query("SELECT count(*) FROM shows WHERE " + localTime + " = '2027-06-01 15:00'");
    String duplicateState = database.tryExecute(insert).sqlState();
    KnownIssue.expectFailure(() -> assertThat(count).isEqualTo("1"));
    KnownIssue.expectFailure(() -> assertThat(duplicateState).isEqualTo("23505"));
  }
}
