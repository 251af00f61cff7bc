package io.turnstile.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.EntryId;
import io.turnstile.consensus.core.Vote;
import io.turnstile.consensus.core.VoterMark;
import io.turnstile.log.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class VoterMarkFileTest {
  private static final UUID DISK_ID = new UUID(1, 2);
  private static final Path OTHER_DEVICE = Path.of("/proc");

  @TempDir Path volume;
  @TempDir Path memoryFileSystem;

  @Test
  void outlastsTheProcessButNotACopy() throws IOException {
    VoterMarkFile store = createStore("data");
    assertThat(store.readExactMark()).isEmpty();
    store.writeMark(createMark(7));
    assertThat(createStore("data").readExactMark()).contains(createMark(7));
    assertThat(new VoterMarkFile(new UUID(3, 4), volume, volume, memoryFileSystem).readExactMark())
        .isEmpty();

    Path file = listFiles(memoryFileSystem).getFirst();
    Files.move(Files.copy(file, volume.resolve("copy")), file, StandardCopyOption.REPLACE_EXISTING);
    assertThat(createStore("data").readExactMark()).isEmpty();
  }

  @Test
  void directoryAtAFormerPathGetsTheLatestMark() throws IOException {
    createStore("old").writeMark(createMark(7));
    createStore("new").writeMark(createMark(9));

    assertThat(createStore("old").readExactMark()).contains(createMark(9));
  }

  @Test
  void outlastsARollbackOfTheVolumeThatHasBothDirectories() throws IOException {
    VoterMarkFile store = createStore("data");
    store.writeMark(createMark(7));
    Map<Path, byte[]> snapshot = new HashMap<>();
    for (Path file : listFiles(volume)) {
      snapshot.put(file, Files.readAllBytes(file));
    }
    store.writeMark(createMark(9));
    for (Map.Entry<Path, byte[]> entry : snapshot.entrySet()) {
      Files.write(entry.getKey(), entry.getValue());
    }
    assertThat(createStore("data").readExactMark()).contains(createMark(9));

    Files.delete(listFiles(memoryFileSystem).getFirst());
    assertThat(createStore("data").readExactMark()).isEmpty();
  }

  @Test
  void stateDirectoryOnAnotherDeviceSufficesWithoutTheMemoryFileSystem() throws IOException {
    new VoterMarkFile(DISK_ID, volume, OTHER_DEVICE, memoryFileSystem).writeMark(createMark(7));
    Files.delete(listFiles(memoryFileSystem).getFirst());

    assertThat(new VoterMarkFile(DISK_ID, volume, OTHER_DEVICE, memoryFileSystem).readExactMark())
        .contains(createMark(7));
  }

  @Test
  void markWithAnotherFingerprintIsALowerBound() throws IOException {
    new VoterMarkFile(DISK_ID, volume, OTHER_DEVICE, memoryFileSystem).writeMark(createMark(7));
    Files.delete(listFiles(memoryFileSystem).getFirst());
    Path file = listFiles(volume).getFirst();
    Files.move(Files.copy(file, volume.resolve("copy")), file, StandardCopyOption.REPLACE_EXISTING);
    var store = new VoterMarkFile(DISK_ID, volume, OTHER_DEVICE, memoryFileSystem);

    assertThat(store.readExactMark()).isEmpty();
    assertThat(store.readLowerBound()).contains(createMark(7));
  }

  @Test
  void writesAgainAfterATruncation() throws IOException {
    VoterMarkFile store = createStore("data");
    store.writeMark(createMark(7));
    Files.write(listFiles(memoryFileSystem).getFirst(), new byte[0]);
    assertThat(createStore("data").readExactMark()).isEmpty();

    store.writeMark(createMark(9));
    assertThat(createStore("data").readExactMark()).contains(createMark(9));
  }

  @Test
  void latestWriteCountsEvenIfItsPositionIsLower(@TempDir Path otherMemoryFileSystem) {
    new VoterMarkFile(DISK_ID, volume, OTHER_DEVICE, memoryFileSystem).writeMark(createMark(9));
    new VoterMarkFile(DISK_ID, volume, OTHER_DEVICE, otherMemoryFileSystem)
        .writeMark(createMark(7));

    assertThat(new VoterMarkFile(DISK_ID, volume, OTHER_DEVICE, memoryFileSystem).readExactMark())
        .contains(createMark(7));
  }

  @Test
  void ignoresAFileWithAnyAlteredByte() throws IOException {
    createStore("data").writeMark(createMark(7));
    Path file = listFiles(memoryFileSystem).getFirst();
    byte[] contents = Files.readAllBytes(file);
    for (int i = 0; i < contents.length; i++) {
      byte[] altered = contents.clone();
      altered[i] ^= 1;
      Files.write(file, altered);
      assertThat(createStore("data").readLowerBound()).as("offset=" + i).isEmpty();
    }
  }

  @Test
  void readsFormatVersion1() throws IOException {
    createStore("data").writeMark(createMark(1));
    Files.write(
        listFiles(memoryFileSystem).getFirst(),
        HexFormat.of().parseHex("00000001c456d9b70000000d00010302010103070105020203"));

    assertThat(createStore("data").readLowerBound()).contains(createMark(7));
  }

  @Test
  void ignoresADirectoryThatOtherUsersCanWrite() throws IOException {
    createStore("data").writeMark(createMark(7));
    Files.setPosixFilePermissions(
        listFiles(memoryFileSystem).getFirst().getParent(),
        PosixFilePermissions.fromString("rwxrwxrwx"));

    assertThat(createStore("data").readExactMark()).isEmpty();
  }

  private static VoterMark createMark(long syncedPosition) {
    return new VoterMark(
        new Vote(3, 2),
        new EntryId(1, new LogPosition(1)),
        new EntryId(3, new LogPosition(syncedPosition)),
        Optional.of(new VoterMark.Stop(5, List.of(2, 3))));
  }

  private VoterMarkFile createStore(String dataDirectoryName) throws IOException {
    return new VoterMarkFile(
        DISK_ID,
        volume.resolve("state"),
        Files.createDirectories(volume.resolve(dataDirectoryName)),
        memoryFileSystem);
  }

  private static List<Path> listFiles(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }
}
