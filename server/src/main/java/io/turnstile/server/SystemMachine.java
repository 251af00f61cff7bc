package io.turnstile.server;

import io.turnstile.log.LogPosition;
import io.turnstile.membership.identity.Machine;
import io.turnstile.membership.identity.OfflineIdentity;
import io.turnstile.membership.identity.PeerList;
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
 * node with peers has run, and one for each data directory.
 */
record SystemMachine(
    SystemDisk disk,
    Path dataDirectory,
    Path stateDirectory,
    Address ownAddress,
    CommitMarkFile commitMark)
    implements Machine {
  private record Entry(String dataDirectory, PeerList peerList) {}

  private record Version1(
      String dataDirectory, UUID clusterId, List<Address> addresses, boolean hasVoter) {
    Entry upgrade() {
      return new Entry(dataDirectory, new PeerList(clusterId, addresses, LogPosition.ZERO));
    }
  }

  private static final Logger logger = LoggerFactory.getLogger(SystemMachine.class);
  private static final int FORMAT_VERSION = 2;
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  SystemMachine(SystemDisk disk, Path dataDirectory, Path stateDirectory, Address ownAddress) {
    this(
        disk,
        dataDirectory,
        stateDirectory,
        ownAddress,
        new CommitMarkFile(stateDirectory, dataDirectory));
  }

  /**
   * Returns the boot ID with the device, inode and creation time of {@code file}, or empty where
   * the system has none. A file copy has another inode, and a volume snapshot or machine image has
   * another device or boot ID.
   */
  static Optional<String> readFingerprint(Path file) {
    try {
      String bootId = Files.readString(BOOT_ID_FILE).strip();
      var attributes = Files.readAttributes(file, BasicFileAttributes.class);
      return Optional.ofNullable(attributes.fileKey())
          .map(key -> bootId + " " + key + " " + attributes.creationTime());
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  @Override
  public Optional<String> getDirectoryFingerprint() {
    return readFingerprint(dataDirectory.resolve("lock"));
  }

  @Override
  public LogPosition readCommitMark() {
    return commitMark.readMark();
  }

  @Override
  public void writeCommitMark(LogPosition position) {
    commitMark.writeMark(position);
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
  public Optional<PeerList> readPeerList() {
    return readEntry(ownAddress)
        .filter(entry -> entry.dataDirectory().equals(dataDirectory.toString()))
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
      return file.readAnyVersion(
          Function.identity(),
          Map.of(1, reader -> Codec.derive(Version1.class).read(reader).upgrade()));
    } catch (MalformedDataException | UncheckedIOException e) {
      logger.warn("Ignoring path={} in --state-dir: {}", file.path(), e.getMessage());
      return Optional.empty();
    }
  }

  private StateFile<Entry> getFile(Address address) {
    String name = URLEncoder.encode(address.host(), StandardCharsets.UTF_8) + "-" + address.port();
    return new StateFile<>(
        disk, stateDirectory.resolve(name + ".peers"), FORMAT_VERSION, Codec.derive(Entry.class));
  }
}
