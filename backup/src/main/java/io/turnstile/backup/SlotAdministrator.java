package io.turnstile.backup;

import io.turnstile.backup.BackupException.Kind;
import io.turnstile.changefeed.slot.SlotUsage;
import io.turnstile.log.LogPosition;
import io.turnstile.log.RetentionSlot;
import io.turnstile.log.SlotCursor;
import io.turnstile.runtime.Futures;
import io.turnstile.sequencer.SlotChange;
import io.turnstile.server.backup.BackupProtocol;
import io.turnstile.server.backup.BackupProtocol.CommittedSlots;
import io.turnstile.server.backup.BackupProtocol.NodeSlots;
import io.turnstile.server.backup.BackupProtocol.SlotDescription;
import io.turnstile.transport.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Lists and drops a cluster's retention slots for an operator. Methods block. */
public final class SlotAdministrator implements AutoCloseable {
  /** Whether the log continues a slot's cursor. */
  public enum State {
    RETAINED,
    /** No member that answers has the next record. */
    PURGED,
    /** A forced recovery may have discarded records that the owner has read. */
    IN_DOUBT,
    /** The owner has not stated a position, and may need the whole log. */
    UNKNOWN
  }

  /**
   * A slot, as the members that answer see it.
   *
   * @param holderCount the members whose log reaches back to {@code position}
   * @param isRunning whether an archiver has reported recently; false for a member's slot
   */
  public record SlotStatus(
      String name,
      RetentionSlot.Kind kind,
      long position,
      State state,
      long holderCount,
      boolean isRunning) {}

  /** An archiver that has reported to no member for this long is not running. */
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration DESCRIBE_TIMEOUT = Duration.ofSeconds(3);

  private final ClusterConnection cluster;

  public SlotAdministrator(ClusterEndpoints endpoints) {
    cluster = ClusterConnection.open(endpoints);
  }

  /** Returns the slots of the newest view that a member has. Needs no majority. */
  public List<SlotStatus> listSlots() {
    List<NodeSlots> nodes = fetchNodeSlots();
    return getNewestSlots(nodes).stream()
        .map(description -> createStatus(description, nodes))
        .toList();
  }

  /**
   * Drops the slot of each archive that is not running, and returns their names. Without a majority
   * it fails, but the nodes that answer stop keeping log for those slots.
   */
  public List<String> releaseStoppedArchives() {
    List<RetentionSlot> slots;
    try {
      slots = fetchCommittedSlots();
    } catch (BackupException e) {
      return dropOnEachNode(findStoppedSlots(selectArchives(fetchNewestSlots())), e);
    }
    return dropStoppedSlots(selectArchives(slots));
  }

  /**
   * Fails if the slot is absent, or if the cluster or a running archiver would create it again.
   * Drops a feed's slot only without a majority, when SQL cannot, and only without a consumer.
   */
  public void dropSlot(String name) {
    List<RetentionSlot> slots;
    try {
      slots = fetchCommittedSlots();
    } catch (BackupException e) {
      List<RetentionSlot> feedSlots =
          RetentionSlot.findSlot(fetchNewestSlots(), name).stream()
              .filter(slot -> slot.kind() == RetentionSlot.Kind.FEED)
              .toList();
      if (feedSlots.stream().anyMatch(this::hasConsumer)
          || dropOnEachNode(feedSlots, e).isEmpty()) {
        throw createInUseError(name);
      }
      return;
    }
    RetentionSlot slot =
        RetentionSlot.findSlot(slots, name)
            .orElseThrow(
                () ->
                    new BackupException(
                        Kind.INVALID_ARGUMENTS,
                        "no slot has name='" + name + "'; see 'turnstile log slots'"));
    if (slot.kind() == RetentionSlot.Kind.VOTER) {
      throw new BackupException(
          Kind.FAILURE,
          "slot "
              + name
              + " ends when that voter has caught up; start the node, or run 'turnstile node remove'");
    }
    if (slot.kind() == RetentionSlot.Kind.FEED) {
      throw new BackupException(
          Kind.FAILURE,
          "slot " + name + " is a replication slot; drop it in SQL, with pg_drop_replication_slot");
    }
    if (dropStoppedSlots(List.of(slot)).isEmpty()) {
      throw createInUseError(name);
    }
  }

  private boolean hasConsumer(RetentionSlot slot) {
    return SlotUsage.checkInUse(cluster.network(), cluster.listMemberAddresses(), slot).join();
  }

  private static BackupException createInUseError(String name) {
    return new BackupException(Kind.FAILURE, "slot " + name + " is in use; stop its owner first");
  }

  @Override
  public void close() {
    cluster.close();
  }

  private List<String> dropStoppedSlots(List<RetentionSlot> slots) {
    List<RetentionSlot> stoppedSlots = findStoppedSlots(slots);
    return listDroppedNames(stoppedSlots, cluster.changeSlots(createDrops(stoppedSlots)));
  }

  /** The majority may be waiting for exactly this; see {@code RetentionService.startDrop}. */
  private List<String> dropOnEachNode(
      List<RetentionSlot> stoppedSlots, BackupException commitFailure) {
    if (stoppedSlots.isEmpty()) {
      throw commitFailure;
    }
    List<CompletableFuture<Optional<CommittedSlots>>> calls =
        cluster.listMemberAddresses().stream()
            .map(
                address ->
                    cluster
                        .startSlotChange(address, createDrops(stoppedSlots))
                        .handle((committed, _) -> Optional.ofNullable(committed)))
            .toList();
    return Futures.collectAll(calls).join().stream()
        .flatMap(Optional::stream)
        .findFirst()
        .map(committed -> listDroppedNames(stoppedSlots, committed))
        .orElseThrow(
            () ->
                new BackupException(
                    Kind.CONNECTION_FAILURE,
                    "no majority of the voters has confirmed the drop of slots="
                        + stoppedSlots.stream().map(RetentionSlot::name).toList()
                        + ". The nodes that answer keep no log for them, and drop them once a majority is back, unless the node restarts or their owner runs first; see 'turnstile log slots'"));
  }

  /** An archiver that starts meanwhile has a new epoch, which no drop matches. */
  private static List<SlotChange> createDrops(List<RetentionSlot> slots) {
    return slots.stream()
        .<SlotChange>map(slot -> new SlotChange.Drop(slot.name(), slot.ownerEpoch()))
        .toList();
  }

  private static List<String> listDroppedNames(
      List<RetentionSlot> slots, CommittedSlots remaining) {
    return slots.stream()
        .map(RetentionSlot::name)
        .filter(name -> RetentionSlot.findSlot(remaining.slots(), name).isEmpty())
        .toList();
  }

  private static List<RetentionSlot> selectArchives(List<RetentionSlot> slots) {
    return slots.stream().filter(slot -> slot.kind() == RetentionSlot.Kind.ARCHIVE).toList();
  }

  private List<RetentionSlot> fetchNewestSlots() {
    return getNewestSlots(fetchNodeSlots()).stream().map(SlotDescription::slot).toList();
  }

  private static List<SlotDescription> getNewestSlots(List<NodeSlots> nodes) {
    return Collections.max(
            nodes,
            Comparator.comparingLong(NodeSlots::viewTerm).thenComparing(NodeSlots::viewPosition))
        .slots();
  }

  /**
   * Waits until each owner has either reported again or been silent for {@link #REPORT_TIMEOUT}.
   */
  private List<RetentionSlot> findStoppedSlots(List<RetentionSlot> slots) {
    List<RetentionSlot> stoppedSlots = new ArrayList<>();
    List<RetentionSlot> undecidedSlots = new ArrayList<>(slots);
    long startNanos = System.nanoTime();
    while (!undecidedSlots.isEmpty()) {
      long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      List<NodeSlots> nodes = fetchNodeSlots();
      for (RetentionSlot slot : List.copyOf(undecidedSlots)) {
        long silenceMillis = findSilenceMillis(slot, nodes).orElse(elapsedMillis);
        if (slot.ownerEpoch().equals(RetentionSlot.NO_OWNER)
            || silenceMillis >= REPORT_TIMEOUT.toMillis()) {
          stoppedSlots.add(slot);
          undecidedSlots.remove(slot);
        } else if (silenceMillis < elapsedMillis) {
          undecidedSlots.remove(slot);
        }
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    return stoppedSlots;
  }

  private List<RetentionSlot> fetchCommittedSlots() {
    return cluster.changeSlots(List.of()).slots();
  }

  /** Omits the members that do not answer, and fails if none does. */
  private List<NodeSlots> fetchNodeSlots() {
    List<CompletableFuture<NodeSlots>> calls =
        cluster.listMemberAddresses().stream()
            .map(
                address ->
                    cluster
                        .network()
                        .call(
                            address,
                            BackupProtocol.DESCRIBE_SLOTS,
                            new RpcMethod.Empty(),
                            DESCRIBE_TIMEOUT))
            .toList();
    List<NodeSlots> nodes = new ArrayList<>();
    String problem = "";
    for (CompletableFuture<NodeSlots> call : calls) {
      try {
        nodes.add(call.join());
      } catch (CompletionException e) {
        problem = String.valueOf(Futures.unwrapFailure(e).getMessage());
      }
    }
    if (nodes.isEmpty()) {
      throw new BackupException(Kind.CONNECTION_FAILURE, "no member answers: " + problem);
    }
    return nodes;
  }

  private static SlotStatus createStatus(SlotDescription description, List<NodeSlots> nodes) {
    RetentionSlot slot = description.slot();
    LogPosition position = slot.cursor().position();
    long holderCount = nodes.stream().filter(node -> !node.logStart().isAfter(position)).count();
    State state;
    if (slot.cursor().equals(SlotCursor.UNKNOWN)) {
      state = State.UNKNOWN;
    } else if (description.isInDoubt()) {
      state = State.IN_DOUBT;
    } else {
      state = holderCount == 0 ? State.PURGED : State.RETAINED;
    }
    boolean isRunning =
        findSilenceMillis(slot, nodes)
            .filter(millis -> millis < REPORT_TIMEOUT.toMillis())
            .isPresent();
    return new SlotStatus(
        slot.name(), slot.kind(), position.value(), state, holderCount, isRunning);
  }

  private static Optional<Long> findSilenceMillis(RetentionSlot slot, List<NodeSlots> nodes) {
    return nodes.stream()
        .flatMap(node -> node.slots().stream())
        .filter(description -> description.slot().name().equals(slot.name()))
        .flatMap(description -> description.silenceMillis().stream())
        .min(Comparator.naturalOrder());
  }
}
