package io.turnstile.log;

import io.turnstile.runtime.Release;
import io.turnstile.transport.Address;
import java.util.UUID;

/**
 * What a node tells the cluster about itself.
 *
 * @param diskId random, persisted before the first registration, which it makes idempotent
 * @param moveCount how often the node has changed its peer address; of two descriptors of one node,
 *     the one with the higher count has the current address
 * @param release the one with which the node last registered
 */
public record NodeDescriptor(
    UUID diskId,
    Address peerAddress,
    Address sqlAddress,
    Address httpAddress,
    String zone,
    int moveCount,
    VoterProfile voterProfile,
    Release release) {
  /**
   * How suitable the node is as a voter. A size of zero is unknown.
   *
   * @param canVote false under {@code --never-vote}
   */
  public record VoterProfile(boolean canVote, long memoryBytes, int processorCount) {
    public static final VoterProfile UNKNOWN = new VoterProfile(true, 0, 0);
  }

  /** Describes a node whose release is yet to be added. */
  public NodeDescriptor(
      UUID diskId,
      Address peerAddress,
      Address sqlAddress,
      Address httpAddress,
      String zone,
      int moveCount,
      VoterProfile voterProfile) {
    this(
        diskId,
        peerAddress,
        sqlAddress,
        httpAddress,
        zone,
        moveCount,
        voterProfile,
        Release.UNKNOWN);
  }

  /** Describes a node of unknown size and release that has never moved. */
  public NodeDescriptor(
      UUID diskId, Address peerAddress, Address sqlAddress, Address httpAddress, String zone) {
    this(
        diskId,
        peerAddress,
        sqlAddress,
        httpAddress,
        zone,
        0,
        VoterProfile.UNKNOWN,
        Release.UNKNOWN);
  }

  /**
   * Returns whether this descriptor puts the node at another address, by a move at least as late.
   */
  public boolean supersedes(NodeDescriptor other) {
    return moveCount >= other.moveCount && !peerAddress.equals(other.peerAddress);
  }

  public NodeDescriptor withIdentity(UUID newDiskId, int newMoveCount) {
    return new NodeDescriptor(
        newDiskId, peerAddress, sqlAddress, httpAddress, zone, newMoveCount, voterProfile, release);
  }

  public NodeDescriptor withRelease(Release value) {
    return new NodeDescriptor(
        diskId, peerAddress, sqlAddress, httpAddress, zone, moveCount, voterProfile, value);
  }
}
