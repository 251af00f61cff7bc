package io.turnstile.runtime;

import java.util.Objects;
import java.util.Optional;

/**
 * A build of the program, with the cluster versions under which it can run.
 *
 * @param name such as {@code 0.4.0}; empty if unknown
 * @param minVersion inclusive; the previous release's {@code maxVersion}
 * @param maxVersion inclusive
 */
public record Release(String name, ClusterVersion minVersion, ClusterVersion maxVersion) {
  public static final Release CURRENT =
      new Release(
          Objects.requireNonNullElse(Release.class.getPackage().getImplementationVersion(), ""),
          ClusterVersion.FIRST,
          ClusterVersion.SECOND);

  /** For a member that has not registered since release 0.3.1. */
  public static final Release UNKNOWN = new Release("", ClusterVersion.FIRST, ClusterVersion.FIRST);

  public boolean supports(ClusterVersion version) {
    return version.isAtLeast(minVersion) && maxVersion.isAtLeast(version);
  }

  /** Returns why this release cannot run with {@code subject}, which has {@code version}. */
  public Optional<String> findMismatch(String subject, ClusterVersion version) {
    if (supports(version)) {
      return Optional.empty();
    }
    return Optional.of(
        "%s has clusterVersion=%s, but release='%s' supports only %s. %s"
            .formatted(
                subject,
                version,
                name,
                formatVersions(),
                version.isAtLeast(minVersion)
                    ? "Install a later release; an upgrade cannot be rolled back after 'turnstile upgrade finalize'"
                    : "Upgrade by one cluster version at a time, and finalize each"));
  }

  /** Throws {@link UnsupportedClusterVersionException} if {@link #findMismatch} finds one. */
  public void checkSupports(String subject, ClusterVersion version) {
    findMismatch(subject, version)
        .ifPresent(
            mismatch -> {
              throw new UnsupportedClusterVersionException(mismatch);
            });
  }

  /** Like {@link #checkSupports}, but accepts earlier versions, whose data stays readable. */
  public void checkReads(String subject, ClusterVersion version) {
    checkSupports(subject, ClusterVersion.max(version, minVersion));
  }

  public String formatVersions() {
    return minVersion.equals(maxVersion) ? minVersion.toString() : minVersion + " to " + maxVersion;
  }
}
