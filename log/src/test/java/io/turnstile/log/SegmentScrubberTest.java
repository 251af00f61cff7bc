package io.turnstile.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.runtime.MalformedDataException;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedDisk.Operation;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SegmentScrubberTest {
  private static final Path DIRECTORY = Path.of("/archive/log-000001");
  private static final int VALUE_BYTES = 20 << 10;
  private static final int SEGMENT_COUNT = 4;
  private static final int BATCHES_PER_SEGMENT = 160;
  private static final int STEPS_PER_CYCLE = 13;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedDisk disk = new SimulatedDisk(simulation);
  private final Random random = new Random(1);
  private final LogInspector inspector = new LogInspector(disk, DIRECTORY);
  private final SegmentedChangeLog log =
      SegmentedChangeLog.open(
          new SimulatedProcess(simulation, "archiver", disk),
          DIRECTORY,
          new ChangeLogConfiguration(
              1 << 30, Duration.ofDays(1), BATCHES_PER_SEGMENT * VALUE_BYTES, 1 << 20, 0));
  private final SegmentScrubber scrubber = log.enableVerification();

  @BeforeEach
  void writeSegments() {
    log.reset(Cursor.createInitial(new UUID(1, 2)));
    for (int index = 0; index < SEGMENT_COUNT * (BATCHES_PER_SEGMENT - 2); index++) {
      appendBatch();
    }
    assertThat(inspector.listSegmentStarts()).hasSize(SEGMENT_COUNT);
    scrubber.checkMarkedSegments();
  }

  @Test
  void readsBoundedBytesInEachStepDespiteItsOwnWrites() {
    for (int index = 0; index < 2 * STEPS_PER_CYCLE; index++) {
      appendBatch();
      assertThat(measureStepBytes()).isLessThan(2 * SegmentScrubber.CYCLE_BYTES_PER_STEP);
    }
  }

  @Test
  void acceptsRewrittenSegmentsWithEqualContents() {
    for (int index = 0; index < SEGMENT_COUNT; index++) {
      disk.writeAt(getPath(index), ByteBuffer.wrap(disk.readAllBytes(getPath(index))), 0);
    }
    assertThat(measureStepBytes())
        .isBetween(
            SegmentScrubber.MODIFIED_BYTES_PER_STEP,
            SegmentScrubber.MODIFIED_BYTES_PER_STEP + 2 * SegmentScrubber.CYCLE_BYTES_PER_STEP);
    runCycle();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, SEGMENT_COUNT - 1})
  void findsAnOverwriteInOneStepAlthoughAnAppendFollowsIt(int index) {
    disk.writeAt(getPath(index), ByteBuffer.allocate(16), 140L * VALUE_BYTES);
    appendBatch();
    assertThatThrownBy(scrubber::runStep)
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining(getPath(index) + " is damaged");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, SEGMENT_COUNT - 1})
  void findsDamageWithoutAModificationTimeInOneCycleAndAtTheNextStart(int index) {
    disk.corruptByte(getPath(index), 140L * VALUE_BYTES, 1);
    assertThatThrownBy(this::runCycle).hasMessageContaining(getPath(index) + " is damaged");
    disk.losePower();
    assertThatThrownBy(inspector.createScrubber()::checkMarkedSegments)
        .hasMessageContaining(getPath(index) + " is damaged");
    disk.corruptByte(getPath(index), 140L * VALUE_BYTES, 1);
    inspector.createScrubber().checkMarkedSegments();
    assertThat(disk.listDirectory(DIRECTORY, "damaged-.*")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void findsALostSegmentInOneStep(int index) {
    Path path = getPath(index);
    disk.deleteRecursively(path);
    assertThatThrownBy(scrubber::runStep).hasMessageContaining(path + " was deleted");
  }

  @Test
  void acceptsPruningDuringAReadButNotTheLossOfTheNextSegment() {
    for (int index = 0; index < STEPS_PER_CYCLE - 3; index++) {
      scrubber.runStep();
    }
    assertThat(pruneBeforeSegment(2)).isEqualTo(2);
    runCycle();
    Path path = getPath(0);
    disk.deleteRecursively(path);
    assertThatThrownBy(scrubber::runStep).hasMessageContaining(path + " was deleted");
  }

  @Test
  void prunesAlthoughTheFirstMarkerCannotBeCreated() {
    var attemptCount = new AtomicInteger();
    disk.injectErrors(
        (operation, path) ->
            operation == Operation.CHANGE_DIRECTORY
                && path.toString().contains("pruned-before-")
                && attemptCount.incrementAndGet() == 1);
    assertThat(pruneBeforeSegment(1)).isEqualTo(1);
    assertThat(disk.getErrorCount()).isEqualTo(1);
    runCycle();
  }

  @Test
  void readErrorFailsEachStartUntilTheSegmentIsReadable() {
    Path oldest = getPath(0);
    disk.injectErrors((operation, path) -> operation == Operation.READ && path.equals(oldest));
    assertThatThrownBy(this::runCycle).isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(inspector.createScrubber()::checkMarkedSegments)
        .isInstanceOf(UncheckedIOException.class);
    disk.clearErrors();
    inspector.createScrubber().checkMarkedSegments();
  }

  private int pruneBeforeSegment(int index) {
    return inspector.deleteSegmentsBefore(inspector.listSegmentStarts().get(index).plus(1));
  }

  private long measureStepBytes() {
    long startBytes = disk.getReadBytes();
    scrubber.runStep();
    return disk.getReadBytes() - startBytes;
  }

  private void runCycle() {
    for (int index = 0; index < STEPS_PER_CYCLE; index++) {
      scrubber.runStep();
    }
  }

  private Path getPath(int index) {
    return SegmentFile.listFiles(disk, DIRECTORY).get(index);
  }

  private void appendBatch() {
    byte[] value = new byte[VALUE_BYTES];
    random.nextBytes(value);
    var commit =
        new LogRecord.Commit(
            new LogKey(1, 1, LogPosition.ZERO),
            List.of(new Mutation(Mutation.Kind.PUT, new byte[] {1}, value)));
    assertThat(log.append(Batch.create(1, log.getCommitPoint().cursor(), List.of(commit))))
        .isEqualTo(ChangeLog.AppendResult.APPENDED);
    log.syncAndVerify();
  }
}
