package io.turnstile.workload.probe;

import io.turnstile.workload.EpochClock;
import io.turnstile.workload.Tasks;
import io.turnstile.workload.WorkloadException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.IntStream;

/** Measures a disk as a joiner uses it: four files at once, in chunks, synced every 8 MiB. */
public final class DiskProbe {
  /** The function with which a joiner writes a chunk, without syncing it. */
  public interface ChunkWriter {
    void writeChunk(Path file, ByteBuffer bytes, long offset);
  }

  private static final int FILE_COUNT = 4;
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int SYNC_BYTES = 8 << 20;
  private static final long MAX_FILE_BYTES = (1L << 30) / FILE_COUNT;

  private record FileResult(long byteCount, long endMicros) {}

  private final Path directory;
  private final ChunkWriter writer;

  /** Temporary files go to {@code directory}, which must be on the data disk. */
  public DiskProbe(Path directory, ChunkWriter writer) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.writer = writer;
  }

  Path createTemporaryFile() throws IOException {
    return Files.createTempFile(directory, "probe-", ".tmp");
  }

  /** Returns the synced bytes per second of {@code durationMicros}, or of the first GiB. */
  long measureRate(ByteBuffer payload, long durationMicros) {
    long startMicros = EpochClock.getMicros();
    var results =
        Tasks.mapInParallel(
            IntStream.range(0, FILE_COUNT).boxed().toList(),
            _ -> writeFile(payload, startMicros + durationMicros));
    long endMicros = results.stream().mapToLong(FileResult::endMicros).max().orElseThrow();
    return (long)
        (results.stream().mapToLong(FileResult::byteCount).sum() * 1e6 / (endMicros - startMicros));
  }

  private FileResult writeFile(ByteBuffer payload, long deadlineMicros) {
    try {
      Path path = createTemporaryFile();
      try (var file = FileChannel.open(path, StandardOpenOption.WRITE)) {
        long offset = 0;
        do {
          writer.writeChunk(
              path, payload.slice((int) (offset % payload.capacity()), CHUNK_BYTES), offset);
          offset += CHUNK_BYTES;
          if (offset % SYNC_BYTES == 0) {
            file.force(false);
          }
        } while (EpochClock.getMicros() < deadlineMicros && offset < MAX_FILE_BYTES);
        file.force(false);
        var result = new FileResult(offset, EpochClock.getMicros());
        // Deleting the file earlier would disturb the other writers on the same disk.
        EpochClock.sleepUntil(deadlineMicros + Probe.PAUSE_MICROS);
        return result;
      } finally {
        Files.delete(path);
      }
    } catch (IOException exception) {
      throw new WorkloadException("cannot write to directory=" + directory, exception);
    }
  }
}
