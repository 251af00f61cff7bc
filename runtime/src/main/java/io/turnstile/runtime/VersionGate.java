package io.turnstile.runtime;

import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells one process which formats it may write, and keeps it from data that its release cannot
 * read. Thread-safe.
 *
 * <p>Code that writes a new format asks {@link #isActive}. Nodes learn of a new version at
 * different times, so the answer must only decide what is written. How something is read, applied,
 * digested or indexed must follow from a version that is stored with it.
 */
public final class VersionGate {
  private static final Logger logger = LoggerFactory.getLogger(VersionGate.class);
  private static final String SUBJECT = "the cluster";

  private final Release release;
  private final CompletableFuture<String> refusal = new CompletableFuture<>();

  /** Null in a process that stores nothing. Guarded by this object's lock. */
  private @Nullable VersionMarker marker;

  /** Durable in the marker, and never decreases. Written under this object's lock. */
  private volatile ClusterVersion admittedVersion;

  /** That of the newest committed view; {@code activeVersion <= admittedVersion}. */
  private volatile ClusterVersion activeVersion;

  public VersionGate(Release release) {
    this.release = release;
    admittedVersion = release.minVersion();
    activeVersion = release.minVersion();
  }

  /**
   * Returns whether the upgrade to {@code version} is finalized: every member reads its formats,
   * and none can return to a release that does not. Does not block.
   */
  public boolean isActive(ClusterVersion version) {
    return activeVersion.isAtLeast(version);
  }

  public Release getRelease() {
    return release;
  }

  /** Returns the highest version whose formats the process's directory may hold. */
  public ClusterVersion getAdmittedVersion() {
    return admittedVersion;
  }

  /** Completes with the reason once the cluster has a later version than the release supports. */
  public CompletableFuture<String> getRefusal() {
    return refusal;
  }

  /**
   * Records admitted versions in {@code newMarker} from now on. Must precede every other change of
   * its directory. Blocks.
   *
   * @throws UnsupportedClusterVersionException if the release cannot read the directory
   */
  public synchronized void attachMarker(VersionMarker newMarker) {
    ClusterVersion storedVersion = newMarker.readVersion();
    release.checkReads("directory=" + newMarker.directory(), storedVersion);
    admittedVersion = ClusterVersion.max(storedVersion, admittedVersion);
    // A process can have been killed before it synced the marker that this one has read.
    if (!admittedVersion.equals(ClusterVersion.FIRST)) {
      newMarker.writeVersion(admittedVersion);
    }
    marker = newMarker;
  }

  /**
   * Must precede storing anything that announces {@code version}, committed or not, because that
   * version's formats can follow at once. Blocks only for a version that is new to the directory.
   *
   * @throws UnsupportedClusterVersionException if the release cannot read that version, which also
   *     completes {@link #getRefusal}
   */
  public void admitVersion(ClusterVersion version) {
    if (admittedVersion.isAtLeast(version)) {
      return;
    }
    try {
      release.checkReads(SUBJECT, version);
    } catch (UnsupportedClusterVersionException e) {
      refusal.complete(String.valueOf(e.getMessage()));
      throw e;
    }
    synchronized (this) {
      if (!admittedVersion.isAtLeast(version)) {
        if (marker != null) {
          marker.writeVersion(version);
        }
        admittedVersion = version;
      }
    }
  }

  /** Like {@link #admitVersion}, but returns false instead of throwing. */
  public boolean tryAdmitVersion(ClusterVersion version) {
    try {
      admitVersion(version);
      return true;
    } catch (UnsupportedClusterVersionException e) {
      return false;
    } catch (UncheckedIOException e) {
      logger.warn("Cannot record clusterVersion={}: {}", version, e.getMessage());
      return false;
    }
  }

  /**
   * Follows the newest committed view, whose {@code version} has been admitted. Only a forced
   * recovery that discards the finalization lowers it.
   */
  public void activateVersion(ClusterVersion version) {
    if (!admittedVersion.isAtLeast(version)) {
      throw new IllegalStateException(
          "clusterVersion=" + version + " exceeds admittedVersion=" + admittedVersion);
    }
    activeVersion = ClusterVersion.max(version, release.minVersion());
  }
}
