package io.turnstile.server.verify;

import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The result of {@code verify}: every member's contents at {@code barrierPosition}. */
public record VerifyReport(long barrierPosition, List<NodeResult> nodes) {
  /** How a node compares with the most common contents of each shard. */
  public enum Outcome {
    MATCHES,
    DIFFERS,
    NOT_VERIFIED
  }

  /**
   * One member's result.
   *
   * @param error why the node was not verified; otherwise empty
   */
  public record NodeResult(
      int nodeId,
      Outcome outcome,
      long entryCount,
      long logicalBytes,
      String hash,
      List<Integer> differingShards,
      String error) {}

  /** What one member answered: a summary of each shard, or none and an error. */
  record Scan(int nodeId, List<ShardSummary> shards, String error) {}

  static VerifyReport compare(long barrierPosition, List<Scan> scans) {
    var countsByShard = new HashMap<Integer, Map<ShardSummary, Integer>>();
    for (Scan scan : scans) {
      for (int shardIndex = 0; shardIndex < scan.shards().size(); shardIndex++) {
        countsByShard
            .computeIfAbsent(shardIndex, _ -> new LinkedHashMap<>())
            .merge(scan.shards().get(shardIndex), 1, Integer::sum);
      }
    }
    var expectedShards = new TreeMap<Integer, ShardSummary>();
    countsByShard.forEach(
        (shardIndex, counts) ->
            expectedShards.put(
                shardIndex,
                Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey()));
    return new VerifyReport(
        barrierPosition, scans.stream().map(scan -> compareNode(scan, expectedShards)).toList());
  }

  /** Returns whether every member was scanned and all contents are equal. */
  public boolean isConsistent() {
    return countNodes(Outcome.MATCHES) == nodes.size();
  }

  /**
   * Returns whether the matching nodes are a majority of those scanned, and include at least half
   * of the voters. Replicas alone decide nothing, because all of them can have copied one wrong
   * source.
   */
  boolean isConclusive(List<Integer> voterNodeIds) {
    long matchingVoterCount =
        nodes.stream()
            .filter(
                node -> node.outcome() == Outcome.MATCHES && voterNodeIds.contains(node.nodeId()))
            .count();
    return countNodes(Outcome.MATCHES) > countNodes(Outcome.DIFFERS)
        && 2 * matchingVoterCount >= voterNodeIds.size();
  }

  public long countNodes(Outcome outcome) {
    return nodes.stream().filter(node -> node.outcome() == outcome).count();
  }

  private static NodeResult compareNode(Scan scan, Map<Integer, ShardSummary> expectedShards) {
    List<ShardSummary> shards = scan.shards();
    if (shards.isEmpty()) {
      return new NodeResult(scan.nodeId(), Outcome.NOT_VERIFIED, 0, 0, "", List.of(), scan.error());
    }
    List<Integer> differingShards =
        expectedShards.keySet().stream()
            .filter(
                index ->
                    index >= shards.size() || !shards.get(index).equals(expectedShards.get(index)))
            .toList();
    return new NodeResult(
        scan.nodeId(),
        differingShards.isEmpty() ? Outcome.MATCHES : Outcome.DIFFERS,
        shards.stream().mapToLong(ShardSummary::entryCount).sum(),
        shards.stream().mapToLong(ShardSummary::logicalBytes).sum(),
        HexFormat.of().toHexDigits(shards.stream().mapToLong(ShardSummary::hash).sum()),
        differingShards,
        "");
  }
}
