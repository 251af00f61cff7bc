package io.turnstile.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.ImmutableSegmentChecker;
import io.turnstile.log.LogInspector;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.SystemEnvironment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BucketPartTest {
  private static final Path DIRECTORY = Path.of("/bucket/archive");
  private static final Path PART_DIRECTORY = DIRECTORY.resolve("log-000001");
  private static final Cursor START = Cursor.createInitial(new UUID(1, 2));

  @AutoClose private final SystemEnvironment environment = new SystemEnvironment();
  private MemoryObjectStore store = new MemoryObjectStore();

  @Test
  void reportsOnlyUploadedBatches() {
    ArchivePart part = createPart();
    appendBatch(part);
    assertThat(part.syncIfDue().cursor()).isEqualTo(readEnd());
    assertThat(part.sync().cursor()).isEqualTo(readEnd()).isNotEqualTo(START);
  }

  @Test
  void onlyOneOfTwoWritersContinuesTheLog() {
    ArchivePart first = createPart();
    appendBatch(first);
    first.sync();
    ArchivePart second = openPart();
    appendBatch(first);
    appendBatch(second);
    appendBatch(second);
    Cursor end = first.sync().cursor();
    assertThatThrownBy(second::sync).hasMessageContaining("another process has written");
    assertThat(readEnd()).isEqualTo(end);
  }

  @Test
  void continuesAfterAnInterruptionBetweenASegmentAndTheManifest() {
    ArchivePart part = createPart();
    String key = "archive/log-000001/manifest";
    for (int index = 0; index < 2; index++) {
      byte[] manifest = store.objects.get(key);
      appendBatch(part);
      Cursor end = part.sync().cursor();
      store.objects.put(key, manifest);
      part = openPart();
      assertThat(part.getCommitPoint().cursor()).isEqualTo(end).isEqualTo(readEnd());
    }
  }

  @Test
  void continuesAfterADelayedWriteOfTheEmptyManifest() {
    ArchivePart part = openPart();
    String key = "archive/log-000001/manifest";
    byte[] emptyManifest = store.objects.get(key);
    part.reset(START);
    appendSegments(part, 3);
    store.objects.put(key, emptyManifest);

    part = openPart();
    appendSegments(part, 1);

    assertThat(part.getBounds()).contains(new ChangeLog.Bounds(START, readEnd()));
    checkSegments();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 64, 70, 195})
  void findsEachLostSegmentAfterAPrune(int prunedCount) {
    appendSegments(createPart(), 200);
    checkSegments();
    var _ =
        new LogInspector(new ObjectDisk(store), PART_DIRECTORY)
            .deleteSegmentsBefore(new LogPosition(prunedCount + 1));
    Map<String, byte[]> objects = Map.copyOf(store.objects);
    List<String> keys =
        store.objects.keySet().stream().filter(key -> key.endsWith(".log")).toList();
    assertThat(keys).hasSize(200 - prunedCount);

    for (String key : keys) {
      store.objects.remove(key);
      assertThatThrownBy(this::checkSegments, "%s", key).isInstanceOf(MalformedDataException.class);
      store.objects.putAll(objects);
    }
    checkSegments();
  }

  @Test
  void acceptsItsOwnSegmentAfterALostResponse() {
    store =
        new MemoryObjectStore() {
          @Override
          public boolean putObjectIfAbsent(String key, byte[] contents) {
            var _ = super.putObjectIfAbsent(key, contents);
            return false;
          }
        };
    ArchivePart part = createPart();
    appendBatch(part);
    assertThat(part.sync().cursor()).isEqualTo(readEnd()).isNotEqualTo(START);
  }

  @Test
  void refusesToContinueWithoutTheLastSegment() {
    ArchivePart part = createPart();
    for (int index = 0; index < 2; index++) {
      appendBatch(part);
      part.sync();
    }
    store.objects.remove("archive/log-000001/00000000000000000001.log");
    assertThatThrownBy(this::openPart).isInstanceOf(MalformedDataException.class);
  }

  @Test
  void refusesAServerThatIgnoresConditions() {
    var disk =
        new ObjectDisk(
            new MemoryObjectStore() {
              @Override
              public boolean putObjectIfAbsent(String key, byte[] contents) {
                putObject(key, contents);
                return true;
              }
            });
    assertThatThrownBy(() -> disk.takeLock(DIRECTORY.resolve("lock"), UUID.randomUUID()))
        .hasMessageContaining("ignores If-None-Match");
  }

  private void checkSegments() {
    new ImmutableSegmentChecker(new ObjectDisk(store), PART_DIRECTORY).checkSegments();
  }

  private static void appendSegments(ArchivePart part, int segmentCount) {
    for (int index = 0; index < segmentCount; index++) {
      appendBatch(part);
      part.sync();
    }
  }

  private ArchivePart createPart() {
    ArchivePart part = openPart();
    part.reset(START);
    return part;
  }

  private ArchivePart openPart() {
    return ArchivePart.openLastPart(environment, new LogArchive(new ObjectDisk(store), DIRECTORY));
  }

  private static void appendBatch(ArchivePart part) {
    var commit = new LogRecord.Commit(new LogKey(1, 0, LogPosition.ZERO), List.of());
    part.appendBatch(Batch.create(1, part.getCommitPoint().cursor(), List.of(commit)));
  }

  private Cursor readEnd() {
    List<Cursor> ends = new ArrayList<>(List.of(START));
    new LogArchive(new ObjectDisk(store), DIRECTORY)
        .visitBatches(LogPosition.ZERO, LogPosition.MAX, batch -> ends.add(batch.getEndCursor()));
    return ends.getLast();
  }
}
