package io.turnstile.server.sharing;

import io.turnstile.runtime.Clock;
import io.turnstile.runtime.Codec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in sharing a machine. While its clients wait for processors, it publishes a
 * reservation. While nothing depends on it, it avoids the processors that others have reserved, and
 * begins a join only within their allowance. An affinity mask bounds the sum of all joiners'
 * threads, and unlike a nice value it can be restored without a privilege. Confined to one thread,
 * except for {@link #findWaitReason}.
 */
public final class ProcessorSharing {
  /** How far a node's first join has come. */
  public enum JoinStage {
    /** The process is starting, and will then need an admission. */
    STARTING,
    AWAITING_ADMISSION,
    RUNNING,
    /** The join has ended, is not the first, or waits for something other than processors. */
    INACTIVE
  }

  /**
   * The node at one update.
   *
   * @param clusterAddresses its seeds and the members that it knows; nodes with one in common
   *     belong to the same cluster
   * @param clusterHash equal on all nodes of a cluster that have clients
   * @param hasClientBacklog whether most of its clients' requests have waited for a connection
   * @param canYield whether no client and no quorum depends on it
   */
  public record NodeState(
      Set<String> clusterAddresses,
      int clusterHash,
      boolean hasClientBacklog,
      boolean canYield,
      JoinStage joinStage) {}

  /** The masks have the format of {@link BitSet#toByteArray}. */
  private record Reservation(
      List<String> clusterAddresses,
      int clusterHash,
      byte[] allowedMask,
      byte[] reservedMask,
      int maxJoinerCount) {}

  private record Joiner(List<String> clusterAddresses, long startNanos, boolean isAdmitted) {}

  public static final Duration UPDATE_PERIOD = Duration.ofMillis(250);

  private static final Logger logger = LoggerFactory.getLogger(ProcessorSharing.class);
  private static final Duration RESERVATION_LIFETIME = Duration.ofSeconds(3);

  /** A confined joiner can renew its entry late. */
  private static final Duration JOINER_LIFETIME = Duration.ofSeconds(10);

  /** With more idle time, processors are not the cause of a backlog. */
  private static final double MAX_IDLE_FRACTION = 0.25;

  private final Processors processors;
  private final SharingDirectory<Reservation> reservations;
  private final SharingDirectory<Joiner> joiners;
  private final JoinerAllowance allowance = new JoinerAllowance();
  private final long startNanos;

  /** Present if the clients had a backlog at the previous update. */
  private Optional<Processors.Times> previousTimes = Optional.empty();

  private boolean isAdmitted;
  private boolean wasRefused;
  private volatile Optional<String> waitReason = Optional.empty();

  /** {@code directory} is the same for all nodes of the machine. */
  public ProcessorSharing(Clock clock, Processors processors, Path directory, UUID processId) {
    this.processors = processors;
    startNanos = clock.getMonotonicNanos();
    reservations =
        new SharingDirectory<>(
            clock,
            directory.resolve("reservations-1"),
            processId.toString(),
            Codec.derive(Reservation.class),
            RESERVATION_LIFETIME);
    joiners =
        new SharingDirectory<>(
            clock,
            directory.resolve("joiners-1"),
            processId.toString(),
            Codec.derive(Joiner.class),
            JOINER_LIFETIME);
  }

  /** Called every {@link #UPDATE_PERIOD}, and when the node begins to await its admission. */
  public void updateState(NodeState node) {
    updateReservation(node);
    List<Reservation> applicable = node.canYield() ? readApplicableReservations(node) : List.of();
    Optional<String> confinement = updateAffinity(applicable);
    waitReason = updateAdmission(node, applicable).or(() -> confinement);
  }

  /** Returns whether the join may begin. It never becomes false again. */
  public boolean isAdmitted() {
    return isAdmitted;
  }

  /** Returns how this node yields at present, if it does. */
  public Optional<String> findWaitReason() {
    return waitReason;
  }

  private void updateReservation(NodeState node) {
    boolean isOverloaded = detectOverload(node.hasClientBacklog());
    if (!isOverloaded && !allowance.isLimited()) {
      return;
    }
    BitSet allowedSet = processors.getAllowedSet();
    allowance.updateCount(isOverloaded, allowedSet.cardinality());
    if (allowance.isLimited()) {
      reservations.writeEntry(
          new Reservation(
              List.copyOf(node.clusterAddresses()),
              node.clusterHash(),
              allowedSet.toByteArray(),
              allowance.selectReservedSet(allowedSet, node.clusterHash()).toByteArray(),
              allowance.getJoinerCount()));
    } else {
      reservations.deleteEntry();
    }
  }

  /** Requires a backlog at two consecutive updates, so that a single pause has no effect. */
  private boolean detectOverload(boolean hasClientBacklog) {
    Optional<Processors.Times> startTimes = previousTimes;
    previousTimes = hasClientBacklog ? processors.readTimes() : Optional.empty();
    if (startTimes.isEmpty() || previousTimes.isEmpty()) {
      return false;
    }
    Processors.Times start = startTimes.get();
    Processors.Times end = previousTimes.get();
    return end.idleTime() - start.idleTime()
        < MAX_IDLE_FRACTION * (end.totalTime() - start.totalTime());
  }

  /** Leaves out other clusters, and nodes that have no processor in common with this one. */
  private List<Reservation> readApplicableReservations(NodeState node) {
    return reservations.readOtherEntries().stream()
        .filter(entry -> !Collections.disjoint(node.clusterAddresses(), entry.clusterAddresses()))
        .filter(entry -> BitSet.valueOf(entry.allowedMask()).intersects(processors.getAllowedSet()))
        .toList();
  }

  private Optional<String> updateAffinity(List<Reservation> applicable) {
    var reservedSet = new BitSet();
    applicable.forEach(entry -> reservedSet.or(BitSet.valueOf(entry.reservedMask())));
    if (reservedSet.isEmpty() || !reservedSet.intersects(processors.getAllowedSet())) {
      processors.removeRestriction();
      return Optional.empty();
    }
    BitSet allowedSet = processors.getAllowedSet();
    var usableSet = (BitSet) allowedSet.clone();
    usableSet.andNot(reservedSet);
    int minCount = JoinerAllowance.computeMinSharedCount(allowedSet.cardinality());
    if (usableSet.cardinality() < minCount) {
      usableSet =
          JoinerAllowance.selectSharedSet(
              allowedSet, minCount, applicable.getFirst().clusterHash());
    }
    processors.restrictTo(usableSet);
    return Optional.of(
        "the clients of other nodes on this machine need its processors, so this node runs on processorCount="
            + usableSet.cardinality()
            + " of "
            + allowedSet.cardinality());
  }

  /** Returns why the join may not begin yet. */
  private Optional<String> updateAdmission(NodeState node, List<Reservation> applicable) {
    if (node.joinStage() == JoinStage.INACTIVE) {
      joiners.deleteEntry();
      return Optional.empty();
    }
    Optional<String> refusal = Optional.empty();
    if (node.joinStage() == JoinStage.AWAITING_ADMISSION && !isAdmitted) {
      refusal = findRefusal(applicable);
      isAdmitted = refusal.isEmpty();
      if (refusal.isPresent() && !wasRefused) {
        wasRefused = true;
        logger.info("The join has not begun: {}", refusal.get());
      }
    }
    joiners.writeEntry(new Joiner(List.copyOf(node.clusterAddresses()), startNanos, isAdmitted));
    return refusal;
  }

  private Optional<String> findRefusal(List<Reservation> applicable) {
    return applicable.stream()
        .min(Comparator.comparingInt(Reservation::maxJoinerCount))
        .flatMap(
            strictest -> {
              long precedingCount = countPrecedingJoiners(strictest.clusterAddresses());
              return precedingCount < strictest.maxJoinerCount()
                  ? Optional.empty()
                  : Optional.of(
                      "the clients of other nodes on this machine need its processors, so this join waits behind joinerCount="
                          + precedingCount
                          + ", of which maxJoinerCount="
                          + strictest.maxJoinerCount()
                          + " may run; lower the load, or join on another machine");
            });
  }

  private long countPrecedingJoiners(List<String> clusterAddresses) {
    return joiners.readOtherEntries().stream()
        .filter(joiner -> joiner.isAdmitted() || joiner.startNanos() - startNanos < 0)
        .filter(joiner -> !Collections.disjoint(joiner.clusterAddresses(), clusterAddresses))
        .count();
  }
}
