package io.turnstile.server;

import static io.turnstile.membership.identity.Machine.UNKNOWN_COMMIT_MARK;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CommitMarkFileTest {
  private static final UUID DISK_ID = new UUID(1, 2);
  private static final Path OTHER_DEVICE = Path.of("/proc");

  @TempDir Path volume;
  @TempDir Path memoryFileSystem;

  @Test
  void outlastsTheProcessButNotACopy() throws IOException {
    CommitMarkFile mark = createMark("data");
    assertThat(mark.readMark(DISK_ID)).isEqualTo(UNKNOWN_COMMIT_MARK);
    mark.writeMark(DISK_ID, new LogPosition(7));
    assertThat(createMark("data").readMark(DISK_ID)).isEqualTo(new LogPosition(7));
    assertThat(createMark("data").readMark(new UUID(3, 4))).isEqualTo(UNKNOWN_COMMIT_MARK);

    Path file = listFiles(memoryFileSystem).getFirst();
    Files.move(Files.copy(file, volume.resolve("copy")), file, StandardCopyOption.REPLACE_EXISTING);
    assertThat(createMark("data").readMark(DISK_ID)).isEqualTo(UNKNOWN_COMMIT_MARK);
  }

  @Test
  void directoryAtAFormerPathGetsTheLatestMark() throws IOException {
    createMark("old").writeMark(DISK_ID, new LogPosition(7));
    createMark("new").writeMark(DISK_ID, new LogPosition(9));

    assertThat(createMark("old").readMark(DISK_ID)).isEqualTo(new LogPosition(9));
  }

  @Test
  void outlastsARollbackOfTheVolumeThatHasBothDirectories() throws IOException {
    CommitMarkFile mark = createMark("data");
    mark.writeMark(DISK_ID, new LogPosition(7));
    Map<Path, byte[]> snapshot = new HashMap<>();
    for (Path file : listFiles(volume)) {
      snapshot.put(file, Files.readAllBytes(file));
    }
    mark.writeMark(DISK_ID, new LogPosition(9));
    for (Map.Entry<Path, byte[]> entry : snapshot.entrySet()) {
      Files.write(entry.getKey(), entry.getValue());
    }
    assertThat(createMark("data").readMark(DISK_ID)).isEqualTo(new LogPosition(9));

    Files.delete(listFiles(memoryFileSystem).getFirst());
    assertThat(createMark("data").readMark(DISK_ID)).isEqualTo(UNKNOWN_COMMIT_MARK);
  }

  @Test
  void stateDirectoryOnAnotherDeviceSufficesWithoutTheMemoryFileSystem() throws IOException {
    new CommitMarkFile(volume, OTHER_DEVICE, memoryFileSystem)
        .writeMark(DISK_ID, new LogPosition(7));
    Files.delete(listFiles(memoryFileSystem).getFirst());

    assertThat(new CommitMarkFile(volume, OTHER_DEVICE, memoryFileSystem).readMark(DISK_ID))
        .isEqualTo(new LogPosition(7));
  }

  @Test
  void markWithAnotherFingerprintIsALowerBound() throws IOException {
    new CommitMarkFile(volume, OTHER_DEVICE, memoryFileSystem)
        .writeMark(DISK_ID, new LogPosition(7));
    Files.delete(listFiles(memoryFileSystem).getFirst());
    Path file = listFiles(volume).getFirst();
    Files.move(Files.copy(file, volume.resolve("copy")), file, StandardCopyOption.REPLACE_EXISTING);
    var mark = new CommitMarkFile(volume, OTHER_DEVICE, memoryFileSystem);

    assertThat(mark.readMark(DISK_ID)).isEqualTo(UNKNOWN_COMMIT_MARK);
    assertThat(mark.readLowerBound(DISK_ID)).isEqualTo(new LogPosition(7));

    mark.writeMark(DISK_ID, UNKNOWN_COMMIT_MARK);
    assertThat(mark.readLowerBound(DISK_ID)).isEqualTo(LogPosition.ZERO);
  }

  @Test
  void writesAgainAfterATruncation() throws IOException {
    CommitMarkFile mark = createMark("data");
    mark.writeMark(DISK_ID, new LogPosition(7));
    Files.write(listFiles(memoryFileSystem).getFirst(), new byte[0]);
    assertThat(createMark("data").readMark(DISK_ID)).isEqualTo(UNKNOWN_COMMIT_MARK);

    mark.writeMark(DISK_ID, new LogPosition(9));
    assertThat(createMark("data").readMark(DISK_ID)).isEqualTo(new LogPosition(9));
  }

  @Test
  void unknownMarkDeletesTheFilesOfAnEarlierProcess() throws IOException {
    new CommitMarkFile(volume, OTHER_DEVICE, memoryFileSystem)
        .writeMark(DISK_ID, new LogPosition(7));
    new CommitMarkFile(volume, OTHER_DEVICE, memoryFileSystem)
        .writeMark(DISK_ID, UNKNOWN_COMMIT_MARK);

    assertThat(listFiles(volume)).isEmpty();
    assertThat(listFiles(memoryFileSystem)).isEmpty();
  }

  @Test
  void ignoresADirectoryThatOtherUsersCanWrite() throws IOException {
    createMark("data").writeMark(DISK_ID, new LogPosition(7));
    Files.setPosixFilePermissions(
        listFiles(memoryFileSystem).getFirst().getParent(),
        PosixFilePermissions.fromString("rwxrwxrwx"));

    assertThat(createMark("data").readMark(DISK_ID)).isEqualTo(UNKNOWN_COMMIT_MARK);
  }

  private CommitMarkFile createMark(String dataDirectoryName) throws IOException {
    return new CommitMarkFile(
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
