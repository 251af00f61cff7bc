package io.turnstile.server;

import io.turnstile.changefeed.slot.ClusterSlots;
import io.turnstile.changefeed.slot.FeedContext;
import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.join.JoinStatus;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.Member;
import io.turnstile.log.NodeDescriptor;
import io.turnstile.log.NodeDescriptor.VoterProfile;
import io.turnstile.membership.JoinConfiguration;
import io.turnstile.pgwire.PgSecurity;
import io.turnstile.pgwire.PgServer;
import io.turnstile.pgwire.PgServerConfiguration;
import io.turnstile.runtime.MemoryBudget;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.runtime.SystemEnvironment;
import io.turnstile.server.backup.ArchiveMonitor;
import io.turnstile.server.backup.BackupProtocol;
import io.turnstile.server.backup.BackupSource;
import io.turnstile.server.backup.RemovalGuard;
import io.turnstile.server.http.HttpServer;
import io.turnstile.server.http.NodeRoutes;
import io.turnstile.server.security.NodeSecrets;
import io.turnstile.server.verify.VerifyService;
import io.turnstile.server.warmup.CodeWarmer;
import io.turnstile.server.warmup.WarmUpGate;
import io.turnstile.sql.SqlEngine;
import io.turnstile.sql.advisory.LeaseMonitor;
import io.turnstile.sql.ddl.IndexBuildService;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.session.SessionFactory;
import io.turnstile.sql.session.SessionRegistry;
import io.turnstile.sql.sort.SpillLimits;
import io.turnstile.sql.sort.TemporaryFiles;
import io.turnstile.sql.statistics.StatisticsService;
import io.turnstile.storage.StoreTuning;
import io.turnstile.storage.rocksdb.RocksDbEngineFactory;
import io.turnstile.subscriber.SubscriptionService;
import io.turnstile.transaction.TransactionLimits;
import io.turnstile.transport.Address;
import io.turnstile.transport.NettyNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node as a real process: {@link NodeCore} on Netty and RocksDB, with SQL and HTTP. */
public final class Node {

  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

  /** The compaction that has waited for the end of a copy takes about this long. Tests set it. */
  private static final Duration WARMING_DURATION =
      Duration.ofSeconds(Long.getLong("turnstile.warmingSeconds", 30));

  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);

  /**
   * Lets a load balancer see {@code /readyz} answer 503. One that has only seen failed checks still
   * sends logins to a node that restarts, and selects another only if the SQL port is closed.
   */
  private static final Duration HEALTH_CHECK_DELAY = Duration.ofSeconds(2);

  private static final Duration FIRST_HEALTH_CHECK_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration REVOCATION_POLL_INTERVAL = Duration.ofMillis(250);
  private static final int FEED_HEAP_DIVISOR = 16;
  private static final Logger logger = LoggerFactory.getLogger(Node.class);

  private final NodeConfiguration configuration;
  private final SystemEnvironment environment;
  private final SharingService sharing;
  private final WriteStatistics writeStatistics;

  private volatile long lastJoiningNanos = System.nanoTime();
  private final WarmUpGate warmUpGate = new WarmUpGate(this::sampleWarmUpState, System::nanoTime);
  private final MemoryPlan.ClientBudgets budgets;
  private final int maxSqlConnectionCount;
  private final int unbudgetedSqlConnectionCount;
  private final NettyNetwork network;
  private final NodeCore core;
  private final ClientActivity clientActivity;
  private final ArchiveMonitor archives;
  private final RemovalGuard removalGuard;
  private final ClusterSlots replicationSlots;
  private final boolean isRestart;
  private volatile @Nullable PgServer sqlServer;
  private volatile @Nullable IndexBuildService indexBuilds;
  private volatile @Nullable StatisticsService plannerStatistics;
  private volatile @Nullable SubscriptionService subscriptions;
  private volatile boolean isShuttingDown;
  private final CompletableFuture<Void> firstHealthCheck = new CompletableFuture<>();
  private final CompletableFuture<String> listenFailure = new CompletableFuture<>();

  private Node(
      NodeConfiguration configuration,
      Optional<SecretsDirectory> secrets,
      SystemEnvironment environment,
      SharingService sharing) {
    this.configuration = configuration;
    this.environment = environment;
    this.sharing = sharing;
    writeStatistics = new WriteStatistics(environment);
    var memory = new MemoryPlan(configuration.memoryBytes(), Runtime.getRuntime().maxMemory());
    budgets = memory.createClientBudgets();
    maxSqlConnectionCount = memory.getMaxSqlConnectionCount();
    unbudgetedSqlConnectionCount = memory.getUnbudgetedSqlConnectionCount();
    Path directory = configuration.dataDirectory();
    DataDirectoryLock.acquireUntilExit(directory);
    var engineFactory =
        new RocksDbEngineFactory(
            directory.resolve("native"), memory.getStorageBytes(), memory.getWriteBufferBytes());
    network = listenForPeers(configuration.listenAddress(), secrets);
    core =
        new NodeCore(
            environment,
            network,
            engineFactory,
            createCoreConfiguration(configuration, memory, budgets.transactions()),
            writeStatistics::record);
    isRestart = core.getChangeLog().getBounds().isPresent();
    clientActivity =
        new ClientActivity(System::nanoTime, core.getOrigin().getStatistics()::getTransactionCount);
    ClusterVersionQuery.registerHandler(network, core);
    archives = BackupSource.registerHandlers(environment, network, core);
    network.allowRestrictedCalls(BackupProtocol.RESTRICTED_METHOD_NAMES);
    replicationSlots =
        new ClusterSlots(
            new FeedContext(
                environment,
                network,
                core.getChangeLog(),
                core.getStore(),
                core.getMembershipView(),
                core.getSequencerClient(),
                core.getOrigin(),
                () -> core.getLifecycle().getStatus().nodeId()),
            Runtime.getRuntime().maxMemory() / FEED_HEAP_DIVISOR);
    removalGuard =
        new RemovalGuard(
            environment,
            network,
            archives::getRetainedLog,
            core.getChangeLog()::getRecoveryCount,
            core.getChangeLog().getRepair()::verifySegmentAfter,
            core.getChangeLog().getRepair()::findSegmentStatusAfter);
  }

  /**
   * Starts the node, and returns once it listens, usually before it serves. The join starts before
   * SQL and HTTP do, because it is the critical path.
   */
  public static Node start(NodeConfiguration configuration) {
    var environment = new SystemEnvironment();
    // First, so that the rest of the start yields to the clients of other nodes.
    var sharing = new SharingService(environment, configuration);
    // A node that will fail to start must do so before it registers with the cluster.
    checkAddressesAreFree(configuration);
    Optional<SecretsDirectory> secrets =
        configuration.secretsDirectory().map(SecretsDirectory::new);
    Optional<NodeSecrets> nodeSecrets = secrets.map(Node::openSecrets);
    var node = new Node(configuration, secrets, environment, sharing);
    node.core.setClientDrain(
        () -> CompletableFuture.runAsync(node::drainClients, Thread::startVirtualThread));
    node.network.setJoinerCheck(node::isJoiner);
    node.network.startUploadPacing(node.environment, node::findCommitPeer);
    var _ =
        sharing
            .requestAdmission(
                new SharingService.Parts(
                    node.core,
                    () -> Optional.ofNullable(node.sqlServer),
                    () -> node.isShuttingDown || node.clientActivity.hasHadClients()))
            .thenRun(node.core::start);
    ThreadPriorities.startPolling(node.environment, node::getDuty);
    HeapPrefaulter.start(node.environment);
    nodeSecrets.ifPresent(node::startSecrets);
    node.startListeners(nodeSecrets);
    new CodeWarmer(
            node.environment,
            configuration.dataDirectory(),
            nodeSecrets.map(PgSecurity.class::cast),
            node.warmUpGate)
        .start();
    return node;
  }

  /** Completes with the reason if the node cannot continue. */
  public CompletableFuture<String> getFailure() {
    return core.getLifecycle().getFailure().applyToEither(listenFailure, reason -> reason);
  }

  /** Returns whether the cluster has permanently removed this node. */
  public boolean isRemoved() {
    return core.getLifecycle().isRemoved();
  }

  /**
   * Hands over leadership, drains SQL sessions and flushes the shards. The caller then ends the
   * process; the node keeps voting until the shards are flushed.
   */
  public void shutDown() {
    logger.info("Shutting down");
    isShuttingDown = true;
    transferLeadership();
    drainClients();
    Optional.ofNullable(subscriptions).ifPresent(SubscriptionService::close);
    Optional.ofNullable(indexBuilds).ifPresent(IndexBuildService::close);
    Optional.ofNullable(plannerStatistics).ifPresent(StatisticsService::close);
    core.getStore().close();
    stopVoting();
    core.getChangeLog().close();
    logger.info("Stopped");
  }

  /** A voter that copies a shard is no joiner, because a majority can depend on it. */
  private boolean isJoiner() {
    return core.getLifecycle().getStatus().state() == JoinStatus.State.JOINING && !isVoter();
  }

  /** Returns a node to which this one's commits travel. A joiner has none, and relays unpaced. */
  private Optional<Address> findCommitPeer() {
    int nodeId = core.getLifecycle().getStatus().nodeId();
    return core.getMembershipView()
        .getMembership()
        .filter(_ -> getDuty() != ThreadRole.Duty.JOINING)
        .flatMap(
            view ->
                view.members().stream()
                    .filter(member -> member.nodeId() != nodeId && member.isServing())
                    .min(
                        Comparator.comparing(
                                (Member member) -> member.nodeId() != view.sequencerNodeId())
                            .thenComparing(member -> !member.isVoter())))
        .map(Member::getPeerAddress);
  }

  private boolean isVoter() {
    return core.getMembershipView()
        .getMembership()
        .flatMap(view -> view.findMember(core.getLifecycle().getStatus().nodeId()))
        .filter(Member::isVoter)
        .isPresent();
  }

  private ThreadRole.Duty getDuty() {
    boolean hasHadClients = clientActivity.hasHadClients();
    if (isVoter()) {
      return ThreadRole.Duty.ACTIVE;
    }
    if (core.getLifecycle().getStatus().state() != JoinStatus.State.SERVING) {
      lastJoiningNanos = System.nanoTime();
      return ThreadRole.Duty.JOINING;
    }
    if (!hasHadClients) {
      return ThreadRole.Duty.STANDBY;
    }
    return System.nanoTime() - lastJoiningNanos < WARMING_DURATION.toNanos()
        ? ThreadRole.Duty.WARMING
        : ThreadRole.Duty.ACTIVE;
  }

  private WarmUpGate.Sample sampleWarmUpState() {
    return new WarmUpGate.Sample(
        Math.max(core.getStore().getDiskBytes(), core.getLifecycle().getStatus().totalBytes()),
        isShuttingDown || clientActivity.hasHadClients());
  }

  private synchronized void drainClients() {
    isShuttingDown = true;
    PgServer server = sqlServer;
    sqlServer = null;
    if (server != null) {
      CompletableFuture<?> healthCheckDelay =
          firstHealthCheck.isDone() ? startHealthCheckDelay() : CompletableFuture.allOf();
      server.drain(DRAIN_TIMEOUT);
      var _ = healthCheckDelay.join();
    }
  }

  private static CompletableFuture<?> startHealthCheckDelay() {
    return new CompletableFuture<Boolean>()
        .completeOnTimeout(true, HEALTH_CHECK_DELAY.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void transferLeadership() {
    try {
      core.getConsensus()
          .transferLeadership()
          .get(TRANSFER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      logger.warn(
          "Leadership was not transferred, so the other voters will hold an election: {}",
          e.toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void stopVoting() {
    try {
      var _ = core.getConsensus().stopVoting().get(STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      logger.warn("Cannot record the clean stop for the recovery gate: {}", e.toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void startListeners(Optional<NodeSecrets> security) {
    var temporaryFiles =
        new TemporaryFiles(
            environment.getDisk(),
            configuration.dataDirectory(),
            ChangeLogConfiguration.DEFAULT_MIN_FREE_BYTES);
    temporaryFiles.deleteOrphanedFiles();
    var sqlEngine =
        new SqlEngine(
            core.getOrigin(),
            SpillLimits.createDefault(new MemoryPool(budgets.queries()), temporaryFiles),
            replicationSlots);
    sqlEngine.getIndexBuilds().start();
    indexBuilds = sqlEngine.getIndexBuilds();
    sqlEngine.getStatistics().start();
    plannerStatistics = sqlEngine.getStatistics();
    var subscriptionService =
        new SubscriptionService(
            sqlEngine, core.getOrigin(), () -> core.getLifecycle().getStatus().nodeId());
    subscriptionService.start();
    subscriptions = subscriptionService;
    var verifyService =
        new VerifyService(environment, network, core, sqlEngine.createIndexChecker());
    verifyService.start();
    var statusService =
        new StatusService(
            environment,
            network,
            core,
            writeStatistics,
            verifyService,
            warmUpGate,
            sharing,
            () -> isShuttingDown);
    statusService.start();
    core.setReadinessCheck(() -> statusService.findNotReadyReason().isEmpty());
    SessionRegistry sessions = RemoteSessions.createRegistry(network, core);
    PgServer server = createSqlServer(security, sqlEngine, sessions);
    sqlServer = server;
    if (isRestart) {
      core.runBeforeServing(() -> listenForSql(server));
    } else {
      listenForSql(server);
    }
    security.ifPresent(secrets -> secrets.setUsersListener(server::terminateUnauthorizedSessions));
    var routes =
        new NodeRoutes(
            core,
            statusService,
            verifyService,
            writeStatistics,
            archives,
            replicationSlots.getMonitor(),
            subscriptionService,
            removalGuard,
            security,
            server::getConnectionCount,
            sessions,
            () -> firstHealthCheck.complete(null));
    var loadWeight =
        new LoadWeightService(environment, network, core, writeStatistics, statusService);
    loadWeight.start();
    new HttpServer(routes, security.map(PgSecurity.class::cast), loadWeight::requestPercent)
        .listen(resolve(configuration.httpListenAddress()));
    var _ =
        firstHealthCheck
            .copy()
            .completeOnTimeout(null, FIRST_HEALTH_CHECK_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .thenCompose(_ -> startHealthCheckDelay())
            .thenRun(() -> listenForSql(server));
    logger.info(
        "Listening: peers={} sql={} http={} security={} dataDirectory={}",
        configuration.listenAddress(),
        configuration.sqlListenAddress(),
        configuration.httpListenAddress(),
        security.isPresent() ? "TLS" : "none",
        configuration.dataDirectory());
  }

  private void listenForSql(PgServer server) {
    try {
      server.listen();
    } catch (IOException e) {
      listenFailure.complete(e.getMessage() + "; choose another address with --sql-listen");
    }
  }

  private PgServer createSqlServer(
      Optional<NodeSecrets> security, SqlEngine sqlEngine, SessionRegistry sessions) {
    var leaseMonitor = new LeaseMonitor(core.getOrigin(), System::nanoTime);
    leaseMonitor.startScanning();
    var sessionFactory =
        new SessionFactory(
            sqlEngine, core.getOrigin(), sessions, configuration.minLoggedDuration(), leaseMonitor);
    environment
        .createEventLoop("revocations")
        .scheduleRepeatedly(REVOCATION_POLL_INTERVAL, sessionFactory::enforceRevocations);
    try {
      return PgServer.create(
          new PgServerConfiguration(
              resolve(configuration.sqlListenAddress()),
              security.map(PgSecurity.class::cast),
              maxSqlConnectionCount,
              unbudgetedSqlConnectionCount,
              budgets.messages(),
              Optional.of(replicationSlots),
              "sql-"),
          sessionFactory);
    } catch (IOException e) {
      throw new StartupException(
          "cannot listen on --sql-listen " + configuration.sqlListenAddress(), e);
    }
  }

  static NodeCore.Configuration createCoreConfiguration(
      NodeConfiguration configuration, MemoryPlan memory, MemoryBudget transactionMemory) {
    var descriptor =
        new NodeDescriptor(
            new UUID(0, 0),
            configuration.advertisedAddress(),
            configuration.advertise(configuration.sqlListenAddress()),
            configuration.advertise(configuration.httpListenAddress()),
            configuration.zone(),
            0,
            new VoterProfile(
                configuration.canVote(),
                configuration.memoryBytes(),
                Runtime.getRuntime().availableProcessors()));
    return new NodeCore.Configuration(
        new JoinConfiguration(
            configuration.dataDirectory(),
            new SystemMachine(
                new SystemDisk(),
                configuration.dataDirectory().normalize(),
                configuration.stateDirectory(),
                configuration.advertisedAddress()),
            descriptor,
            configuration.shouldBootstrap() && configuration.canVote(),
            configuration.shardCount()),
        memory.configureCopies(configuration.maxCopyBytesPerSecond()),
        configuration.seedAddresses(),
        ConsensusTuning.DEFAULT,
        memory.configureChangeLog(configuration.logRetentionBytes()),
        memory.configureSequencer(),
        TransactionLimits.DEFAULT,
        transactionMemory,
        StoreTuning.DEFAULT);
  }

  private void startSecrets(NodeSecrets secrets) {
    try {
      secrets.start(environment, network::reloadTls);
    } catch (IOException e) {
      throw new StartupException("--secrets-dir is not usable", e);
    }
  }

  private static NodeSecrets openSecrets(SecretsDirectory secrets) {
    try {
      return new NodeSecrets(secrets);
    } catch (IOException e) {
      throw new StartupException("--secrets-dir " + secrets.path() + " is not usable", e);
    }
  }

  private static NettyNetwork listenForPeers(Address address, Optional<SecretsDirectory> secrets) {
    try {
      return NettyNetwork.listen(address, secrets.map(SecretsDirectory::getPeerTls));
    } catch (IllegalArgumentException e) {
      throw new StartupException("--secrets-dir is not usable", e);
    } catch (UncheckedIOException e) {
      throw new StartupException("cannot listen on --listen " + address, e);
    }
  }

  /** Binds all addresses at once, which also detects two options with the same port. */
  private static void checkAddressesAreFree(NodeConfiguration configuration) {
    List<InetSocketAddress> bound = new ArrayList<>();
    try (var _ = bind("--listen", configuration.listenAddress(), bound);
        var _ = bind("--sql-listen", configuration.sqlListenAddress(), bound);
        var _ = bind("--http-listen", configuration.httpListenAddress(), bound)) {
      logger.debug("All listen addresses are free");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Binds without listening, because closing a listener resets the clients that have connected.
   * Sockets that do not listen can share an address, so {@code boundAddresses} collects them.
   */
  static SocketChannel bind(
      String optionName, Address address, List<InetSocketAddress> boundAddresses)
      throws IOException {
    InetSocketAddress socketAddress = resolve(address);
    if (socketAddress.isUnresolved() || address.port() == 0) {
      throw new StartupException(
          optionName + " " + address + " needs a known host and a port other than 0");
    }
    var channel = SocketChannel.open();
    try {
      if (boundAddresses.stream().anyMatch(other -> isOverlapping(other, socketAddress))) {
        throw new BindException("Address already in use");
      }
      boundAddresses.add(socketAddress);
      return channel.setOption(StandardSocketOptions.SO_REUSEADDR, true).bind(socketAddress);
    } catch (IOException e) {
      channel.close();
      throw new StartupException(
          "cannot listen on "
              + address
              + " ("
              + e.getMessage()
              + "); choose another address with "
              + optionName);
    }
  }

  private static boolean isOverlapping(InetSocketAddress first, InetSocketAddress second) {
    return first.getPort() == second.getPort()
        && (first.equals(second)
            || first.getAddress().isAnyLocalAddress()
            || second.getAddress().isAnyLocalAddress());
  }

  private static InetSocketAddress resolve(Address address) {
    return new InetSocketAddress(address.host(), address.port());
  }
}
