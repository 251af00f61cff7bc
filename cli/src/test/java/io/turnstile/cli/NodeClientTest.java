package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.turnstile.transport.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NodeClientTest {
  @ParameterizedTest
  @CsvSource({"504, 4", "409, 1"})
  void httpStatusDecidesTheExitCode(int statusCode, int expectedExitCode) throws IOException {
    InetAddress host = InetAddress.getLoopbackAddress();
    var server = HttpServer.create(new InetSocketAddress(host, 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(statusCode, -1);
          exchange.close();
        });
    server.start();
    try (var client = new NodeClient(Optional.empty())) {
      var address = new Address(host.getHostAddress(), server.getAddress().getPort());
      assertThatThrownBy(
              () -> client.post(address, "/remove", 1, String.class, TestCluster.TIMEOUT))
          .isInstanceOfSatisfying(
              CommandException.class, e -> assertThat(e.getExitCode()).isEqualTo(expectedExitCode));
    } finally {
      server.stop(0);
    }
  }
}
