package io.turnstile.sequencer.consensus;

import io.turnstile.sequencer.consensus.ConsensusProtocol.AppendRequest;
import io.turnstile.sequencer.consensus.ConsensusProtocol.AppendResponse;
import io.turnstile.sequencer.consensus.ConsensusProtocol.InstallRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Sends the leader's log to one follower, pipelined up to a window. After a failure or mismatch it
 * probes with one empty append at a time until the logs match again.
 */
final class FollowerReplicator {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(50);
  private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration INSTALL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final int MAX_REQUEST_BYTES = 1 << 20;
  private static final int MAX_IN_FLIGHT_APPEND_COUNT = 4;
  private static final int MAX_IN_FLIGHT_HEARTBEAT_COUNT = 32;

  private final VoterContext context;
  private final RaftNode node;
  private final FollowerAppender appender;
  private final VoterSet.Peer peer;
  private final Runnable onResponse;

  /** Incremented on each reset, so that responses to earlier requests do not move nextIndex. */
  private long generation;

  private boolean isProbing;
  private boolean isInstalling;
  private boolean isReading;
  private long retryTick;
  private long nextIndex;
  private long matchIndex;
  private int inFlightAppendCount;
  private int inFlightHeartbeatCount;
  private long sentCommitIndex;
  private long sentRound;
  private long confirmedRound;
  private long lastSendTick;
  private long lastResponseTick;
  private long lastProgressTick;
  private int stallPercent;

  FollowerReplicator(VoterContext context, FollowerAppender appender, Runnable onResponse) {
    this.context = context;
    this.appender = appender;
    this.onResponse = onResponse;
    node = context.node();
    peer = appender.getPeer();
    // A new leader's last entry is the one that starts its term.
    nextIndex = Math.max(node.getLastEntry().index(), node.getBase().entry().index() + 1);
    lastResponseTick = context.getTick();
    lastProgressTick = context.getTick();
  }

  /** Sends what the follower lacks: entries, the commit index, or confirmation {@code round}. */
  void sendRequests(long round) {
    if (isInstalling || context.getTick() < retryTick) {
      return;
    }
    long lastIndex = node.getLastEntry().index();
    while (!isProbing
        && !isReading
        && nextIndex <= lastIndex
        && inFlightAppendCount < MAX_IN_FLIGHT_APPEND_COUNT
        && isRunning()) {
      if (nextIndex > node.getCommitIndex()) {
        sendAppend(readEntries(nextIndex, lastIndex), round);
      } else {
        readAndSendCommittedEntries(lastIndex);
      }
    }
    // While the follower has uncommitted entries, another append or commit follows within a round
    // trip, so the commit index can wait for it.
    boolean isCommitUpdateDue =
        sentCommitIndex < nextIndex - 1 && node.getCommitIndex() >= nextIndex - 1;
    boolean isHeartbeatDue =
        isProbing
            ? inFlightHeartbeatCount == 0
            : sentRound < round
                || isCommitUpdateDue
                || context.hasElapsed(lastSendTick, HEARTBEAT_INTERVAL);
    if (isHeartbeatDue && !isInstalling && inFlightHeartbeatCount < MAX_IN_FLIGHT_HEARTBEAT_COUNT) {
      sendAppend(List.of(), round);
    }
  }

  FollowerAppender getAppender() {
    return appender;
  }

  VoterSet.Peer getPeer() {
    return peer;
  }

  long getMatchIndex() {
    return matchIndex;
  }

  /** Returns the lowest index that the follower may still need. */
  long getRequiredIndex() {
    return isProbing || matchIndex == 0 ? nextIndex - 1 : matchIndex;
  }

  long getConfirmedRound() {
    return confirmedRound;
  }

  int getStallPercent() {
    return stallPercent;
  }

  boolean hasRespondedWithin(Duration duration) {
    return !context.hasElapsed(lastResponseTick, duration);
  }

  /** Returns whether the follower has had the whole log, or synced more of it, recently. */
  boolean hasProgressedWithin(Duration duration) {
    return !context.hasElapsed(lastProgressTick, duration);
  }

  boolean isInstalling() {
    return isInstalling;
  }

  private boolean isRunning() {
    return appender.isRunning() && node.isLeader() && node.getTerm() == appender.getTerm();
  }

  /**
   * Committed entries can be outside Ratis's cache, and the consensus loop must not read the disk.
   */
  private void readAndSendCommittedEntries(long lastIndex) {
    isReading = true;
    long firstIndex = nextIndex;
    long readGeneration = generation;
    context
        .loop()
        .onCompletion(
            context.consensus().runOnDiskLoop(() -> readEntries(firstIndex, lastIndex)),
            entries -> {
              isReading = false;
              if (readGeneration == generation) {
                sendAppend(entries, sentRound);
              }
              onResponse.run();
            },
            failure -> {
              isReading = false;
              if (isRunning() && node.findEntryId(firstIndex - 1).isPresent()) {
                throw new IllegalStateException(
                    "cannot read the Raft log at index=" + firstIndex, failure);
              }
              reset(nextIndex, RETRY_DELAY);
            });
  }

  private List<byte[]> readEntries(long firstIndex, long lastIndex) {
    List<byte[]> entries = new ArrayList<>();
    int sizeBytes = 0;
    for (long index = firstIndex; index <= lastIndex && sizeBytes < MAX_REQUEST_BYTES; index++) {
      entries.add(node.readEntry(index).toByteArray());
      sizeBytes += entries.getLast().length;
    }
    return entries;
  }

  private void sendAppend(List<byte[]> entries, long round) {
    Optional<EntryId> previousEntry = node.findEntryId(nextIndex - 1);
    long commitIndex = node.getCommitIndex();
    // Checked after the reads: once this node is deposed, its log can hold a successor's entries.
    if (!isRunning()) {
      return;
    }
    if (previousEntry.isEmpty()) {
      installBase();
      return;
    }
    var request =
        new AppendRequest(
            peer.nodeId(),
            context.getNodeId(),
            appender.getTerm(),
            previousEntry.get(),
            commitIndex,
            entries);
    boolean isHeartbeat = entries.isEmpty();
    long requestGeneration = generation;
    nextIndex += entries.size();
    sentCommitIndex = Math.min(commitIndex, nextIndex - 1);
    // An append is answered only after fsync, but it confirms leadership as a heartbeat does.
    sentRound = round;
    lastSendTick = context.getTick();
    addInFlightRequests(isHeartbeat, 1);
    context.callPeer(
        peer,
        ConsensusProtocol.APPEND,
        request,
        APPEND_TIMEOUT,
        response -> {
          addInFlightRequests(isHeartbeat, -1);
          if (requestGeneration == generation) {
            handleResponse(response, round);
          }
          onResponse.run();
        },
        _ -> {
          addInFlightRequests(isHeartbeat, -1);
          if (requestGeneration == generation) {
            reset(nextIndex, RETRY_DELAY);
          }
        });
  }

  private void addInFlightRequests(boolean isHeartbeat, int requestCount) {
    if (isHeartbeat) {
      inFlightHeartbeatCount += requestCount;
    } else {
      inFlightAppendCount += requestCount;
    }
  }

  private void handleResponse(AppendResponse response, long round) {
    switch (response.status()) {
      case APPENDED -> {
        recordAcknowledgment(response, round);
        isProbing = false;
        if (response.index() > matchIndex || response.index() >= node.getLastEntry().index()) {
          lastProgressTick = context.getTick();
        }
        matchIndex = Math.max(matchIndex, response.index());
        appender.reportResponse();
      }
      case MISMATCH -> {
        recordAcknowledgment(response, round);
        // A restored disk can lack entries that it once acknowledged.
        matchIndex = Math.min(matchIndex, response.index() - 1);
        reset(Math.min(response.index(), node.getLastEntry().index() + 1), Duration.ZERO);
      }
      case STALE_TERM -> {
        node.raiseTerm(response.term());
        reset(nextIndex, RETRY_DELAY);
      }
      case UNAVAILABLE -> reset(nextIndex, RETRY_DELAY);
      case NO_STATE -> installBase();
    }
  }

  private void recordAcknowledgment(AppendResponse response, long round) {
    confirmedRound = Math.max(confirmedRound, round);
    lastResponseTick = context.getTick();
    stallPercent = response.stallPercent();
  }

  private void installBase() {
    LogBase base = node.getBase();
    reset(base.entry().index() + 1, Duration.ZERO);
    isInstalling = true;
    matchIndex = 0;
    context.callPeer(
        peer,
        ConsensusProtocol.INSTALL,
        new InstallRequest(peer.nodeId(), base),
        INSTALL_TIMEOUT,
        _ -> {
          isInstalling = false;
          lastResponseTick = context.getTick();
          appender.reportResponse();
        },
        _ -> {
          isInstalling = false;
          reset(nextIndex, RETRY_DELAY);
        });
  }

  private void reset(long newNextIndex, Duration delay) {
    generation++;
    isProbing = true;
    nextIndex = newNextIndex;
    retryTick = context.getTick() + ConsensusTimeouts.toTicks(delay);
  }
}
