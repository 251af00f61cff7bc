package io.turnstile.server.verify;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.runtime.Futures;
import io.turnstile.server.verify.DifferenceFinder.Difference;
import io.turnstile.server.verify.DifferenceFinder.Version;
import io.turnstile.server.verify.VerifyProtocol.Rewrite;
import io.turnstile.server.verify.VerifyProtocol.Rewrites;
import io.turnstile.server.verify.VerifyProtocol.TargetKey;
import io.turnstile.server.verify.VerifyProtocol.TargetKeys;
import io.turnstile.server.verify.VerifyReport.KeyCounts;
import io.turnstile.server.verify.VerifyReport.NodeResult;
import io.turnstile.transaction.dispute.Disputes;
import io.turnstile.transaction.dispute.KeyRangeSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * Decides the keys on which the scanned nodes differ. No number of nodes outvotes another, because
 * copies inherit a fault. See journal/verify-disputes.md.
 *
 * <ol>
 *   <li>Locate all differing keys, and commit each page as disputed. All nodes then refuse them.
 *   <li>Write each again: as the longest log last did, or else as the operator's chosen node has
 *       it.
 *   <li>Release the keys that were written. Agreement alone releases none, because the only right
 *       copy may have been removed or replaced since.
 * </ol>
 *
 * <p>After a crash at any step the keys stay refused. An instance runs once.
 */
final class CopyComparison {
  private static final int MAX_SHOWN_KEY_COUNT = 20;

  private final ClusterScan scan;
  private final DisputeEditor editor;
  private final Executor executor;
  private final boolean isLimitedToDisputes;
  private final Optional<RemoteReplica> chosenReplica;
  private final List<Integer> memberNodeIds;

  /** Whether every node handles {@link VerifyProtocol#CLEAR_FORMER_IDS}. */
  private final boolean isSecondVersion;

  private final KeyRangeSet earlierKeys;

  /** The single keys of {@link #earlierKeys} that have not been written yet. */
  private final Set<byte[]> earlierSingleKeys = new TreeSet<>(Arrays::compareUnsigned);

  private final List<Difference> shownDifferences = new ArrayList<>();
  private final Map<Integer, Long> wrongKeyCounts = new HashMap<>();

  /** A superset of the differing keys that no write has decided; they stay disputed. */
  private KeyRangeSet undecidedKeys = KeyRangeSet.EMPTY;

  /** Equals the sum of the next three counts once every differing key has been seen. */
  private long differingKeyCount;

  private long repairedKeyCount;
  private long chosenKeyCount;
  private long undecidedKeyCount;

  /** The differing keys for which {@link #wrongKeyCounts} says which nodes were wrong. */
  private long attributedKeyCount;

  /** The nodes whose differing keys are all disputed. */
  private List<Integer> comparedNodeIds = List.of();

  /** Saves a second search if it is the only page. */
  private List<Difference> lastPage = List.of();

  CopyComparison(
      ClusterScan scan,
      DisputeEditor editor,
      Executor executor,
      boolean isLimitedToDisputes,
      Optional<RemoteReplica> chosenReplica,
      List<Integer> memberNodeIds,
      boolean isSecondVersion) {
    this.isSecondVersion = isSecondVersion;
    this.scan = scan;
    this.isLimitedToDisputes = isLimitedToDisputes;
    this.editor = editor;
    this.executor = executor;
    this.chosenReplica = chosenReplica;
    this.memberNodeIds = memberNodeIds;
    earlierKeys = editor.getDisputes().differingKeys();
    earlierSingleKeys.addAll(listSingleKeys(earlierKeys));
  }

  static List<byte[]> listSingleKeys(KeyRangeSet keys) {
    return keys.getRanges().stream().filter(KeyRangeSet::isSingleKey).map(KeyRange::start).toList();
  }

  /** Returns the keys of {@code page} in its order, and then the others of {@code extraKeys}. */
  static List<TargetKey> listTargets(
      List<Difference> page, Iterable<byte[]> extraKeys, ClusterScan scan) {
    List<TargetKey> targets = new ArrayList<>();
    Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    int shardCount = page.isEmpty() ? 0 : scan.listReplicas().getFirst().getShards().size();
    for (Difference difference : page) {
      keys.add(difference.key());
      targets.add(
          new TargetKey(
              difference.key(),
              KeyLayout.getShardIndex(difference.key(), shardCount) != difference.shardIndex()));
    }
    for (byte[] key : extraKeys) {
      if (keys.add(key)) {
        targets.add(new TargetKey(key, /* isMisplaced= */ false));
      }
    }
    return targets;
  }

  CompletableFuture<?> decideDifferences() {
    var finder = new DifferenceFinder(scan.listReplicas(), executor);
    return Futures.repeatWhile(
            finder::hasNextPage,
            () -> finder.findNextPage().thenCompose(this::disputePage),
            executor)
        .thenCompose(_ -> updateUncomparedNodes(finder.getUncomparedNodeIds()))
        .thenComposeAsync(
            _ ->
                differingKeyCount == lastPage.size()
                    ? decidePage(lastPage, /* isLastPage= */ true).thenApply(_ -> true)
                    : decideAllPages(),
            executor)
        .thenCompose(
            hasSeenAllKeys -> hasSeenAllKeys ? releaseDecidedKeys() : CompletableFuture.allOf());
  }

  boolean hasCompared(int nodeId) {
    return comparedNodeIds.contains(nodeId);
  }

  KeyCounts getKeyCounts() {
    return new KeyCounts(differingKeyCount, repairedKeyCount, chosenKeyCount);
  }

  /** Returns the first of the keys that differ and stay undecided. */
  List<Difference> getShownDifferences() {
    return shownDifferences;
  }

  /** Replaces the comparison with the most common contents, if every differing key was decided. */
  NodeResult attributeWrongKeys(NodeResult node) {
    return node.withWrongKeyCount(
        wrongKeyCounts.getOrDefault(node.nodeId(), 0L),
        /* isCountComplete= */ differingKeyCount > 0
            && attributedKeyCount == differingKeyCount
            && editor.getDisputes().retainMembers(memberNodeIds).uncomparedNodeIds().isEmpty());
  }

  private CompletableFuture<Void> disputePage(List<Difference> page) {
    differingKeyCount += page.size();
    lastPage = page.isEmpty() ? lastPage : page;
    Disputes disputes = editor.getDisputes();
    return editor.commitDisputes(
        disputes.withDifferingKeys(disputes.differingKeys().union(getKeys(page))));
  }

  /**
   * A node that was compared only with itself, or only in some keys, stays uncompared. If most
   * nodes have failed, the coordinator was probably cut off. The others then count as uncompared
   * instead, so that no verification stops most of the cluster, and this one fails. A removed node
   * stays listed, because its directory can return under a new ID.
   */
  private CompletableFuture<Void> updateUncomparedNodes(Set<Integer> failedNodeIds) {
    List<Integer> answeringNodeIds =
        scan.listReplicas().stream()
            .map(RemoteReplica::nodeId)
            .filter(nodeId -> !failedNodeIds.contains(nodeId))
            .toList();
    boolean haveMostFailed = failedNodeIds.size() > answeringNodeIds.size();
    boolean hasCompared =
        !isLimitedToDisputes && answeringNodeIds.size() >= Math.min(2, memberNodeIds.size());
    comparedNodeIds = hasCompared ? answeringNodeIds : List.of();
    Disputes disputes = editor.getDisputes();
    Stream<Integer> earlierNodeIds =
        disputes.uncomparedNodeIds().stream().filter(nodeId -> !hasCompared(nodeId));
    Stream<Integer> newNodeIds = (haveMostFailed ? answeringNodeIds : failedNodeIds).stream();
    List<Integer> uncomparedNodeIds = Stream.concat(earlierNodeIds, newNodeIds).toList();
    // A compared copy of a directory must not inherit a new doubt about the original.
    return scan.clearFormerIds(isSecondVersion ? comparedNodeIds : List.of())
        .thenCompose(_ -> editor.commitDisputes(disputes.withUncomparedNodeIds(uncomparedNodeIds)))
        .thenRun(
            () -> {
              if (haveMostFailed) {
                throw new IllegalStateException(
                    "nodes differ, but nodeIds="
                        + new TreeSet<>(failedNodeIds)
                        + " have failed before the keys were located; run verify again");
              }
            });
  }

  /**
   * Returns whether it has seen every differing key. Each page costs a pass over the log, so it
   * stops once a page's worth is undecided: the operator must then choose anyway.
   */
  private CompletableFuture<Boolean> decideAllPages() {
    lastPage = List.of();
    var finder = new DifferenceFinder(scan.listReplicas(), executor);
    return Futures.repeatWhile(
            () -> finder.hasNextPage() && undecidedKeyCount < DifferenceFinder.PAGE_KEY_COUNT,
            () ->
                finder.findNextPage().thenCompose(page -> decidePage(page, !finder.hasNextPage())),
            executor)
        .thenApply(_ -> repairedKeyCount + chosenKeyCount + undecidedKeyCount == differingKeyCount);
  }

  /** The last page also takes the earlier keys on which the scanned nodes no longer differ. */
  private CompletableFuture<Void> decidePage(List<Difference> page, boolean isLastPage) {
    List<TargetKey> targets = listTargets(page, isLastPage ? earlierSingleKeys : List.of(), scan);
    Map<Integer, TargetKey> undecidedTargets = new TreeMap<>();
    targets.forEach(target -> undecidedTargets.put(undecidedTargets.size(), target));
    return scan.rewriteFromLog(targets)
        .thenComposeAsync(
            rewrites -> {
              repairedKeyCount += recordRewrites(page, undecidedTargets, rewrites);
              return rewriteFromChosenNode(List.copyOf(undecidedTargets.values()));
            },
            executor)
        .thenAcceptAsync(
            rewrites -> {
              chosenKeyCount += recordRewrites(page, undecidedTargets, rewrites);
              recordUndecided(
                  undecidedTargets.keySet().stream()
                      .filter(index -> index < page.size())
                      .map(page::get)
                      .toList());
            },
            executor);
  }

  private CompletableFuture<List<Rewrite>> rewriteFromChosenNode(List<TargetKey> targets) {
    return chosenReplica.isEmpty() || targets.isEmpty()
        ? CompletableFuture.completedFuture(List.of())
        : chosenReplica
            .get()
            .call(VerifyProtocol.REWRITE_FROM_SHARDS, new TargetKeys(targets))
            .thenApply(Rewrites::rewrites);
  }

  /**
   * Removes the answer to a request for {@code undecidedTargets} from them, and returns how many of
   * its keys are in {@code page}.
   */
  private int recordRewrites(
      List<Difference> page, Map<Integer, TargetKey> undecidedTargets, List<Rewrite> rewrites) {
    List<Integer> targetIndexes = List.copyOf(undecidedTargets.keySet());
    int pageKeyCount = 0;
    for (Rewrite rewrite : rewrites) {
      int targetIndex = targetIndexes.get(rewrite.keyIndex());
      TargetKey target = Optional.ofNullable(undecidedTargets.remove(targetIndex)).orElseThrow();
      earlierSingleKeys.remove(target.key());
      if (targetIndex < page.size()) {
        pageKeyCount++;
        countWrongVersions(
            page.get(targetIndex).versions(),
            target.isMisplaced() ? Optional.empty() : rewrite.valueHash());
      }
    }
    return pageKeyCount;
  }

  /** If no node had the right value, the key was probably written after the barrier. */
  private void countWrongVersions(List<Version> versions, Optional<Long> rightHash) {
    if (versions.stream().anyMatch(version -> version.valueHash().equals(rightHash))) {
      attributedKeyCount++;
      versions.stream()
          .filter(version -> !version.valueHash().equals(rightHash))
          .flatMap(version -> version.nodeIds().stream())
          .forEach(nodeId -> wrongKeyCounts.merge(nodeId, 1L, Long::sum));
    }
  }

  private void recordUndecided(List<Difference> differences) {
    undecidedKeyCount += differences.size();
    undecidedKeys = undecidedKeys.union(getKeys(differences)).coarsen();
    differences.stream()
        .limit(MAX_SHOWN_KEY_COUNT - shownDifferences.size())
        .forEach(shownDifferences::add);
  }

  /**
   * Only the operator releases an earlier range, since it does not say which of its keys differed.
   * A member that was not scanned may still differ there.
   */
  private CompletableFuture<Void> releaseDecidedKeys() {
    List<KeyRange> earlierRanges =
        earlierKeys.getRanges().stream().filter(range -> !KeyRangeSet.isSingleKey(range)).toList();
    Disputes disputes = editor.getDisputes();
    KeyRangeSet remainingKeys = undecidedKeys.union(KeyRangeSet.ofKeys(earlierSingleKeys));
    if (chosenReplica.isEmpty()) {
      remainingKeys = remainingKeys.union(KeyRangeSet.of(earlierRanges));
    } else if (!earlierRanges.isEmpty()) {
      disputes =
          disputes.withUncomparedNodeIds(
              Stream.concat(
                      disputes.uncomparedNodeIds().stream(),
                      memberNodeIds.stream().filter(nodeId -> scan.findReplica(nodeId).isEmpty()))
                  .toList());
    }
    return editor.commitDisputes(disputes.withDifferingKeys(remainingKeys));
  }

  private static KeyRangeSet getKeys(List<Difference> differences) {
    return KeyRangeSet.ofKeys(differences.stream().map(Difference::key).toList());
  }
}
