package io.turnstile.transaction.readindex;

import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.util.Optional;

/** The messages between a node and its parent in the relay tree. */
final class ReadIndexProtocol {
  /**
   * A position that covers every commit that was acknowledged before the round began.
   *
   * @param term the term of the leader that reported it
   * @param isCommitted if false, the log may never reach {@code position}, or reach it in a later
   *     term
   */
  record ReadIndex(long term, long position, boolean isCommitted) {}

  /** {@code readIndex} is empty if the parent's round failed. */
  record Response(Optional<ReadIndex> readIndex) {
    static final Response FAILED = new Response(Optional.empty());
  }

  /** The response comes from a round that began after the request had arrived. */
  static final RpcMethod<RpcMethod.Empty, Response> GET_READ_INDEX =
      RpcMethod.of(
          "origin.getReadIndex", TrafficClass.READ_INDEX, RpcMethod.Empty.class, Response.class);

  private ReadIndexProtocol() {}
}
