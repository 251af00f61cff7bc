package io.turnstile.transaction;

import java.io.Serial;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A transaction cannot continue. Futures of this package fail with it, and reads throw it. */
public class TransactionException extends RuntimeException {
  @Serial private static final long serialVersionUID = 1;

  /** The cause. Only {@link #OUTCOME_UNKNOWN} leaves open whether the transaction committed. */
  public enum Reason {
    CONFLICT,
    DEADLOCK,
    LOCK_NOT_AVAILABLE,
    OUTCOME_UNKNOWN,
    NOT_SERVING,
    LIMIT_EXCEEDED,
    /** The read has reached a key that {@code verify} disputes. */
    DISPUTED
  }

  private final Reason reason;
  private final @Nullable Long relationId;

  public TransactionException(Reason reason, String message) {
    this(reason, message, null, null);
  }

  private TransactionException(
      Reason reason, String message, @Nullable Long relationId, @Nullable Throwable cause) {
    super(message, cause, false, false);
    this.reason = reason;
    this.relationId = relationId;
  }

  /** Returns the conflict of a transaction whose read of {@code relationId} has changed. */
  public static TransactionException createReadConflict(long relationId) {
    return new TransactionException(
        Reason.CONFLICT, describeReadConflict("relationId=" + relationId), relationId, null);
  }

  /** Returns the failure of a sent commit whose outcome {@code cause} has left unknown. */
  public static TransactionException createUnknownOutcome(Throwable cause) {
    return new TransactionException(
        Reason.OUTCOME_UNKNOWN,
        "the transaction may or may not have committed: " + cause.getMessage(),
        null,
        cause);
  }

  public static String describeReadConflict(String source) {
    return "could not serialize access: a concurrent transaction changed data read from " + source;
  }

  /** Returns the relation of {@link #createReadConflict}. */
  public OptionalLong findRelationId() {
    return relationId == null ? OptionalLong.empty() : OptionalLong.of(relationId);
  }

  public Reason getReason() {
    return reason;
  }
}
