package io.turnstile.runtime;

import java.io.Serial;

/** A cluster, a directory or a backup has a cluster version that this release does not support. */
public final class UnsupportedClusterVersionException extends RuntimeException {
  @Serial private static final long serialVersionUID = 1;

  UnsupportedClusterVersionException(String message) {
    super(message);
  }
}
