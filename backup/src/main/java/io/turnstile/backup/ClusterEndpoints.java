package io.turnstile.backup;

import io.turnstile.server.NodeStatus;
import io.turnstile.server.SecretsDirectory;
import java.util.List;
import java.util.Optional;

/** The HTTP addresses through which a tool finds a cluster's members. Methods block. */
public interface ClusterEndpoints {
  /** Returns the status of the first endpoint that serves, or else of the first that answers. */
  NodeStatus fetchStatus();

  /** Returns the status of each endpoint that answers. */
  List<NodeStatus> fetchStatuses();

  Optional<SecretsDirectory> getSecrets();
}
