package io.turnstile.log;

import static io.turnstile.log.TestBatches.INITIAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.ChangeLog.ReadResult;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SegmentReaderTest {
  private static final Path DIRECTORY = Path.of("/log");
  private static final Path SEGMENT_PATH = SegmentFile.getPath(DIRECTORY, INITIAL);

  private record ByteRange(long startOffset, long lengthBytes) {
    boolean overlapsRange(ByteRange other) {
      return startOffset < other.startOffset + other.lengthBytes
          && other.startOffset < startOffset + lengthBytes;
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final SimulatedDisk disk = new SimulatedDisk(simulation);
  private final List<Batch> chain = TestBatches.createChain(simulation.getRandom(), 1_000, 300);
  private final Segment segment =
      new Segment(
          INITIAL,
          chain.getLast().getEndCursor(),
          chain.stream().mapToLong(SegmentFile::getEntryBytes).sum(),
          0);
  private int errorCount;

  SegmentReaderTest() {
    disk.createDirectories(DIRECTORY);
    try (DiskFile file = disk.openForWriting(SEGMENT_PATH)) {
      SegmentFile.writeEntries(file, 0, chain);
    }
    new SegmentIndexer(disk, DIRECTORY).runStep(List.of(segment));
  }

  @Test
  void readsEveryEntryOutsideAnUnreadableBlock() {
    assertOnlyOverlappingEntriesAreDamaged(List.of(new ByteRange(8_192, 4_096)));
  }

  @Test
  void readsEveryEntryOutsideALargeUnreadableRange() {
    assertOnlyOverlappingEntriesAreDamaged(List.of(new ByteRange(0, 601 * 512)));
  }

  @Test
  void readsEveryEntryBetweenUnreadableBlocks() {
    assertOnlyOverlappingEntriesAreDamaged(
        List.of(
            new ByteRange(8_192, 4_096), new ByteRange(16_384, 4_096), new ByteRange(40_960, 512)));
  }

  @Test
  void readsAShortRangeBetweenLongUnreadableRanges() {
    assertOnlyOverlappingEntriesAreDamaged(
        List.of(new ByteRange(0, 81_920), new ByteRange(90_112, 81_920)));
  }

  @Test
  void reportsTheDamageAtTheCursorOfTheRead() {
    long offset = chain.stream().limit(500).mapToLong(SegmentFile::getEntryBytes).sum();
    SegmentReader reader =
        createReader(List.of(new ByteRange(8_192, 512), new ByteRange(offset, 512)));
    Cursor cursor = chain.get(500).getPreviousCursor();

    assertThat(reader.read(segment, cursor, LogPosition.MAX, 1))
        .isInstanceOf(ReadResult.Damaged.class);

    assertThat(reader.getDamage()).isEqualTo(new SegmentReader.Location(cursor, offset));
  }

  @Test
  void findsTheEndOfADamagedRange() {
    for (int damagedCount : List.of(1, 2, 3, 50, 700)) {
      long endOffset =
          chain.stream().limit(damagedCount).mapToLong(SegmentFile::getEntryBytes).sum();
      SegmentReader reader = createReader(List.of(new ByteRange(0, endOffset)));

      var _ = reader.read(segment, INITIAL, LogPosition.MAX, 1);

      assertThat(reader.findDamageEnd(INITIAL.position()))
          .contains(chain.get(damagedCount).getPreviousCursor());
    }
  }

  @Test
  void searchesAnUnreadableSegmentWithFewReads() {
    SegmentReader reader = createReader(List.of(new ByteRange(0, segment.sizeBytes())));

    assertThat(reader.read(segment, INITIAL, LogPosition.MAX, 1))
        .isInstanceOf(ReadResult.Damaged.class);
    assertThat(errorCount).isLessThan(20);
  }

  /** Reads each entry with a new reader, as after a restart, and with a reused one. */
  private void assertOnlyOverlappingEntriesAreDamaged(List<ByteRange> unreadableRanges) {
    SegmentReader reusedReader = createReader(unreadableRanges);
    long offset = 0;
    for (Batch batch : chain) {
      var entryRange = new ByteRange(offset, SegmentFile.getEntryBytes(batch));
      offset += entryRange.lengthBytes;
      for (SegmentReader reader : List.of(createReader(unreadableRanges), reusedReader)) {
        ReadResult result = reader.read(segment, batch.getPreviousCursor(), LogPosition.MAX, 1);
        if (unreadableRanges.stream().anyMatch(entryRange::overlapsRange)) {
          assertThat(result).as("%s", entryRange).isInstanceOf(ReadResult.Damaged.class);
        } else {
          assertThat(result).as("%s", entryRange).isInstanceOf(ReadResult.Batches.class);
          assertThat(((ReadResult.Batches) result).batches())
              .extracting(Batch::getEndCursor)
              .containsExactly(batch.getEndCursor());
        }
      }
    }
    assertThat(reusedReader.getDamage()).isNotNull();
  }

  private SegmentReader createReader(List<ByteRange> unreadableRanges) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          Object result = method.invoke(disk, arguments);
          return result instanceof DiskFile file && arguments[0].equals(SEGMENT_PATH)
              ? injectErrors(file, unreadableRanges)
              : result;
        };
    return new SegmentReader(createProxy(Disk.class, handler), DIRECTORY);
  }

  private DiskFile injectErrors(DiskFile file, List<ByteRange> unreadableRanges) {
    return createProxy(
        DiskFile.class,
        (_, method, arguments) -> {
          if (method.getName().equals("readFully")) {
            var range = new ByteRange((long) arguments[1], ((ByteBuffer) arguments[0]).remaining());
            if (unreadableRanges.stream().anyMatch(range::overlapsRange)) {
              errorCount++;
              throw new UncheckedIOException(new IOException("Input/output error"));
            }
          }
          return method.invoke(file, arguments);
        });
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
