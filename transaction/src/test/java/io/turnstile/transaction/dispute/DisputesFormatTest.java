package io.turnstile.transaction.dispute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.runtime.MalformedDataException;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DisputesFormatTest {
  private static final HexFormat HEX = HexFormat.of();
  private static final String VERSION_1 = "01" + "0102151003151000" + "0102151103151100" + "020307";

  @Test
  void keepsVersion1() {
    var disputes =
        new Disputes(
            KeyRangeSet.ofKeys(List.of(HEX.parseHex("1510"))),
            KeyRangeSet.ofKeys(List.of(HEX.parseHex("1511"))),
            List.of(3, 7));
    assertThat(HEX.formatHex(disputes.toMutation().key())).isEqualTo("150f");
    assertThat(HEX.formatHex(disputes.toMutation().value())).isEqualTo(VERSION_1);
    assertThat(Disputes.decode(HEX.parseHex(VERSION_1)).hasSameContents(disputes)).isTrue();
  }

  @Test
  void refusesAnotherVersion() {
    assertThatThrownBy(() -> Disputes.decode(HEX.parseHex("02000000")))
        .isInstanceOf(MalformedDataException.class);
  }
}
