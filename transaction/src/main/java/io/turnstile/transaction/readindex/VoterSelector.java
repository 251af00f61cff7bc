package io.turnstile.transaction.readindex;

import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the voters of a poll. While the sequencer replies early, its read index includes batches
 * that the followers have not received yet, so a majority of followers has an earlier one, and the
 * sequencer's node is spared the calls. Safety does not depend on the choice. See
 * journal/strict-read-latency.md. Owned by the origin's event loop.
 */
final class VoterSelector {
  /** After this many polls without it, the sequencer shows whether it still replies early. */
  private static final int MAX_FOLLOWER_POLL_COUNT = 31;

  private static final int MAX_BACKOFF_POLL_COUNT = 1024;

  /** Exceeds the number of voters, so that only former ones are forgotten. */
  private static final int MAX_LATE_VOTER_COUNT = 16;

  private final int nodeId;

  /** The voters that were late or unavailable, the most recent one last. */
  private final List<Integer> lateNodeIds = new ArrayList<>();

  private boolean isReplyingEarly;

  /** The polls without the sequencer since the last one with it. */
  private int followerPollCount;

  /** The polls with the sequencer after the next failure of a poll without it. */
  private int backoffPollCount = 1;

  /** While positive, each poll includes the sequencer and decrements it. */
  private int remainingBackoffPollCount;

  VoterSelector(int nodeId) {
    this.nodeId = nodeId;
  }

  /** Returns whether nearly all of the next polls omit the sequencer. */
  boolean prefersFollowers() {
    return isReplyingEarly && remainingBackoffPollCount == 0;
  }

  /** Returns just enough voters for a majority, for the next poll. */
  List<Member> selectVoters(Membership view) {
    List<Member> followers = new ArrayList<>();
    List<Member> selected = new ArrayList<>();
    int voterCount = 0;
    for (Member member : view.members()) {
      voterCount += member.isVoter() ? 1 : 0;
      if (member.isVoter() && member.isLive() && member.nodeId() != view.sequencerNodeId()) {
        (member.nodeId() == nodeId ? selected : followers).add(member);
      }
    }
    int majorityCount = voterCount / 2 + 1;
    // The sequencer's own read index is committed by the time its poll ends.
    if (nodeId == view.sequencerNodeId() || selected.size() + followers.size() < majorityCount) {
      isReplyingEarly = false;
    }
    if (prefersFollowers() && followerPollCount < MAX_FOLLOWER_POLL_COUNT) {
      followerPollCount++;
    } else {
      followerPollCount = 0;
      remainingBackoffPollCount = Math.max(0, remainingBackoffPollCount - 1);
      view.findMember(view.sequencerNodeId()).ifPresent(selected::addFirst);
    }
    // The rotation spreads the origins over the followers.
    Collections.rotate(followers, nodeId);
    followers.sort(Comparator.comparingInt(follower -> lateNodeIds.indexOf(follower.nodeId())));
    selected.addAll(followers);
    return selected.subList(0, Math.min(selected.size(), majorityCount));
  }

  void recordLeaderReport(boolean hasEarlyReplies) {
    isReplyingEarly = hasEarlyReplies;
  }

  void recordLateVoter(int voterNodeId) {
    lateNodeIds.remove(Integer.valueOf(voterNodeId));
    lateNodeIds.addLast(voterNodeId);
    if (lateNodeIds.size() > MAX_LATE_VOTER_COUNT) {
      lateNodeIds.removeFirst();
    }
  }

  void recordFollowerPollSuccess() {
    backoffPollCount = 1;
  }

  /** A follower can be distant or of an earlier release, so consecutive failures back off. */
  void recordFollowerPollFailure() {
    remainingBackoffPollCount = backoffPollCount;
    backoffPollCount = Math.min(2 * backoffPollCount, MAX_BACKOFF_POLL_COUNT);
  }
}
