package io.turnstile.membership.liveness;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.replication.MembershipView;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.sequencer.SequencerClient;
import io.turnstile.transport.Address;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pings members. The sequencer pings all of them, and publishes in the view which are down. Every
 * other member pings the sequencer, all voters while it is silent, and then all members. So a
 * member that was stopped learns of the later ones, even if all that it knows are lost. A ping also
 * tells a process with an empty directory that a cluster has a member at its address. One event
 * loop owns the state.
 *
 * <p>In a large cluster, a member that does not vote leaves the pings to all members to a
 * <em>delegate</em>: a voter or a member with a lower node ID, which answers and whose view is no
 * older. Delegation forms no cycle, so one member of each connected set still pings all.
 */
public final class LivenessMonitor {
  /** A cluster that can reach an address of one of its members calls it within this time. */
  public static final Duration MAX_PING_GAP = Duration.ofMillis(1500);

  /** Has the age of the sender's view, and the address at which to fetch it. */
  private record Ping(
      UUID clusterId,
      long viewTerm,
      LogPosition viewPosition,
      Optional<Address> senderAddress,
      int senderNodeId) {
    boolean hasNewerView(Membership view) {
      return Membership.isNewer(viewTerm, viewPosition, view.term(), view.position());
    }
  }

  /**
   * The response to a {@link Ping}.
   *
   * @param nodeId zero until the process holds one
   * @param senderIncarnation of the ping's sender in the responder's view, or zero
   * @param hasSenderView whether the responder's view is at least as new as the sender's
   */
  private record Pong(
      int nodeId,
      boolean isSequencer,
      boolean isCommitOverdue,
      LogPosition senderIncarnation,
      boolean hasSenderView) {}

  private record ReceivedPing(UUID clusterId, long receivedNanos) {}

  private static final RpcMethod<Ping, Pong> PING =
      RpcMethod.of("liveness.ping", TrafficClass.CONTROL, Ping.class, Pong.class);
  private static final Logger logger = LoggerFactory.getLogger(LivenessMonitor.class);
  private static final Duration PING_INTERVAL = Duration.ofMillis(500);
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PING_MEMORY = Duration.ofSeconds(10);

  /** Counted in ticks, so that a pause of this process is not taken for a silence of the others. */
  private static final int DOWN_TICK_COUNT = 10;

  private static final int SEQUENCER_SILENCE_TICK_COUNT = 6;

  /** Exceeds a failover, in which the members must not all connect to each other. */
  private static final int SEARCH_TICK_COUNT = 4;

  /** Up to this size, all members ping each other, which tolerates any failure of single links. */
  private static final int MAX_FULL_MESH_MEMBER_COUNT = 16;

  /** The members before this one that are tried as delegates, while no voter answers. */
  private static final int PREDECESSOR_COUNT = 4;

  private static final int DELEGATE_SILENCE_TICK_COUNT = 2;

  private final Network network;
  private final MembershipView membershipView;
  private final SequencerClient sequencerClient;
  private final Clock clock;
  private final EventLoop loop;
  private final Map<Integer, Target> targets = new HashMap<>();
  private final Map<Integer, ReceivedPing> lastPingsByNodeId = new ConcurrentHashMap<>();
  private volatile Consumer<LogPosition> incarnationListener = _ -> {};
  private CompletableFuture<?> viewFetch = CompletableFuture.allOf();
  private volatile int nodeId;
  private volatile int sequencerSilentTickCount;
  private volatile boolean isSequencerBlocked;
  private volatile @Nullable ReceivedPing lastReceivedPing;

  /** Starts answering pings. */
  public LivenessMonitor(
      Environment environment,
      Network network,
      MembershipView membershipView,
      SequencerClient sequencerClient,
      BooleanSupplier isSequencer,
      BooleanSupplier isCommitOverdue) {
    this.network = network;
    this.membershipView = membershipView;
    this.sequencerClient = sequencerClient;
    clock = environment.getClock();
    loop = environment.createEventLoop("liveness");
    network.register(
        PING,
        loop,
        ping -> {
          var received = new ReceivedPing(ping.clusterId(), clock.getMonotonicNanos());
          lastReceivedPing = received;
          lastPingsByNodeId.put(ping.senderNodeId(), received);
          fetchNewerView(ping);
          Optional<Membership> view = membershipView.getMembership();
          return CompletableFuture.completedFuture(
              new Pong(
                  nodeId,
                  isSequencer.getAsBoolean(),
                  isCommitOverdue.getAsBoolean(),
                  view.flatMap(known -> known.findMember(ping.senderNodeId()))
                      .map(Member::incarnation)
                      .orElse(LogPosition.ZERO),
                  view.filter(known -> !ping.hasNewerView(known)).isPresent()));
        });
  }

  /** {@code listener} gets this node's incarnation in the view of each member that answers. */
  public void setIncarnationListener(Consumer<LogPosition> listener) {
    incarnationListener = listener;
  }

  /**
   * Lists the members that have pinged this process within {@link #MAX_PING_GAP}, on any thread.
   */
  public List<Integer> listCallingNodeIds(UUID clusterId) {
    long oldestNanos = clock.getMonotonicNanos() - MAX_PING_GAP.toNanos();
    return lastPingsByNodeId.entrySet().stream()
        .filter(entry -> entry.getValue().clusterId().equals(clusterId))
        .filter(entry -> entry.getValue().receivedNanos() - oldestNanos > 0)
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /** Starts pinging, as the holder of {@code ownNodeId}. */
  public void start(int ownNodeId) {
    nodeId = ownNodeId;
    loop.scheduleRepeatedly(PING_INTERVAL, this::runTick);
  }

  /** Returns the cluster that has lately pinged this address, on any thread. */
  public Optional<UUID> findCallingClusterId() {
    return Optional.ofNullable(lastReceivedPing)
        .filter(ping -> clock.getMonotonicNanos() - ping.receivedNanos() < PING_MEMORY.toNanos())
        .map(ReceivedPing::clusterId);
  }

  /** Returns whether a sequencer has answered within the last three seconds, on any thread. */
  public boolean hasSequencerContact() {
    return sequencerSilentTickCount <= SEQUENCER_SILENCE_TICK_COUNT;
  }

  /** Returns whether the sequencer last reported that it cannot commit, on any thread. */
  public boolean isSequencerBlocked() {
    return isSequencerBlocked;
  }

  /** A node that hears its sequencer gets each view from the log. */
  private void fetchNewerView(Ping ping) {
    if (nodeId == 0 || sequencerSilentTickCount <= 1 || !viewFetch.isDone()) {
      return;
    }
    Membership view = membershipView.getMembership().orElseThrow();
    if (ping.clusterId().equals(view.clusterId()) && ping.hasNewerView(view)) {
      ping.senderAddress().ifPresent(address -> viewFetch = membershipView.refreshFrom(address));
    }
  }

  private void runTick() {
    Membership view = membershipView.getMembership().orElseThrow();
    int silentTickCount = sequencerSilentTickCount;
    sequencerSilentTickCount = silentTickCount + 1;
    Map<Integer, Target> previousTargets = Map.copyOf(targets);
    Predicate<Member> isSearchTarget = createSearchFilter(view, silentTickCount);
    targets.clear();
    for (Member member : view.members()) {
      boolean isTarget =
          view.sequencerNodeId() == nodeId
              || view.sequencerNodeId() == member.nodeId()
              || (silentTickCount > 0 && (member.isVoter() || isSearchTarget.test(member)));
      if (isTarget && !member.isDisplaced()) {
        Target target = previousTargets.get(member.nodeId());
        if (target == null || !target.member.incarnation().equals(member.incarnation())) {
          target = new Target(member);
        }
        targets.put(member.nodeId(), target);
        target.runTick(view, member);
      }
    }
  }

  /** Selects the members to ping beside the voters, while the sequencer is silent. */
  private Predicate<Member> createSearchFilter(Membership view, int silentTickCount) {
    boolean isSearchTick = silentTickCount >= SEARCH_TICK_COUNT && silentTickCount % 2 == 0;
    List<Member> members = view.members();
    if (silentTickCount <= 1
        || members.size() <= MAX_FULL_MESH_MEMBER_COUNT
        || view.findMember(nodeId).map(Member::isVoter).orElse(true)) {
      return _ -> isSearchTick;
    }
    OptionalInt delegateNodeId =
        targets.values().stream()
            .filter(Target::isDelegate)
            .mapToInt(target -> target.member.nodeId())
            .min();
    if (delegateNodeId.isPresent()) {
      // The rotation eventually reaches a member that only this one can reach.
      int nextNodeId = members.get((nodeId + silentTickCount / 2) % members.size()).nodeId();
      return member ->
          member.nodeId() == delegateNodeId.getAsInt()
              || (isSearchTick && member.nodeId() == nextNodeId);
    }
    List<Member> predecessors =
        members.reversed().stream()
            .filter(member -> member.nodeId() < nodeId && member.isLive())
            .limit(PREDECESSOR_COUNT)
            .toList();
    return member -> isSearchTick || predecessors.contains(member);
  }

  /** The pings to one incarnation of one member. */
  private final class Target {
    private Member member;
    private int silentTickCount;
    private boolean isPingPending;
    private boolean isReportPending;
    private boolean hasCurrentView;

    Target(Member member) {
      this.member = member;
    }

    boolean isDelegate() {
      return hasCurrentView
          && silentTickCount < DELEGATE_SILENCE_TICK_COUNT
          && (member.isVoter() || member.nodeId() < nodeId);
    }

    void runTick(Membership view, Member current) {
      member = current;
      if (++silentTickCount > DOWN_TICK_COUNT) {
        reportLiveness(view, false);
      }
      if (!isPingPending) {
        isPingPending = true;
        loop.onCompletion(
            network.call(
                member.getPeerAddress(),
                PING,
                new Ping(
                    view.clusterId(),
                    view.term(),
                    view.position(),
                    view.findMember(nodeId).map(Member::getPeerAddress),
                    nodeId),
                PING_TIMEOUT),
            pong -> handlePong(view, pong),
            _ -> isPingPending = false);
      }
    }

    private void handlePong(Membership view, Pong pong) {
      isPingPending = false;
      if (pong.nodeId() == member.nodeId()) {
        incarnationListener.accept(pong.senderIncarnation());
        silentTickCount = 0;
        hasCurrentView = pong.hasSenderView();
        if (pong.isSequencer()) {
          sequencerSilentTickCount = 0;
          isSequencerBlocked = pong.isCommitOverdue();
        }
        reportLiveness(view, true);
      }
    }

    private void reportLiveness(Membership view, boolean isLive) {
      if (view.sequencerNodeId() != nodeId || member.isLive() == isLive || isReportPending) {
        return;
      }
      logger.info(
          "nodeId={} at peerAddress={} {}",
          member.nodeId(),
          member.getPeerAddress(),
          isLive ? "answers again" : "does not answer");
      isReportPending = true;
      loop.onCompletion(
          sequencerClient.setLiveness(view.term(), member.nodeId(), member.incarnation(), isLive),
          _ -> isReportPending = false,
          _ -> isReportPending = false);
    }
  }
}
