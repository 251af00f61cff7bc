package io.turnstile.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.LogPosition;
import io.turnstile.testing.NetworkLinks;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedNetwork;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import io.turnstile.transport.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

final class RemovalGuardTest {
  private static final UUID ARCHIVE_ID = new UUID(5, 6);
  private static final RetainedLog UNREAD_LOG =
      new RetainedLog(0, 30, Map.of(ARCHIVE_ID, 10L), Map.of());
  private static final RetainedLog JOINER_LOG = new RetainedLog(20, 30, Map.of(), Map.of());
  private static final Map<String, Long> FEED_POSITIONS = Map.of("feed-orders", 10L);

  private final Simulation simulation = new Simulation(1);
  private final NetworkLinks links = new NetworkLinks(simulation);
  private final List<RemovalGuard> guards = new ArrayList<>();
  private final List<RetainedLog> retainedLogs = new ArrayList<>();
  private final Set<Integer> recoveredIndexes = new HashSet<>();
  private final Set<Integer> damagedIndexes = new HashSet<>();
  private final List<SimulatedProcess> processes = new ArrayList<>();
  private final List<LogPosition> firstNodeReadPositions = new ArrayList<>();

  @Test
  void keepsTheLastNodeWithUnreadLog() {
    addNodes(UNREAD_LOG, UNREAD_LOG, JOINER_LOG);
    assertThat(simulation.await(canRemove(2, 0))).isTrue();
    assertThat(simulation.await(canRemove(2, 1))).isFalse();
  }

  /** Each log begins before or after the slot, and the first node, which is removed, has it all. */
  @ParameterizedTest
  @MethodSource("listRemovalCases")
  void removesANodeExactlyIfAnotherHasTheUnreadLog(
      boolean isFeed, boolean isSilent, long endpointStart, long otherStart) {
    LongFunction<RetainedLog> createLog =
        start ->
            isFeed
                ? new RetainedLog(start, 30, Map.of(), FEED_POSITIONS)
                : new RetainedLog(start, 30, UNREAD_LOG.archivePositions(), Map.of());
    addNodes(createLog.apply(0), createLog.apply(endpointStart), createLog.apply(otherStart));
    if (isSilent) {
      links.isolateHost(getAddress(0).host());
    }

    assertThat(simulation.await(canRemove(1, 0)))
        .isEqualTo(Math.min(endpointStart, otherStart) <= 10);
  }

  static Stream<Arguments> listRemovalCases() {
    return IntStream.range(0, 16)
        .mapToObj(
            bits ->
                Arguments.of(
                    (bits & 1) != 0, (bits & 2) != 0, 10 + (bits >> 2 & 1), 10 + (bits >> 3)));
  }

  @Test
  void nodesThatReportNoFeedsCountByTheirLogs() {
    var oldReleaseLog = new RetainedLog(0, 30, Map.of(), Map.of());
    addNodes(oldReleaseLog, oldReleaseLog, new RetainedLog(20, 30, Map.of(), FEED_POSITIONS));
    assertThat(simulation.await(canRemove(2, 0))).isTrue();
    assertThat(simulation.await(canRemove(2, 1))).isFalse();
  }

  @Test
  void concurrentRemovalsThroughTwoNodesKeepOneCopy() {
    addNodes(UNREAD_LOG, UNREAD_LOG, JOINER_LOG, JOINER_LOG);
    CompletableFuture<Boolean> first = canRemove(2, 0);
    CompletableFuture<Boolean> second = canRemove(3, 1);
    assertThat(List.of(simulation.await(first), simulation.await(second))).contains(false);
  }

  @Test
  void aNodeWhoseRemovalWasRefusedCountsAsRemaining() {
    addNodes(UNREAD_LOG, UNREAD_LOG, JOINER_LOG);
    links.isolateHost(getAddress(1).host());
    assertThat(simulation.await(canRemove(2, 0))).isFalse();
    links.unblockAll();
    assertThat(simulation.await(canRemove(2, 1))).isTrue();
  }

  @Test
  void aNodeThatHasTheLogButNoPositionOfTheArchiveDoesNotCount() {
    addNodes(UNREAD_LOG, new RetainedLog(5, 30, Map.of(), Map.of()));
    assertThat(simulation.await(canRemove(1, 0))).isFalse();
  }

  @Test
  void removesANodeThatDoesNotAnswer() {
    addNodes(UNREAD_LOG, JOINER_LOG);
    links.isolateHost(getAddress(0).host());
    assertThat(simulation.await(canRemove(1, 0))).isTrue();
  }

  @Test
  void aNodeThatLacksTheEndOfTheUnreadLogDoesNotCount() {
    addNodes(UNREAD_LOG, createUnreadLog(15), JOINER_LOG);
    assertThat(simulation.await(canRemove(2, 0))).isFalse();
    assertThat(simulation.await(canRemove(2, 1))).isTrue();
  }

  @Test
  void waitsUntilALaggingNodeReachesTheInitialEndOfTheRemovedLog() {
    addNodes(UNREAD_LOG, createUnreadLog(15), JOINER_LOG);
    CompletableFuture<Boolean> removal = canRemove(2, 0);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(removal).isNotDone();
    retainedLogs.set(0, createUnreadLog(40));
    retainedLogs.set(1, createUnreadLog(30));
    assertThat(simulation.await(removal)).isTrue();
  }

  @Test
  void keepsTheLastNodeWithTheMiddleOfTheUnreadLog() {
    var middleLog = new RetainedLog(15, 30, UNREAD_LOG.archivePositions(), Map.of());
    var endLog = new RetainedLog(25, 30, UNREAD_LOG.archivePositions(), Map.of());
    addNodes(createUnreadLog(15), middleLog, endLog);
    assertThat(simulation.await(canRemove(0, 1))).isFalse();
    assertThat(simulation.await(canRemove(0, 2))).isTrue();
  }

  @Test
  void aNodeWithADiscardedHistoryDoesNotCount() {
    addNodes(UNREAD_LOG, UNREAD_LOG, JOINER_LOG);
    recoveredIndexes.addAll(List.of(0, 2));

    assertThat(simulation.await(canRemove(2, 0))).isFalse();
    assertThat(simulation.await(canRemove(2, 1))).isTrue();
  }

  @Test
  void aNodeWithADamagedEntryCountsOnlyAfterItsRepair() {
    addNodes(UNREAD_LOG, UNREAD_LOG);
    damagedIndexes.add(1);
    assertThat(simulation.await(canRemove(1, 0))).isFalse();

    CompletableFuture<Boolean> removal = canRemove(1, 0);
    simulation.runFor(Duration.ofSeconds(1));
    damagedIndexes.clear();

    assertThat(simulation.await(removal)).isTrue();
  }

  @Test
  void oneIntactCopySuffices() {
    addNodes(UNREAD_LOG, UNREAD_LOG, UNREAD_LOG);
    damagedIndexes.add(1);

    assertThat(simulation.await(canRemove(1, 0))).isTrue();
  }

  @Test
  void concurrentRemovalsShareOneReadOfTheLog() {
    addNodes(UNREAD_LOG, UNREAD_LOG, UNREAD_LOG, UNREAD_LOG);
    processes.forEach(
        process -> process.setTaskDelay("removal-log-verifier", Duration.ofSeconds(1)));

    List<CompletableFuture<Boolean>> removals =
        List.of(canRemove(0, 1), canRemove(0, 2), canRemove(0, 3));

    assertThat(removals).allMatch(simulation::await);
    assertThat(firstNodeReadPositions).isNotEmpty().doesNotHaveDuplicates();
  }

  @Test
  void countsNeitherAnEarlierReadNorTheCopyOfANodeThatIsBeingRemoved() {
    addNodes(UNREAD_LOG, UNREAD_LOG, UNREAD_LOG);
    assertThat(simulation.await(canRemove(0, 2))).isTrue();
    simulation.runFor(Duration.ofSeconds(1));
    damagedIndexes.add(0);

    assertThat(simulation.await(canRemove(0, 1))).isFalse();
  }

  private Optional<LogPosition> verifySegmentAfter(int nodeIndex, LogPosition position) {
    if (nodeIndex == 0) {
      firstNodeReadPositions.add(position);
    }
    return damagedIndexes.contains(nodeIndex) && position.value() == 20
        ? Optional.empty()
        : Optional.of(position.plus(1));
  }

  private static RetainedLog createUnreadLog(long endPosition) {
    return new RetainedLog(0, endPosition, UNREAD_LOG.archivePositions(), Map.of());
  }

  private void addNodes(RetainedLog... logs) {
    for (RetainedLog log : logs) {
      int nodeIndex = guards.size();
      retainedLogs.add(log);
      String host = getAddress(nodeIndex).host();
      var process = new SimulatedProcess(simulation, host, new SimulatedDisk(simulation));
      processes.add(process);
      guards.add(
          new RemovalGuard(
              process,
              new SimulatedNetwork(simulation, links, host, process),
              () -> retainedLogs.get(nodeIndex),
              () -> recoveredIndexes.contains(nodeIndex) ? 1 : 0,
              position -> verifySegmentAfter(nodeIndex, position),
              _ -> Optional.empty()));
    }
  }

  private CompletableFuture<Boolean> canRemove(int endpointIndex, int nodeIndex) {
    List<Address> otherAddresses =
        IntStream.range(0, guards.size())
            .filter(index -> index != nodeIndex)
            .mapToObj(RemovalGuardTest::getAddress)
            .toList();
    return guards
        .get(endpointIndex)
        .checkRemoval(getAddress(nodeIndex), otherAddresses)
        .handle((_, failure) -> failure == null);
  }

  private static Address getAddress(int nodeIndex) {
    return new Address("node-" + nodeIndex, 7432);
  }
}
