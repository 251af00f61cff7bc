package io.turnstile.sql.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.sql.catalog.Catalog;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatisticsFormatTest {
  private static final HexFormat HEX = HexFormat.of();
  private static final String VERSION_1 =
      "01" + "01" + "0415101501" + "0415101509" + "ac02" + "0121";

  @Test
  void version1HasAFixedEncoding() {
    var bucket = new Bucket(HEX.parseHex("15101501"), HEX.parseHex("15101509"), 300);
    assertThat(HEX.formatHex(Catalog.encodeStatisticsKey(16))).isEqualTo("15071510");
    assertThat(HEX.formatHex(new IndexStatistics(List.of(bucket), List.of(33L)).encode()))
        .isEqualTo(VERSION_1);
    assertThat(IndexStatistics.decode(HEX.parseHex(VERSION_1)).orElseThrow().encode())
        .isEqualTo(HEX.parseHex(VERSION_1));
  }

  @Test
  void unknownVersionCountsAsMissingStatistics() {
    assertThat(IndexStatistics.decode(HEX.parseHex("02"))).isEmpty();
  }
}
