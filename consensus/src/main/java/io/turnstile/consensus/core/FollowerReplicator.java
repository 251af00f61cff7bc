package io.turnstile.consensus.core;

import io.turnstile.consensus.core.ConsensusProtocol.AppendRequest;
import io.turnstile.consensus.core.ConsensusProtocol.AppendResponse;
import io.turnstile.consensus.core.ConsensusProtocol.Fragment;
import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLog.ReadResult;
import io.turnstile.log.ConsensusLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Voter;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Sends the leader's log to one node, pipelined up to a window. After a failure it probes with one
 * heartbeat at a time. A node that is not a voter receives only batches that no leader can replace,
 * so that it never has a more advanced log than the voters without being able to stand.
 */
final class FollowerReplicator {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(50);
  private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private static final int WINDOW_REQUEST_COUNT = 4;
  private static final int MAX_IN_FLIGHT_APPEND_COUNT = 64;
  private static final int MAX_IN_FLIGHT_HEARTBEAT_COUNT = 64;

  /** The requests since the last failure. Responses to earlier ones are ignored. */
  private static final class Pipeline {
    /** The end of the batches that have been sent whole. */
    Cursor next;

    /** Whether the follower has yet to show that it answers, and that it has {@link #next}. */
    boolean isProbing;

    boolean isReading;
    @Nullable Batch fragmentedBatch;
    int fragmentOffset;
    long inFlightBytes;
    int inFlightAppendCount;
    int inFlightHeartbeatCount;
    LogPosition sentCommitPosition = LogPosition.ZERO;
    long heartbeatRound;

    Pipeline(Cursor next, boolean isProbing) {
      this.next = next;
      this.isProbing = isProbing;
    }
  }

  private final RaftNode node;
  private final Leader leader;
  private final Voter peer;
  private final int maxRequestBytes;
  private Pipeline pipeline;
  private long retryTick;
  private long matchPosition;
  private long confirmedRound;
  private boolean isCaughtUp;
  private long lastSendTick;
  private long lastResponseTick;
  private long lastProgressTick;
  private long lastNeededTick;

  /** From {@link FollowerSilences}, until the follower's first progress in this term. */
  private long earlierSilenceTicks;

  /** When the first request since the follower's last answer was sent. */
  private long unansweredSinceTick = Long.MAX_VALUE;

  /** When the first request since the follower's last probe was sent. */
  private long unprobedSinceTick = Long.MAX_VALUE;

  FollowerReplicator(RaftNode node, Leader leader, Voter peer) {
    this.node = node;
    this.leader = leader;
    this.peer = peer;
    maxRequestBytes = node.getTuning().maxRequestBytes();
    pipeline = createPipeline(!leader.isVoter(peer.nodeId()));
    lastResponseTick = node.getTick();
    lastProgressTick = node.getTick();
    lastNeededTick = node.getTick();
    earlierSilenceTicks = node.getFollowerSilences().takeSilenceTicks(peer.nodeId());
  }

  Voter getPeer() {
    return peer;
  }

  int getNodeId() {
    return peer.nodeId();
  }

  /** Returns the position through which the follower has this leader's log on disk. */
  long getMatchPosition() {
    return matchPosition;
  }

  long getConfirmedRound() {
    return confirmedRound;
  }

  long getLastResponseTick() {
    return lastResponseTick;
  }

  long getUnansweredSinceTick() {
    return unansweredSinceTick;
  }

  long getUnprobedSinceTick() {
    return unprobedSinceTick;
  }

  void recordProbe() {
    unprobedSinceTick = Long.MAX_VALUE;
  }

  boolean isCaughtUp() {
    return isCaughtUp;
  }

  boolean hasProgressedWithin(Duration duration) {
    return !node.hasElapsed(lastProgressTick, duration);
  }

  /** Returns the ticks of this node's leadership, in any term, since the follower's progress. */
  long getSilenceTicks() {
    return earlierSilenceTicks + node.getTick() - lastProgressTick;
  }

  void recordNeeded() {
    lastNeededTick = node.getTick();
  }

  boolean wasNeededWithin(Duration duration) {
    return !node.hasElapsed(lastNeededTick, duration);
  }

  /** Sends what the follower lacks: batches, a confirmation round, or the commit position. */
  void sendRequests(boolean isCommitUpdateDue) {
    if (node.getTick() < retryTick || !leader.isCurrent(this)) {
      return;
    }
    Pipeline current = pipeline;
    while (!current.isProbing
        && !current.isReading
        && current.next.position().isBefore(leader.getSendLimit(getNodeId()))
        && current.inFlightBytes < (long) WINDOW_REQUEST_COUNT * maxRequestBytes
        && current.inFlightAppendCount < MAX_IN_FLIGHT_APPEND_COUNT) {
      sendNextBatches(current);
      if (!current.equals(pipeline)) {
        return;
      }
    }
    boolean isHeartbeatDue =
        current.isProbing
            ? current.inFlightHeartbeatCount == 0
            : (current.heartbeatRound < leader.getConfirmationRound()
                    && leader.isVoter(getNodeId()))
                || node.hasElapsed(lastSendTick, HEARTBEAT_INTERVAL)
                || (isCommitUpdateDue
                    && current.sentCommitPosition.isBefore(leader.getCommitPosition())
                    && current.sentCommitPosition.isBefore(current.next.position()));
    if (isHeartbeatDue && current.inFlightHeartbeatCount < MAX_IN_FLIGHT_HEARTBEAT_COUNT) {
      current.heartbeatRound = leader.getConfirmationRound();
      sendAppend(current, List.of(), Optional.empty(), 0);
    }
  }

  private Pipeline createPipeline(boolean isProbing) {
    return new Pipeline(
        leader.isVoter(getNodeId()) ? leader.getLast() : node.getLog().getState().committed(),
        isProbing);
  }

  private void sendNextBatches(Pipeline current) {
    if (current.fragmentedBatch != null) {
      sendFragment(current, current.fragmentedBatch);
      return;
    }
    Optional<ReadResult> cached = node.getLog().readCachedWithSuffix(current.next, maxRequestBytes);
    if (!leader.isVoter(getNodeId())
        && cached.orElse(null) instanceof ReadResult.Batches(List<Batch> batches)) {
      LogPosition limit = leader.getSendLimit(getNodeId());
      cached =
          Optional.of(
              new ReadResult.Batches(
                  batches.stream()
                      .takeWhile(batch -> !batch.getEndCursor().position().isAfter(limit))
                      .toList()));
    }
    if (cached.isPresent()) {
      sendBatches(current, cached.get());
      return;
    }
    current.isReading = true;
    node.getDiskMonitor()
        .readLog(
            current.next,
            maxRequestBytes,
            result -> {
              current.isReading = false;
              if (current.equals(pipeline) && leader.isCurrent(this)) {
                sendBatches(current, result);
                sendRequests(false);
              }
            });
  }

  private void sendBatches(Pipeline current, ReadResult result) {
    if (!(result instanceof ReadResult.Batches(List<Batch> batches)) || batches.isEmpty()) {
      // The batches are purged or damaged here, or the follower has another history. Its own tail
      // fetches them elsewhere, or makes it copy the data again.
      restartLater();
      // After a restart, the follower can hold the unreadable batches as uncommitted ones. The next
      // probe therefore skips them.
      ConsensusLog log = node.getLog();
      pipeline.next =
          log.getBounds()
              .filter(_ -> result instanceof ReadResult.Purged)
              .map(ChangeLog.Bounds::start)
              .orElseGet(() -> log.getState().committed());
    } else if (batches.getFirst().getBytes().length > maxRequestBytes) {
      sendFragment(current, batches.getFirst());
    } else {
      int sizeBytes = 0;
      for (Batch batch : batches) {
        sizeBytes += batch.getBytes().length;
      }
      sendAppend(current, batches, Optional.empty(), sizeBytes);
      recordSent(current, batches.getLast());
    }
  }

  private void sendFragment(Pipeline current, Batch batch) {
    byte[] bytes = batch.getBytes();
    int offset = current.fragmentOffset;
    int endOffset = Math.min(bytes.length, offset + maxRequestBytes);
    var fragment = new Fragment(bytes.length, offset, Arrays.copyOfRange(bytes, offset, endOffset));
    sendAppend(current, List.of(), Optional.of(fragment), endOffset - offset);
    boolean isLast = endOffset == bytes.length;
    current.fragmentedBatch = isLast ? null : batch;
    current.fragmentOffset = isLast ? 0 : endOffset;
    if (isLast) {
      recordSent(current, batch);
    }
  }

  private void recordSent(Pipeline current, Batch batch) {
    current.next = batch.getEndCursor();
    recordSentCommitPosition(current);
  }

  /** A follower commits no further than the end of the request. */
  private void recordSentCommitPosition(Pipeline current) {
    LogPosition end = current.next.position();
    current.sentCommitPosition = LogPosition.min(end, leader.getCommitPosition());
  }

  /** Sends a heartbeat if {@code sizeBytes} is 0. */
  private void sendAppend(
      Pipeline current, List<Batch> batches, Optional<Fragment> fragment, int sizeBytes) {
    LogPosition commitPosition = leader.getCommitPosition();
    long round = leader.getConfirmationRound();
    recordSentCommitPosition(current);
    lastSendTick = node.getTick();
    unansweredSinceTick = Math.min(unansweredSinceTick, lastSendTick);
    unprobedSinceTick = Math.min(unprobedSinceTick, lastSendTick);
    addInFlightRequests(current, sizeBytes, 1);
    node.getIo()
        .send(
            peer,
            ConsensusProtocol.APPEND,
            new AppendRequest(
                peer.nodeId(),
                node.getNodeId(),
                leader.getTerm(),
                current.next,
                commitPosition,
                batches,
                fragment,
                leader.getQuorumSilenceTicks(),
                node.getLeaderMonitor().isLeaderNew()),
            APPEND_TIMEOUT,
            response -> {
              addInFlightRequests(current, sizeBytes, -1);
              if (current.equals(pipeline) && leader.isCurrent(this)) {
                handleResponse(response, round, commitPosition, sizeBytes == maxRequestBytes);
                leader.advance();
                sendRequests(false);
              }
            },
            _ -> {
              if (current.equals(pipeline)) {
                restartLater();
              }
            });
  }

  private static void addInFlightRequests(Pipeline current, int sizeBytes, int requestCount) {
    if (sizeBytes == 0) {
      current.inFlightHeartbeatCount += requestCount;
    } else {
      current.inFlightAppendCount += requestCount;
      current.inFlightBytes += (long) sizeBytes * requestCount;
    }
  }

  /** The {@code round} and {@code commitPosition} are those when the request was sent. */
  private void handleResponse(
      AppendResponse response, long round, LogPosition commitPosition, boolean isFullFragment) {
    switch (response) {
      case AppendResponse.Appended(LogPosition position) -> {
        recordAnswer(round);
        pipeline.isProbing = false;
        if (isFullFragment
            || position.value() > matchPosition
            || !position.isBefore(leader.getSendLimit(getNodeId()))) {
          lastProgressTick = node.getTick();
          earlierSilenceTicks = 0;
        }
        matchPosition = Math.max(matchPosition, position.value());
        isCaughtUp |= matchPosition >= commitPosition.value();
      }
      case AppendResponse.Mismatch(Cursor committed) -> {
        recordAnswer(round);
        // A restored disk can lack entries that it once acknowledged.
        matchPosition = Math.min(matchPosition, committed.position().value());
        // An acknowledgment of a cursor that this log lacks must not count. One that is too old for
        // the cache is checked by the read, and is too old to advance the commit position.
        if (node.getLog().contains(committed)
            || node.getLog().readCachedWithSuffix(committed, 0).isEmpty()) {
          pipeline = new Pipeline(committed, false);
        } else {
          restartLater();
        }
      }
      case AppendResponse.StaleTerm(long term) -> node.raiseTerm(term);
      case AppendResponse.Unavailable _ -> restartLater();
    }
  }

  private void recordAnswer(long round) {
    confirmedRound = Math.max(confirmedRound, round);
    unansweredSinceTick = Long.MAX_VALUE;
    lastResponseTick = node.getTick();
  }

  private void restartLater() {
    pipeline = createPipeline(true);
    isCaughtUp = false;
    retryTick = node.getTick() + ConsensusTuning.toTicks(RETRY_DELAY);
  }
}
