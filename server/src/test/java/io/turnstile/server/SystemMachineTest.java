package io.turnstile.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.LogPosition;
import io.turnstile.membership.identity.PeerList;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.StateFile;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.transport.Address;
import java.io.IOException;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SystemMachineTest {
  private static final Address OWN_ADDRESS = new Address("127.0.0.1", 1);
  private static final Address LOCAL_PEER = new Address("127.0.0.1", 2);
  private static final Address REMOTE_PEER = new Address("db3", 1);

  @TempDir Path directory;

  @Test
  void omitsOnlyTheLocalPeersWhoseDataIsDeleted() throws IOException {
    SystemMachine machine = createMachine("own", OWN_ADDRESS);
    machine.writePeerList(createList(LOCAL_PEER, REMOTE_PEER));
    assertThat(machine.readPeerList(Optional.empty()))
        .contains(createList(LOCAL_PEER, REMOTE_PEER));

    // A shared home directory also has the files of other machines.
    createMachine("remote", REMOTE_PEER).writePeerList(createList(OWN_ADDRESS));
    createMachine("peer", LOCAL_PEER).writePeerList(createList(OWN_ADDRESS));
    Path identity = Files.createDirectory(directory.resolve("peer")).resolve("identity");
    Files.createFile(identity);
    assertThat(machine.readPeerList(Optional.empty()))
        .contains(createList(LOCAL_PEER, REMOTE_PEER));

    Files.delete(identity);
    assertThat(machine.readPeerList(Optional.empty())).contains(createList(REMOTE_PEER));
    assertThat(createMachine("another", OWN_ADDRESS).readPeerList(Optional.empty())).isEmpty();
  }

  @Test
  void keepsNoFileForANodeWithoutPeers() {
    SystemMachine machine = createMachine("own", OWN_ADDRESS);
    machine.writePeerList(createList());
    assertThat(directory).isEmptyDirectory();

    machine.writePeerList(createList(REMOTE_PEER));
    machine.writePeerList(createList());
    assertThat(machine.stateDirectory()).isEmptyDirectory();
  }

  @Test
  void readsVersion1AndIgnoresADamagedFile() throws IOException {
    var machine = new SystemMachine(new SystemDisk(), Path.of("/d"), directory, OWN_ADDRESS);
    Path file = directory.resolve("127.0.0.1-1.peers");
    Files.write(
        file,
        HexFormat.of()
            .parseHex("00000001022f640000000000000001000000000000000201036462330101dfd48150"));
    assertThat(machine.readPeerList(Optional.empty())).contains(createList(REMOTE_PEER));

    Files.writeString(file, "damaged contents");
    assertThat(machine.readPeerList(Optional.empty())).isEmpty();
  }

  @Test
  void peerListOfTheSameClusterAppliesAtAnotherPath() {
    PeerList list = new PeerList(new UUID(1, 2), List.of(REMOTE_PEER), new LogPosition(9));
    createMachine("new", OWN_ADDRESS).writePeerList(list);

    SystemMachine machine = createMachine("old", OWN_ADDRESS);
    assertThat(machine.readPeerList(Optional.of(list.clusterId()))).contains(list);
    assertThat(machine.readPeerList(Optional.of(new UUID(3, 4)))).isEmpty();
  }

  @Test
  void writesAPeerListThatAReaderOfVersion1Accepts() {
    record Version1(
        String dataDirectory, UUID clusterId, List<Address> addresses, boolean hasVoter) {}
    createMachine("own", OWN_ADDRESS).writePeerList(createList(REMOTE_PEER));

    Path path = directory.resolve("state/127.0.0.1-1.peers");
    assertThat(new StateFile<>(new SystemDisk(), path, 1, Codec.derive(Version1.class)).read())
        .map(Version1::addresses)
        .contains(List.of(REMOTE_PEER));
  }

  @Test
  void readsVersion2() {
    record Version2(String dataDirectory, PeerList peerList) {}
    PeerList list = new PeerList(new UUID(1, 2), List.of(REMOTE_PEER), new LogPosition(9));
    new StateFile<>(
            new SystemDisk(),
            directory.resolve("127.0.0.1-1.peers"),
            2,
            Codec.derive(Version2.class))
        .write(new Version2("/d", list));

    var machine = new SystemMachine(new SystemDisk(), Path.of("/d"), directory, OWN_ADDRESS);
    assertThat(machine.readPeerList(Optional.empty())).contains(list);
  }

  @Test
  void hasTheAddressesOfItsInterfacesButNoHostName() throws IOException {
    SystemMachine machine = createMachine("own", OWN_ADDRESS);
    assertThat(NetworkInterface.networkInterfaces().flatMap(NetworkInterface::inetAddresses))
        .isNotEmpty()
        .allMatch(address -> machine.hasAddress(new Address(address.getHostAddress(), 1)));
    assertThat(List.of("localhost", "127.0.0.9", "[::1]"))
        .allMatch(host -> machine.hasAddress(new Address(host, 1)));
    assertThat(List.of("203.0.113.77", "db1"))
        .noneMatch(host -> machine.hasAddress(new Address(host, 1)));
  }

  private SystemMachine createMachine(String dataDirectoryName, Address address) {
    return new SystemMachine(
        new SystemDisk(),
        directory.resolve(dataDirectoryName),
        directory.resolve("state"),
        address);
  }

  private static PeerList createList(Address... addresses) {
    return new PeerList(new UUID(1, 2), List.of(addresses), LogPosition.ZERO);
  }
}
