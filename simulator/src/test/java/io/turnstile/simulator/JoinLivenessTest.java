package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.join.JoinStatus;
import io.turnstile.join.JoinStatus.Phase;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.snapshot.CopyContext;
import io.turnstile.snapshot.CopyLimit;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A copy finishes while a peer stays slow, and after a restart in any of its phases. The voter's
 * clients write throughout. {@code -Dliveness.seedCount} runs more seeds.
 */
final class JoinLivenessTest {
  /** Why the replica copies. */
  enum Cause {
    FIRST_JOIN(""),
    PURGED_LOG("no other node can continue"),
    LONG_BACKLOG("copying is faster than replay"),
    /** Only a peer that reads its log slowly continues the replica's. */
    SLOW_LOG_READS("only slow nodes continue its log"),
    /** Only a peer with a slow link continues the replica's log. */
    SLOW_LINK("only slow nodes continue its log"),
    /** Its shards need an entry that is damaged, and that the peers have purged. */
    DAMAGED_LOG("no node can repair");

    private final String restartReason;

    Cause(String restartReason) {
      this.restartReason = restartReason;
    }
  }

  enum Fault {
    NONE,
    /** Every peer applies its log later than a request for its digests waits. */
    LAGGING_PEERS,
    /** A chunk takes longer than the interval after which a copy counts as stalled. */
    SLOW_CHUNKS,
    RESTART_WHILE_COPYING,
    RESTART_WHILE_CATCHING_UP,
    RESTART_WHILE_CHECKING_DIGESTS
  }

  /** Why the only peer that continues the replica's log does not offer it. */
  enum Silence {
    MARKED_DOWN,
    CUT_OFF,
    HUNG_LOG_READS
  }

  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Path INCOMING_DIRECTORY = SimulatedNode.DATA_DIRECTORY.resolve("incoming");
  private static final Path SUCCESSOR_DIRECTORY =
      SimulatedNode.DATA_DIRECTORY.resolve("log/successor");
  private static final int CHUNK_BYTES = 4096;
  private static final int LOW_FREE_BYTES = 64 << 10;

  private Simulation simulation;
  private SimulatedCluster cluster;
  private SimulatedNode voter;
  private SimulatedNode peer;
  private SimulatedNode replica;

  static Stream<Arguments> listCases() {
    return LongStream.rangeClosed(1, Long.getLong("liveness.seedCount", 1))
        .boxed()
        .flatMap(
            seed ->
                Arrays.stream(Cause.values())
                    .flatMap(
                        cause ->
                            Arrays.stream(Fault.values())
                                .map(fault -> Arguments.of(cause, fault, seed))));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void copyFinishes(Cause cause, Fault fault, long seed) {
    startCluster(seed, cause == Cause.LONG_BACKLOG);
    startReplica(cause);
    waitUntil(() -> isInPhase(Phase.COPYING));
    assertThat(getStatus().lastRestartReason()).contains(cause.restartReason);

    switch (fault) {
      case NONE -> {}
      case LAGGING_PEERS -> {
        Duration delay = simulation.drawDuration(7000, 12_000);
        List.of(voter, peer).forEach(node -> node.setApplyDelay(delay));
        appendBarriersRepeatedly();
      }
      case SLOW_CHUNKS -> setCopyRate(CHUNK_BYTES / 8);
      case RESTART_WHILE_COPYING -> {
        waitUntil(() -> getStatus().copiedBytes() > 0);
        restartReplica();
      }
      case RESTART_WHILE_CATCHING_UP -> restartInPhase(Phase.CATCHING_UP);
      case RESTART_WHILE_CHECKING_DIGESTS -> restartInPhase(Phase.CHECKING_DIGESTS);
    }

    assertServes();
  }

  /** The copy no longer fits beside its own download, but the replay would fit even less. */
  @Test
  void restartResumesACopyThatHasTakenItsSpace() {
    startCluster(1, /* keepsLog= */ true);
    startReplica(Cause.LONG_BACKLOG);
    waitUntil(() -> isInPhase(Phase.COPYING) && getStatus().copiedBytes() > 0);
    setFreeBytes(CopyContext.computeReservedBytes(0) / 2);

    restartReplica();

    waitUntil(() -> getStatus().copyRestartCount() > 0 || replica.isServing());
    assertThat(getStatus().lastRestartReason()).contains("copying is faster than replay");
    assertServes();
  }

  @Test
  void replayAfterARestartDeletesTheSuccessorBeforeItCatchesUp() {
    startCluster(1, /* keepsLog= */ true);
    startReplica(Cause.LONG_BACKLOG);
    waitUntil(() -> isInPhase(Phase.COPYING) && getStatus().copiedBytes() > 0);
    disablePlanning();
    List.of(voter, peer)
        .forEach(node -> node.getProcess().setTaskDelay("tail-reader", Duration.ofMillis(200)));

    restartReplica();

    LogPosition target = cluster.getModel().getCommittedPosition();
    SimulatedDisk disk = replica.getDisk();
    waitUntil(
        () ->
            !disk.exists(SUCCESSOR_DIRECTORY) && disk.listDirectory(INCOMING_DIRECTORY).isEmpty());
    assertThat(getLog(replica).getLastBounds().end().position()).isLessThan(target);
    assertThat(getStatus().copyRestartCount()).isZero();
  }

  @Test
  void successorReplacesALiveLogThatLacksDiskSpace() {
    startCopyBesidePausedLog(/* hasUnarchivedLog= */ false);

    assertServes();
  }

  @Test
  void successorWaitsWithAReasonIfAnArchiveNeedsThePausedLog() {
    startCopyBesidePausedLog(/* hasUnarchivedLog= */ true);
    Cursor logStart = getLog(replica).getLastBounds().start();

    waitUntil(
        () -> isInPhase(Phase.CHECKING_DIGESTS) && getStatus().copyLimit() == CopyLimit.DISK_SPACE);

    assertThat(getLog(replica).getLastBounds().start()).isEqualTo(logStart);
    replica.getDisk().setFull(false);
    assertServes();
  }

  @ParameterizedTest
  @EnumSource
  void logThatAnArchiveNeedsIsKeptWhileASilentPeerMayContinueIt(Silence silence) {
    startCluster(1, /* keepsLog= */ false);
    cluster.addNonVoters(1, 0);
    replica = cluster.getNodes().getLast();
    replica.markFaulted();
    waitUntil(replica::isServing);
    simulation.runFor(Duration.ofSeconds(11));
    replica.getCore().getChangeLog().sync();
    Cursor logEnd = getLog(replica).getLastBounds().end();
    replica.killProcess();
    getLog(peer).createPin(logEnd.position().plus(-50));
    waitUntil(
        () ->
            getLog(voter).getLastBounds().start().position().isAfter(logEnd.position().plus(100)));
    getLog(voter).createPin(getLog(voter).getLastBounds().start().position());
    switch (silence) {
      case MARKED_DOWN -> peer.getProcess().setPaused(true);
      case CUT_OFF -> cluster.getLinks().blockDirection(peer.getHost(), replica.getHost());
      case HUNG_LOG_READS -> peer.getProcess().setTaskDelay("tail-reader", Duration.ofSeconds(70));
    }
    simulation.runFor(Duration.ofSeconds(20));
    replica.startProcess();
    waitUntil(replica::isStarted);
    getLog(replica).createPin(LogPosition.ZERO);
    replica
        .getCore()
        .getLifecycle()
        .setUnarchivedLogCheck(_ -> CompletableFuture.completedFuture(true));

    simulation.runFor(Duration.ofSeconds(40));
    assertThat(getStatus().lastRestartReason()).contains(Cause.PURGED_LOG.restartReason);
    assertThat(hasPurged(replica, logEnd)).isFalse();

    peer.getProcess().setPaused(false);
    cluster.getLinks().unblockAll();
    peer.getProcess().setTaskDelay("tail-reader", Duration.ZERO);
    assertServes();
    assertThat(hasPurged(replica, logEnd)).isFalse();
  }

  /** The live log takes three quarters of the free space, and the download is complete. */
  private void startCopyBesidePausedLog(boolean hasUnarchivedLog) {
    startCluster(1, /* keepsLog= */ false);
    startReplica(Cause.DAMAGED_LOG);
    replica
        .getCore()
        .getLifecycle()
        .setUnarchivedLogCheck(_ -> CompletableFuture.completedFuture(hasUnarchivedLog));
    waitUntil(() -> isInPhase(Phase.COPYING));
    // This delays the steps between the download and the installation.
    replica.getProcess().setTaskDelay("join-generation", Duration.ofSeconds(3));
    waitUntil(() -> isInPhase(Phase.CATCHING_UP));
    waitUntil(() -> getLog(replica).estimateBytesAfter(LogPosition.ZERO) > 4 * LOW_FREE_BYTES);
    // The log's files and its index catch up meanwhile.
    simulation.runFor(Duration.ofSeconds(2));
    setFreeBytes(LOW_FREE_BYTES);
    waitUntil(() -> getLog(replica).findAppendPause().isPresent());
    LogPosition pausedEnd = getLog(replica).getLastBounds().end().position();
    waitUntil(() -> cluster.getModel().getCommittedPosition().isAfter(pausedEnd.plus(20)));
    voter.stopClients();
  }

  private void startCluster(long seed, boolean keepsLog) {
    simulation = new Simulation(seed);
    cluster =
        new SimulatedCluster(
            simulation,
            new Scenario(
                Scenario.Focus.ALL,
                2,
                CHUNK_BYTES,
                1e6,
                new ChangeLogConfiguration(16 << 10, Duration.ofDays(1), 4 << 10, 4 << 10, 1 << 20),
                ConsensusTuning.DEFAULT,
                new SequencerConfiguration(1024),
                TransactionLimits.DEFAULT));
    cluster.markEstablishedNodeFaulted();
    cluster.enableApplyDelays();
    cluster.enableDeletionCheck();
    cluster.getLinks().setLatencyRange(0.2, 3);
    cluster.addNodes(1, 2);
    cluster.addNonVoters(1, 0);
    new Operator(cluster).waitForAll(SimulatedNode::isServing, "serve");
    voter = cluster.getNodes().getFirst();
    peer = cluster.getNodes().getLast();
    cluster.getNodes().forEach(SimulatedNode::markFaulted);
    if (keepsLog) {
      getLog(voter).createPin(LogPosition.ZERO);
    }
  }

  private void startReplica(Cause cause) {
    cluster.addNonVoters(1, 0);
    replica = cluster.getNodes().getLast();
    replica.markFaulted();
    if (cause == Cause.FIRST_JOIN) {
      return;
    }
    waitUntil(replica::isServing);
    // No snapshot of the join is shared after this.
    simulation.runFor(Duration.ofSeconds(11));
    Cursor cursor = getLog(replica).getLastBounds().end();
    if (cause == Cause.DAMAGED_LOG) {
      replica.setApplyDelay(TIMEOUT);
      waitUntil(() -> hasPurged(voter, cursor) && hasPurged(peer, cursor));
    }
    replica.getCore().getChangeLog().sync();
    LogPosition logEnd = getLog(replica).getDurablePosition();
    replica.killProcess();
    switch (cause) {
      case SLOW_LOG_READS -> {
        getLog(peer).createPin(logEnd);
        peer.getProcess().setTaskDelay("tail-reader", Duration.ofSeconds(2));
        disablePlanning();
      }
      case SLOW_LINK -> {
        getLog(peer).createPin(logEnd);
        peer.getNetwork().setResponseBytesPerSecond(2000);
        disablePlanning();
      }
      case DAMAGED_LOG -> {
        getLog(voter).createPin(logEnd);
        DamagedBacklogTest.corruptEntryAfter(replica, cursor);
        disablePlanning();
      }
      case FIRST_JOIN, PURGED_LOG, LONG_BACKLOG -> {}
    }
    waitUntil(() -> cluster.getModel().getCommittedPosition().isAfter(logEnd.plus(1500)));
    replica.startProcess();
  }

  /** Without a measured backlog, the replica begins with a replay. */
  private void disablePlanning() {
    List.of(voter, peer)
        .forEach(node -> node.getProcess().setTaskDelay("join-backlog", Duration.ofSeconds(5)));
  }

  /** The clients of a lagging node commit rarely, so barriers keep its log ahead of its shards. */
  private void appendBarriersRepeatedly() {
    var _ = voter.runCommand(core -> core.getSequencerClient().appendBarrier(1, false));
    simulation.schedule(Duration.ofSeconds(2), this::appendBarriersRepeatedly);
  }

  private void restartInPhase(Phase phase) {
    waitUntil(() -> isInPhase(phase));
    restartReplica();
  }

  private void restartReplica() {
    replica.killProcess();
    if (simulation.drawChance(0.5)) {
      replica.losePower();
    }
    replica.startProcess();
    waitUntil(replica::isStarted);
  }

  private void setCopyRate(long bytesPerSecond) {
    replica.getCore().getLifecycle().setMaxCopyRate(OptionalLong.of(bytesPerSecond));
  }

  private void setFreeBytes(long freeBytes) {
    SimulatedDisk disk = replica.getDisk();
    long capacityBytes = 1 << 30;
    disk.setCapacityBytes(capacityBytes);
    long usedBytes = capacityBytes - disk.getFreeBytes(SimulatedNode.DATA_DIRECTORY);
    disk.setCapacityBytes(usedBytes + freeBytes);
  }

  private void assertServes() {
    waitUntil(replica::isServing);
    replica.checkContents();
  }

  private void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = simulation.getNowNanos() + TIMEOUT.toNanos();
    simulation.runUntil(
        () -> condition.getAsBoolean() || simulation.getNowNanos() > deadlineNanos,
        TIMEOUT.multipliedBy(2));
    assertThat(condition.getAsBoolean()).as(() -> replica.getStatus().toString()).isTrue();
  }

  private boolean isInPhase(Phase phase) {
    return replica
        .getStatus()
        .filter(status -> status.state() == JoinStatus.State.JOINING && status.phase() == phase)
        .isPresent();
  }

  private JoinStatus getStatus() {
    return replica.getStatus().orElseThrow();
  }

  private static boolean hasPurged(SimulatedNode node, Cursor cursor) {
    return getLog(node).getLastBounds().start().position().isAfter(cursor.position());
  }

  private static ChangeLog getLog(SimulatedNode node) {
    return node.getCore().getChangeLog();
  }
}
