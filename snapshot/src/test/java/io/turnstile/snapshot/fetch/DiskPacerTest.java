package io.turnstile.snapshot.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.Cursor;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import io.turnstile.runtime.Environment;
import io.turnstile.snapshot.CopyLimits;
import io.turnstile.snapshot.CopyProgress;
import io.turnstile.snapshot.SnapshotChunks;
import io.turnstile.snapshot.SnapshotManifest;
import io.turnstile.snapshot.TransferContext;
import io.turnstile.storage.CheckpointFile;
import io.turnstile.testing.NetworkLinks;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedNetwork;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import io.turnstile.transport.Address;
import io.turnstile.transport.BulkData;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DiskPacerTest {
  private static final int CHUNK_BYTES = 100;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private record ZeroChunk(SnapshotChunks chunks, int chunkIndex) implements BulkData {
    @Override
    public ByteBuffer getBytes() {
      return ByteBuffer.allocate(CHUNK_BYTES);
    }

    @Override
    public int getChecksum() {
      return chunks.maskChecksum(chunkIndex, SnapshotChunks.computeChecksum(getBytes()));
    }

    @Override
    public void close() {}
  }

  /** Counts only syncs as blocked time, as on a disk whose cache accepts writes at once. */
  private final class SyncClock implements Clock {
    private long blockedNanos;

    @Override
    public long getMonotonicNanos() {
      return process.getMonotonicNanos();
    }

    @Override
    public long getThreadBlockedNanos() {
      return blockedNanos;
    }

    @Override
    public long getEpochMicros() {
      return process.getEpochMicros();
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final SimulatedDisk disk = new SimulatedDisk(simulation);
  private final SimulatedProcess process = new SimulatedProcess(simulation, "joiner", disk);
  private final SyncClock clock = new SyncClock();
  private final TransferContext context =
      TransferContext.create(
          mapResult(Environment.class, process, "getClock", _ -> clock),
          new SimulatedNetwork(simulation, new NetworkLinks(simulation), "joiner", process),
          process.createEventLoop("join"),
          new CopyLimits(OptionalLong.empty(), 1 << 20, CHUNK_BYTES),
          new CopyProgress(clock));
  private final DiskPacer pacer = new DiskPacer(context);
  private int downloadCount;

  @ParameterizedTest
  @CsvSource({"20, 100, true", "20, 1, false", "1, 100, false"})
  void slowSyncDelaysTheNextWriteOnASharedDisk(
      long joinerCount, long syncMillis, boolean isDelayExpected) {
    process.setWorkerDelay(() -> Duration.ofMillis(1));
    pacer.setJoinerCount(joinerCount);
    Download download = createDownload(Duration.ofMillis(syncMillis));

    writeChunk(download, 0);
    simulation.runUntil(() -> download.getContents().syncedFiles.get(0), TIMEOUT);
    writeChunk(download, 1);
    simulation.runFor(Duration.ofMillis(200));

    assertThat(download.isStored(1)).isEqualTo(!isDelayExpected);
    simulation.runUntil(() -> download.getCompletion().isDone(), TIMEOUT);
    assertThat(download.getCompletion()).isCompleted();
  }

  @Test
  void fileIsNotRecordedAsDurableWhileItsSyncWaitsForThePacer() {
    pacer.setJoinerCount(20);
    Download download = createDownload(Duration.ofMillis(100));
    writeChunk(download, 0);
    simulation.runUntil(() -> download.getContents().syncedFiles.get(0), TIMEOUT);
    writeChunk(download, 1);
    simulation.runUntil(() -> download.isStored(1), TIMEOUT);

    process.setPaused(true);

    assertThat(download.getCompletion()).isNotDone();
    assertThat(findSyncedFiles(download)).containsExactly(0);
  }

  @Test
  void failedSyncFailsOnlyItsDownloadAndRecordsNothing() {
    pacer.setJoinerCount(20);
    Download failing = createDownload(Duration.ofMillis(100));
    Download other = createDownload(Duration.ofMillis(100));
    Path failingFile = failing.getSnapshot().getPath(0);
    disk.injectErrors(
        (operation, path) -> operation == SimulatedDisk.Operation.SYNC && path.equals(failingFile));

    writeChunk(failing, 0);
    simulation.runUntil(() -> failing.getCompletion().isDone(), TIMEOUT);
    writeChunk(other, 0);
    writeChunk(other, 1);
    simulation.runUntil(() -> other.getCompletion().isDone(), TIMEOUT);

    assertThat(failing.getCompletion().exceptionNow()).isInstanceOf(UncheckedIOException.class);
    assertThat(findSyncedFiles(failing)).isEmpty();
    assertThat(other.getCompletion()).isCompleted();
    assertThat(findSyncedFiles(other)).containsExactly(0, 1);
  }

  /** Returns the indexes of the files that a restarted process would not sync again. */
  private int[] findSyncedFiles(Download download) {
    return PartialSnapshot.load(disk, download.getSnapshot().getDirectory())
        .orElseThrow()
        .findContents(/* shouldReadAll= */ false)
        .syncedFiles
        .stream()
        .toArray();
  }

  private static void writeChunk(Download download, int chunkIndex) {
    var chunk = new ZeroChunk(download.getSnapshot().getChunks(), chunkIndex);
    download.writeChunk(chunkIndex, chunk, /* shouldCache= */ false, _ -> {});
  }

  /** The snapshot has two files of one chunk each. */
  private Download createDownload(Duration syncDuration) {
    UnaryOperator<Object> countSync =
        result -> {
          clock.blockedNanos += syncDuration.toNanos();
          return result;
        };
    Disk slowDisk =
        mapResult(
            Disk.class,
            disk,
            "openForWriting",
            file -> mapResult(DiskFile.class, (DiskFile) file, "sync", countSync));
    var manifest =
        new SnapshotManifest(
            new UUID(1, 2),
            0,
            1,
            new Address("source", 1),
            Cursor.createInitial(new UUID(3, 4)),
            0,
            0,
            CHUNK_BYTES,
            List.of(
                new CheckpointFile("a", CHUNK_BYTES, Optional.empty()),
                new CheckpointFile("b", CHUNK_BYTES, Optional.empty())));
    var snapshot =
        PartialSnapshot.create(slowDisk, Path.of("/data/incoming/" + downloadCount++), manifest);
    return new Download(context, pacer, snapshot, snapshot.findContents(false));
  }

  /** Returns a proxy of {@code target} that passes each result of one method to {@code mapper}. */
  private static <T> T mapResult(
      Class<T> type, T target, String methodName, UnaryOperator<Object> mapper) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              try {
                Object result = method.invoke(target, arguments);
                return method.getName().equals(methodName) ? mapper.apply(result) : result;
              } catch (InvocationTargetException e) {
                throw Objects.requireNonNull(e.getCause());
              }
            }));
  }
}
