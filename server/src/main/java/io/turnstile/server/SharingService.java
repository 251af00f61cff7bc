package io.turnstile.server;

import io.turnstile.join.JoinStatus;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.membership.identity.OfflineIdentity;
import io.turnstile.pgwire.PgServer;
import io.turnstile.pgwire.RequestMeter;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.server.sharing.ClientPresence;
import io.turnstile.server.sharing.JoinActivity;
import io.turnstile.server.sharing.ProcessorSharing;
import io.turnstile.server.sharing.ProcessorSharing.JoinStage;
import io.turnstile.server.sharing.ProcessorSharing.NodeState;
import io.turnstile.transport.Address;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link ProcessorSharing} from the start of the process, and tells it what depends on this
 * node. Without Linux's /proc and /dev/shm, a node neither reserves nor yields. Thread-safe.
 */
final class SharingService {
  /**
   * The parts of a node that exist only after its start.
   *
   * @param isExempt whether the node must not yield, for a reason that this class does not check
   */
  record Parts(NodeCore core, Supplier<Optional<PgServer>> sqlServer, BooleanSupplier isExempt) {}

  private final Environment environment;
  private final NodeConfiguration configuration;
  private final EventLoop loop;
  private final boolean isFirstJoin;
  private final CompletableFuture<Void> admission = new CompletableFuture<>();
  private volatile @Nullable ProcessorSharing sharing;

  // Confined to the event loop.
  private @Nullable Parts parts;
  private long transactionCount;
  private final ClientPresence clientPresence = new ClientPresence();
  private final JoinActivity joinActivity = new JoinActivity();

  SharingService(Environment environment, NodeConfiguration configuration) {
    this.environment = environment;
    this.configuration = configuration;
    isFirstJoin = !OfflineIdentity.exists(environment.getDisk(), configuration.dataDirectory());
    loop = environment.createEventLoop("sharing");
    var firstUpdate = CompletableFuture.runAsync(this::startUpdates, loop);
    if (isFirstJoin) {
      // The rest of the start would otherwise run on all processors beside that update.
      firstUpdate.join();
    }
  }

  /** Completes when the node may contact its cluster. Only a node without an identity waits. */
  CompletableFuture<Void> requestAdmission(Parts nodeParts) {
    loop.execute(
        () -> {
          parts = nodeParts;
          updateSharing();
        });
    return isFirstJoin ? admission : CompletableFuture.allOf();
  }

  /** Returns why the join has not begun, if it waits for its admission. */
  Optional<String> findAdmissionWait() {
    return isFirstJoin && !admission.isDone() ? findWaitReason() : Optional.empty();
  }

  /** See {@link ProcessorSharing#findWaitReason}. */
  Optional<String> findWaitReason() {
    return Optional.ofNullable(sharing).flatMap(ProcessorSharing::findWaitReason);
  }

  private void startUpdates() {
    MemoryDirectory.prepareDirectory(MemoryDirectory.DEFAULT_FILE_SYSTEM)
        .ifPresent(this::startSharing);
  }

  private void startSharing(Path directory) {
    sharing =
        new ProcessorSharing(
            environment.getClock(),
            new LinuxProcessors(environment.getDisk()),
            directory,
            environment.generateUuid());
    updateSharing();
    loop.scheduleRepeatedly(ProcessorSharing.UPDATE_PERIOD, this::updateSharing);
  }

  private void updateSharing() {
    ProcessorSharing current = sharing;
    if (current != null) {
      current.updateState(parts == null ? describeStartingNode() : describeNode(parts));
    }
    if (current == null || current.isAdmitted()) {
      admission.complete(null);
    }
  }

  /** A directory with an identity can be a voter's. */
  private NodeState describeStartingNode() {
    return new NodeState(
        listAddresses(Optional.empty()),
        /* clusterHash= */ 0,
        /* hasClientBacklog= */ false,
        /* canYield= */ isFirstJoin,
        isFirstJoin ? JoinStage.STARTING : JoinStage.INACTIVE);
  }

  private NodeState describeNode(Parts node) {
    Optional<Membership> view = node.core().getMembershipView().getMembership();
    JoinStatus status = node.core().getLifecycle().getStatus();
    Optional<PgServer> server = node.sqlServer().get();
    RequestMeter.Sample requests =
        server
            .map(open -> open.getRequestMeter().takeSample())
            .orElse(new RequestMeter.Sample(0, 0));
    boolean isNonVoter =
        view.flatMap(membership -> membership.findMember(status.nodeId()))
            .map(self -> !self.isVoter())
            .orElse(isFirstJoin);
    boolean canYield =
        isNonVoter
            && !node.isExempt().getAsBoolean()
            && !detectClients(node.core(), server, requests)
            && !node.core().getTail().hasUrgentSubscriber();
    return new NodeState(
        listAddresses(view),
        view.map(membership -> membership.clusterId().hashCode()).orElse(0),
        requests.hasBacklog() && status.state() == JoinStatus.State.SERVING,
        canYield,
        updateJoinStage(node.core(), status));
  }

  /** Idle connections, and health checks that begin no transaction, do not count. */
  private boolean detectClients(
      NodeCore core, Optional<PgServer> server, RequestMeter.Sample requests) {
    long previousCount = transactionCount;
    transactionCount = core.getOrigin().getStatistics().getTransactionCount();
    return clientPresence.updatePresence(
        (requests.busyNanos() > 0 && transactionCount > previousCount)
            || server.filter(PgServer::hasBusySession).isPresent(),
        environment.getClock().getMonotonicNanos());
  }

  private JoinStage updateJoinStage(NodeCore core, JoinStatus status) {
    if (!isFirstJoin || status.phaseMillis().containsKey(JoinStatus.Phase.SERVING)) {
      return JoinStage.INACTIVE;
    }
    if (!admission.isDone()) {
      return JoinStage.AWAITING_ADMISSION;
    }
    return joinActivity.updateStage(
        status,
        core.getStore().getAppliedPosition().value(),
        environment.getClock().getMonotonicNanos());
  }

  private Set<String> listAddresses(Optional<Membership> view) {
    return Stream.concat(
            configuration.seedAddresses().stream(),
            view.stream().flatMap(known -> known.members().stream()).map(Member::getPeerAddress))
        .map(SharingService::formatAddress)
        .collect(Collectors.toSet());
  }

  private static String formatAddress(Address address) {
    return (address.host().equals("localhost") ? "127.0.0.1" : address.host())
        + ":"
        + address.port();
  }
}
