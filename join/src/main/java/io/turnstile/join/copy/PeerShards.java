package io.turnstile.join.copy;

import io.turnstile.join.copy.ShardVerification.Status;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.membership.JoinDependencies;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Futures;
import io.turnstile.storage.Store.ShardDigest;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the members from which a shard can be copied, or with which its digest can be compared,
 * when none serves. Each can have lost another shard. Both sides of that query; confined to the
 * lifecycle's event loop.
 */
public final class PeerShards {
  /** What the lifecycle knows about this node's shards. */
  public interface LocalShards {
    int getNodeId();

    boolean isServing();

    /** Returns whether the store has been opened, and the change log is being continued. */
    boolean isFollowingLog();

    /** Returns whether the shard is absent, or is to be copied again. */
    boolean isMissing(int shardIndex);
  }

  /**
   * One member's copy of a shard.
   *
   * @param isServing whether the member serves now, which its entry in the view can contradict
   * @param latestDigest present if the copy is intact, and has applied the cursor of the query
   * @param digest its digest at that cursor, if that is a barrier
   * @param durablePosition the member's log survives power loss through here
   */
  public record ShardReport(
      int nodeId,
      boolean isServing,
      Status status,
      Optional<ShardDigest> latestDigest,
      Optional<Long> digest,
      LogPosition durablePosition) {}

  private record Query(int nodeId, Cursor cursor, List<Integer> shardIndexes) {}

  private record Answer(List<ShardReport> reports) {}

  private static final RpcMethod<Query, Answer> DESCRIBE_SHARDS =
      RpcMethod.of("join.describeShards", TrafficClass.CONTROL, Query.class, Answer.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private final JoinDependencies node;
  private final EventLoop loop;
  private final LocalShards localShards;
  private final ShardVerification verification;
  private final RowDoubt rowDoubt;

  public PeerShards(
      JoinDependencies node,
      EventLoop loop,
      LocalShards localShards,
      ShardVerification verification) {
    this.node = node;
    this.loop = loop;
    this.localShards = localShards;
    this.verification = verification;
    rowDoubt = new RowDoubt(loop, this::findLastCopies);
    node.network().register(DESCRIBE_SHARDS, loop, this::describeShards);
  }

  public RowDoubt getRowDoubt() {
    return rowDoubt;
  }

  public ShardVerification getVerification() {
    return verification;
  }

  /**
   * Returns, for each of {@code shardIndexes}, the other members' current copies that can be
   * trusted. Those are the verified ones. Copies of unknown status count only if every member has
   * answered and none has a verified one, even a closed one.
   */
  public CompletableFuture<List<List<ShardReport>>> findTrustedCopies(
      List<Integer> shardIndexes, Cursor cursor) {
    return findTrustedCopies(shardIndexes, cursor, _ -> {});
  }

  /**
   * Returns, by shard index, the digest of a trusted copy at or after {@code cursor}, and fails if
   * a shard has none. Needs no commit, and does not wait for further answers once one member has
   * verified copies of all.
   */
  public CompletableFuture<List<ShardDigest>> fetchTrustedDigests(Cursor cursor) {
    int shardCount = node.membershipView().getMembership().orElseThrow().shardCount();
    var result = new CompletableFuture<List<ShardReport>>();
    loop.onCompletion(
        findTrustedCopies(
            IntStream.range(0, shardCount).boxed().toList(),
            cursor,
            answer -> {
              if (selectTrustedCopies(answer.reports(), /* haveAllAnswered= */ false).size()
                  == shardCount) {
                result.complete(answer.reports());
              }
            }),
        copies -> result.complete(copies.stream().flatMap(all -> all.stream().limit(1)).toList()),
        result::completeExceptionally);
    return result.thenApply(
        reports -> {
          if (reports.size() < shardCount) {
            throw new IllegalStateException(
                "the other members lack a copy of some shard at position=" + cursor.position());
          }
          return reports.stream().map(report -> report.latestDigest().orElseThrow()).toList();
        });
  }

  /**
   * Returns the highest durable position, up to {@code cursor}, of the other members that have
   * trusted copies of all shards at {@code cursor}.
   */
  public CompletableFuture<Optional<LogPosition>> findPeerPosition(Cursor cursor) {
    int shardCount = node.membershipView().getMembership().orElseThrow().shardCount();
    return findTrustedCopies(IntStream.range(0, shardCount).boxed().toList(), cursor)
        .thenApply(
            copies ->
                copies.stream()
                    .flatMap(List::stream)
                    .collect(Collectors.groupingBy(ShardReport::nodeId))
                    .values()
                    .stream()
                    .filter(reports -> reports.size() == shardCount)
                    .map(reports -> reports.getFirst().durablePosition())
                    .max(Comparator.naturalOrder())
                    .map(position -> LogPosition.min(position, cursor.position())));
  }

  private CompletableFuture<List<List<ShardReport>>> findTrustedCopies(
      List<Integer> shardIndexes, Cursor cursor, Consumer<Answer> onAnswer) {
    List<Member> peers =
        node.membershipView().getMembership().orElseThrow().members().stream()
            .filter(member -> member.nodeId() != localShards.getNodeId())
            .toList();
    return Futures.collectAll(
            peers.stream()
                .map(peer -> queryPeer(peer, new Query(peer.nodeId(), cursor, shardIndexes)))
                .map(
                    query ->
                        query.thenApply(
                            answer -> {
                              answer.ifPresent(onAnswer);
                              return answer;
                            }))
                .toList())
        .thenApplyAsync(
            answers -> {
              boolean haveAllAnswered = answers.stream().allMatch(Optional::isPresent);
              return IntStream.range(0, shardIndexes.size())
                  .mapToObj(
                      i ->
                          answers.stream()
                              .flatMap(Optional::stream)
                              .map(answer -> answer.reports().get(i))
                              .toList())
                  .map(reports -> selectTrustedCopies(reports, haveAllAnswered))
                  .toList();
            },
            loop);
  }

  /**
   * Returns the indexes of the shards that every other member reports as absent or unverified. A
   * damaged or outdated shard counts as a copy, because it can have the only right rows.
   */
  private CompletableFuture<Set<Integer>> findLastCopies() {
    Membership view = node.membershipView().getMembership().orElseThrow();
    List<Integer> shardIndexes = IntStream.range(0, view.shardCount()).boxed().toList();
    Cursor cursor = node.changeLog().getLastBounds().end();
    return Futures.collectAll(
            view.members().stream()
                .filter(peer -> peer.nodeId() != localShards.getNodeId() && !peer.isDisplaced())
                .map(peer -> queryPeer(peer, new Query(peer.nodeId(), cursor, shardIndexes)))
                .toList())
        .thenApply(
            answers ->
                shardIndexes.stream()
                    .filter(index -> answers.stream().allMatch(answer -> lacksShard(answer, index)))
                    .collect(Collectors.toUnmodifiableSet()));
  }

  private static boolean lacksShard(Optional<Answer> answer, int shardIndex) {
    return answer.isPresent()
        && answer.get().reports().get(shardIndex).status() == Status.UNVERIFIED;
  }

  /** See {@link LocalShards#isMissing}. */
  boolean isShardMissing(int shardIndex) {
    return localShards.isMissing(shardIndex);
  }

  /** Returns whether another node may copy the shard from this one. */
  boolean canOfferShard(int shardIndex) {
    return localShards.isFollowingLog()
        && !rowDoubt.withholdsShard(shardIndex)
        && !localShards.isMissing(shardIndex)
        && verification.getStatus(shardIndex) != Status.UNVERIFIED;
  }

  private static List<ShardReport> selectTrustedCopies(
      List<ShardReport> reports, boolean haveAllAnswered) {
    Status trustedStatus =
        haveAllAnswered && reports.stream().noneMatch(report -> report.status() == Status.VERIFIED)
            ? Status.UNKNOWN
            : Status.VERIFIED;
    return reports.stream()
        .filter(report -> report.latestDigest().isPresent() && report.status() == trustedStatus)
        .toList();
  }

  private CompletableFuture<Optional<Answer>> queryPeer(Member peer, Query query) {
    return node.network()
        .call(peer.getPeerAddress(), DESCRIBE_SHARDS, query, CALL_TIMEOUT)
        .handle((answer, _) -> Optional.ofNullable(answer));
  }

  private CompletableFuture<Answer> describeShards(Query query) {
    if (query.nodeId() != localShards.getNodeId() || !localShards.isFollowingLog()) {
      throw new IllegalStateException(
          "this is not nodeId=" + query.nodeId() + ", or its shards do not follow the log");
    }
    return Futures.collectAll(
            query.shardIndexes().stream()
                .map(shardIndex -> describeShard(shardIndex, query.cursor()))
                .toList())
        .thenApply(Answer::new);
  }

  private CompletableFuture<ShardReport> describeShard(int shardIndex, Cursor cursor) {
    int nodeId = localShards.getNodeId();
    Status status = verification.getStatus(shardIndex);
    boolean isServing = localShards.isServing();
    var unusableCopy =
        new ShardReport(
            nodeId, isServing, status, Optional.empty(), Optional.empty(), LogPosition.ZERO);
    return canOfferShard(shardIndex)
        ? node.store()
            .getShardDigest(shardIndex, cursor)
            .thenApply(
                digest ->
                    new ShardReport(
                        nodeId,
                        isServing,
                        status,
                        Optional.ofNullable(node.store().getShardDigests().get(shardIndex)),
                        digest,
                        node.changeLog().getDurablePosition()))
            .exceptionally(_ -> unusableCopy)
        : CompletableFuture.completedFuture(unusableCopy);
  }
}
