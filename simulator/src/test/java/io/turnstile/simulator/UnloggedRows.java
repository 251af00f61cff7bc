package io.turnstile.simulator;

import io.turnstile.log.Mutation;
import io.turnstile.storage.ShardEngine;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import java.util.List;

/** Writes to the shards of a stopped node, bypassing the log. */
final class UnloggedRows {
  private UnloggedRows() {}

  static void putRow(
      Simulation simulation, SimulatedNode node, int shardIndex, byte[] key, byte[] value) {
    var factory =
        new MemoryShardEngine.EngineFactory(
            simulation, new SimulatedProcess(simulation, "editor", node.getDisk()));
    try (ShardEngine engine =
        factory.openEngine(SimulatedNode.DATA_DIRECTORY.resolve("shards/shard-" + shardIndex))) {
      engine.write(List.of(new Mutation(Mutation.Kind.PUT, key, value)), engine.getDurableState());
      engine.flush();
    }
  }
}
