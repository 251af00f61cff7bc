package io.turnstile.snapshot.source;

import io.turnstile.snapshot.SnapshotProtocol.Claim;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;

/** What a source knows of one receiver of one snapshot. */
final class ReceiverSession {

  final int receiverId;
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

  ReceiverSession(Claim claim) {
    receiverId = claim.receiverId();
    sessionId = claim.sessionId();
  }

  boolean usesRelays() {
    return receiverId > 0;
  }

  boolean isNextClaim(Claim claim) {
    return sessionId == claim.sessionId() && nextSequenceNumber == claim.sequenceNumber();
  }
}
