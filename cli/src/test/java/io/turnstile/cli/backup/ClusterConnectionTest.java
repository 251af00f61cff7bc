package io.turnstile.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.turnstile.backup.ClusterConnection;
import io.turnstile.cli.EndpointOptions;
import io.turnstile.server.NodeStatus;
import io.turnstile.transport.Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

final class ClusterConnectionTest {
  @Test
  void opensAlthoughTheEndpointStopsAfterItsFirstAnswer() throws Exception {
    var json =
        JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES).build();
    Map<String, Object> fields =
        Map.of(
            "clusterId",
            new UUID(1, 2),
            "state",
            "SERVING",
            "members",
            new Object[] {Map.of("peerAddress", "127.0.0.1:1")});
    byte[] status = json.writeValueAsBytes(json.convertValue(fields, NodeStatus.class));
    var hasAnswered = new AtomicBoolean();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/status",
        exchange -> {
          try (exchange) {
            if (!hasAnswered.getAndSet(true)) {
              exchange.sendResponseHeaders(200, status.length);
              exchange.getResponseBody().write(status);
            }
          }
        });
    server.start();
    var endpoints =
        new CommandLine(new EndpointOptions()).registerConverter(Address.class, Address::parse);
    endpoints.parseArgs("--endpoints=127.0.0.1:" + server.getAddress().getPort());
    try (var cluster = ClusterConnection.open(endpoints.getCommand())) {
      assertThat(cluster.listMemberAddresses()).containsExactly(new Address("127.0.0.1", 1));
    } finally {
      server.stop(0);
    }
  }
}
