package io.turnstile.snapshot.tracker;

import io.turnstile.snapshot.ChunkRanges;
import io.turnstile.snapshot.SnapshotProtocol.Claim;
import io.turnstile.snapshot.SnapshotProtocol.Demand;
import io.turnstile.snapshot.SnapshotProtocol.Grant;
import io.turnstile.snapshot.SnapshotProtocol.GrantedRun;
import io.turnstile.snapshot.SnapshotProtocol.GroupId;
import io.turnstile.snapshot.SnapshotProtocol.Report;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Measures the tracker's time for a claim, over a whole copy. Arguments: the number of joiners, the
 * number of chunks, and whether each joiner excludes one of its group and one of its parent group.
 */
final class TrackerBenchmark {
  private static final int SOURCE_NODE_ID = 1;
  private static final int FIRST_JOINER_ID = 2;
  private static final int CLAIM_SIZE = 24;
  private static final int WINDOW_SIZE = 96;

  private static final class Joiner {
    final int index;
    final BitSet unreportedChunks = new BitSet();
    long sequenceNumber;
    int offeredCount;

    Joiner(int index) {
      this.index = index;
    }

    Claim createClaim(int chunkCount, boolean hasExclusions) {
      ChunkRanges stored = ChunkRanges.of(unreportedChunks);
      unreportedChunks.clear();
      int groupIndex = index / GroupId.SIZE;
      List<Integer> excludedNodeIds =
          hasExclusions
              ? List.of(
                  FIRST_JOINER_ID + groupIndex * GroupId.SIZE,
                  FIRST_JOINER_ID + (groupIndex - 1) / 2 * GroupId.SIZE)
              : List.of();
      return new Claim(
          new UUID(0, 0),
          FIRST_JOINER_ID + index,
          new GroupId("", groupIndex),
          0,
          sequenceNumber,
          new Report(
              sequenceNumber++ == 0 ? new ChunkRanges(List.of(0, chunkCount)) : ChunkRanges.EMPTY,
              stored,
              stored,
              ChunkRanges.EMPTY),
          new Demand(CLAIM_SIZE, WINDOW_SIZE, offeredCount, List.of(), excludedNodeIds, false));
    }
  }

  private TrackerBenchmark() {}

  public static void main(String[] arguments) {
    int joinerCount = Integer.parseInt(arguments[0]);
    int chunkCount = Integer.parseInt(arguments[1]);
    boolean hasExclusions = Boolean.parseBoolean(arguments[2]);
    var random = new SplittableRandom(1);
    var tracker =
        new ChunkTracker(
            chunkCount, SOURCE_NODE_ID, random, new InitialTransferDurations(), _ -> true);
    List<Joiner> joiners = IntStream.range(0, joinerCount).mapToObj(Joiner::new).toList();
    long claimCount = 0;
    long trackerNanos = 0;
    long missingCount = (long) joinerCount * chunkCount;
    for (long nowNanos = 0; missingCount > 0; nowNanos += 10_000_000 / joinerCount) {
      Joiner joiner = joiners.get(random.nextInt(joinerCount));
      Claim claim = joiner.createClaim(chunkCount, hasExclusions);
      long startNanos = System.nanoTime();
      var grant = (Grant.Chunks) tracker.grantChunks(claim, _ -> true, nowNanos);
      trackerNanos += System.nanoTime() - startNanos;
      claimCount++;
      joiner.offeredCount = grant.offeredCount();
      for (GrantedRun run : grant.runs()) {
        joiner.unreportedChunks.set(run.firstChunkIndex(), run.getEndIndex());
        missingCount -= run.chunkCount();
      }
    }
    System.out.printf(
        "microsPerClaim=%.1f chunksPerClaim=%.1f uploadedCopies=%.2f%n",
        trackerNanos / 1e3 / claimCount,
        (double) joinerCount * chunkCount / claimCount,
        (double) tracker.getUploadCount() / chunkCount);
  }
}
