package io.turnstile.snapshot.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.Cursor;
import io.turnstile.snapshot.CopyLimits;
import io.turnstile.snapshot.CopyProgress;
import io.turnstile.snapshot.SnapshotManifest;
import io.turnstile.snapshot.SnapshotProtocol;
import io.turnstile.snapshot.TransferContext;
import io.turnstile.storage.CheckpointFile;
import io.turnstile.testing.NetworkLinks;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedNetwork;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import io.turnstile.transport.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ChunkSchedulerTest {
  private static final int CHUNK_BYTES = 100;

  private static final class LimitedReceiver implements ChunkScheduler.Receiver {
    boolean isBlocked;

    @Override
    public int getReceiverId() {
      return 2;
    }

    @Override
    public boolean isBlocked() {
      return isBlocked;
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final NetworkLinks links = new NetworkLinks(simulation);
  private final SimulatedProcess joiner = createProcess("joiner");
  private final LimitedReceiver receiver = new LimitedReceiver();
  private final ChunkScheduler scheduler =
      new ChunkScheduler(
          TransferContext.create(
              joiner,
              new SimulatedNetwork(simulation, links, "joiner", joiner),
              joiner.createEventLoop("join"),
              new CopyLimits(OptionalLong.empty(), 1 << 20, CHUNK_BYTES),
              new CopyProgress(joiner)),
          receiver);
  private final Map<UUID, SnapshotProtocol.Demand> firstDemandBySnapshotId = new HashMap<>();

  /** A new manifest can show that the copy does not fit, and the next tick is too late. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksTheLocalLimitsBeforeTheFirstClaimOfEachDownload(boolean isBlocked) {
    startSource();
    var _ = startDownload(0);
    simulation.runUntil(() -> !firstDemandBySnapshotId.isEmpty(), Duration.ofSeconds(10));

    receiver.isBlocked = isBlocked;
    UUID snapshotId = startDownload(1);
    simulation.runUntil(
        () -> firstDemandBySnapshotId.containsKey(snapshotId), Duration.ofSeconds(10));

    assertThat(firstDemandBySnapshotId.get(snapshotId).chunkCount() == 0).isEqualTo(isBlocked);
  }

  private SimulatedProcess createProcess(String name) {
    return new SimulatedProcess(simulation, name, new SimulatedDisk(simulation));
  }

  /** The source records claims, and answers none. */
  private void startSource() {
    SimulatedProcess source = createProcess("source");
    new SimulatedNetwork(simulation, links, "source", source)
        .register(
            SnapshotProtocol.CLAIM_CHUNKS,
            source.createEventLoop("source"),
            claim -> {
              firstDemandBySnapshotId.putIfAbsent(claim.snapshotId(), claim.demand());
              return new CompletableFuture<>();
            });
  }

  /** Returns the ID of the snapshot. */
  private UUID startDownload(int shardIndex) {
    var manifest =
        new SnapshotManifest(
            new UUID(1, shardIndex),
            shardIndex,
            1,
            new Address("source", 1),
            Cursor.createInitial(new UUID(3, 4)),
            0,
            0,
            CHUNK_BYTES,
            List.of(new CheckpointFile("a", CHUNK_BYTES, Optional.empty())));
    var snapshot =
        PartialSnapshot.create(joiner.getDisk(), Path.of("/data/incoming/" + shardIndex), manifest);
    var _ = scheduler.startDownload(snapshot, snapshot.findContents(false), () -> {});
    return manifest.snapshotId();
  }
}
