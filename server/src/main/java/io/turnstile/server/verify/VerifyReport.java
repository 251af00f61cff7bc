package io.turnstile.server.verify;

import io.turnstile.sql.ddl.IndexChecker;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The result of {@code verify}: every member's contents at {@code barrierPosition}, and what became
 * of the differences.
 *
 * @param isLimitedToDisputes whether only the keys that were already disputed were compared
 * @param indexes only those that have mismatched or were not checked
 */
public record VerifyReport(
    long barrierPosition,
    boolean isLimitedToDisputes,
    List<NodeResult> nodes,
    KeyCounts keys,
    OpenDisputes disputes,
    List<IndexResult> indexes) {
  /**
   * How a node compared with the right contents, if every differing key was decided. Otherwise it
   * is compared with the most common contents of each shard, which may be wrong; in a tie, all
   * nodes differ.
   */
  public enum Outcome {
    MATCHES,
    DIFFERS,
    NOT_VERIFIED
  }

  /**
   * One member's result.
   *
   * @param wrongKeyCount the decided keys for which it had a wrong value
   * @param error why the node was not verified; otherwise empty
   */
  public record NodeResult(
      int nodeId,
      Outcome outcome,
      long entryCount,
      long logicalBytes,
      String hash,
      List<Integer> differingShards,
      long wrongKeyCount,
      String error) {
    NodeResult withWrongKeyCount(long keyCount, boolean isCountComplete) {
      if (outcome == Outcome.NOT_VERIFIED) {
        return this;
      }
      boolean isRight = keyCount == 0 && (isCountComplete || outcome == Outcome.MATCHES);
      return new NodeResult(
          nodeId,
          isRight ? Outcome.MATCHES : Outcome.DIFFERS,
          entryCount,
          logicalBytes,
          hash,
          isRight ? List.of() : differingShards,
          keyCount,
          error);
    }
  }

  /** The keys that differed, and of those the ones that the log or the operator has decided. */
  public record KeyCounts(long differingCount, long repairedCount, long chosenCount) {}

  /**
   * What the nodes refuse after this verification.
   *
   * @param refusedRanges the first keys and ranges of both kinds
   * @param undecidedKeys the first keys on which the nodes still differ
   */
  public record OpenDisputes(
      int differingRangeCount,
      int indexRangeCount,
      List<String> refusedRanges,
      List<UndecidedKey> undecidedKeys,
      List<Integer> uncomparedNodeIds) {
    static final OpenDisputes NONE = new OpenDisputes(0, 0, List.of(), List.of(), List.of());

    public boolean hasRefusedKeys() {
      return differingRangeCount + indexRangeCount > 0;
    }
  }

  public record UndecidedKey(String key, List<KeyVersion> versions) {}

  public record KeyVersion(List<Integer> nodeIds, String value) {}

  /**
   * An index that has contradicted its table, or a table whose indexes were not checked.
   *
   * @param isTruncated whether there are more mismatches than were counted
   * @param isRepaired whether it matches after the repair from the log
   * @param error why the table was not checked; otherwise empty
   */
  public record IndexResult(
      String tableName,
      String indexName,
      int missingEntryCount,
      int extraEntryCount,
      boolean isTruncated,
      boolean isRepaired,
      String error) {
    static IndexResult of(IndexChecker.Mismatch mismatch, boolean isRepaired) {
      return new IndexResult(
          mismatch.tableName().toString(),
          mismatch.index().name(),
          mismatch.missingEntryCount(),
          mismatch.entryKeys().size() - mismatch.missingEntryCount(),
          mismatch.isTruncated(),
          isRepaired,
          "");
    }

    static IndexResult ofError(String tableName, String error) {
      return new IndexResult(tableName, "", 0, 0, false, false, error);
    }
  }

  /** What one member answered: a summary of each shard, or none and an error. */
  record Scan(int nodeId, List<RangeSummary> shards, String error) {}

  /** Returns the report before any key has been decided. */
  static VerifyReport compare(long barrierPosition, List<Scan> scans) {
    int shardCount = scans.stream().mapToInt(scan -> scan.shards().size()).max().orElse(0);
    List<Optional<RangeSummary>> commonShards =
        IntStream.range(0, shardCount).mapToObj(index -> findMostCommon(scans, index)).toList();
    return new VerifyReport(
        barrierPosition,
        /* isLimitedToDisputes= */ false,
        scans.stream().map(scan -> compareNode(scan, commonShards)).toList(),
        new KeyCounts(0, 0, 0),
        OpenDisputes.NONE,
        List.of());
  }

  /** Returns whether everything was checked, nothing has differed, and nothing is disputed. */
  public boolean isConsistent() {
    return countNodes(Outcome.MATCHES) == nodes.size()
        && indexes.isEmpty()
        && disputes.equals(OpenDisputes.NONE);
  }

  public long countNodes(Outcome outcome) {
    return nodes.stream().filter(node -> node.outcome() == outcome).count();
  }

  /** Returns the contents that more scans have than any others. */
  private static Optional<RangeSummary> findMostCommon(List<Scan> scans, int shardIndex) {
    var counts = new HashMap<RangeSummary, Integer>();
    scans.stream()
        .filter(scan -> !scan.shards().isEmpty())
        .forEach(scan -> counts.merge(scan.shards().get(shardIndex), 1, Integer::sum));
    int maxCount = Collections.max(counts.values());
    return counts.entrySet().stream()
        .filter(entry -> entry.getValue() == maxCount)
        .map(Map.Entry::getKey)
        .findAny()
        .filter(_ -> Collections.frequency(counts.values(), maxCount) == 1);
  }

  private static NodeResult compareNode(Scan scan, List<Optional<RangeSummary>> commonShards) {
    List<RangeSummary> shards = scan.shards();
    if (shards.isEmpty()) {
      return new NodeResult(
          scan.nodeId(), Outcome.NOT_VERIFIED, 0, 0, "", List.of(), 0, scan.error());
    }
    List<Integer> differingShards =
        IntStream.range(0, shards.size())
            .filter(index -> !Optional.of(shards.get(index)).equals(commonShards.get(index)))
            .boxed()
            .toList();
    return new NodeResult(
        scan.nodeId(),
        differingShards.isEmpty() ? Outcome.MATCHES : Outcome.DIFFERS,
        shards.stream().mapToLong(RangeSummary::entryCount).sum(),
        shards.stream().mapToLong(RangeSummary::logicalBytes).sum(),
        HexFormat.of().toHexDigits(shards.stream().mapToLong(RangeSummary::hash).sum()),
        differingShards,
        0,
        "");
  }
}
