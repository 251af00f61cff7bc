package io.turnstile.cli.bench;

import io.turnstile.cli.ClusterVerifier;
import io.turnstile.cli.CommandException;
import io.turnstile.cli.NodeClient;
import io.turnstile.server.verify.VerifyReport;
import io.turnstile.transport.Address;
import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.benchmark.Deployment;
import io.turnstile.workload.benchmark.NodeSample;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turnstile nodes at known addresses, whose joiners something else starts. */
class TurnstileDeployment implements Deployment {

  private static final Logger logger = LoggerFactory.getLogger(TurnstileDeployment.class);
  private static final Duration VERIFY_TIMEOUT = Duration.ofHours(24);

  private final List<SqlEndpoint> sqlEndpoints;
  private final List<Address> httpAddresses;
  private final int existingCount;
  private final NodeClient client;

  /** Both lists have the existing nodes first, then the joiners. */
  TurnstileDeployment(
      List<SqlEndpoint> sqlEndpoints,
      List<Address> httpAddresses,
      int existingCount,
      NodeClient client) {
    this.sqlEndpoints = sqlEndpoints;
    this.httpAddresses = httpAddresses;
    this.existingCount = existingCount;
    this.client = client;
  }

  @Override
  public List<SqlEndpoint> getExistingNodes() {
    return sqlEndpoints.subList(0, existingCount);
  }

  @Override
  public List<SqlEndpoint> getJoiners() {
    return sqlEndpoints.subList(existingCount, sqlEndpoints.size());
  }

  @Override
  public void startJoiners(int count) {}

  @Override
  public void checkRunning() {}

  @Override
  public Optional<NodeSample> sampleNode(int nodeIndex) {
    return client.findStatus(httpAddresses.get(nodeIndex), NodeSample.class);
  }

  @Override
  public Optional<Boolean> verify() {
    try {
      VerifyReport report =
          new ClusterVerifier(client).verify(httpAddresses.getFirst(), VERIFY_TIMEOUT);
      if (report.isConsistent() && report.nodes().size() >= httpAddresses.size()) {
        return Optional.of(true);
      }
      logger.error("verify expected at least {} equal nodes: {}", httpAddresses.size(), report);
    } catch (CommandException exception) {
      logger.error("verify failed: {}", exception.getMessage());
    }
    return Optional.of(false);
  }

  @Override
  public boolean isPostgres() {
    return false;
  }
}
