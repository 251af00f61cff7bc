package io.turnstile.simulator;

import io.turnstile.log.Mutation;
import io.turnstile.storage.ShardEngine;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import java.util.List;

/** Writes to the shards of a stopped node, bypassing the log. */
final class UnloggedRows {
  private UnloggedRows() {}

  /** Changes the digest, which ends the shard's stored state, as a wrongly applied write would. */
  static void alterDigest(Simulation simulation, SimulatedNode node, int shardIndex) {
    try (ShardEngine engine = openEngine(simulation, node, shardIndex)) {
      byte[] state = engine.getDurableState().clone();
      state[state.length - 1] ^= 1;
      engine.write(List.of(), state);
      engine.flush();
    }
  }

  private static ShardEngine openEngine(Simulation simulation, SimulatedNode node, int shardIndex) {
    return new MemoryShardEngine.EngineFactory(
            simulation, new SimulatedProcess(simulation, "editor", node.getDisk()), () -> 0)
        .openEngine(SimulatedNode.DATA_DIRECTORY.resolve("shards/shard-" + shardIndex));
  }

  static void putRow(
      Simulation simulation, SimulatedNode node, int shardIndex, byte[] key, byte[] value) {
    putRows(simulation, node, shardIndex, List.of(key), value);
  }

  static void putRows(
      Simulation simulation, SimulatedNode node, int shardIndex, List<byte[]> keys, byte[] value) {
    try (ShardEngine engine = openEngine(simulation, node, shardIndex)) {
      engine.write(
          keys.stream().map(key -> new Mutation(Mutation.Kind.PUT, key, value)).toList(),
          engine.getDurableState());
      engine.flush();
    }
  }
}
