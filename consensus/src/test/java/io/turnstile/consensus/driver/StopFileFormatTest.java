package io.turnstile.consensus.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.EntryId;
import io.turnstile.consensus.core.Vote;
import io.turnstile.consensus.core.VoterMark;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.SystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new format version adds bytes, and never replaces these. */
final class StopFileFormatTest {
  private static final String VERSION_1 = "0000000103020101030701050202032b03a843";

  @Test
  void writesAndReadsVersion1AndIgnoresDamage(@TempDir Path directory) throws IOException {
    var mark =
        new VoterMark(
            new Vote(3, 2),
            new EntryId(1, new LogPosition(1)),
            new EntryId(3, new LogPosition(7)),
            Optional.of(new VoterMark.Stop(5, List.of(2, 3))));
    var file = new StopFile(new SystemDisk(), directory);
    Path path = directory.resolve("stop");

    file.write(mark);

    assertThat(HexFormat.of().formatHex(Files.readAllBytes(path))).isEqualTo(VERSION_1);
    assertThat(file.read()).contains(mark);
    Files.write(path, HexFormat.of().parseHex(VERSION_1.substring(2)));
    assertThat(file.read()).isEmpty();
  }
}
