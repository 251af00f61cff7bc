package io.turnstile.snapshot.tracker;

import io.turnstile.snapshot.SnapshotProtocol.Claim;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** What a tracker knows of one receiver of one snapshot. */
final class ReceiverSession {
  /** A receiver that is running claims every second. */
  private static final long MAX_CLAIM_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

  final int receiverId;
  final ReceiverGroup group;
  private final long sessionId;

  /** Missing on the receiver, and not granted to it. */
  final BitSet neededChunks = new BitSet();

  final BitSet storedChunks = new BitSet();
  final BitSet cachedChunks = new BitSet();

  /** The nodes for which the last claim had a full link window, or which it excluded. */
  final Set<Integer> congestedNodeIds = new HashSet<>();

  /** Whether the receiver had a request to the source, of any snapshot, after its last claim. */
  boolean isAwaitingSource;

  long lastClaimNanos;
  long nextSequenceNumber;

  ReceiverSession(Claim claim, ReceiverGroup group) {
    receiverId = claim.receiverId();
    sessionId = claim.sessionId();
    this.group = group;
  }

  boolean isNextClaim(Claim claim) {
    return sessionId == claim.sessionId() && nextSequenceNumber == claim.sequenceNumber();
  }

  boolean isClaiming(long nowNanos) {
    return nowNanos - lastClaimNanos < MAX_CLAIM_SILENCE_NANOS;
  }
}
