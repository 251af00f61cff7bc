package io.turnstile.backup;

import java.io.Serial;

/** An expected failure, whose message is for the operator and can name a command's option. */
public final class BackupException extends RuntimeException {
  /** The cause, which determines a command's exit code. */
  public enum Kind {
    FAILURE,
    INVALID_ARGUMENTS,
    CONNECTION_FAILURE,
    TIMEOUT,
    /** A file is damaged, missing or from another cluster. */
    MISMATCH
  }

  @Serial private static final long serialVersionUID = 1;

  private final Kind kind;

  BackupException(Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  static BackupException createInvalidValueError(String optionName, String reason) {
    return new BackupException(
        Kind.INVALID_ARGUMENTS, "Invalid value for option '" + optionName + "': " + reason);
  }

  public Kind getKind() {
    return kind;
  }
}
