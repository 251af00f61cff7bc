package io.turnstile.server.sharing;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.runtime.Clock;
import io.turnstile.server.sharing.ProcessorSharing.JoinStage;
import io.turnstile.server.sharing.ProcessorSharing.NodeState;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the nodes of one machine in steps of {@link ProcessorSharing#UPDATE_PERIOD}. */
final class ProcessorSharingTest implements Clock {
  private static final double STEP_SECONDS = ProcessorSharing.UPDATE_PERIOD.toMillis() / 1000.0;

  private final class TestNode implements Processors {
    final BitSet allowedSet = new BitSet();
    final ProcessorSharing sharing;
    BitSet usableSet = allowedSet;
    String clusterAddress = "seed:1";
    boolean hasClientBacklog;
    boolean canYield;
    JoinStage stage = JoinStage.INACTIVE;
    double remainingCpuSeconds = 20;

    TestNode(int firstProcessorIndex, int processorCount) {
      allowedSet.set(firstProcessorIndex, firstProcessorIndex + processorCount);
      nowNanos++;
      sharing =
          new ProcessorSharing(ProcessorSharingTest.this, this, directory, new UUID(0, nowNanos));
      nodes.add(this);
    }

    void updateState() {
      sharing.updateState(
          new NodeState(Set.of(clusterAddress), -7, hasClientBacklog, canYield, stage));
      if (stage == JoinStage.AWAITING_ADMISSION && sharing.isAdmitted()) {
        stage = JoinStage.RUNNING;
      }
    }

    @Override
    public BitSet getAllowedSet() {
      return allowedSet;
    }

    @Override
    public Optional<Times> readTimes() {
      return Optional.of(new Times(idleNanos, nowNanos));
    }

    @Override
    public void restrictTo(BitSet processorSet) {
      usableSet = processorSet;
    }

    @Override
    public void removeRestriction() {
      usableSet = allowedSet;
    }
  }

  @TempDir Path directory;
  private final List<TestNode> nodes = new ArrayList<>();
  private long nowNanos;
  private long idleNanos;
  private double idleFraction;

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getEpochMicros() {
    return 0;
  }

  /**
   * In this model joiners outnumber the sale's threads, so they take all processors that they may
   * use and can keep busy. A join needs 20 CPU seconds, and a replica then a fiftieth of a
   * processor.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void boundsBacklogAndFinishesJoinsWithinSpareCapacity(int seed) {
    var random = new SplittableRandom(seed);
    int processorCount = random.nextInt(8, 33);
    double saleProcessorCount = processorCount * random.nextDouble(0.5, 0.8);
    var seller = new TestNode(0, processorCount);
    List<TestNode> joiners = Stream.generate(() -> startJoiner(processorCount)).limit(12).toList();
    double minJoinSeconds = 12 * 20 / (processorCount - saleProcessorCount);
    double backlogSeconds = 0;

    for (int step = 0; joiners.stream().anyMatch(node -> node.remainingCpuSeconds > 0); step++) {
      runSteps(1);
      var sharedSet = new BitSet();
      joiners.forEach(node -> sharedSet.or(node.usableSet));
      List<TestNode> running =
          joiners.stream().filter(node -> node.stage == JoinStage.RUNNING).toList();
      double replicaCpu =
          joiners.stream().filter(node -> node.remainingCpuSeconds <= 0).count() / 50.0;
      double joinCpu = Math.min(sharedSet.cardinality() - replicaCpu, 3.0 * running.size());
      for (TestNode node : running) {
        node.remainingCpuSeconds -= STEP_SECONDS * joinCpu / running.size();
        node.stage = node.remainingCpuSeconds > 0 ? node.stage : JoinStage.INACTIVE;
      }
      double saleFraction = (processorCount - joinCpu - replicaCpu) / saleProcessorCount;
      backlogSeconds = Math.max(0, backlogSeconds + STEP_SECONDS * (1 - saleFraction));
      seller.hasClientBacklog = backlogSeconds > 0;

      assertThat(backlogSeconds).isLessThan(2);
      assertThat(step * STEP_SECONDS).isLessThan(2 * minJoinSeconds);
    }
  }

  @Test
  void admitsJoinersInOrderBesideAClosedLoop() {
    overloadNode(new TestNode(0, 6));
    TestNode first = startJoiner(6);
    first.stage = JoinStage.STARTING;
    TestNode second = startJoiner(6);
    TestNode third = startJoiner(6);
    runSteps(2);
    assertThat(second.sharing.findWaitReason().orElseThrow())
        .contains("joinerCount=1", "maxJoinerCount=1");
    assertThat(first.usableSet.cardinality()).isOne();

    first.stage = JoinStage.AWAITING_ADMISSION;
    runSteps(100);
    assertThat(List.of(first.stage, second.stage))
        .containsExactly(JoinStage.RUNNING, JoinStage.AWAITING_ADMISSION);

    first.stage = JoinStage.INACTIVE;
    runSteps(1);
    assertThat(List.of(second.stage, third.stage))
        .containsExactly(JoinStage.RUNNING, JoinStage.AWAITING_ADMISSION);

    nodes.remove(second);
    runSteps(42);
    assertThat(third.stage).as("after the running joiner was killed").isEqualTo(JoinStage.RUNNING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void releasesJoinersWhenLoadFallsOrItsNodeIsKilled(boolean isKilled) {
    var seller = new TestNode(0, 6);
    overloadNode(seller);
    List<TestNode> joiners = Stream.generate(() -> startJoiner(6)).limit(20).toList();
    runSteps(1);
    assertThat(joiners).filteredOn(node -> node.sharing.isAdmitted()).hasSize(1);

    seller.hasClientBacklog = false;
    nodes.removeIf(node -> isKilled && node.equals(seller));
    runSteps(48);

    assertThat(joiners).allSatisfy(ProcessorSharingTest::assertUnrestricted);
  }

  @Test
  void releasesANodeAtOnceWhenSomethingDependsOnIt() {
    overloadNode(new TestNode(0, 32));
    TestNode replica = startJoiner(32);
    runSteps(1);
    assertThat(replica.usableSet.cardinality()).isEqualTo(4);

    replica.canYield = false;
    runSteps(1);

    assertUnrestricted(replica);
  }

  @Test
  void ignoresABacklogBesideIdleProcessors() {
    idleFraction = 0.5;
    overloadNode(new TestNode(0, 6));

    assertJoinersAreUnrestricted(startJoiner(6), startJoiner(6));
  }

  @Test
  void ignoresOtherClustersAndDamagedFiles() throws Exception {
    var seller = new TestNode(0, 6);
    seller.clusterAddress = "other:1";
    overloadNode(seller);
    Files.write(directory.resolve("reservations-1/empty"), new byte[0]);
    Files.write(directory.resolve("reservations-1/truncated"), new byte[] {1, 100, 3});

    assertJoinersAreUnrestricted(startJoiner(6), startJoiner(6));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  void ignoresANodeOnOtherProcessors(int processorCount) {
    overloadNode(new TestNode(6, processorCount));

    assertJoinersAreUnrestricted(startJoiner(6), startJoiner(6));
  }

  private void assertJoinersAreUnrestricted(TestNode... joiners) {
    runSteps(1);
    assertThat(joiners).allSatisfy(ProcessorSharingTest::assertUnrestricted);
  }

  private static void assertUnrestricted(TestNode node) {
    assertThat(node.sharing.isAdmitted()).isTrue();
    assertThat(node.usableSet).isEqualTo(node.allowedSet);
    assertThat(node.sharing.findWaitReason()).isEmpty();
  }

  private void overloadNode(TestNode node) {
    node.hasClientBacklog = true;
    runSteps(8);
  }

  private TestNode startJoiner(int processorCount) {
    var joiner = new TestNode(0, processorCount);
    joiner.canYield = true;
    joiner.stage = JoinStage.AWAITING_ADMISSION;
    return joiner;
  }

  private void runSteps(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      nowNanos += ProcessorSharing.UPDATE_PERIOD.toNanos();
      idleNanos += (long) (idleFraction * ProcessorSharing.UPDATE_PERIOD.toNanos());
      nodes.forEach(TestNode::updateState);
    }
  }
}
