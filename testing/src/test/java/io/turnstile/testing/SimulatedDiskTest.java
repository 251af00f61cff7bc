package io.turnstile.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.runtime.DiskFile;
import io.turnstile.testing.SimulatedDisk.Operation;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class SimulatedDiskTest {
  private static final Path FILE = Path.of("/a/file");
  private static final Path OTHER_FILE = Path.of("/b/file");

  @Test
  void chargesAHoleOnlyWhenItIsWritten() {
    var disk = new SimulatedDisk(new Simulation(1));
    Path root = Path.of("/");
    Path file = root.resolve("sparse");
    disk.setCapacityBytes(30);

    disk.writeAt(file, ByteBuffer.allocate(10), 100);
    assertThat(disk.getFreeBytes(root)).isEqualTo(20);
    disk.writeAt(file, ByteBuffer.allocate(30), 80);

    assertThat(disk.getFreeBytes(root)).isZero();
    assertThatThrownBy(() -> disk.writeAt(file, ByteBuffer.allocate(1), 0))
        .hasMessageContaining("No space");
  }

  @Test
  void keepsDropsOrTearsAnUnsyncedOverwrite() {
    assertThat(collectStatesAfterPowerLoss((_, disk) -> writeText(disk, FILE, "NEW")))
        .contains("old absent", "NEW absent", "NEd absent", "oEW absent");
  }

  @Test
  void servesTheWritesOfAFailedSyncUntilPowerLoss() {
    Set<String> states =
        collectStatesAfterPowerLoss(
            (_, disk) -> {
              failSyncOfAppend(disk);
              disk.openForWriting(FILE).sync();
              assertThat(readText(disk, FILE)).isEqualTo("oldNEW");
            });
    assertThat(states).contains("old\0\0\0 absent");
  }

  @Test
  void persistsBytesThatAreWrittenAgainAfterAFailedSync() {
    Set<String> states =
        collectStatesAfterPowerLoss(
            (_, disk) -> {
              failSyncOfAppend(disk);
              writeText(disk, FILE, readText(disk, FILE));
              disk.openForWriting(FILE).sync();
            });
    assertThat(states).containsExactly("oldNEW absent");
  }

  @Test
  void persistsANameOnlyWithItsOwnDirectory() {
    assertThat(collectStatesAfterPowerLoss((_, disk) -> linkAndSync(disk, "/a")))
        .containsExactlyInAnyOrder("old absent", "old old");
    assertThat(collectStatesAfterPowerLoss((_, disk) -> linkAndSync(disk, "/b")))
        .containsExactly("old old");
  }

  @Test
  void renamesAtomically() {
    assertThat(collectStatesAfterPowerLoss((_, disk) -> disk.rename(FILE, OTHER_FILE)))
        .containsExactlyInAnyOrder("old absent", "absent old");
  }

  @Test
  void ignoresTheRestOfAStepWhoseProcessCrashed() {
    Set<String> states =
        collectStatesAfterPowerLoss(
            (simulation, disk) -> {
              var process = new SimulatedProcess(simulation, "node", disk);
              process.crashAfterDiskChanges(simulation.getRandom().nextInt(6), () -> {});
              process.runStep(
                  () -> {
                    disk.writeAtomically(FILE, "NEW".getBytes(UTF_8));
                    linkAndSync(disk, "/b");
                  });
              assertThat(process.isAlive()).isFalse();
            });
    assertThat(states).containsExactlyInAnyOrder("old absent", "NEW absent");
  }

  private static Set<String> collectStatesAfterPowerLoss(
      BiConsumer<Simulation, SimulatedDisk> action) {
    return LongStream.range(0, 1000)
        .mapToObj(
            seed -> {
              var simulation = new Simulation(seed);
              var disk = new SimulatedDisk(simulation);
              disk.createDirectories(FILE.getParent());
              disk.createDirectories(OTHER_FILE.getParent());
              disk.writeAtomically(FILE, "old".getBytes(UTF_8));
              action.accept(simulation, disk);
              disk.losePower();
              return readText(disk, FILE) + " " + readText(disk, OTHER_FILE);
            })
        .collect(Collectors.toSet());
  }

  private static void failSyncOfAppend(SimulatedDisk disk) {
    try (DiskFile file = disk.openForWriting(FILE)) {
      file.writeFully(ByteBuffer.wrap("NEW".getBytes(UTF_8)), 3);
      disk.injectErrors((operation, _) -> operation == Operation.SYNC);
      assertThatThrownBy(file::sync).hasMessageContaining("Input/output error");
      disk.clearErrors();
    }
  }

  private static void linkAndSync(SimulatedDisk disk, String syncedDirectory) {
    disk.createHardLink(OTHER_FILE, FILE);
    disk.syncDirectory(Path.of(syncedDirectory));
  }

  private static void writeText(SimulatedDisk disk, Path path, String text) {
    disk.writeAt(path, ByteBuffer.wrap(text.getBytes(UTF_8)), 0);
  }

  private static String readText(SimulatedDisk disk, Path path) {
    return disk.exists(path) ? new String(disk.readAllBytes(path), UTF_8) : "absent";
  }
}
