package io.turnstile.server.verify;

import io.turnstile.snapshot.ShardOrigin;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The result of {@code verify}: every member's contents at {@code barrierPosition}. */
public record VerifyReport(long barrierPosition, List<NodeResult> nodes) {
  /**
   * How a node compares with the contents of each shard that its witnesses prove, or else with the
   * most common ones. In a tie, all nodes differ.
   */
  public enum Outcome {
    MATCHES,
    DIFFERS,
    NOT_VERIFIED
  }

  /**
   * One member's result.
   *
   * @param isWitness whether the node has copied no shard since it was empty or verified
   * @param isDisproved whether the node differs, and the order of the copies shows for each such
   *     shard that the fault is not the matching nodes'
   * @param error why the node was not verified; otherwise empty
   */
  public record NodeResult(
      int nodeId,
      Outcome outcome,
      boolean isWitness,
      long entryCount,
      long logicalBytes,
      String hash,
      List<Integer> differingShards,
      boolean isDisproved,
      String error) {}

  /**
   * What one member answered: a summary of each shard, or none and an error.
   *
   * @param origins those of the shards that have one
   */
  record Scan(
      int nodeId,
      boolean isWitness,
      List<ShardSummary> shards,
      List<ShardOrigin> origins,
      String error) {
    Scan(int nodeId, List<ShardSummary> shards, String error) {
      this(nodeId, false, shards, List.of(), error);
    }
  }

  static VerifyReport compare(long barrierPosition, List<Scan> scans) {
    int shardCount = scans.stream().mapToInt(scan -> scan.shards().size()).max().orElse(0);
    List<Scan> witnesses = scans.stream().filter(Scan::isWitness).toList();
    var expectedShards = new TreeMap<Integer, Optional<ShardSummary>>();
    for (int shardIndex : IntStream.range(0, shardCount).toArray()) {
      expectedShards.put(
          shardIndex,
          findMostCommon(witnesses, shardIndex, 2).or(() -> findMostCommon(scans, shardIndex, 1)));
    }
    return new VerifyReport(
        barrierPosition,
        scans.stream().map(scan -> compareNode(scan, scans, expectedShards)).toList());
  }

  /** Returns whether every member was scanned and all contents are equal. */
  public boolean isConsistent() {
    return countNodes(Outcome.MATCHES) == nodes.size();
  }

  /**
   * Returns whether the nodes that differ may discard their shards. Any number of nodes can have
   * copied one wrong source, so only witnesses outvote a witness, other nodes need {@link
   * ShardAncestry}, and replicas break no tie between voters.
   */
  boolean isConclusive(List<Integer> voterNodeIds) {
    Predicate<NodeResult> isVoter = node -> voterNodeIds.contains(node.nodeId());
    long matchingVoterCount = countNodes(Outcome.MATCHES, isVoter);
    return hasWitnessMajority()
        || (countNodes(Outcome.DIFFERS, NodeResult::isWitness) == 0
            && countNodes(Outcome.DIFFERS, node -> !node.isDisproved()) == 0
            && countNodes(Outcome.MATCHES) > countNodes(Outcome.DIFFERS)
            && matchingVoterCount > countNodes(Outcome.DIFFERS, isVoter)
            && 2 * matchingVoterCount >= voterNodeIds.size());
  }

  /**
   * Returns whether the matching nodes count as right. A node that was not scanned may be the only
   * right one.
   */
  boolean confirmsMatchingNodes(List<Integer> voterNodeIds) {
    return isConsistent()
        || hasWitnessMajority()
        || (countNodes(Outcome.NOT_VERIFIED) == 0 && isConclusive(voterNodeIds));
  }

  /** Two witnesses share wrong data only after two identical, independent faults. */
  boolean hasWitnessMajority() {
    return countNodes(Outcome.MATCHES, NodeResult::isWitness)
        > Math.max(1, countNodes(Outcome.DIFFERS, NodeResult::isWitness));
  }

  private long countNodes(Outcome outcome, Predicate<NodeResult> condition) {
    return nodes.stream().filter(node -> node.outcome() == outcome).filter(condition).count();
  }

  /** Returns the contents that at least {@code minCount} scans have, and more than any others. */
  private static Optional<ShardSummary> findMostCommon(
      List<Scan> scans, int shardIndex, int minCount) {
    var counts = new HashMap<ShardSummary, Integer>();
    scans.stream()
        .filter(scan -> shardIndex < scan.shards().size())
        .forEach(scan -> counts.merge(scan.shards().get(shardIndex), 1, Integer::sum));
    int maxCount = counts.values().stream().max(Integer::compare).orElse(0);
    return maxCount >= minCount && Collections.frequency(counts.values(), maxCount) == 1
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
      Scan scan, List<Scan> scans, Map<Integer, Optional<ShardSummary>> expectedShards) {
    List<ShardSummary> shards = scan.shards();
    if (shards.isEmpty()) {
      return new NodeResult(
          scan.nodeId(), Outcome.NOT_VERIFIED, false, 0, 0, "", List.of(), false, scan.error());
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
        scan.isWitness(),
        shards.stream().mapToLong(ShardSummary::entryCount).sum(),
        shards.stream().mapToLong(ShardSummary::logicalBytes).sum(),
        HexFormat.of().toHexDigits(shards.stream().mapToLong(ShardSummary::hash).sum()),
        differingShards,
        !differingShards.isEmpty()
            && differingShards.stream()
                .allMatch(
                    index ->
                        index < shards.size()
                            && expectedShards
                                .getOrDefault(index, Optional.empty())
                                .filter(
                                    expected ->
                                        new ShardAncestry(scans, index)
                                            .disprovesContents(shards.get(index), expected))
                                .isPresent()),
        "");
  }
}
