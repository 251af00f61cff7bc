package io.turnstile.cli;

import io.turnstile.server.NodeStatus;
import io.turnstile.server.SecretsDirectory;
import io.turnstile.transport.Address;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.Optional;
import tools.jackson.databind.json.JsonMapper;

/** A thread-safe client of the nodes' HTTP endpoints. Failures are {@link CommandException}s. */
public final class NodeClient implements AutoCloseable {
  static final JsonMapper JSON = new JsonMapper();
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

  private final HttpClient httpClient;
  private final Optional<String> authorization;

  /** Connects as the administrator with the given secrets, or without TLS if there are none. */
  public NodeClient(Optional<SecretsDirectory> secrets) throws IOException {
    this(secrets, SecretsDirectory.ADMIN_USER);
  }

  public NodeClient(Optional<SecretsDirectory> secrets, String user) throws IOException {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .connectTimeout(STATUS_TIMEOUT);
    if (secrets.isPresent()) {
      builder.sslContext(
          ClusterTrustManager.createSslContext(secrets.get().getCaCertificateFile()));
      String credentials = user + ":" + secrets.get().readPassword(user);
      authorization =
          Optional.of(
              "Basic "
                  + Base64.getEncoder()
                      .encodeToString(credentials.getBytes(StandardCharsets.UTF_8)));
    } else {
      authorization = Optional.empty();
    }
    httpClient = builder.build();
  }

  public NodeStatus getStatus(Address httpAddress) {
    return get(httpAddress, "/status", NodeStatus.class);
  }

  /** Returns the status, or empty if the node does not answer. */
  public Optional<NodeStatus> findStatus(Address httpAddress) {
    return findStatus(httpAddress, NodeStatus.class);
  }

  /**
   * Returns the fields of the status that {@code type} has, or empty if the node does not answer.
   */
  public <T> Optional<T> findStatus(Address httpAddress, Class<T> type) {
    try {
      return Optional.of(get(httpAddress, "/status", type));
    } catch (CommandException e) {
      return Optional.empty();
    }
  }

  public <T> T get(Address httpAddress, String path, Class<T> responseType) {
    return send(
        httpAddress,
        createRequest(httpAddress, path).timeout(STATUS_TIMEOUT).build(),
        responseType);
  }

  public <T> T post(
      Address httpAddress, String path, Object body, Class<T> responseType, Duration timeout) {
    HttpRequest request =
        createRequest(httpAddress, path)
            .timeout(timeout)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(JSON.writeValueAsString(body)))
            .build();
    return send(httpAddress, request, responseType);
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }

  private HttpRequest.Builder createRequest(Address address, String path) {
    try {
      String scheme = authorization.isPresent() ? "https" : "http";
      var request =
          HttpRequest.newBuilder(
              new URI(scheme, null, address.host(), address.port(), path, null, null));
      authorization.ifPresent(value -> request.header("Authorization", value));
      return request;
    } catch (URISyntaxException e) {
      throw new CommandException(
          ExitCode.INVALID_ARGUMENTS, "endpoint=" + address + " is invalid: " + e.getReason());
    }
  }

  private <T> T send(Address address, HttpRequest request, Class<T> responseType) {
    HttpResponse<String> response;
    try {
      response = httpClient.send(request, HttpResponse.BodyHandlers.ofString());
    } catch (IOException e) {
      boolean isTimeout =
          e instanceof HttpTimeoutException && !(e instanceof HttpConnectTimeoutException);
      throw new CommandException(
          isTimeout ? ExitCode.TIMEOUT : ExitCode.CONNECTION_FAILURE,
          "no answer from " + request.uri() + ": " + e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandException(
          ExitCode.FAILURE, "interrupted while waiting for endpoint=" + address);
    }
    if (response.statusCode() != 200) {
      throw new CommandException(
          response.statusCode() == HttpURLConnection.HTTP_GATEWAY_TIMEOUT
              ? ExitCode.TIMEOUT
              : ExitCode.FAILURE,
          request.uri() + " answered " + response.statusCode() + ": " + response.body().strip());
    }
    return JSON.readValue(response.body(), responseType);
  }
}
