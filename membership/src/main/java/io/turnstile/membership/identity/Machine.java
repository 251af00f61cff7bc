package io.turnstile.membership.identity;

import io.turnstile.log.LogPosition;
import io.turnstile.transport.Address;
import java.util.Optional;
import java.util.UUID;

/** The evidence about a node's identity that a copy of its data directory does not include. */
public interface Machine {
  /** A commit mark that no log reaches. */
  LogPosition UNKNOWN_COMMIT_MARK = new LogPosition(Long.MAX_VALUE);

  /**
   * Returns a value that differs between the data directory and every copy of it, except one in a
   * clone of this machine's memory. It may also change by itself, as at a reboot.
   */
  Optional<String> getDirectoryFingerprint();

  /** Returns whether the host of {@code address} is certainly this machine. */
  boolean hasAddress(Address address);

  /**
   * Returns the list last written for this peer address, without the peers whose data this machine
   * knows to be deleted. The list must be from {@code clusterId}, or from a data directory at the
   * present path. Blocks.
   */
  Optional<PeerList> readPeerList(Optional<UUID> clusterId);

  /** Replaces the list durably. Blocks, and throws {@link java.io.UncheckedIOException}. */
  void writePeerList(PeerList peerList);

  /** Returns where the list is stored, for the operator. */
  String describePeerListFile();

  /**
   * Returns the last mark written for {@code diskId}, or {@link #UNKNOWN_COMMIT_MARK} if a later
   * one may have been lost, as at a reboot. Blocks.
   */
  LogPosition readCommitMark(UUID diskId);

  /**
   * Returns the highest stored mark of {@code diskId}, even if a later one may have been lost, or
   * zero. It can prove that a log lacks commits, but never that it has all. Blocks.
   */
  default LogPosition readCommitLowerBound(UUID diskId) {
    return LogPosition.ZERO;
  }

  /**
   * Records that {@code diskId} has committed nothing after {@code position}. The mark survives the
   * process, and is not synced. All calls of one process have the same {@code diskId}.
   */
  void writeCommitMark(UUID diskId, LogPosition position);
}
