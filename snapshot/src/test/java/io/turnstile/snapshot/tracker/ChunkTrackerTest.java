package io.turnstile.snapshot.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.snapshot.ChunkRanges;
import io.turnstile.snapshot.CopyLimit;
import io.turnstile.snapshot.SnapshotProtocol.Claim;
import io.turnstile.snapshot.SnapshotProtocol.Demand;
import io.turnstile.snapshot.SnapshotProtocol.Grant;
import io.turnstile.snapshot.SnapshotProtocol.GroupId;
import io.turnstile.snapshot.SnapshotProtocol.LinkLoad;
import io.turnstile.snapshot.SnapshotProtocol.Report;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChunkTrackerTest {
  private static final int CHUNK_COUNT = 300;
  private static final int SOURCE_NODE_ID = 1;
  private static final int FULL_LOAD = 100;

  private final Random random = new Random(1);
  private final ChunkTracker tracker =
      new ChunkTracker(
          CHUNK_COUNT, SOURCE_NODE_ID, random, new InitialTransferDurations(), _ -> true);
  private long nowNanos;
  private boolean hasBudget = true;

  private record GrantedChunk(int chunkIndex, int holderNodeId) {}

  private record Answer(
      List<GrantedChunk> relayed, List<Integer> fromSource, int offeredCount, CopyLimit limit) {}

  private final class Receiver {
    final int receiverId;
    final long sessionId = random.nextLong();
    final BitSet neededChunks = new BitSet();
    final BitSet storedChunks = new BitSet();
    final BitSet unreportedChunks = new BitSet();
    List<Integer> excludedNodeIds = List.of();
    List<LinkLoad> linkLoads = List.of();
    GroupId groupId = new GroupId("", 0);
    int windowSize = 4;
    int offeredCount;
    boolean isDiskBound;
    boolean isCaching = true;
    long sequenceNumber;

    /** Creates a receiver that lacks the chunks below {@code neededCount}. */
    Receiver(int receiverId, int neededCount) {
      this.receiverId = receiverId;
      neededChunks.set(0, neededCount);
    }

    Grant sendClaim(int chunkCount) {
      ChunkRanges stored = ChunkRanges.of(unreportedChunks);
      var report =
          new Report(
              ChunkRanges.of(neededChunks),
              stored,
              isCaching ? stored : ChunkRanges.EMPTY,
              ChunkRanges.EMPTY);
      neededChunks.clear();
      unreportedChunks.clear();
      var demand =
          new Demand(chunkCount, windowSize, offeredCount, linkLoads, excludedNodeIds, isDiskBound);
      return tracker.grantChunks(
          new Claim(
              new UUID(0, 0), receiverId, groupId, sessionId, sequenceNumber++, report, demand),
          _ -> hasBudget,
          nowNanos);
    }

    Answer claimChunks(int chunkCount) {
      var grant = (Grant.Chunks) sendClaim(chunkCount);
      List<GrantedChunk> chunks =
          grant.runs().stream()
              .flatMap(
                  run ->
                      IntStream.range(run.firstChunkIndex(), run.getEndIndex())
                          .mapToObj(index -> new GrantedChunk(index, run.holderNodeId())))
              .toList();
      return new Answer(
          chunks.stream().filter(chunk -> chunk.holderNodeId() != SOURCE_NODE_ID).toList(),
          chunks.stream()
              .filter(chunk -> chunk.holderNodeId() == SOURCE_NODE_ID)
              .map(GrantedChunk::chunkIndex)
              .toList(),
          grant.offeredCount(),
          grant.limit());
    }

    void storeChunk(int chunkIndex) {
      assertThat(storedChunks.get(chunkIndex))
          .as("chunkIndex=%d is granted twice", chunkIndex)
          .isFalse();
      storedChunks.set(chunkIndex);
      unreportedChunks.set(chunkIndex);
    }
  }

  @Test
  void uploadsOneCopyForAHundredJoinersAndNamesOnlyHolders() {
    List<Receiver> receivers =
        IntStream.range(0, 100).mapToObj(index -> new Receiver(index + 2, CHUNK_COUNT)).toList();
    for (int i = 0; i < 100_000; i++) {
      nowNanos += 10_000;
      Receiver receiver = receivers.get(random.nextInt(receivers.size()));
      Answer grant = receiver.claimChunks(random.nextInt(16));
      grant.fromSource().forEach(receiver::storeChunk);
      for (GrantedChunk chunk : grant.relayed()) {
        assertThat(receivers.get(chunk.holderNodeId() - 2).storedChunks.get(chunk.chunkIndex()))
            .isTrue();
        receiver.storeChunk(chunk.chunkIndex());
      }
    }
    assertThat(receivers).allMatch(receiver -> receiver.storedChunks.cardinality() == CHUNK_COUNT);
    assertThat(tracker.getUploadCount()).isEqualTo(CHUNK_COUNT);
  }

  @Test
  void diskBoundReceiverWaitsForTheCachedCopyUnlessItsHolderIsExcluded() {
    var cachingHolder = new Receiver(2, 0);
    var readingHolder = new Receiver(3, 0);
    readingHolder.isCaching = false;
    for (Receiver holder : List.of(cachingHolder, readingHolder)) {
      IntStream.range(0, 3).forEach(holder::storeChunk);
      holder.claimChunks(0);
    }
    var receiver = new Receiver(4, 3);
    receiver.linkLoads = List.of(new LinkLoad(cachingHolder.receiverId, 96));
    assertThat(receiver.claimChunks(1).relayed())
        .extracting(GrantedChunk::holderNodeId)
        .containsExactly(readingHolder.receiverId);

    receiver.isDiskBound = true;
    Answer answer = receiver.claimChunks(2);
    assertThat(answer.relayed()).isEmpty();
    assertThat(answer.fromSource()).isEmpty();

    receiver.excludedNodeIds = List.of(cachingHolder.receiverId);
    assertThat(receiver.claimChunks(2).relayed())
        .extracting(GrantedChunk::holderNodeId)
        .containsExactly(readingHolder.receiverId, readingHolder.receiverId);
  }

  @Test
  void eachChunkEntersAZoneOnceAndEachOtherGroupOnceFromItsParent() {
    List<Receiver> receivers = new ArrayList<>();
    for (int index = 0; index < 10 * GroupId.SIZE; index++) {
      var receiver = new Receiver(index + 2, CHUNK_COUNT);
      receiver.groupId = new GroupId("zone" + index % 2, index / 2 / GroupId.SIZE);
      receiver.claimChunks(0);
      receivers.add(receiver);
    }
    Map<GroupId, Integer> initialTransferCounts = new HashMap<>();
    for (int i = 0; i < 100_000; i++) {
      nowNanos += 10_000;
      Receiver receiver = receivers.get(random.nextInt(receivers.size()));
      GroupId groupId = receiver.groupId;
      Answer grant = receiver.claimChunks(random.nextInt(16));
      for (int chunkIndex : grant.fromSource()) {
        assertThat(groupId.index()).isZero();
        initialTransferCounts.merge(groupId, 1, Integer::sum);
        receiver.storeChunk(chunkIndex);
      }
      for (GrantedChunk chunk : grant.relayed()) {
        Receiver holder = receivers.get(chunk.holderNodeId() - 2);
        assertThat(holder.storedChunks.get(chunk.chunkIndex())).isTrue();
        if (!holder.groupId.equals(groupId)) {
          assertThat(holder.groupId)
              .isEqualTo(new GroupId(groupId.zone(), (groupId.index() - 1) / 2));
          initialTransferCounts.merge(groupId, 1, Integer::sum);
        }
        receiver.storeChunk(chunk.chunkIndex());
      }
    }
    assertThat(receivers).allMatch(receiver -> receiver.storedChunks.cardinality() == CHUNK_COUNT);
    assertThat(initialTransferCounts.values()).hasSize(10).containsOnly(CHUNK_COUNT);
  }

  @Test
  void groupWhoseParentStopsAdvancingFeedsTheZoneFromTheSource() {
    List<Receiver> parents =
        IntStream.range(0, GroupId.SIZE).mapToObj(index -> new Receiver(index + 3, 1)).toList();
    parents.forEach(parent -> parent.claimChunks(0));
    var child = new Receiver(2, 1);
    child.groupId = new GroupId("", 1);
    assertThat(child.claimChunks(4).fromSource()).isEmpty();

    nowNanos += TimeUnit.SECONDS.toNanos(2);
    parents.forEach(parent -> parent.claimChunks(0));
    assertThat(child.claimChunks(4).fromSource()).containsExactly(0);
    child.storeChunk(0);
    child.claimChunks(0);
    assertThat(parents.getFirst().claimChunks(4).relayed()).containsExactly(new GrantedChunk(0, 2));
  }

  @Test
  void groupDoesNotWaitForAParentOfFewReceivers() {
    new Receiver(3, 1).claimChunks(0);
    var child = new Receiver(2, 1);
    child.groupId = new GroupId("", 1);
    assertThat(child.claimChunks(4).fromSource()).containsExactly(0);
  }

  @Test
  void grantsRunsWithinWindowsThatGrowWithTheRequestWindow() {
    createHolder(2, IntStream.range(0, CHUNK_COUNT).toArray());
    var receiver = new Receiver(3, CHUNK_COUNT);
    receiver.windowSize = 384;
    var runs = ((Grant.Chunks) receiver.sendClaim(CHUNK_COUNT)).runs();
    assertThat(runs.stream().mapToInt(run -> run.chunkCount()).sum()).isEqualTo(64);
    assertThat(runs).hasSizeLessThan(16).allMatch(run -> run.chunkCount() <= 8);
  }

  @Test
  void uploadsAgainOnlyAfterTheFirstReceiverHasTimedOut() {
    var first = new Receiver(2, 1);
    var second = new Receiver(3, 1);
    assertThat(first.claimChunks(4).fromSource()).containsExactly(0);
    assertThat(second.claimChunks(4).fromSource()).isEmpty();
    nowNanos += TimeUnit.SECONDS.toNanos(4);
    assertThat(second.claimChunks(4).fromSource()).containsExactly(0);
  }

  @Test
  void uploadsAgainIfTheOnlyHolderIsAvoided() {
    var holder = new Receiver(2, 1);
    holder.claimChunks(1).fromSource().forEach(holder::storeChunk);
    holder.claimChunks(0);
    nowNanos += TimeUnit.SECONDS.toNanos(4);
    var receiver = new Receiver(3, 1);
    assertThat(receiver.claimChunks(4).relayed()).containsExactly(new GrantedChunk(0, 2));

    receiver.neededChunks.set(0);
    receiver.excludedNodeIds = List.of(2);
    Answer grant = receiver.claimChunks(4);
    assertThat(grant.relayed()).isEmpty();
    assertThat(grant.fromSource()).containsExactly(0);
  }

  @Test
  void fullLinkDelaysOnlyItsOwnChunksAndCausesNoSecondUpload() {
    createHolder(2, 0);
    createHolder(3, 1);
    nowNanos += TimeUnit.SECONDS.toNanos(4);
    var receiver = new Receiver(4, 2);
    receiver.linkLoads = List.of(new LinkLoad(2, FULL_LOAD));
    Answer grant = receiver.claimChunks(4);
    assertThat(grant.relayed()).containsExactly(new GrantedChunk(1, 3));
    assertThat(grant.fromSource()).isEmpty();
    assertThat(grant.offeredCount()).isOne();
    receiver.linkLoads = List.of();
    assertThat(receiver.claimChunks(4).relayed()).containsExactly(new GrantedChunk(0, 2));
  }

  @Test
  void oneGrantDoesNotOverloadALink() {
    createHolder(2, IntStream.range(0, CHUNK_COUNT).toArray());
    IntStream.range(3, 21).forEach(this::createHolder);
    assertThat(new Receiver(21, CHUNK_COUNT).claimChunks(64).relayed()).hasSize(4);
  }

  @Test
  void relayThatOthersWaitForGetsNoFurtherChunksFromTheSource() {
    for (int receiverId : List.of(3, 4)) {
      var waiting = new Receiver(receiverId, CHUNK_COUNT);
      waiting.linkLoads = List.of(new LinkLoad(2, FULL_LOAD));
      waiting.claimChunks(0);
    }
    var relay = new Receiver(2, CHUNK_COUNT);
    assertThat(relay.claimChunks(4).fromSource()).isEmpty();
    assertThat(new Receiver(5, CHUNK_COUNT).claimChunks(4).fromSource()).isNotEmpty();
    // The waiting receivers may have stopped.
    nowNanos += TimeUnit.SECONDS.toNanos(1);
    assertThat(relay.claimChunks(4).fromSource()).isNotEmpty();
  }

  @Test
  void receiversThatAllExcludeEachOtherStillGetChunksFromTheSource() {
    List<Receiver> receivers =
        IntStream.range(2, 5)
            .mapToObj(receiverId -> new Receiver(receiverId, CHUNK_COUNT))
            .toList();
    receivers.getFirst().claimChunks(0);
    nowNanos += TimeUnit.SECONDS.toNanos(1);
    for (Receiver receiver : receivers) {
      receiver.excludedNodeIds =
          IntStream.range(2, 5).filter(nodeId -> nodeId != receiver.receiverId).boxed().toList();
      receiver.claimChunks(0);
    }
    assertThat(receivers).noneMatch(receiver -> receiver.claimChunks(4).fromSource().isEmpty());
  }

  @Test
  void receiverThatIsBehindGetsNoChunksFromTheSource() {
    var receiver = new Receiver(2, 1);
    receiver.offeredCount = 1000;
    assertThat(receiver.claimChunks(4).fromSource()).isEmpty();

    receiver.offeredCount = 0;
    assertThat(receiver.claimChunks(4).fromSource()).containsExactly(0);
  }

  @Test
  void lateJoinersRelayToEachOther() {
    createHolder(2, 0);
    Receiver late = createHolder(3, 0);
    late.offeredCount = 1000;
    late.claimChunks(0);
    var receiver = new Receiver(4, 1);
    receiver.offeredCount = 900;
    receiver.linkLoads = List.of(new LinkLoad(2, FULL_LOAD));
    assertThat(receiver.claimChunks(4).relayed()).containsExactly(new GrantedChunk(0, 3));
  }

  private Receiver createHolder(int receiverId, int... chunkIndexes) {
    var holder = new Receiver(receiverId, 0);
    IntStream.of(chunkIndexes).forEach(holder::storeChunk);
    holder.claimChunks(0);
    return holder;
  }

  @Test
  void relaysWhileTheSourceWithholdsUploads() {
    var holder = new Receiver(2, 0);
    holder.storeChunk(1);
    holder.claimChunks(0);
    hasBudget = false;

    Answer grant = new Receiver(3, 2).claimChunks(4);
    assertThat(grant.relayed()).map(GrantedChunk::chunkIndex).containsExactly(1);
    assertThat(grant.fromSource()).isEmpty();
    assertThat(grant.limit()).isEqualTo(CopyLimit.MAX_COPY_RATE);
  }

  @Test
  void backupNeitherRelaysNorDelaysJoiners() {
    var backup = new Receiver(-5, 2);
    backup.claimChunks(4).fromSource().forEach(backup::storeChunk);
    backup.claimChunks(0);
    var joiner = new Receiver(2, 2);
    assertThat(joiner.claimChunks(4).fromSource()).containsExactly(0, 1);
    assertThat(new Receiver(-6, 2).claimChunks(4).fromSource()).containsExactly(0, 1);
  }

  @Test
  void refusesChunkIndexesOutsideTheSnapshot() {
    assertThatThrownBy(() -> new Receiver(2, CHUNK_COUNT + 1).sendClaim(1))
        .isInstanceOf(IndexOutOfBoundsException.class);
    assertThat(new Receiver(3, 1).claimChunks(4).fromSource()).containsExactly(0);
  }

  @Test
  void refusesAClaimAfterALostOne() {
    var receiver = new Receiver(2, 4);
    receiver.claimChunks(1);
    receiver.sequenceNumber++;
    assertThat(receiver.sendClaim(1)).isInstanceOf(Grant.UnknownSession.class);
  }

  @Test
  void forgetsWhatARestartedJoinerHeld() {
    var holder = new Receiver(2, 0);
    holder.storeChunk(0);
    holder.claimChunks(0);
    new Receiver(2, 0).claimChunks(0);
    assertThat(new Receiver(3, 1).claimChunks(4).relayed()).isEmpty();
  }
}
