package io.turnstile.subscriber.source;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

final class ConnectorTest {
  @Test
  void errorNamesACauseThatHasNoMessage() throws Exception {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var connector =
            new Connector(
                ConnectionString.parse(
                    "host=127.0.0.1 user=u sslmode=disable port=" + listener.getLocalPort()),
                "PostgreSQL")) {
      var server =
          new FutureTask<>(
              () -> {
                try (Socket socket = listener.accept()) {
                  socket.shutdownOutput();
                  return socket.getInputStream().readAllBytes();
                }
              });
      Thread.startVirtualThread(server);

      assertThatThrownBy(() -> connector.connect(Connector.LONG_TIMEOUT))
          .hasMessageEndingWith("(EOFException)");
    }
  }
}
