package io.turnstile.transport;

import java.io.Serial;

/** A call failed. Unless its reason says otherwise, its handler may have run. */
public final class RpcException extends RuntimeException {
  @Serial private static final long serialVersionUID = 1;

  /** Why the call failed. The ordinal is the tag of a failure frame. */
  public enum Reason {
    /** The request was not sent. */
    UNREACHABLE,
    CONNECTION_LOST,
    TIMEOUT,
    HANDLER_FAILED,
    WRONG_CLUSTER,
    /** The peer has no handler: its release lacks the method, or it is still starting. */
    UNKNOWN_METHOD
  }

  private final Reason reason;

  public RpcException(Reason reason, String message) {
    super(reason + ": " + message, null, false, false);
    this.reason = reason;
  }

  static RpcException describeCall(
      Reason reason, String methodName, Address address, String message) {
    return new RpcException(
        reason, "method=" + methodName + " at address=" + address + ": " + message);
  }

  public Reason getReason() {
    return reason;
  }
}
