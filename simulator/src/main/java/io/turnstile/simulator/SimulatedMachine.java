package io.turnstile.simulator;

import io.turnstile.log.LogPosition;
import io.turnstile.membership.identity.Machine;
import io.turnstile.membership.identity.PeerList;
import io.turnstile.testing.Simulation;
import io.turnstile.transport.Address;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** What a {@link SimulatedNode} has outside its disk. */
final class SimulatedMachine implements Machine {
  private final Simulation simulation;
  private final Set<String> hosts = new HashSet<>();
  private String directoryFingerprint = "";
  private LogPosition commitMark = UNKNOWN_COMMIT_MARK;
  private LogPosition commitLowerBound = LogPosition.ZERO;
  private Optional<PeerList> peerList = Optional.empty();

  SimulatedMachine(Simulation simulation, String host) {
    this.simulation = simulation;
    addHost(host);
    changeFingerprint();
  }

  /** Returns a clone of this machine's memory that has only the address {@code host}. */
  SimulatedMachine cloneMemory(String host) {
    var clone = new SimulatedMachine(simulation, host);
    clone.directoryFingerprint = directoryFingerprint;
    return clone;
  }

  /** Gives the node a further address of this machine, at which it has not run. */
  void addHost(String host) {
    hosts.add(host);
    peerList = Optional.empty();
  }

  void changeFingerprint() {
    commitLowerBound = LogPosition.ZERO;
    rebootMachine();
  }

  /** Keeps the state directory, with every write of the commit mark. */
  void rebootMachine() {
    commitMark = UNKNOWN_COMMIT_MARK;
    changeDirectoryFingerprint();
  }

  void changeDirectoryFingerprint() {
    directoryFingerprint = Long.toHexString(simulation.getRandom().nextLong());
  }

  /** Acts as a boot from an image of the whole machine, which has {@code imagePeerList}. */
  void restoreImage(Optional<PeerList> imagePeerList) {
    peerList = imagePeerList;
    changeFingerprint();
  }

  @Override
  public Optional<String> getDirectoryFingerprint() {
    return Optional.of(directoryFingerprint);
  }

  @Override
  public boolean hasAddress(Address address) {
    return hosts.contains(address.host());
  }

  @Override
  public Optional<PeerList> readPeerList(Optional<UUID> clusterId) {
    return peerList;
  }

  @Override
  public void writePeerList(PeerList newPeerList) {
    peerList = Optional.of(newPeerList);
  }

  @Override
  public String describePeerListFile() {
    return "the simulated peer list";
  }

  @Override
  public LogPosition readCommitMark(UUID diskId) {
    return commitMark;
  }

  @Override
  public void writeCommitMark(UUID diskId, LogPosition position) {
    commitMark = position;
    commitLowerBound = position.equals(UNKNOWN_COMMIT_MARK) ? LogPosition.ZERO : position;
  }

  @Override
  public LogPosition readCommitLowerBound(UUID diskId) {
    return commitLowerBound;
  }
}
