package io.turnstile.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import io.turnstile.runtime.SystemDisk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SegmentVerifierTest {
  @TempDir Path directory;

  private final Disk disk = new SystemDisk();
  private final List<Segment> segments = new ArrayList<>();

  @BeforeEach
  void writeSegments() {
    Cursor start = Cursor.createInitial(new UUID(1, 2));
    for (int index = 0; index < 3; index++) {
      Batch batch = createBatch(start);
      segments.add(new Segment(start, batch.getEndCursor(), SegmentFile.getEntryBytes(batch), 0));
      try (DiskFile file = disk.openForWriting(getPath(index))) {
        SegmentFile.writeEntries(file, 0, List.of(batch));
      }
      start = batch.getEndCursor();
    }
  }

  @Test
  void acceptsPruningButNotTheDeletionOfTheLastSegment() {
    SegmentVerifier verifier = createVerifier();
    assertThat(new LogInspector(disk, directory).deleteSegmentsBefore(LogPosition.MAX))
        .isEqualTo(2);
    verifier.verifyRecentSegments(segments);
    disk.deleteRecursively(getPath(2));
    assertThatThrownBy(() -> verifier.verifyRecentSegments(segments))
        .hasMessageContaining(getPath(2) + " was deleted");
  }

  @Test
  void detectsTheDeletionOfASegmentAfterItsRollover() {
    disk.deleteRecursively(getPath(1));
    assertThatThrownBy(() -> createVerifier().verifyRecentSegments(segments))
        .hasMessageContaining(getPath(1) + " was deleted");
  }

  @Test
  void detectsATruncationBetweenTheCheckAndTheWrite() {
    SegmentVerifier verifier = createVerifier();
    Segment last = segments.getLast();
    try (DiskFile file = disk.openForWriting(getPath(2))) {
      Runnable write =
          () -> {
            file.truncate(1);
            SegmentFile.writeEntries(file, last.sizeBytes(), List.of(createBatch(last.end())));
          };
      assertThatThrownBy(() -> verifier.runCheckedWrite(file, last, write))
          .hasMessageContaining("truncated during a write");
    }
    assertThatThrownBy(() -> verifier.verifyRecentSegments(segments))
        .hasMessageContaining("truncated during a write");
  }

  private SegmentVerifier createVerifier() {
    return new SegmentVerifier(disk, directory, LogPosition.ZERO);
  }

  private Path getPath(int index) {
    return SegmentFile.getPath(directory, segments.get(index).start());
  }

  private static Batch createBatch(Cursor previous) {
    var commit = new LogRecord.Commit(new LogKey(1, 1, LogPosition.ZERO), List.of());
    return Batch.create(1, previous, List.of(commit));
  }
}
