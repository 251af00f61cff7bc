package io.turnstile.storage;

import java.util.List;

/**
 * Classifies a failed system call. Neither the JDK nor RocksDB exposes errno except as the text of
 * {@code strerror}, which the launcher keeps untranslated with {@code LC_MESSAGES=C}. See
 * journal/disk-errors.md.
 */
public final class SystemErrors {
  /** The errors that say nothing about a file's contents, in glibc, musl and macOS. */
  private static final List<String> ENVIRONMENT_ERRORS =
      List.of(
          "No space left on device",
          "Disk quota exceeded",
          "Disc quota exceeded",
          "Quota exceeded",
          "File too large",
          "Too many links",
          "Too many open files",
          "No file descriptors available",
          "Cannot allocate memory",
          "Out of memory",
          "No locks available",
          "Resource temporarily unavailable",
          "Interrupted system call",
          "Permission denied",
          "Operation not permitted",
          "Operation not supported",
          "Invalid cross-device link",
          "Cross-device link",
          "Read-only file system");

  private SystemErrors() {}

  /** Returns whether {@code message} reports an exhausted resource or a refused operation. */
  public static boolean isEnvironmentError(String message) {
    return ENVIRONMENT_ERRORS.stream().anyMatch(error -> reportsError(message, error));
  }

  /**
   * File systems report bad blocks and metadata with many codes besides {@code EIO}, so every
   * unlisted code is a device error, after which the files are verified.
   */
  public static ShardException.Kind classifyError(String message) {
    if (isEnvironmentError(message)) {
      return ShardException.Kind.TRANSIENT;
    }
    return reportsError(message, "No such file or directory")
        ? ShardException.Kind.DAMAGED
        : ShardException.Kind.DEVICE_ERROR;
  }

  private static boolean reportsError(String message, String error) {
    return message.startsWith(error) || message.contains(": " + error);
  }
}
