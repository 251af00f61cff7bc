package io.turnstile.membership.identity;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Membership;
import io.turnstile.transport.Address;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** The messages with which a starting process asks who runs at an address. They change nothing. */
final class DiscoveryProtocol {
  /** The responder also asks who runs at {@code callbackAddress}, as the caller's witness. */
  record Request(Optional<Address> callbackAddress) {}

  /** {@code callback} is present if the request had a callback address. */
  record Response(Description description, Optional<CallbackResult> callback) {}

  /**
   * One process.
   *
   * @param processId random at each start
   * @param clusterId empty while the data directory is empty
   * @param committed the last position that the process knows to be committed
   * @param formerCluster why a cluster may have a member at the address of this empty directory
   * @param assignment empty until the process knows that it is not a copy, so that no node enters a
   *     cluster through a copy's stored view
   * @param callingNodeIds the members whose pings the process receives now
   * @param hasPingTimeoutElapsed whether it has run long enough for that list to be complete
   * @param candidateProcessIds the candidates that it has found at its {@code --join} addresses
   *     while it waits, in the order in which it has found them
   */
  record Description(
      long processId,
      Optional<UUID> clusterId,
      HistoryPosition committed,
      Optional<String> formerCluster,
      Optional<Candidacy> candidacy,
      Optional<NodeIdAssignment> assignment,
      List<Integer> callingNodeIds,
      boolean hasPingTimeoutElapsed,
      List<Long> candidateProcessIds) {}

  /**
   * The process may create a cluster.
   *
   * @param seedProcessIds the processes that it has found at its {@code --join} addresses
   */
  record Candidacy(Address peerAddress, List<Long> seedProcessIds) {}

  /**
   * The process holds {@code nodeId}. See {@link StartPolicy.LocalLog#isCurrent}.
   *
   * @param logEnd includes the uncommitted suffix
   */
  record NodeIdAssignment(
      int nodeId, Membership view, boolean isDirectoryCurrent, LogPosition logEnd) {}

  /** What a witness found at the callback address. */
  sealed interface CallbackResult {
    record Answered(long processId) implements CallbackResult {}

    record OtherCluster() implements CallbackResult {}

    record Failed(String error) implements CallbackResult {}
  }

  static final RpcMethod<Request, Response> IDENTIFY =
      RpcMethod.of("join.identify", TrafficClass.CONTROL, Request.class, Response.class);

  private DiscoveryProtocol() {}
}
