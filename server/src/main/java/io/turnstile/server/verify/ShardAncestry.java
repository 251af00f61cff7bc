package io.turnstile.server.verify;

import io.turnstile.server.verify.VerifyReport.Scan;
import io.turnstile.snapshot.ShardOrigin;
import java.util.List;
import java.util.Optional;

/**
 * Who has copied one shard from whom, and in which order. Copies inherit a fault, so any number of
 * nodes can agree on wrong contents. But if a node's source and one more node already held the
 * shard at its copy, it has inherited every fault that those two share. If it differs from both,
 * the fault is its own.
 */
record ShardAncestry(List<Scan> scans, int shardIndex) {
  /** Returns whether {@code contents} are wrong, unless two nodes had identical faults. */
  boolean disprovesContents(ShardSummary contents, ShardSummary expected) {
    List<Scan> matchingScans = listScansWith(expected);
    return listScansWith(contents).stream()
        .flatMap(scan -> findOrigin(scan).stream())
        .anyMatch(copy -> hasTwoEarlierHolders(copy, matchingScans));
  }

  private boolean hasTwoEarlierHolders(ShardOrigin copy, List<Scan> matchingScans) {
    List<Scan> holders = matchingScans.stream().filter(scan -> heldShardAt(scan, copy)).toList();
    return holders.stream()
        .filter(source -> source.nodeId() == copy.sourceNodeId())
        .anyMatch(source -> holders.stream().anyMatch(other -> isIndependent(source, other)));
  }

  /** A node with its source's own origin can be a later clone of that source's data directory. */
  private boolean isIndependent(Scan source, Scan other) {
    return other.nodeId() != source.nodeId()
        && (other.isWitness()
            || findOrigin(other).isEmpty()
            || !findOrigin(other).equals(findOrigin(source)));
  }

  /**
   * A witness was right after its last copy. Any other node without an origin can have been
   * restored at any time before it was first a source.
   */
  private boolean heldShardAt(Scan holder, ShardOrigin copy) {
    return holder.isWitness()
        || findOrigin(holder)
            .map(origin -> origin.isNoLaterThan(copy))
            .orElseGet(
                () ->
                    scans.stream()
                        .flatMap(scan -> findOrigin(scan).stream())
                        .anyMatch(
                            origin ->
                                origin.sourceNodeId() == holder.nodeId()
                                    && origin.isNoLaterThan(copy)));
  }

  private List<Scan> listScansWith(ShardSummary contents) {
    return scans.stream()
        .filter(scan -> shardIndex < scan.shards().size())
        .filter(scan -> scan.shards().get(shardIndex).equals(contents))
        .toList();
  }

  private Optional<ShardOrigin> findOrigin(Scan scan) {
    return scan.origins().stream().filter(origin -> origin.shardIndex() == shardIndex).findFirst();
  }
}
