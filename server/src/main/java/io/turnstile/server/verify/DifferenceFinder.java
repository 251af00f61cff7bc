package io.turnstile.server.verify;

import io.turnstile.log.KeyRange;
import io.turnstile.runtime.Futures;
import io.turnstile.server.verify.VerifyProtocol.HashedEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the keys on which replicas differ, one page at a time. It splits each range whose summaries
 * differ, depth first, until the range is small enough to list. Of the replicas that have the same
 * shard, it reads one. Memory is bounded by one page, and each level of splits reads a differing
 * range at most twice. One call runs at a time.
 */
final class DifferenceFinder {
  /** A page ends after the listed range that reaches one of these limits. */
  static final int PAGE_KEY_COUNT = 65_536;

  private static final int PAGE_KEY_BYTES = 8 << 20;
  private static final int MAX_LISTED_ENTRY_COUNT = 1024;
  private static final int MAX_PART_COUNT = 256;
  private static final Logger logger = LoggerFactory.getLogger(DifferenceFinder.class);

  /** What {@code nodeIds} have for one key. {@code valueHash} is empty if they lack it. */
  record Version(List<Integer> nodeIds, Optional<Long> valueHash) {}

  record Difference(int shardIndex, byte[] key, List<Version> versions) {}

  /** The replicas that have the same contents in one shard. */
  private record Group(List<Integer> nodeIds, List<Replica> replicas) {}

  private record Answer<T>(Group group, T value) {}

  /** A range in which groups differ, with the summary of each group that has answered. */
  private record DifferingRange(
      int shardIndex, KeyRange range, List<Answer<RangeSummary>> summaries) {
    List<Group> listGroups() {
      return summaries.stream().map(Answer::group).toList();
    }
  }

  private final Executor executor;
  private final Deque<DifferingRange> pendingRanges = new ArrayDeque<>();
  private final Set<Integer> failedNodeIds = ConcurrentHashMap.newKeySet();
  private final Set<Integer> uncomparedNodeIds = ConcurrentHashMap.newKeySet();
  private long pageKeyBytes;

  DifferenceFinder(List<? extends Replica> replicas, Executor executor) {
    this.executor = executor;
    int shardCount = replicas.isEmpty() ? 0 : replicas.getFirst().getShards().size();
    for (int shardIndex = shardCount - 1; shardIndex >= 0; shardIndex--) {
      Map<RangeSummary, Group> groups = new LinkedHashMap<>();
      for (Replica replica : replicas) {
        Group group =
            groups.computeIfAbsent(
                replica.getShards().get(shardIndex),
                _ -> new Group(new ArrayList<>(), new ArrayList<>()));
        group.nodeIds().add(replica.getNodeId());
        group.replicas().add(replica);
      }
      pushIfDiffering(
          shardIndex,
          ViewScanner.ALL_KEYS,
          groups.entrySet().stream()
              .map(entry -> new Answer<>(entry.getValue(), entry.getKey()))
              .toList());
    }
  }

  boolean hasNextPage() {
    return !pendingRanges.isEmpty();
  }

  /** Returns the nodes whose differing keys are unknown, because their whole group has failed. */
  Set<Integer> getUncomparedNodeIds() {
    return Set.copyOf(uncomparedNodeIds);
  }

  /** The page can be empty. */
  CompletableFuture<List<Difference>> findNextPage() {
    List<Difference> page = new ArrayList<>();
    pageKeyBytes = 0;
    return Futures.repeatWhile(
            () -> hasNextPage() && page.size() < PAGE_KEY_COUNT && pageKeyBytes < PAGE_KEY_BYTES,
            () -> examineRange(pendingRanges.pop(), page),
            executor)
        .thenApply(_ -> page);
  }

  private CompletableFuture<?> examineRange(DifferingRange differing, List<Difference> page) {
    Answer<RangeSummary> largest =
        Collections.max(
            differing.summaries(),
            (first, second) ->
                Long.compare(first.value().entryCount(), second.value().entryCount()));
    long entryCount = largest.value().entryCount();
    if (entryCount <= MAX_LISTED_ENTRY_COUNT) {
      return askGroups(
              differing.listGroups(),
              replica -> replica.listEntries(differing.shardIndex(), differing.range()))
          .thenAcceptAsync(lists -> compareEntries(differing.shardIndex(), lists, page), executor);
    }
    long entryCountPerPart =
        Math.max(MAX_LISTED_ENTRY_COUNT, Math.ceilDiv(entryCount, MAX_PART_COUNT));
    return askGroup(
            largest.group(),
            replica ->
                replica.splitRange(differing.shardIndex(), differing.range(), entryCountPerPart))
        .thenCompose(
            parts -> {
              if (parts.isPresent()) {
                return compareParts(differing, parts.get().value());
              }
              pushIfDiffering(
                  differing.shardIndex(),
                  differing.range(),
                  differing.summaries().stream().filter(other -> !other.equals(largest)).toList());
              return CompletableFuture.allOf();
            });
  }

  private CompletableFuture<Void> compareParts(DifferingRange differing, List<KeyRange> parts) {
    return askGroups(
            differing.listGroups(),
            replica -> replica.summarizeRanges(differing.shardIndex(), parts))
        .thenAccept(
            answers -> {
              for (int index : IntStream.range(0, parts.size()).boxed().toList().reversed()) {
                pushIfDiffering(
                    differing.shardIndex(),
                    parts.get(index),
                    answers.stream()
                        .map(answer -> new Answer<>(answer.group(), answer.value().get(index)))
                        .toList());
              }
            });
  }

  private void pushIfDiffering(
      int shardIndex, KeyRange range, List<Answer<RangeSummary>> summaries) {
    if (summaries.stream().map(Answer::value).distinct().count() > 1) {
      pendingRanges.push(new DifferingRange(shardIndex, range, summaries));
    }
  }

  private void compareEntries(
      int shardIndex, List<Answer<List<HashedEntry>>> lists, List<Difference> page) {
    Map<byte[], List<Version>> versionsByKey = new TreeMap<>(Arrays::compareUnsigned);
    List<Version> absentVersions =
        lists.stream().map(list -> new Version(list.group().nodeIds(), Optional.empty())).toList();
    for (int index = 0; index < lists.size(); index++) {
      List<Integer> nodeIds = lists.get(index).group().nodeIds();
      for (HashedEntry entry : lists.get(index).value()) {
        versionsByKey
            .computeIfAbsent(entry.key(), _ -> new ArrayList<>(absentVersions))
            .set(index, new Version(nodeIds, Optional.of(entry.valueHash())));
      }
    }
    versionsByKey.forEach(
        (key, versions) -> {
          if (versions.stream().map(Version::valueHash).collect(Collectors.toSet()).size() > 1) {
            page.add(new Difference(shardIndex, key, versions));
            pageKeyBytes += key.length;
          }
        });
  }

  /** Omits the groups that have failed. */
  private <T> CompletableFuture<List<Answer<T>>> askGroups(
      List<Group> groups, Function<Replica, CompletableFuture<T>> request) {
    return Futures.collectAll(groups.stream().map(group -> askGroup(group, request)).toList())
        .thenApply(answers -> answers.stream().flatMap(Optional::stream).toList());
  }

  private <T> CompletableFuture<Optional<Answer<T>>> askGroup(
      Group group, Function<Replica, CompletableFuture<T>> request) {
    Replica replica =
        group.replicas().stream()
            .filter(candidate -> !failedNodeIds.contains(candidate.getNodeId()))
            .findFirst()
            .orElse(null);
    if (replica == null) {
      uncomparedNodeIds.addAll(group.nodeIds());
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return request
        .apply(replica)
        .thenApply(value -> Optional.of(new Answer<>(group, Objects.requireNonNull(value))))
        .exceptionallyCompose(
            failure -> {
              logger.warn(
                  "nodeId={} has failed while verify locates its differing keys: {}",
                  replica.getNodeId(),
                  Futures.unwrapFailure(failure).toString());
              failedNodeIds.add(replica.getNodeId());
              return askGroup(group, request);
            });
  }
}
