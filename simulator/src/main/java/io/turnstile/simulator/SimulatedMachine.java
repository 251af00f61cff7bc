package io.turnstile.simulator;

import io.turnstile.consensus.core.VoterMark;
import io.turnstile.consensus.core.VoterMarkStore;
import io.turnstile.membership.identity.Machine;
import io.turnstile.membership.identity.MachineId;
import io.turnstile.membership.identity.PeerList;
import io.turnstile.testing.Simulation;
import io.turnstile.transport.Address;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** What a {@link SimulatedNode} has outside its disk. */
final class SimulatedMachine implements Machine {
  private static final class MemoryMarkStore implements VoterMarkStore {
    private Optional<VoterMark> mark = Optional.empty();
    private boolean isExact;

    @Override
    public Optional<VoterMark> readExactMark() {
      return mark.filter(_ -> isExact);
    }

    @Override
    public Optional<VoterMark> readLowerBound() {
      return mark;
    }

    @Override
    public void writeMark(VoterMark newMark) {
      mark = Optional.of(newMark);
      isExact = true;
    }
  }

  private final Simulation simulation;
  private final Set<String> hosts = new HashSet<>();
  private String directoryFingerprint = "";
  private String bootId = "";
  private List<String> hardwareIds;
  private final Map<UUID, MemoryMarkStore> markStores = new HashMap<>();
  private Optional<PeerList> peerList = Optional.empty();

  SimulatedMachine(Simulation simulation, String host) {
    this.simulation = simulation;
    hardwareIds = List.of(host);
    addHost(host);
    changeFingerprint();
  }

  /** Returns a clone of this machine's memory that has only the address {@code host}. */
  SimulatedMachine cloneMemory(String host) {
    var clone = new SimulatedMachine(simulation, host);
    clone.directoryFingerprint = directoryFingerprint;
    clone.bootId = bootId;
    return clone;
  }

  /** Gives the node a further address of this machine, at which it has not run. */
  void addHost(String host) {
    hosts.add(host);
    peerList = Optional.empty();
  }

  void changeFingerprint() {
    markStores.clear();
    rebootMachine();
  }

  /** Keeps the state directory, with every write of the voter mark. */
  void rebootMachine() {
    loseExactMarks();
    changeDirectoryFingerprint();
    bootId = directoryFingerprint;
  }

  /** Has the effect of a reboot on the voter marks alone. */
  void loseExactMarks() {
    markStores.values().forEach(store -> store.isExact = false);
  }

  boolean hasExactMark() {
    return listExactMarks().findAny().isPresent();
  }

  Stream<VoterMark> listExactMarks() {
    return markStores.values().stream().flatMap(store -> store.readExactMark().stream());
  }

  /** Acts as a container, in which nothing identifies the hardware. */
  void hideHardware() {
    hardwareIds = List.of();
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
  public MachineId getMachineId() {
    return new MachineId(Optional.of(bootId), hardwareIds);
  }

  @Override
  public VoterMarkStore openMarkStore(UUID diskId) {
    return markStores.computeIfAbsent(diskId, _ -> new MemoryMarkStore());
  }
}
