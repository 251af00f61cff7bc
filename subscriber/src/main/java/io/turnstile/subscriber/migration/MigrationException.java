package io.turnstile.subscriber.migration;

import java.io.Serial;
import java.util.Objects;

/** Ends a migration command. */
public final class MigrationException extends RuntimeException {
  @Serial private static final long serialVersionUID = 1;

  /** Selects the exit code. */
  public enum Kind {
    FAILURE,
    TIMEOUT,
    MISMATCH
  }

  private final Kind kind;

  MigrationException(Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  MigrationException(String message) {
    this(Kind.FAILURE, message);
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }

  public Kind getKind() {
    return kind;
  }
}
