package io.turnstile.server.warmup;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.consensus.core.VoterMarkStore;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.NodeDescriptor;
import io.turnstile.membership.JoinConfiguration;
import io.turnstile.membership.identity.Machine;
import io.turnstile.membership.identity.MachineId;
import io.turnstile.membership.identity.PeerList;
import io.turnstile.pgwire.PgSecurity;
import io.turnstile.pgwire.PgServer;
import io.turnstile.pgwire.PgServerConfiguration;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.MemoryBudget;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.server.NodeCore;
import io.turnstile.snapshot.CopyLimits;
import io.turnstile.sql.SqlEngine;
import io.turnstile.sql.session.SessionFactory;
import io.turnstile.storage.StoreTuning;
import io.turnstile.storage.rocksdb.RocksDbEngineFactory;
import io.turnstile.transaction.TransactionLimits;
import io.turnstile.transport.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A temporary cluster of one node inside this process, which shares no state with the real node.
 */
final class ScratchNode implements AutoCloseable {
  private static final int SHARD_COUNT = 2;
  private static final long STORAGE_BYTES = 16 << 20;
  private static final long WRITE_BUFFER_BYTES = 2 << 20;
  private static final long CLIENT_BYTES = 16 << 20;
  private static final long LOG_BYTES = 1 << 20;
  private static final int WINDOW_WRITE_COUNT = 1 << 12;
  private static final long START_TIMEOUT_SECONDS = 30;

  /** Names the node in its own membership. Nothing listens on it or connects to it. */
  private static final Address ADDRESS = new Address("127.0.0.1", 1);

  /** The node never starts twice, so it needs no evidence about its identity. */
  private static final class IsolatedMachine implements Machine {
    @Override
    public Optional<String> getDirectoryFingerprint() {
      return Optional.empty();
    }

    @Override
    public boolean hasAddress(Address address) {
      return address.equals(ADDRESS);
    }

    @Override
    public Optional<PeerList> readPeerList(Optional<UUID> clusterId) {
      return Optional.empty();
    }

    @Override
    public void writePeerList(PeerList peerList) {}

    @Override
    public VoterMarkStore openMarkStore(UUID diskId) {
      return VoterMarkStore.NONE;
    }

    @Override
    public MachineId getMachineId() {
      return MachineId.UNKNOWN;
    }

    @Override
    public String describePeerListFile() {
      return "no file";
    }
  }

  private final Path directory;
  private final ScratchEnvironment environment;
  private final RocksDbEngineFactory engineFactory;
  private final MemoryBudget memory = new MemoryBudget(CLIENT_BYTES);
  private Optional<NodeCore> core = Optional.empty();

  /** {@code directory} must not exist. Closing the node leaves it. */
  ScratchNode(Environment process, Path directory, Path nativeLibraryDirectory) {
    this.directory = directory;
    environment = new ScratchEnvironment(process);
    engineFactory =
        new RocksDbEngineFactory(nativeLibraryDirectory, STORAGE_BYTES, WRITE_BUFFER_BYTES);
  }

  /**
   * Creates the cluster, and returns a listener on a free loopback port, which the caller closes.
   */
  PgServer start(Optional<PgSecurity> security, int maxConnectionCount) throws IOException {
    environment.getDisk().createDirectories(directory);
    CompletableFuture<NodeCore> creation =
        CompletableFuture.supplyAsync(this::startCore, environment.createEventLoop("start"));
    NodeCore started = waitFor(creation);
    core = Optional.of(started);
    var serving = new CompletableFuture<Boolean>();
    environment
        .createEventLoop("poll")
        .scheduleRepeatedly(
            Duration.ofMillis(20),
            () -> {
              if (started.getOrigin().getNotServingReason().isEmpty()) {
                serving.complete(true);
              }
            });
    var _ = waitFor(serving);
    return PgServer.start(
        new PgServerConfiguration(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            security,
            maxConnectionCount,
            /* unbudgetedConnectionCount= */ maxConnectionCount,
            memory,
            /* replicationSlots= */ Optional.empty(),
            CodeWarmer.THREAD_NAME + "-sql-"),
        new SessionFactory(new SqlEngine(started.getOrigin(), memory), started.getOrigin()));
  }

  @Override
  public void close() {
    environment.close();
    core.ifPresent(node -> node.getChangeLog().close());
    engineFactory.close();
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    CompletableFuture.anyOf(future, environment.getFailure())
        .orTimeout(START_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
    return future.join();
  }

  private NodeCore startCore() {
    var started =
        new NodeCore(
            environment,
            new SingleNodeNetwork(),
            engineFactory,
            new NodeCore.Configuration(
                new JoinConfiguration(
                    directory,
                    new IsolatedMachine(),
                    new NodeDescriptor(new UUID(0, 0), ADDRESS, ADDRESS, ADDRESS, "default"),
                    /* shouldBootstrap= */ true,
                    SHARD_COUNT),
                new CopyLimits(OptionalLong.empty(), 0, CopyLimits.DEFAULT_CHUNK_SIZE_BYTES),
                List.of(),
                ConsensusTuning.DEFAULT,
                new ChangeLogConfiguration(LOG_BYTES, Duration.ofHours(1), LOG_BYTES, LOG_BYTES, 0),
                new SequencerConfiguration(WINDOW_WRITE_COUNT),
                TransactionLimits.DEFAULT,
                memory,
                StoreTuning.DEFAULT),
            _ -> {});
    started.start();
    return started;
  }
}
