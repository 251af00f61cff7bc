package io.turnstile.transaction.staging;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.LogPosition;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The bytes that release 0.1.0 wrote. A new format version adds bytes, and never replaces these.
 */
class StageFormatTest {
  static final HexFormat HEX = HexFormat.of();
  static final String DIRECTORY_V1 =
      "0103fcffffffffffffffff01100003820105faffffffffffffffff01110103820106f8ffffffffffffffff01"
          + "120203820107";
  static final Stage.Owner OWNER = new Stage.Owner(3, new LogPosition(130));

  @Test
  void readsDirectoryOfVersion1() {
    var expected =
        new StageDirectory(
            List.of(
                new Stage(-4, 16, Stage.State.OPEN, OWNER, 5),
                new Stage(-6, 17, Stage.State.PUBLISHED, OWNER, 6),
                new Stage(-8, 18, Stage.State.DISCARDED, OWNER, 7)));
    assertThat(StageDirectory.decode(HEX.parseHex(DIRECTORY_V1))).isEqualTo(expected);
    assertThat(HEX.formatHex(StageDirectory.KEY)).isEqualTo("13ff");
  }

  @Test
  void readsEntriesAndMarkersOfVersion1() {
    var stage = new Stage(-4, 16, Stage.State.OPEN, OWNER, 5);
    byte[] key = HEX.parseHex("15101507");
    assertThat(HEX.formatHex(stage.getEntryKey(key))).isEqualTo("13fc1507");
    assertThat(HEX.formatHex(stage.getMarkerKey(key))).isEqualTo("13fd1507");
    assertThat(HEX.formatHex(stage.getExistenceMarkerKey(key))).isEqualTo("13fd150700");
    assertThat(HEX.formatHex(stage.getHeartbeatKey())).isEqualTo("13ff13fc");
    assertThat(Stage.decodeEntry(HEX.parseHex("010203"))).containsExactly(2, 3);
    assertThat(Stage.decodeEntry(HEX.parseHex("00"))).isNull();
  }
}
