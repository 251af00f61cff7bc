package io.turnstile.runtime;

import java.util.Objects;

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
          ClusterVersion.FIRST);

  /** For a member that has not registered since release 0.3.1. */
  public static final Release UNKNOWN = new Release("", ClusterVersion.FIRST, ClusterVersion.FIRST);

  public boolean supports(ClusterVersion version) {
    return version.isAtLeast(minVersion) && maxVersion.isAtLeast(version);
  }
}
