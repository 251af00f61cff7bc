package io.turnstile.cli;

import io.turnstile.server.http.NodeRoutes;
import io.turnstile.server.verify.VerifyReport;
import io.turnstile.transport.Address;
import java.time.Duration;

/** Asks one node to verify its whole cluster. */
public record ClusterVerifier(NodeClient client) {
  /** Covers the barrier and the exchange of results, around the scans. */
  private static final Duration COORDINATION_TIMEOUT = Duration.ofSeconds(60);

  /** The timeout applies anew to the scan, the search for keys, the log and the indexes. */
  private static final int PHASE_COUNT = 4;

  public VerifyReport verify(Address httpAddress, Duration scanTimeout) {
    return verify(
        httpAddress, new NodeRoutes.VerifyRequest(scanTimeout.toMillis(), null, null, null));
  }

  VerifyReport verify(Address httpAddress, NodeRoutes.VerifyRequest request) {
    return client.post(
        httpAddress,
        "/verify",
        request,
        VerifyReport.class,
        Duration.ofMillis(request.timeoutMillis())
            .multipliedBy(PHASE_COUNT)
            .plus(COORDINATION_TIMEOUT));
  }
}
