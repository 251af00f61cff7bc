package io.turnstile.membership.identity;

import io.turnstile.runtime.ClusterVersion;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.Release;
import io.turnstile.runtime.VersionMarker;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;

/** Accesses the identity of a data directory without running its node. Methods block. */
public final class OfflineIdentity {
  private OfflineIdentity() {}

  /** Lists the files that hold the identity, whether or not they exist. */
  public static List<Path> listPaths(Disk disk, Path dataDirectory) {
    return new IdentityFile(disk, dataDirectory).getPaths();
  }

  public static boolean exists(Disk disk, Path dataDirectory) {
    return new IdentityFile(disk, dataDirectory).exists();
  }

  /** Returns whether the directory has an identity, and all of its shards count as verified. */
  public static boolean hasVerifiedShards(Disk disk, Path dataDirectory) {
    return new IdentityFile(disk, dataDirectory)
        .read()
        .filter(identity -> !identity.hasUnverifiedShards())
        .isPresent();
  }

  /**
   * Throws {@link io.turnstile.runtime.UnsupportedClusterVersionException} unless {@code release}
   * can run on the directory. One without an identity belongs to no cluster, so it is never too
   * old.
   */
  public static void checkVersion(Disk disk, Path dataDirectory, Release release) {
    String subject = "--data-dir " + dataDirectory;
    ClusterVersion version = new VersionMarker(disk, dataDirectory).readVersion();
    release.checkReads(subject, version);
    if (!release.supports(version) && exists(disk, dataDirectory)) {
      release.checkSupports(subject, version);
    }
  }

  /**
   * Completes a restored directory. The node will join {@code clusterId}, fetch only the tail, and
   * compare digests before it serves.
   */
  public static void writeForReplica(Environment environment, Path dataDirectory, UUID clusterId) {
    new IdentityFile(environment.getDisk(), dataDirectory)
        .write(Identity.createForReplica(environment.generateUuid(), clusterId, true));
  }

  /** The node will create {@code clusterId} from its shards, which are at the initial cursor. */
  public static void writeForNewCluster(
      Environment environment, Path dataDirectory, UUID clusterId, int shardCount) {
    new IdentityFile(environment.getDisk(), dataDirectory)
        .write(Identity.createForNewCluster(environment.generateUuid(), clusterId, shardCount));
  }

  /**
   * Lets the directory of a removed node become a new replica at its next start. Returns its node
   * ID, or empty if it has none.
   */
  public static OptionalInt requestRejoin(Disk disk, Path dataDirectory) {
    var file = new IdentityFile(disk, dataDirectory);
    Optional<Identity> identity = file.read().filter(stored -> stored.nodeId() != 0);
    identity.ifPresent(stored -> file.write(stored.withRemoval(Identity.Removal.REJOIN_REQUESTED)));
    return identity.stream().mapToInt(Identity::nodeId).findFirst();
  }
}
