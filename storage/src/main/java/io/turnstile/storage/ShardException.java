package io.turnstile.storage;

import java.io.EOFException;
import java.io.IOException;
import java.io.Serial;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An operation on a shard failed and had no effect. */
public final class ShardException extends IllegalStateException {
  @Serial private static final long serialVersionUID = 1;

  /** What the caller can do about the failure. */
  public enum Kind {
    /** A file is corrupt or missing: the shard must be copied again. */
    DAMAGED,
    /** The files are intact, but the change log does not continue from their cursor. */
    STALE,
    /**
     * The device failed an operation, or a row has changed in memory: the shard must be reopened,
     * and its files verified.
     */
    DEVICE_ERROR,
    /** Disk space or another resource is exhausted: the operation can be retried. */
    TRANSIENT,
    /** The shard was closed or discarded. */
    CLOSED;

    boolean requiresClose() {
      return this == DAMAGED || this == STALE || this == DEVICE_ERROR;
    }
  }

  private final Kind kind;

  public ShardException(Kind kind, String message) {
    this(kind, message, null);
  }

  public ShardException(Kind kind, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.kind = kind;
  }

  /** Classifies the failure of an operation on {@code path}, which should exist. */
  public static ShardException translate(Path path, UncheckedIOException failure) {
    IOException cause = Objects.requireNonNull(failure.getCause());
    Kind kind = Kind.TRANSIENT;
    if (cause instanceof NoSuchFileException || cause instanceof EOFException) {
      kind = Kind.DAMAGED;
    } else if (cause.getClass() == IOException.class
        || cause.getClass() == FileSystemException.class) {
      // The subclasses stand for a closed channel, a denied access or a name that is in use.
      kind = SystemErrors.classifyError(String.valueOf(cause.getMessage()));
    }
    return new ShardException(kind, "cannot access path=" + path + ": " + cause, failure);
  }

  /** Returns whether the message names the file {@code name}. */
  boolean mentionsFile(String name) {
    return String.valueOf(getMessage()).contains(name);
  }

  public Kind getKind() {
    return kind;
  }
}
