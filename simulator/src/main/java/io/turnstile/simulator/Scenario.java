package io.turnstile.simulator;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.NodeDescriptor;
import io.turnstile.membership.JoinConfiguration;
import io.turnstile.membership.identity.Machine;
import io.turnstile.runtime.MemoryBudget;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.server.NodeCore;
import io.turnstile.snapshot.CopyLimits;
import io.turnstile.storage.StoreTuning;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import io.turnstile.transport.Address;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;

/** The configuration that all nodes of one simulation share. */
record Scenario(
    Focus focus,
    int shardCount,
    int chunkSizeBytes,
    double bulkBytesPerSecond,
    ChangeLogConfiguration changeLog,
    ConsensusTuning consensusTuning,
    SequencerConfiguration sequencer,
    TransactionLimits transactionLimits) {
  /** Which nodes and protocols the faults target. */
  enum Focus {
    /** Only joiners fail, so no other node may refuse a write. */
    JOINERS,
    /** Many elections and voter changes, under a light load and with quick copies. */
    CONSENSUS,
    /** Faults that persist on a minority, with quick copies. See {@link MinorityFaults}. */
    MINORITY,
    ALL
  }

  /** Stages most bulk loads while they run, and the largest other transactions at their commit. */
  private static final TransactionLimits STAGING_LIMITS = new TransactionLimits(150, 100, 1 << 20);

  /**
   * Draws sizes so small that purges, refreshes and copies of many chunks happen within seconds.
   */
  static Scenario draw(Simulation simulation) {
    boolean isConsensus = simulation.drawChance(0.8);
    Focus focus =
        isConsensus
            ? simulation.drawChance(0.25) ? Focus.MINORITY : Focus.CONSENSUS
            : simulation.drawChance(0.25) ? Focus.JOINERS : Focus.ALL;
    long retentionBytes = simulation.drawElement(List.of(16L << 10, 64L << 10, 16L << 20));
    var changeLog =
        new ChangeLogConfiguration(
            retentionBytes,
            Duration.ofDays(1),
            4 << 10,
            simulation.drawElement(List.of(4 << 10, 1 << 20)),
            1);
    return new Scenario(
        focus,
        isConsensus ? 1 : simulation.drawElement(List.of(1, 3, 6)),
        isConsensus ? 4096 : simulation.drawElement(List.of(64, 256)),
        isConsensus ? 1e6 : simulation.drawElement(List.of(8e3, 30e3, 1e6)),
        changeLog,
        simulation.drawChance(isConsensus ? 0.8 : 0.3)
            ? drawConsensusTuning(simulation)
            : ConsensusTuning.DEFAULT,
        new SequencerConfiguration(
            simulation.drawElement(List.of(16, 1024)),
            simulation.drawChance(0.2) ? 1 : 1 << 20,
            Duration.ofMillis(simulation.drawChance(0.5) ? 0 : 1)),
        simulation.drawElement(List.of(TransactionLimits.DEFAULT, STAGING_LIMITS)));
  }

  NodeCore.Configuration configureNode(
      Address address,
      String zone,
      boolean canVote,
      Machine machine,
      boolean shouldBootstrap,
      List<Address> seedAddresses,
      StoreTuning storeTuning) {
    return new NodeCore.Configuration(
        new JoinConfiguration(
            SimulatedNode.DATA_DIRECTORY,
            machine,
            new NodeDescriptor(
                new UUID(0, 0),
                address,
                address,
                address,
                zone,
                0,
                new NodeDescriptor.VoterProfile(canVote, 0, 0)),
            shouldBootstrap,
            shardCount),
        new CopyLimits(
            OptionalLong.empty(), Long.MAX_VALUE, chunkSizeBytes, changeLog.retentionBytes() / 2),
        seedAddresses,
        consensusTuning,
        changeLog,
        sequencer,
        transactionLimits,
        new MemoryBudget(1L << 30),
        storeTuning);
  }

  /**
   * With one old disk at a time, safety does not depend on the grace period of a poll. Small
   * appends fragment batches, and let a follower acknowledge an earlier term's entry without the
   * next one.
   */
  private static ConsensusTuning drawConsensusTuning(Simulation simulation) {
    return new ConsensusTuning(
        Duration.ofMillis(500),
        Duration.ofMillis(500),
        Duration.ofMillis(200),
        Duration.ofSeconds(1),
        Duration.ofSeconds(30),
        simulation.drawElement(List.of(200, 200, 1 << 20)));
  }
}
