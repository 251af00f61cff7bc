package io.turnstile.cli;

import io.turnstile.backup.ClusterEndpoints;
import io.turnstile.join.JoinStatus;
import io.turnstile.server.NodeStatus;
import io.turnstile.server.SecretsDirectory;
import io.turnstile.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of commands that talk to a running cluster. */
public final class EndpointOptions implements ClusterEndpoints {
  @Option(
      names = "--endpoints",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "HTTP addresses of one or more nodes. Default: 127.0.0.1:8432.")
  private List<Address> endpoints = new ArrayList<>();

  @Option(
      names = "--secrets-dir",
      paramLabel = "S",
      description = "A directory with the cluster's ca.crt and pgpass. Without it, plain HTTP.")
  private @Nullable Path secretsDirectory;

  @Option(
      names = "--user",
      paramLabel = "NAME",
      description = "A user in pgpass. Default: turnstile.")
  private String user = SecretsDirectory.ADMIN_USER;

  @Option(
      names = "--insecure",
      fallbackValue = "true",
      description = "Use plain HTTP even if TURNSTILE_SECRETS_DIR is set.")
  private boolean isInsecure;

  public List<Address> getEndpoints() {
    return endpoints.isEmpty() ? List.of(new Address("127.0.0.1", 8432)) : endpoints;
  }

  @Override
  public NodeStatus fetchStatus() {
    try (NodeClient client = createClient()) {
      return selectStatus(client).getValue();
    }
  }

  /** Creates a client each time, because the certificates can change. */
  @Override
  public List<NodeStatus> fetchStatuses() {
    try (NodeClient client = createClient()) {
      return getEndpoints().stream()
          .flatMap(endpoint -> client.findStatus(endpoint).stream())
          .toList();
    }
  }

  @Override
  public Optional<SecretsDirectory> getSecrets() {
    return Optional.ofNullable(isInsecure ? null : secretsDirectory).map(SecretsDirectory::new);
  }

  public NodeClient createClient() {
    try {
      return new NodeClient(getSecrets(), user);
    } catch (IOException e) {
      throw Options.createInvalidValueError("--secrets-dir", e.toString());
    }
  }

  /** Returns the first endpoint that serves, or else the first that answers. */
  public Address selectEndpoint(NodeClient client) {
    return selectStatus(client).getKey();
  }

  /** Like {@link #selectEndpoint}, with the status that the endpoint has answered. */
  public Map.Entry<Address, NodeStatus> selectStatus(NodeClient client) {
    var answeringEndpoints = new ArrayList<Map.Entry<Address, NodeStatus>>();
    var failures = new ArrayList<CommandException>();
    for (Address endpoint : getEndpoints()) {
      try {
        var answer = Map.entry(endpoint, client.getStatus(endpoint));
        if (answer.getValue().state() == JoinStatus.State.SERVING) {
          return answer;
        }
        answeringEndpoints.add(answer);
      } catch (CommandException e) {
        failures.add(e);
      }
    }
    if (answeringEndpoints.isEmpty()) {
      throw new CommandException(
          failures.getFirst().getExitCode(),
          failures.stream().map(Throwable::getMessage).collect(Collectors.joining("\n")));
    }
    return answeringEndpoints.getFirst();
  }
}
