package io.turnstile.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.transport.Address;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A starting node checks its addresses before it listens on them. */
final class ListenAddressCheckTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final String HOST = LOOPBACK.getHostAddress();

  private final List<InetSocketAddress> boundAddresses = new ArrayList<>();

  @Test
  void acceptsNoConnectionAndRefusesAnAddressOfAnotherOption() throws IOException {
    // The reservation keeps the kernel from assigning the port to another socket.
    try (var reservation = SocketChannel.open()) {
      reservation
          .setOption(StandardSocketOptions.SO_REUSEADDR, true)
          .bind(new InetSocketAddress(LOOPBACK, 0));
      int port = reservation.socket().getLocalPort();
      try (var _ = Node.bind("--listen", new Address(HOST, port), boundAddresses)) {
        assertThatThrownBy(() -> new Socket(LOOPBACK, port).close())
            .isInstanceOf(ConnectException.class);
        assertRefused(new Address(HOST, port));
        assertRefused(new Address("0.0.0.0", port));
      }
    }
  }

  @Test
  void refusesTheAddressOfAListener() throws IOException {
    try (var listener = new ServerSocket(0, 1, LOOPBACK)) {
      assertRefused(new Address(HOST, listener.getLocalPort()));
    }
  }

  private void assertRefused(Address address) {
    assertThatThrownBy(() -> Node.bind("--sql-listen", address, boundAddresses).close())
        .isInstanceOf(StartupException.class)
        .hasMessageContaining("choose another address with --sql-listen");
  }
}
