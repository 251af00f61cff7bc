package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code turnstile node} against stub endpoints. */
final class NodeCommandTest {
  private HttpServer firstServer;
  private HttpServer secondServer;

  @BeforeEach
  void startServers() throws IOException {
    firstServer = startServer();
    secondServer = startServer();
  }

  @AfterEach
  void stopServers() {
    firstServer.stop(0);
    secondServer.stop(0);
  }

  @Test
  void listsANodeWithoutTheFieldsThatLaterReleasesAdded() {
    Map<String, Object> status = createStatus("a", "JOINING", 10, 1);
    addResponse(firstServer, "/status", 200, status);
    addResponse(
        firstServer,
        "/cluster",
        200,
        Map.of(
            "clusterId",
            "a",
            "nodes",
            List.of(Map.of("member", createMember(1), "status", status))));

    assertThat(
            runCommand("node", "list", "--insecure", "--endpoints=" + getEndpoint(firstServer))
                .assertSuccess())
        .contains("JOINING", "COPYING")
        .doesNotContain("null");
  }

  @Test
  void removalContinuesWithAnotherEndpoint() {
    addResponse(secondServer, "/status", 200, createStatus("a", "SERVING", 10, 2, 3));
    addResponse(secondServer, "/remove", 200, Map.of("nodeId", 3));

    assertThat(removeThroughFailingEndpoint().assertSuccess()).contains("Removed node 3");
  }

  @Test
  void removalReportsTheRefusalOfTheNextEndpoint() {
    addResponse(secondServer, "/status", 200, createStatus("a", "SERVING", 10, 2, 3));
    addResponse(secondServer, "/remove", 409, "no majority");

    TestCluster.CommandResult result = removeThroughFailingEndpoint();
    assertThat(result.output()).contains("no majority");
    assertThat(result.exitCode()).isEqualTo(ExitCode.FAILURE);
  }

  @ParameterizedTest
  @CsvSource({"a, 10, 0", "a, 9, 1", "b, 10, 3"})
  void onlyACurrentViewOfTheSameClusterProvesARemoval(
      String clusterId, long position, int expectedExitCode) {
    addResponse(secondServer, "/status", 200, createStatus(clusterId, "SERVING", position, 2));
    addResponse(secondServer, "/remove", 400, "nodeId=3 is not a member");

    assertThat(removeThroughFailingEndpoint().exitCode()).isEqualTo(expectedExitCode);
  }

  private TestCluster.CommandResult removeThroughFailingEndpoint() {
    addResponse(firstServer, "/status", 200, createStatus("a", "SERVING", 10, 1, 2, 3));
    firstServer.createContext("/remove", HttpExchange::close);
    return runCommand(
        "node",
        "remove",
        "3",
        "--insecure",
        "--endpoints=" + getEndpoint(firstServer) + "," + getEndpoint(secondServer));
  }

  /** Returns the status of the first of {@code nodeIds}, with only fields that 0.1.0 has. */
  private Map<String, Object> createStatus(
      String clusterId, String state, long position, Integer... nodeIds) {
    return Map.of(
        "nodeId",
        nodeIds[0],
        "clusterId",
        clusterId,
        "state",
        state,
        "phase",
        "COPYING",
        "appliedPosition",
        position,
        "committedPosition",
        position,
        "waitReason",
        "",
        "lastRestartReason",
        "",
        "sourceNodeIds",
        List.of(),
        "members",
        Stream.of(nodeIds).map(this::createMember).toList());
  }

  private Map<String, Object> createMember(int nodeId) {
    return Map.of(
        "nodeId",
        nodeId,
        "zone",
        "default",
        "serving",
        true,
        "sqlAddress",
        "",
        "httpAddress",
        getEndpoint(nodeId == 2 ? secondServer : firstServer));
  }

  private static HttpServer startServer() throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.start();
    return server;
  }

  private static String getEndpoint(HttpServer server) {
    return "127.0.0.1:" + server.getAddress().getPort();
  }

  private static void addResponse(HttpServer server, String path, int statusCode, Object body) {
    byte[] bytes = NodeClient.JSON.writeValueAsBytes(body);
    server.createContext(
        path,
        exchange -> {
          exchange.sendResponseHeaders(statusCode, bytes.length);
          exchange.getResponseBody().write(bytes);
          exchange.close();
        });
  }
}
