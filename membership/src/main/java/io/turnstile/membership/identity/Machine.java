package io.turnstile.membership.identity;

import io.turnstile.consensus.core.VoterMarkStore;
import io.turnstile.transport.Address;
import java.util.Optional;
import java.util.UUID;

/** The evidence about a node's identity that a copy of its data directory does not include. */
public interface Machine {
  /** Returns what tells this machine from one that has a copy of its disks. */
  MachineId getMachineId();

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

  /** Returns the store of the mark that every directory with {@code diskId} shares. */
  VoterMarkStore openMarkStore(UUID diskId);
}
