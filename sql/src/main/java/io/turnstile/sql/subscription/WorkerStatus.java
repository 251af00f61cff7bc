package io.turnstile.sql.subscription;

/**
 * What the node that runs a subscription stores every second. Declaration order is the format.
 *
 * @param appliedTimestamp the {@code timestamptz} until which the source's commits are applied, or
 *     0 if it is unknown
 * @param failureCount of consecutive attempts
 * @param error that of the last attempt; empty once another has made progress
 */
public record WorkerStatus(
    long heartbeatCount, int nodeId, long appliedTimestamp, int failureCount, String error) {
  public static final WorkerStatus INITIAL = new WorkerStatus(0, 0, 0, 0, "");
}
