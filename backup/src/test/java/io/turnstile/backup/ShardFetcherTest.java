package io.turnstile.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.runtime.EventLoop;
import io.turnstile.snapshot.CopyLimit;
import io.turnstile.snapshot.SnapshotManifest;
import io.turnstile.snapshot.SnapshotProtocol;
import io.turnstile.storage.CheckpointFile;
import io.turnstile.storage.Store;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import io.turnstile.transport.Address;
import io.turnstile.transport.Network;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

final class ShardFetcherTest {
  @Test
  void renewsTheLeaseWhileOldFilesAreHashed() {
    var simulation = new Simulation(1);
    var process = new SimulatedProcess(simulation, "backup", new SimulatedDisk(simulation));
    var address = new Address("source", 1);
    var manifest =
        new SnapshotManifest(
            new UUID(3, 4),
            0,
            1,
            address,
            Cursor.createInitial(new UUID(1, 2)),
            0,
            0,
            1024,
            List.of());
    List<Object> renewedIds = new ArrayList<>();
    Network network =
        createStub(
            Network.class,
            (_, _, arguments) -> {
              if (arguments[1].equals(SnapshotProtocol.RENEW_LEASE)) {
                return CompletableFuture.completedFuture(renewedIds.add(arguments[2]));
              }
              assertThat(arguments[1]).isEqualTo(SnapshotProtocol.OPEN_SNAPSHOT);
              return CompletableFuture.completedFuture(
                  new SnapshotProtocol.OpenResponse(manifest, ClusterVersion.FIRST));
            });
    var linkedNames = new CompletableFuture<Set<String>>();
    var fetcher =
        new ShardFetcher(
            process,
            new BackupSources(network, process.createEventLoop("sources"), List.of(address)),
            OptionalLong.empty(),
            createStub(Store.class, (_, _, _) -> linkedNames),
            Path.of("/incoming"));
    CompletableFuture<Void> fetch = fetcher.fetchShard(0, LogPosition.ZERO);
    for (int index = 0; index < 10; index++) {
      simulation.runFor(Duration.ofSeconds(5));
      assertThat(renewedIds).containsOnly(manifest.snapshotId());
      renewedIds.clear();
    }
    linkedNames.completeExceptionally(new IllegalStateException("the store is closed"));
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(fetch).isCompletedExceptionally();
    assertThat(renewedIds).isEmpty();
  }

  @Test
  void failsIfTheSourceGrantsChunksButSendsNone() {
    var simulation = new Simulation(1);
    var process = new SimulatedProcess(simulation, "backup", new SimulatedDisk(simulation));
    var address = new Address("source", 1);
    var manifest =
        new SnapshotManifest(
            new UUID(3, 4),
            0,
            1,
            address,
            Cursor.createInitial(new UUID(1, 2)),
            0,
            0,
            1024,
            List.of(new CheckpointFile("000001.sst", 1024, Optional.empty())));
    EventLoop loop = process.createEventLoop("network");
    var grant =
        new SnapshotProtocol.Grant.Chunks(
            List.of(new SnapshotProtocol.GrantedRun(0, 1, 1, false)), 0, CopyLimit.NONE);
    Network network =
        createStub(
            Network.class,
            (_, method, arguments) ->
                method.getName().equals("fetch")
                    ? scheduleTimeout(loop)
                    : CompletableFuture.completedFuture(
                        arguments[1].equals(SnapshotProtocol.OPEN_SNAPSHOT)
                            ? new SnapshotProtocol.OpenResponse(manifest, ClusterVersion.FIRST)
                            : grant));
    CompletableFuture<Void> fetch =
        new ShardFetcher(
                process,
                new BackupSources(network, process.createEventLoop("sources"), List.of(address)),
                OptionalLong.empty(),
                createStub(Store.class, (_, _, _) -> CompletableFuture.completedFuture(Set.of())),
                Path.of("/incoming"))
            .fetchShard(0, LogPosition.ZERO);
    simulation.runFor(Duration.ofSeconds(110));
    assertThat(fetch).isNotDone();
    simulation.runFor(Duration.ofSeconds(60));
    assertThat(fetch).isCompletedExceptionally();
    assertThat(fetch.exceptionNow()).hasMessageContaining("cannot send the files");
  }

  private static CompletableFuture<?> scheduleTimeout(EventLoop loop) {
    var response = new CompletableFuture<Void>();
    var _ =
        loop.schedule(
            Duration.ofSeconds(20), () -> response.completeExceptionally(new TimeoutException()));
    return response;
  }

  static <T> T createStub(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
