package io.turnstile.server;

import io.turnstile.log.LogPosition;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;

/** Tells a tool which formats the data through a committed position can have. */
public final class ClusterVersionQuery {
  /** Answers with the cluster version once the node has applied the position. */
  public static final RpcMethod<LogPosition, ClusterVersion> METHOD =
      RpcMethod.of(
          "server.getClusterVersion",
          TrafficClass.CONTROL,
          LogPosition.class,
          ClusterVersion.class);

  private ClusterVersionQuery() {}

  static void registerHandler(Network network, NodeCore core) {
    network.register(
        METHOD,
        Runnable::run,
        position ->
            core.getStore()
                .waitUntilApplied(position)
                .thenApply(
                    _ -> core.getMembershipView().getMembership().orElseThrow().clusterVersion()));
  }
}
