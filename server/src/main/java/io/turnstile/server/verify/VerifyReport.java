package io.turnstile.server.verify;

import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The result of {@code verify}: every member's contents at {@code barrierPosition}. */
public record VerifyReport(long barrierPosition, List<NodeResult> nodes) {
  /** How a node compares with the most common contents of each shard. In a tie, all differ. */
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
    int shardCount = scans.stream().mapToInt(scan -> scan.shards().size()).max().orElse(0);
    var expectedShards = new TreeMap<Integer, Optional<ShardSummary>>();
    for (int shardIndex : IntStream.range(0, shardCount).toArray()) {
      expectedShards.put(shardIndex, findMostCommon(scans, shardIndex));
    }
    return new VerifyReport(
        barrierPosition, scans.stream().map(scan -> compareNode(scan, expectedShards)).toList());
  }

  /** Returns whether every member was scanned and all contents are equal. */
  public boolean isConsistent() {
    return countNodes(Outcome.MATCHES) == nodes.size();
  }

  /** Returns the contents that more scans have than any others. */
  private static Optional<ShardSummary> findMostCommon(List<Scan> scans, int shardIndex) {
    var counts = new HashMap<ShardSummary, Integer>();
    scans.stream()
        .filter(scan -> shardIndex < scan.shards().size())
        .forEach(scan -> counts.merge(scan.shards().get(shardIndex), 1, Integer::sum));
    int maxCount = counts.values().stream().max(Integer::compare).orElse(0);
    return Collections.frequency(counts.values(), maxCount) == 1
        ? counts.entrySet().stream()
            .filter(entry -> entry.getValue() == maxCount)
            .map(Map.Entry::getKey)
            .findAny()
        : Optional.empty();
  }

  public long countNodes(Outcome outcome) {
    return nodes.stream().filter(node -> node.outcome() == outcome).count();
  }

  private static NodeResult compareNode(
      Scan scan, Map<Integer, Optional<ShardSummary>> expectedShards) {
    List<ShardSummary> shards = scan.shards();
    if (shards.isEmpty()) {
      return new NodeResult(scan.nodeId(), Outcome.NOT_VERIFIED, 0, 0, "", List.of(), scan.error());
    }
    List<Integer> differingShards =
        expectedShards.keySet().stream()
            .filter(
                index ->
                    index >= shards.size()
                        || !Optional.of(shards.get(index)).equals(expectedShards.get(index)))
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
