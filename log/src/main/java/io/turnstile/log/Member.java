package io.turnstile.log;

import io.turnstile.transport.Address;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * One node in the membership view.
 *
 * @param nodeId never reused; an empty disk gets a new one
 * @param incarnation the position of the record that started the node's current process
 * @param servingSince the position at which the node last finished a start or a copy; empty while
 *     it is joining or recovering
 * @param isLeaving whether the node's removal has been requested
 * @param newSinceEpochMicros when the node first registered, by the sequencer's clock. Empty once
 *     it has been a voter, if it took the address of such a member, or if it joined before 0.4.0
 */
public record Member(
    int nodeId,
    NodeDescriptor descriptor,
    LogPosition incarnation,
    Optional<LogPosition> servingSince,
    boolean isVoter,
    Liveness liveness,
    boolean isLeaving,
    Optional<Long> newSinceEpochMicros) {
  /** Whether the member answers the sequencer. No safety property depends on it. */
  public enum Liveness {
    LIVE,
    /** It has not answered for several seconds. */
    DOWN,
    /** Another member has registered at its peer address. It keeps its node ID, and can return. */
    DISPLACED
  }

  /** Creates an established member. */
  public Member(
      int nodeId,
      NodeDescriptor descriptor,
      LogPosition incarnation,
      Optional<LogPosition> servingSince,
      boolean isVoter,
      Liveness liveness,
      boolean isLeaving) {
    this(
        nodeId,
        descriptor,
        incarnation,
        servingSince,
        isVoter,
        liveness,
        isLeaving,
        Optional.empty());
  }

  /** Creates an established, live member that is not leaving. */
  public Member(
      int nodeId,
      NodeDescriptor descriptor,
      LogPosition incarnation,
      Optional<LogPosition> servingSince,
      boolean isVoter) {
    this(nodeId, descriptor, incarnation, servingSince, isVoter, Liveness.LIVE, false);
  }

  public boolean isLive() {
    return liveness == Liveness.LIVE;
  }

  public boolean isDisplaced() {
    return liveness == Liveness.DISPLACED;
  }

  /** Returns whether the member is running with complete data. One that is leaving still is. */
  public boolean isServing() {
    return servingSince.isPresent() && isLive();
  }

  /** Returns whether the member is running, and is copying or catching up. */
  public boolean isJoining() {
    return servingSince.isEmpty() && isLive() && !isLeaving;
  }

  /** Returns whether the member has yet to serve and is not displaced. It may be down. */
  public boolean hasUnfinishedJoin() {
    return servingSince.isEmpty() && !isDisplaced();
  }

  /**
   * Returns whether the member is unlikely to be a temporary replica. Only the choice of voters
   * depends on it.
   */
  public boolean isEstablished(long nowEpochMicros, Duration minAge) {
    return newSinceEpochMicros
        .filter(micros -> nowEpochMicros - micros < TimeUnit.MICROSECONDS.convert(minAge))
        .isEmpty();
  }

  public Address getPeerAddress() {
    return descriptor.peerAddress();
  }

  public String getZone() {
    return descriptor.zone();
  }

  public Member withDescriptor(NodeDescriptor value) {
    return new Member(
        nodeId,
        value,
        incarnation,
        servingSince,
        isVoter,
        liveness,
        isLeaving,
        newSinceEpochMicros);
  }

  public Member withServingSince(Optional<LogPosition> value) {
    return new Member(
        nodeId, descriptor, incarnation, value, isVoter, liveness, isLeaving, newSinceEpochMicros);
  }

  public Member withVoter(boolean value) {
    return new Member(
        nodeId,
        descriptor,
        incarnation,
        servingSince,
        value,
        liveness,
        isLeaving,
        value ? Optional.empty() : newSinceEpochMicros);
  }

  public Member withLiveness(Liveness value) {
    return new Member(
        nodeId,
        descriptor,
        incarnation,
        servingSince,
        isVoter,
        value,
        isLeaving,
        newSinceEpochMicros);
  }

  public Member withLeaving(boolean value) {
    return new Member(
        nodeId,
        descriptor,
        incarnation,
        servingSince,
        isVoter,
        liveness,
        value,
        newSinceEpochMicros);
  }
}
