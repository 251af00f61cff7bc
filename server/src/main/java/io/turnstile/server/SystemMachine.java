package io.turnstile.server;

import io.turnstile.consensus.core.VoterMarkStore;
import io.turnstile.log.LogPosition;
import io.turnstile.membership.identity.Machine;
import io.turnstile.membership.identity.MachineId;
import io.turnstile.membership.identity.OfflineIdentity;
import io.turnstile.membership.identity.PeerList;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.transport.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The machine of a real process. Its state directory has one file for each peer address at which a
 * node with peers has run, and the {@link VoterMarkFile}s.
 */
record SystemMachine(
    SystemDisk disk,
    Path dataDirectory,
    Path stateDirectory,
    Address ownAddress,
    MachineId machineId)
    implements Machine {
  private record Entry(String dataDirectory, PeerList peerList) {}

  private record Version1(
      String dataDirectory, UUID clusterId, List<Address> addresses, boolean hasVoter) {}

  /**
   * Version 1, followed by the view's position. The state directory outlasts a return to an earlier
   * release, and all of them ignore those trailing bytes.
   */
  private static final class EntryCodec implements Codec<Entry> {
    @Override
    public void write(Entry entry, BinaryWriter writer) {
      PeerList list = entry.peerList();
      Codec.derive(Version1.class)
          .write(
              new Version1(entry.dataDirectory(), list.clusterId(), list.addresses(), true),
              writer);
      writer.writeLong(list.viewPosition().value());
    }

    @Override
    public Entry read(BinaryReader reader) {
      Version1 stored = Codec.derive(Version1.class).read(reader);
      // Only the checksum follows in a file of 0.2.0.
      var position =
          new LogPosition(reader.getRemainingBytes() > Integer.BYTES ? reader.readLong() : 0);
      return new Entry(
          stored.dataDirectory(), new PeerList(stored.clusterId(), stored.addresses(), position));
    }
  }

  private static final Logger logger = LoggerFactory.getLogger(SystemMachine.class);
  private static final int FORMAT_VERSION = 1;
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  SystemMachine(SystemDisk disk, Path dataDirectory, Path stateDirectory, Address ownAddress) {
    this(
        disk,
        dataDirectory,
        stateDirectory,
        ownAddress,
        new MachineId(readBootId(), HardwareIds.readHardwareIds(Path.of("/sys"))));
  }

  /**
   * Returns the boot ID with the device, inode and creation time of {@code file}, or empty where
   * the system has none. A file copy has another inode, and a volume snapshot or machine image has
   * another device or boot ID.
   */
  static Optional<String> readFingerprint(Path file) {
    try {
      var attributes = Files.readAttributes(file, BasicFileAttributes.class);
      return readBootId()
          .filter(_ -> attributes.fileKey() != null)
          .map(bootId -> bootId + " " + attributes.fileKey() + " " + attributes.creationTime());
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private static Optional<String> readBootId() {
    try {
      return Optional.of(Files.readString(BOOT_ID_FILE).strip());
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  @Override
  public Optional<String> getDirectoryFingerprint() {
    return readFingerprint(dataDirectory.resolve("lock"));
  }

  @Override
  public MachineId getMachineId() {
    return machineId;
  }

  @Override
  public VoterMarkStore openMarkStore(UUID diskId) {
    return new VoterMarkFile(
        diskId, stateDirectory, dataDirectory, MemoryDirectory.DEFAULT_FILE_SYSTEM);
  }

  /** A host name is no proof, because a clone of this machine can resolve it to itself. */
  @Override
  public boolean hasAddress(Address address) {
    try {
      InetAddress ipAddress = InetAddress.ofLiteral(address.host());
      return ipAddress.isLoopbackAddress() || NetworkInterface.getByInetAddress(ipAddress) != null;
    } catch (IllegalArgumentException hostName) {
      return address.host().equals("localhost");
    } catch (SocketException e) {
      return false;
    }
  }

  @Override
  public Optional<PeerList> readPeerList(Optional<UUID> clusterId) {
    return readEntry(ownAddress)
        .filter(
            entry ->
                clusterId.equals(Optional.of(entry.peerList().clusterId()))
                    || entry.dataDirectory().equals(dataDirectory.toString()))
        .map(Entry::peerList)
        .map(
            list -> {
              List<Address> addresses =
                  list.addresses().stream().filter(peer -> !isDataDeleted(peer)).toList();
              return new PeerList(list.clusterId(), addresses, list.viewPosition());
            });
  }

  @Override
  public void writePeerList(PeerList peerList) {
    StateFile<Entry> file = getFile(ownAddress);
    if (!peerList.addresses().isEmpty()) {
      disk.createDirectories(stateDirectory);
      file.write(new Entry(dataDirectory.toString(), peerList));
    } else if (readEntry(ownAddress).isPresent()) {
      disk.deleteRecursively(file.path());
      disk.syncDirectory(stateDirectory);
    }
  }

  @Override
  public String describePeerListFile() {
    return getFile(ownAddress).path().toString();
  }

  /** A cluster that ran on this machine alone has ended once all its directories are deleted. */
  private boolean isDataDeleted(Address peer) {
    try {
      return hasAddress(peer)
          && readEntry(peer)
              .filter(entry -> !OfflineIdentity.exists(disk, Path.of(entry.dataDirectory())))
              .isPresent();
    } catch (UncheckedIOException unreadableDirectory) {
      return false;
    }
  }

  /** A node also starts for a user without a home directory, so an error counts as no entry. */
  private Optional<Entry> readEntry(Address address) {
    StateFile<Entry> file = getFile(address);
    try {
      return file.readAnyVersion(Function.identity(), Map.of(2, Codec.derive(Entry.class)::read));
    } catch (MalformedDataException | UncheckedIOException e) {
      logger.warn("Ignoring path={} in --state-dir: {}", file.path(), e.getMessage());
      return Optional.empty();
    }
  }

  private StateFile<Entry> getFile(Address address) {
    String name = URLEncoder.encode(address.host(), StandardCharsets.UTF_8) + "-" + address.port();
    return new StateFile<>(
        disk, stateDirectory.resolve(name + ".peers"), FORMAT_VERSION, new EntryCodec());
  }
}
