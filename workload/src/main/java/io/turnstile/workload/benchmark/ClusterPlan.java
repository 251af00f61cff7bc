package io.turnstile.workload.benchmark;

import io.turnstile.workload.sale.SaleOptions;
import java.time.Duration;
import java.util.Optional;

/**
 * What every machine of a {@link ClusterBenchmark} does. Machine indexes count the existing nodes,
 * then the joiners, then the generators.
 *
 * @param generatorCount machines that only generate load; with none, each node's machine runs its
 *     own writers
 * @param loadNodeCount the nodes that run while the data loads
 * @param saleOptions the load of all machines together
 * @param control for how long the joiners' machines exchange plain TCP before the joins
 * @param absence if present, the joiners are former replicas that have missed this much more of the
 *     sale than the warm-up, {@code before} and {@code control}
 * @param peak the length of a closed-loop window at the end
 * @param freeMemoryBytes if present, the rest of each existing node's machine memory is occupied
 */
public record ClusterPlan(
    int nodeCount,
    int joinerCount,
    int generatorCount,
    int loadNodeCount,
    SaleOptions saleOptions,
    Duration warmup,
    Duration before,
    Duration control,
    Optional<Duration> absence,
    ReadPlan reads,
    Duration after,
    Duration peak,
    Optional<Long> freeMemoryBytes,
    Duration timeout) {

  public int getMachineCount() {
    return nodeCount + joinerCount + generatorCount;
  }

  public boolean isExistingNode(int machineIndex) {
    return machineIndex < nodeCount;
  }

  public boolean isJoiner(int machineIndex) {
    return machineIndex >= nodeCount && machineIndex < nodeCount + joinerCount;
  }

  /** Returns a machine's share of the load, or empty if it generates none. */
  Optional<SaleOptions> getLoadShare(int machineIndex, boolean isClosedLoop) {
    int shareCount = generatorCount == 0 ? nodeCount : generatorCount;
    int shareIndex = machineIndex - (generatorCount == 0 ? 0 : nodeCount + joinerCount);
    if (shareIndex < 0 || shareIndex >= shareCount) {
      return Optional.empty();
    }
    return Optional.of(
        new SaleOptions(
            saleOptions.mix(),
            isClosedLoop ? 0 : saleOptions.ratePerSecond() / shareCount,
            (saleOptions.clientCount() + shareIndex) / shareCount,
            saleOptions.slowPerThousand(),
            saleOptions.maxStaleness(),
            saleOptions.isolation()));
  }
}
