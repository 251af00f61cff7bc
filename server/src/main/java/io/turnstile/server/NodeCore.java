package io.turnstile.server;

import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.CursorCheck;
import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.consensus.core.VoterMarkStore;
import io.turnstile.consensus.driver.RaftConsensus;
import io.turnstile.consensus.migration.RatisMigration;
import io.turnstile.join.generation.Generation;
import io.turnstile.join.generation.GenerationHost;
import io.turnstile.join.lifecycle.NodeLifecycle;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Membership;
import io.turnstile.log.SegmentedChangeLog;
import io.turnstile.membership.JoinConfiguration;
import io.turnstile.membership.JoinDependencies;
import io.turnstile.membership.identity.FormerNodeIds;
import io.turnstile.membership.identity.OfflineIdentity;
import io.turnstile.membership.liveness.LivenessMonitor;
import io.turnstile.replication.MembershipView;
import io.turnstile.replication.PersistentMembershipView;
import io.turnstile.replication.RelayTail;
import io.turnstile.replication.ShardCopies;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Futures;
import io.turnstile.runtime.MemoryBudget;
import io.turnstile.runtime.VersionGate;
import io.turnstile.runtime.VersionMarker;
import io.turnstile.sequencer.RemoteSequencerClient;
import io.turnstile.sequencer.Sequencer;
import io.turnstile.sequencer.SequencerClient;
import io.turnstile.sequencer.SequencerClient.NodeStart;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.server.retention.RetentionService;
import io.turnstile.snapshot.CopyLimits;
import io.turnstile.storage.GenerationFiles;
import io.turnstile.storage.ShardEngine;
import io.turnstile.storage.ShardedStore;
import io.turnstile.storage.StoreTuning;
import io.turnstile.transaction.Origin;
import io.turnstile.transaction.TransactionLimits;
import io.turnstile.transaction.dispute.Disputes;
import io.turnstile.transaction.readindex.ReadIndexRouting;
import io.turnstile.transport.Address;
import io.turnstile.transport.Network;
import io.turnstile.transport.TrafficClass;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * The parts of a node below SQL, wired together. It takes all its nondeterminism as parameters, so
 * a real process and the simulator run the same wiring.
 */
public final class NodeCore {
  /** The settings of each part. */
  public record Configuration(
      JoinConfiguration join,
      CopyLimits copyLimits,
      List<Address> seedAddresses,
      ConsensusTuning consensusTuning,
      ChangeLogConfiguration changeLog,
      SequencerConfiguration sequencer,
      TransactionLimits transactionLimits,
      MemoryBudget transactionMemory,
      StoreTuning storeTuning) {}

  private final SegmentedChangeLog changeLog;
  private final ShardedStore store;
  private final MembershipView membershipView;
  private final RelayTail tail;
  private final RaftConsensus consensus;
  private final Sequencer sequencer;
  private final SequencerClient sequencerClient;
  private final Origin origin;
  private final FormerNodeIds formerNodeIds;
  private final LivenessMonitor liveness;
  private final RetentionService retention;
  private final NodeLifecycle lifecycle;
  private volatile BooleanSupplier readinessCheck = () -> true;
  private volatile Supplier<CompletableFuture<Void>> clientDrain = CompletableFuture::allOf;
  private final CompletableFuture<Void> firstServing = new CompletableFuture<>();

  /**
   * Opens the files and registers the RPC handlers. Changes no file if the directory has a cluster
   * version that this release does not support.
   *
   * @param onCommitLatency receives the latency, in nanoseconds, of each write that commits here
   */
  public NodeCore(
      Environment environment,
      Network network,
      ShardEngine.Factory engineFactory,
      Configuration configuration,
      LongConsumer onCommitLatency) {
    Path directory = configuration.join().dataDirectory();
    formerNodeIds = new FormerNodeIds(environment.getDisk(), directory);
    VersionGate versionGate = environment.getVersionGate();
    OfflineIdentity.checkVersion(environment.getDisk(), directory, versionGate.getRelease());
    versionGate.attachMarker(new VersionMarker(environment.getDisk(), directory));
    var files = new GenerationFiles(environment, directory);
    files.finishInstallation();
    changeLog = openLog(environment, files.getLogDirectory(), configuration);
    RatisMigration.migrate(environment.getDisk(), changeLog, directory.resolve("consensus"));
    store =
        createStore(
            environment, changeLog, engineFactory, files.getShardsDirectory(), configuration);
    membershipView =
        PersistentMembershipView.open(
            environment,
            network,
            changeLog,
            directory.resolve("membership"),
            configuration.seedAddresses());
    tail = new RelayTail(environment, network, changeLog, membershipView);
    EventLoop commitLoop = network.createEventLoop(environment, "consensus", TrafficClass.LOG);
    consensus =
        new RaftConsensus(
            environment,
            network,
            commitLoop,
            changeLog,
            membershipView,
            directory.resolve("consensus"),
            configuration.consensusTuning());
    sequencer =
        new Sequencer(
            environment, network, commitLoop, membershipView, consensus, configuration.sequencer());
    sequencerClient = new RemoteSequencerClient(environment, network, membershipView);

    origin =
        new Origin(
            environment,
            network,
            changeLog,
            store,
            membershipView,
            consensus::reportTerm,
            consensus::commitAcknowledged,
            onCommitLatency,
            configuration.transactionLimits(),
            configuration.transactionMemory());
    liveness =
        new LivenessMonitor(
            environment,
            network,
            membershipView,
            sequencerClient,
            sequencer::isLeading,
            consensus::isCommitOverdue);
    retention =
        new RetentionService(
            environment,
            network,
            changeLog,
            membershipView,
            sequencerClient,
            sequencer::isLeading,
            directory);
    lifecycle =
        new NodeLifecycle(
            new JoinDependencies(
                environment, network, changeLog, store, membershipView, tail, sequencerClient),
            configuration.join(),
            configuration.copyLimits(),
            configuration.seedAddresses(),
            liveness,
            new NodeGenerationHost(environment, engineFactory, configuration, files),
            new LifecycleListener());
    tail.enableDamageDiscard(new NodeShardCopies());
    lifecycle.setUnarchivedLogCheck(retention::checkUnarchivedLog);
    lifecycle.getRowDoubt().setReader(this::readIsUncompared);
    origin.setFragmentCounter(tail::getFragmentCount);
    origin.setReadIndexRouting(
        new ReadIndexRouting(
            tail::getUpstreamNodeId, ReadIndexRouting.DEFAULT_DIRECT_ROUND_BUDGET));
    origin.setCongestionListener(lifecycle::pauseUploads);
    consensus.setAddressCheck(lifecycle::recheckAddress);
    network.register(
        ConsensusProtocol.LIST_SHARDS,
        Runnable::run,
        _ -> lifecycle.listVerifiedShards().thenApply(ConsensusProtocol.ShardsResponse::new));
    network.register(
        ConsensusProtocol.READ_SHARD_CURSOR,
        Runnable::run,
        request ->
            store
                .readShardCursor(
                    request.shardIndex(), request.shardCount(), request.shouldVerifyTables())
                .<CursorCheck>thenApply(CursorCheck.Passed::new)
                .exceptionally(
                    failure ->
                        new CursorCheck.Failed(
                            String.valueOf(Futures.unwrapFailure(failure).getMessage()))));
  }

  private static SegmentedChangeLog openLog(
      Environment environment, Path directory, Configuration configuration) {
    SegmentedChangeLog log =
        SegmentedChangeLog.open(environment, directory, configuration.changeLog());
    log.enableManifestCopy();
    return log;
  }

  private static ShardedStore createStore(
      Environment environment,
      SegmentedChangeLog log,
      ShardEngine.Factory engineFactory,
      Path directory,
      Configuration configuration) {
    return new ShardedStore(
        environment,
        log,
        engineFactory,
        directory,
        configuration
            .storeTuning()
            .withChecksumSegmentBytes(configuration.copyLimits().chunkSizeBytes()));
  }

  /**
   * Sets what ends the clients' sessions before this node leaves the cluster. It must not block.
   */
  public void setClientDrain(Supplier<CompletableFuture<Void>> drain) {
    clientDrain = drain;
  }

  /** Sets the check behind {@code /readyz}. It must not block. */
  public void setReadinessCheck(BooleanSupplier check) {
    readinessCheck = check;
  }

  /** Runs {@code action} before this node first reports that it serves, or at once if it has. */
  void runBeforeServing(Runnable action) {
    var _ = firstServing.thenRun(action);
  }

  /** Begins to create, join or recover, and returns at once. */
  public void start() {
    lifecycle.start();
  }

  public SegmentedChangeLog getChangeLog() {
    return changeLog;
  }

  public ShardedStore getStore() {
    return store;
  }

  public MembershipView getMembershipView() {
    return membershipView;
  }

  public RelayTail getTail() {
    return tail;
  }

  public RaftConsensus getConsensus() {
    return consensus;
  }

  public Sequencer getSequencer() {
    return sequencer;
  }

  public SequencerClient getSequencerClient() {
    return sequencerClient;
  }

  /** Follows a comparison of all of this node's rows. Blocks. */
  public void clearFormerNodeIds() {
    formerNodeIds.clearIds();
    origin.setFormerNodeIds(Set.of());
  }

  /** Returns whether {@code disputes} list this node's ID, or a former ID of its directory. */
  public boolean isUncompared(Disputes disputes) {
    return disputes.uncomparedNodeIds().contains(lifecycle.getStatus().nodeId())
        || !Collections.disjoint(disputes.uncomparedNodeIds(), origin.getFormerNodeIds());
  }

  /** Needs only one shard, so it also works while the node does not serve. */
  private CompletableFuture<Boolean> readIsUncompared(LogPosition minimumPosition) {
    return store
        .readValue(Disputes.KEY, minimumPosition)
        .thenApply(value -> isUncompared(Disputes.decode(value.orElse(null))));
  }

  public Origin getOrigin() {
    return origin;
  }

  public LivenessMonitor getLiveness() {
    return liveness;
  }

  public RetentionService getRetention() {
    return retention;
  }

  public NodeLifecycle getLifecycle() {
    return lifecycle;
  }

  private final class NodeShardCopies implements ShardCopies {
    @Override
    public void handleUnrepairableDamage(LogPosition damageEnd) {
      lifecycle.handleUnrepairableDamage(damageEnd);
    }

    @Override
    public CompletableFuture<Optional<LogPosition>> findPeerPosition(Cursor cursor) {
      return lifecycle.findPeerPosition(cursor);
    }
  }

  private final class NodeGenerationHost implements GenerationHost {
    private final Environment environment;
    private final ShardEngine.Factory engineFactory;
    private final Configuration configuration;
    private final GenerationFiles files;

    NodeGenerationHost(
        Environment environment,
        ShardEngine.Factory engineFactory,
        Configuration configuration,
        GenerationFiles files) {
      this.environment = environment;
      this.engineFactory = engineFactory;
      this.configuration = configuration;
      this.files = files;
    }

    @Override
    public GenerationFiles getFiles() {
      return files;
    }

    @Override
    public Generation createSuccessor() {
      SegmentedChangeLog log =
          openLog(environment, files.getSuccessorLogDirectory(), configuration);
      Path directory = files.getSuccessorShardsDirectory();
      return new Generation(
          log,
          createStore(environment, log, engineFactory, directory, configuration),
          tail.createTailFor(log));
    }

    @Override
    public CompletableFuture<Boolean> isElected() {
      return consensus.isElected();
    }

    @Override
    public CompletableFuture<Boolean> installLog(Cursor expectedEnd, Runnable replaceLog) {
      return consensus.installLog(expectedEnd, replaceLog);
    }
  }

  private final class LifecycleListener implements NodeLifecycle.Listener {
    @Override
    public void onVoterStateObsolete() {
      consensus.discardVoterState();
    }

    @Override
    public void requirePosition(LogPosition committedPosition) {
      consensus.requirePosition(committedPosition);
    }

    @Override
    public void setMarkStore(VoterMarkStore store) {
      consensus.setMarkStore(store);
    }

    @Override
    public void onBootstrap(Membership initialView, Cursor initialCursor) {
      consensus.bootstrap(initialView.sequencerNodeId());
    }

    @Override
    public void onIdentityKnown(int nodeId) {
      origin.setFormerNodeIds(formerNodeIds.readIds());
      sequencer.start(nodeId);
      consensus.start(nodeId, sequencer);
      liveness.start(nodeId);
      retention.start(nodeId);
    }

    @Override
    public void onStarted(NodeStart start) {
      origin.start(start);
    }

    @Override
    public CompletableFuture<Void> drainClients() {
      return clientDrain.get();
    }

    @Override
    public boolean isReady() {
      return readinessCheck.getAsBoolean();
    }

    @Override
    public void onServingChanged(Optional<String> notServingReason) {
      origin.setNotServingReason(notServingReason);
      if (notServingReason.isEmpty()) {
        firstServing.complete(null);
      }
    }
  }
}
