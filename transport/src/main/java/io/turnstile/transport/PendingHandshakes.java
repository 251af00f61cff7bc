package io.turnstile.transport;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** Limits the accepted connections that have not finished their handshake. Thread-safe. */
final class PendingHandshakes {
  static final int MAX_CONNECTION_COUNT = 256;

  /** Oldest first. */
  private final SequencedMap<Channel, InetAddress> hostsByChannel = new LinkedHashMap<>();

  private final Map<InetAddress, Integer> connectionCountsByHost = new HashMap<>();

  /**
   * At the limit, closes the oldest connection of the host that has the most, so that one host
   * cannot keep the others out.
   */
  synchronized void addChannel(Channel channel) {
    if (hostsByChannel.size() == MAX_CONNECTION_COUNT) {
      Channel evicted =
          Collections.max(
                  hostsByChannel.entrySet(),
                  Comparator.comparingInt(
                      entry -> connectionCountsByHost.getOrDefault(entry.getValue(), 0)))
              .getKey();
      removeChannel(evicted);
      ChannelResources.abortChannel(evicted);
    }
    if (channel.remoteAddress() instanceof InetSocketAddress address) {
      hostsByChannel.put(channel, address.getAddress());
      connectionCountsByHost.merge(address.getAddress(), 1, Integer::sum);
      var _ = channel.closeFuture().addListener(_ -> removeChannel(channel));
    }
  }

  synchronized void removeChannel(Channel channel) {
    InetAddress host = hostsByChannel.remove(channel);
    if (host != null) {
      connectionCountsByHost.computeIfPresent(host, (_, count) -> count == 1 ? null : count - 1);
    }
  }
}
