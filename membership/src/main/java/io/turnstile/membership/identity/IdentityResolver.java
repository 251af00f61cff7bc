package io.turnstile.membership.identity;

import io.turnstile.consensus.core.EntryId;
import io.turnstile.consensus.core.VoterMarkStore;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogState;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.NodeDescriptor;
import io.turnstile.log.TermHistory;
import io.turnstile.membership.JoinConfiguration;
import io.turnstile.membership.JoinDependencies;
import io.turnstile.membership.identity.DiscoveryProtocol.Candidacy;
import io.turnstile.membership.identity.DiscoveryProtocol.Description;
import io.turnstile.membership.identity.DiscoveryProtocol.NodeIdAssignment;
import io.turnstile.membership.identity.Identity.Removal;
import io.turnstile.membership.liveness.LivenessMonitor;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Release;
import io.turnstile.runtime.StateFile;
import io.turnstile.sequencer.SequencerClient.NodeStart;
import io.turnstile.transport.Address;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Queries other nodes in rounds until {@link StartPolicy} decides, and carries out the decision.
 * Until then the process writes no identity and tells nobody a node ID. Confined to one event loop.
 */
public final class IdentityResolver {
  /** What the resolver needs from the rest of the node. */
  public interface Listener {
    /**
     * Makes this node the first voter of a new cluster. Can block, and can repeat after a crash.
     */
    void onBootstrap(Membership initialView, Cursor initialCursor);

    /** Durably discards any voter state, which belongs to another node ID. Can block and repeat. */
    void onVoterStateObsolete();

    /** Keeps this voter from electing a log that ends before {@code committedPosition}. */
    void requirePosition(LogPosition committedPosition);

    /** Precedes {@link Observer#onResolved}, when the disk ID is final. */
    void setMarkStore(VoterMarkStore store);
  }

  /** How a resolution ends, and why it has not. Called on the event loop. */
  public interface Observer {
    void onWaiting(String reason);

    /** The identity is durable and the view is present. The node ID is zero for a first join. */
    void onResolved();

    /** The process must exit. This can also follow {@link #onResolved}. */
    void onRefused(String reason, boolean isRemoved);
  }

  private static final Logger logger = LoggerFactory.getLogger(IdentityResolver.class);
  private static final Duration MIN_ROUND_DELAY = Duration.ofMillis(50);
  private static final Duration MAX_ROUND_DELAY = Duration.ofMillis(400);
  private static final Duration REGISTRATION_TIMEOUT = Duration.ofSeconds(5);

  private final JoinDependencies node;
  private final JoinConfiguration configuration;
  private final EventLoop loop;
  private final Executor worker;
  private final IdentityStore store;
  private final RefusalFile otherRecoveryFile;
  private final PeerDiscovery discovery;
  private final LivenessMonitor liveness;
  private final DirectoryPreparer preparer;
  private final Listener listener;
  private final Observer observer;

  private Optional<Membership> knownView;
  private Optional<PeerList> peerList = Optional.empty();
  private List<Long> seedProcessIds = List.of();
  private List<Long> candidateProcessIds = List.of();
  private Optional<String> formerCluster = Optional.of(StartPolicy.AWAITING_PING);
  private String waitReason = "";

  /** Only the results of the round with this number are handled; a decision increments it. */
  private long roundNumber;

  /** Whether this process has answered for {@link LivenessMonitor#MAX_PING_GAP}. Never reset. */
  private boolean hasPingTimeoutElapsed;

  /** Whether the identity is durable and {@link Observer#onResolved} is due. Never reset. */
  private boolean isResolved;

  /** Whether a wait has named a loss of commits, which a further confirmation then accepts. */
  private boolean hasReportedCommitLoss;

  private Optional<LogPosition> incarnation = Optional.empty();
  private volatile boolean hasMetOtherRecovery;

  /** See {@link StartPolicy.LocalLog#isCurrent}. */
  private volatile boolean isDirectoryCurrent;

  /** See {@link StartPolicy.LocalLog#unreachedMark}. */
  private volatile Optional<LogPosition> unreachedMark = Optional.empty();

  private CompletableFuture<?> replicaRegistration = CompletableFuture.allOf();
  private CompletableFuture<?> addressRecheck = CompletableFuture.allOf();

  /** Non-null from {@link #confirmMove} until the next wait, which fails it. */
  private @Nullable CompletableFuture<Integer> moveConfirmation;

  public IdentityResolver(
      JoinDependencies node,
      JoinConfiguration configuration,
      List<Address> seeds,
      LivenessMonitor liveness,
      EventLoop loop,
      Executor worker,
      Listener listener,
      Observer observer) {
    this.node = node;
    this.configuration = configuration;
    this.liveness = liveness;
    this.loop = loop;
    this.worker = worker;
    this.listener = listener;
    this.observer = observer;
    var file = new IdentityFile(node.environment().getDisk(), configuration.dataDirectory());
    store = new IdentityStore(file, worker);
    otherRecoveryFile =
        new RefusalFile(
            node.environment().getDisk(), configuration.dataDirectory().resolve("other-recovery"));
    long processId = node.environment().getRandom().nextLong();
    discovery = new PeerDiscovery(node.network(), loop, processId, getOwnAddress(), seeds);
    preparer =
        new DirectoryPreparer(
            node, configuration, loop, worker, store, listener, () -> isDirectoryCurrent);
    knownView = node.membershipView().getMembership();
  }

  public void start() {
    loop.onCompletion(
        store
            .load(loop)
            .thenRunAsync(
                () -> {
                  compareLogWithMark();
                  hasMetOtherRecovery = otherRecoveryFile.exists();
                },
                worker)
            .thenApplyAsync(
                _ -> configuration.machine().readPeerList(store.find().map(Identity::clusterId)),
                worker),
        this::startDiscovery,
        failure -> {
          if (failure instanceof StateFile.UnsupportedVersionException) {
            refuse(String.valueOf(failure.getMessage()));
          } else {
            reportWait("cannot read the identity: " + failure);
            var _ = loop.schedule(MAX_ROUND_DELAY, this::start);
          }
        });
  }

  private void startDiscovery(Optional<PeerList> storedPeerList) {
    peerList = storedPeerList;
    if (hasMetOtherRecovery) {
      refuseOtherRecovery(
          "an earlier start found a node that continues another 'turnstile recover'");
      return;
    }
    if (store.find().isEmpty() && node.changeLog().getBounds().isPresent()) {
      refuse(
          "it has a change log but no intact identity file; start with an empty directory to join as a new node");
      return;
    }
    var _ = node.environment().getVersionGate().getRefusal().thenAcceptAsync(this::refuse, loop);
    store.find().ifPresent(identity -> node.network().bindCluster(identity.clusterId()));
    discovery.startAnswering(this::describeProcess);
    var _ = loop.schedule(LivenessMonitor.MAX_PING_GAP, () -> hasPingTimeoutElapsed = true);
    startRound();
  }

  /** Follows the commit of this process's start record, which only current voters can have made. */
  public void markDirectoryCurrent() {
    isDirectoryCurrent = true;
  }

  /** Blocks. */
  private void compareLogWithMark() {
    Optional<VoterMarkStore> marks =
        store.find().map(Identity::diskId).map(configuration.machine()::openMarkStore);
    LogState log = node.changeLog().getState();
    isDirectoryCurrent =
        marks
            .flatMap(VoterMarkStore::readExactMark)
            .filter(mark -> !EntryId.getLast(log).isBefore(mark.getLastKnownEntry()))
            .isPresent();
    unreachedMark =
        marks
            .flatMap(VoterMarkStore::readLowerBound)
            .flatMap(mark -> mark.findMissingPosition(log));
  }

  /** From now on, a later incarnation of this node ID ends this process. */
  public void setIncarnation(LogPosition position) {
    incarnation = Optional.of(position);
    liveness.setIncarnationListener(
        reported -> {
          if (reported.isAfter(position)) {
            loop.execute(this::recheckAddressUnlessPending);
          }
        });
  }

  /**
   * A member's later incarnation of this node can be that of a running copy, whose views an only
   * voter never gets. It can also stem from a discarded history, so the address decides.
   */
  private void recheckAddressUnlessPending() {
    if (addressRecheck.isDone()) {
      addressRecheck = recheckAddress();
    }
  }

  /**
   * Asks other members which process answers at this node's address. If it is another one, this
   * process must exit, and the result never completes. Members that do not answer prove nothing.
   */
  public CompletableFuture<Boolean> recheckAddress() {
    var result = new CompletableFuture<Boolean>();
    var hasConflict = new AtomicBoolean();
    Runnable pass =
        () -> {
          if (!hasConflict.get()) {
            result.complete(true);
          }
        };
    Membership view = node.membershipView().getMembership().orElseThrow();
    discovery.startRound(
        Stream.concat(
            Stream.of(getOwnAddress()),
            PeerList.selectPeers(view, getOwnAddress()).stream().map(Member::getPeerAddress)),
        discovered -> {
          if (AddressCheck.hasOtherProcess(discovered, getOwnAddress())) {
            if (!hasConflict.getAndSet(true)) {
              refuse("another process has taken --advertise " + getOwnAddress());
            }
          } else if (discovered.isComplete()) {
            pass.run();
          } else if (discovered.listPeers().stream().anyMatch(AddressCheck::hasFoundProcess)) {
            // One witness can still have a connection from before the pause.
            var _ = loop.schedule(MAX_ROUND_DELAY, pass);
          }
        });
    return result;
  }

  public IdentityStore getStore() {
    return store;
  }

  /** Returns the configured descriptor with the stored disk ID and move count. */
  public NodeDescriptor createDescriptor() {
    return preparer.createDescriptor();
  }

  private Release getRelease() {
    return node.environment().getVersionGate().getRelease();
  }

  /**
   * Takes the operator's word that this directory is no copy or old image. Completes with the node
   * ID once the process holds it, or fails with the reason why it cannot.
   *
   * @param excludedNodeIds the IDs that the operator has just confirmed for other processes
   */
  public CompletableFuture<Integer> confirmMove(List<Integer> excludedNodeIds) {
    int nodeId = store.find().map(Identity::nodeId).orElse(0);
    if (nodeId == 0 || excludedNodeIds.contains(nodeId)) {
      return CompletableFuture.failedFuture(
          new IllegalStateException(
              nodeId == 0
                  ? "this data directory has no node ID"
                  : "another endpoint has nodeId="
                      + nodeId
                      + " too, so this data directory is a copy"));
    }
    if (isResolved) {
      return CompletableFuture.completedFuture(nodeId);
    }
    if (moveConfirmation == null) {
      moveConfirmation = new CompletableFuture<>();
    }
    CompletableFuture<Integer> confirmation = moveConfirmation;
    replicaRegistration.cancel(false);
    return confirmation;
  }

  private Description describeProcess() {
    Optional<Identity> identity = store.find();
    Optional<Membership> view = node.membershipView().getMembership();
    LogState log = node.changeLog().getState();
    Optional<NodeIdAssignment> assignment =
        identity
            .filter(stored -> isResolved && stored.nodeId() != 0)
            .map(
                stored ->
                    new NodeIdAssignment(
                        stored.nodeId(),
                        view.orElseThrow(),
                        isDirectoryCurrent,
                        log.last().position()));
    return new Description(
        discovery.processId(),
        identity.map(Identity::clusterId),
        view.map(HistoryPosition::of)
            .orElse(HistoryPosition.ZERO)
            .advanceTo(log.lastTerm(), log.committed().position()),
        formerCluster.filter(_ -> identity.isEmpty()),
        Optional.of(new Candidacy(getOwnAddress(), seedProcessIds))
            .filter(_ -> createPolicy().isCandidate()),
        assignment,
        identity.map(Identity::clusterId).map(liveness::listCallingNodeIds).orElse(List.of()),
        hasPingTimeoutElapsed,
        candidateProcessIds);
  }

  private StartPolicy createPolicy() {
    return new StartPolicy(
        getOwnAddress(),
        configuration.machine(),
        peerList,
        configuration.shouldBootstrap(),
        store.find(),
        knownView,
        new StartPolicy.LocalLog(
            node.changeLog().getState(),
            isDirectoryCurrent,
            unreachedMark,
            node.membershipView()::isContradictedByLog,
            node.changeLog()
                .getLatestMembership()
                .map(Membership::history)
                .orElse(TermHistory.EMPTY)),
        moveConfirmation != null,
        liveness.findCallingClusterId(),
        hasPingTimeoutElapsed);
  }

  private void startRound() {
    long round = ++roundNumber;
    discovery.startRound(
        createPolicy().listAddressesToCall(),
        discovered -> {
          if (round == roundNumber) {
            handleDiscoveryResult(discovered);
          }
        });
  }

  private void scheduleRound() {
    Duration delay = MIN_ROUND_DELAY.multipliedBy(roundNumber / 8 + 1);
    var _ =
        loop.schedule(
            delay.compareTo(MAX_ROUND_DELAY) < 0 ? delay : MAX_ROUND_DELAY, this::repeatRound);
  }

  /** The original of a waiting copy can run on this machine, and advance the mark meanwhile. */
  private void repeatRound() {
    loop.onCompletion(
        CompletableFuture.runAsync(this::compareLogWithMark, worker),
        _ -> startRound(),
        _ -> scheduleRound());
  }

  private void handleDiscoveryResult(DiscoveryResult discovered) {
    StartPolicy policy = createPolicy();
    Decision decision = policy.decideStart(discovered);
    Optional<String> commitLoss = policy.describeCommitLoss(discovered);
    if (decision instanceof Decision.Resume && commitLoss.isPresent() && !hasReportedCommitLoss) {
      // The operator has confirmed only a move. A second confirmation accepts the loss.
      decision = new Decision.Wait(commitLoss.get());
    }
    if (decision instanceof Decision.Wait && !discovered.isComplete()) {
      return;
    }
    roundNumber++;
    knownView = policy.findNewestView(discovered);
    Optional<String> versionMismatch =
        knownView.flatMap(view -> getRelease().findMismatch("the cluster", view.clusterVersion()));
    if (versionMismatch.isPresent()) {
      decision = new Decision.Refuse(versionMismatch.get());
    }
    formerCluster = policy.describeFormerCluster(discovered);
    // A candidate that is about to create the cluster names no seed, so that no other precedes it.
    seedProcessIds =
        decision instanceof Decision.Wait ? discovered.listSeedProcessIds() : List.of();
    candidateProcessIds =
        decision instanceof Decision.Wait
            ? discovered.listCandidateProcessIds(candidateProcessIds)
            : List.of();
    switch (decision) {
      case Decision.Wait(String reason) -> {
        hasReportedCommitLoss |= commitLoss.equals(Optional.of(reason));
        reportWait(reason);
        scheduleRound();
      }
      case Decision.Refuse(String reason) -> refuse(reason);
      case Decision.RefuseOtherRecovery(String reason) ->
          loop.onCompletion(
              CompletableFuture.runAsync(() -> otherRecoveryFile.write(reason), worker),
              _ -> refuseOtherRecovery(reason),
              _ -> refuseOtherRecovery(reason));
      case Decision.ExitRemoved() -> exitAsRemoved();
      case Decision.CreateCluster() -> finishAfter(preparer.createCluster());
      case Decision.Join(Membership view) -> finishAfter(preparer.prepareJoin(view));
      case Decision.Resume(Membership view, int moveCount, LogPosition requiredPosition) -> {
        listener.requirePosition(requiredPosition);
        finishAfter(preparer.resume(view, moveCount));
      }
      case Decision.BecomeReplica(Membership view, String reason) -> {
        reportWait(reason);
        registerAsReplica(view);
      }
    }
  }

  /**
   * The old identity and voter state stay until the new node ID has committed. That commit needs no
   * vote of this disk, so it puts all that this disk has acknowledged on a majority without it. If
   * no sequencer answers, the operator can still confirm a move.
   */
  private void registerAsReplica(Membership view) {
    node.membershipView().offer(view);
    CompletableFuture<NodeStart> registration =
        node.sequencerClient().startNode(preparer.createReplicaDescriptor(), OptionalInt.empty());
    replicaRegistration = registration;
    var _ = loop.schedule(REGISTRATION_TIMEOUT, () -> registration.cancel(false));
    loop.onCompletion(
        registration,
        start -> finishAfter(preparer.replaceIdentity(start.nodeId())),
        _ -> scheduleRound());
  }

  private void finishAfter(CompletableFuture<Void> action) {
    loop.onCompletion(
        action,
        _ -> {
          isResolved = true;
          listener.setMarkStore(configuration.machine().openMarkStore(store.get().diskId()));
          if (moveConfirmation != null) {
            moveConfirmation.complete(store.get().nodeId());
          }
          var _ =
              node.membershipView().addListener(view -> loop.execute(() -> checkStillMember(view)));
          new PeerListWriter(configuration.machine(), node.membershipView(), getOwnAddress())
              .start(node.environment().createWorkerPool("peer-list", 1));
          observer.onResolved();
          checkStillMember(node.membershipView().getMembership().orElseThrow());
        },
        failure -> {
          reportWait("cannot prepare the data directory: " + failure);
          scheduleRound();
        });
  }

  private void checkStillMember(Membership view) {
    Identity identity = store.get();
    if (view.wasRemoved(identity.nodeId())) {
      exitAsRemoved();
      return;
    }
    view.findMember(identity.nodeId())
        .filter(member -> member.descriptor().supersedes(createDescriptor()))
        .ifPresent(
            member ->
                refuse(
                    "nodeId="
                        + member.nodeId()
                        + " has moved to peerAddress="
                        + member.getPeerAddress()));
    view.findMember(identity.nodeId())
        .filter(member -> incarnation.filter(member.incarnation()::isAfter).isPresent())
        .ifPresent(member -> refuse("another process has started as nodeId=" + member.nodeId()));
  }

  /** Records the removal if the disk allows, so that it also holds at another address. */
  private void exitAsRemoved() {
    Identity identity = store.get();
    Runnable exit =
        () ->
            observer.onRefused(
                "nodeId="
                    + identity.nodeId()
                    + " was removed from the cluster. To make its data a new replica, run 'turnstile node rejoin --data-dir "
                    + configuration.dataDirectory()
                    + "' and start it again",
                /* isRemoved= */ true);
    loop.onCompletion(
        store.write(identity.withRemoval(Removal.REMOVED)), _ -> exit.run(), _ -> exit.run());
  }

  private void refuseOtherRecovery(String reason) {
    refuse(
        reason
            + ". Each history can have commits that the other lacks, so the data is unchanged. To join the other history, empty the directory. To continue this one instead, stop and empty the other's nodes, and delete "
            + otherRecoveryFile.path());
  }

  private void refuse(String reason) {
    observer.onRefused(
        "cannot run with --data-dir " + configuration.dataDirectory() + ": " + reason,
        /* isRemoved= */ false);
  }

  private void reportWait(String reason) {
    if (moveConfirmation != null) {
      moveConfirmation.completeExceptionally(new IllegalStateException(reason));
      moveConfirmation = null;
    }
    if (!reason.equals(waitReason)) {
      waitReason = reason;
      logger.info("Waiting: {}", reason);
      observer.onWaiting(reason);
    }
  }

  private Address getOwnAddress() {
    return configuration.descriptor().peerAddress();
  }
}
