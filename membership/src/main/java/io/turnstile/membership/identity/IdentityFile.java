package io.turnstile.membership.identity;

import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import io.turnstile.transport.Address;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node's persistent identity, in two copies so that one damaged file does not lose it. */
final class IdentityFile {
  private record Version1(
      UUID diskId,
      UUID clusterId,
      int nodeId,
      boolean isBootstrapping,
      boolean hasUnverifiedShards,
      int restoredShardCount) {
    Identity upgrade() {
      return new Identity(
          diskId,
          clusterId,
          nodeId,
          isBootstrapping,
          hasUnverifiedShards,
          restoredShardCount,
          Optional.empty(),
          Identity.Removal.NONE);
    }
  }

  private record Version2Location(
      Address peerAddress, int moveCount, Optional<String> directoryFingerprint) {
    /** A fingerprint of that version starts with the boot ID. */
    Identity.Location upgrade() {
      Optional<String> bootId = directoryFingerprint.map(text -> text.split(" ", 2)[0]);
      return new Identity.Location(
          peerAddress, moveCount, directoryFingerprint, new MachineId(bootId, List.of()));
    }
  }

  private record Version2(
      Version1 common, Optional<Version2Location> location, Identity.Removal removal) {
    Identity upgrade() {
      Identity identity = common.upgrade().withRemoval(removal);
      return location.map(last -> identity.withLocation(last.upgrade())).orElse(identity);
    }
  }

  private static final Logger logger = LoggerFactory.getLogger(IdentityFile.class);
  private static final int FORMAT_VERSION = 3;

  private final Disk disk;
  private final List<Path> paths;

  IdentityFile(Disk disk, Path dataDirectory) {
    this.disk = disk;
    paths = List.of(dataDirectory.resolve("identity"), dataDirectory.resolve("identity.copy"));
  }

  /** Returns the first intact copy, which is the newer one, and repairs the other. Blocks. */
  Optional<Identity> read() {
    List<Identity> intactCopies = new ArrayList<>();
    for (Path path : paths) {
      try {
        readCopy(path).ifPresent(intactCopies::add);
      } catch (MalformedDataException e) {
        logger.warn("Ignoring a damaged identity file: {}", e.getMessage());
      }
    }
    if (intactCopies.stream().distinct().count() == 2 || intactCopies.size() == 1) {
      write(intactCopies.getFirst());
    }
    return intactCopies.stream().findFirst();
  }

  List<Path> getPaths() {
    return paths;
  }

  boolean exists() {
    return paths.stream().anyMatch(disk::exists);
  }

  synchronized void write(Identity identity) {
    paths.forEach(path -> getFile(path).write(identity));
  }

  private Optional<Identity> readCopy(Path path) {
    return getFile(path)
        .readAnyVersion(
            Function.identity(),
            Map.of(
                1,
                reader -> Codec.derive(Version1.class).read(reader).upgrade(),
                2,
                reader -> Codec.derive(Version2.class).read(reader).upgrade()));
  }

  private StateFile<Identity> getFile(Path path) {
    return new StateFile<>(disk, path, FORMAT_VERSION, Codec.derive(Identity.class));
  }
}
