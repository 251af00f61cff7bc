package io.turnstile.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class PendingHandshakesTest {
  private final PendingHandshakes handshakes = new PendingHandshakes();

  @Test
  void closesTheOldestConnectionsOfTheHostThatHasTheMost() {
    Channel peer = addChannel("127.0.0.2");
    Channel authenticated = addChannel("127.0.0.3");
    handshakes.removeChannel(authenticated);
    List<Channel> others = Stream.generate(() -> addChannel("127.0.0.3")).limit(1000).toList();

    int closedCount = others.size() - (PendingHandshakes.MAX_CONNECTION_COUNT - 1);
    assertThat(others.subList(0, closedCount)).noneMatch(Channel::isOpen);
    assertThat(others.subList(closedCount, others.size())).allMatch(Channel::isOpen);
    assertThat(List.of(peer, authenticated)).allMatch(Channel::isOpen);
  }

  private Channel addChannel(String host) {
    var channel =
        new EmbeddedChannel() {
          @Override
          protected SocketAddress remoteAddress0() {
            return new InetSocketAddress(InetAddress.ofLiteral(host), 1);
          }
        };
    handshakes.addChannel(channel);
    return channel;
  }
}
