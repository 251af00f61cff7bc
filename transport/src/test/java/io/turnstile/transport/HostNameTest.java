package io.turnstile.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class HostNameTest {
  private static final String HOST = "moved.test";
  private static final RpcMethod<Integer, String> IDENTIFY =
      RpcMethod.of("identify", TrafficClass.CONTROL, Integer.class, String.class);

  @Test
  void followsAHostNameAlthoughItsFormerAddressStillAnswers() throws Exception {
    try (NettyNetwork former = NettyNetwork.listen(new Address("127.0.0.2", 0), Optional.empty());
        NettyNetwork current =
            NettyNetwork.listen(new Address("127.0.0.3", former.getPort()), Optional.empty());
        NettyNetwork client = NettyNetwork.createClient(Optional.empty())) {
      former.register(IDENTIFY, Runnable::run, _ -> CompletableFuture.completedFuture("former"));
      current.register(IDENTIFY, Runnable::run, _ -> CompletableFuture.completedFuture("current"));
      var address = new Address(HOST, former.getPort());
      TestResolverProvider.ADDRESSES_BY_HOST.put(HOST, InetAddress.ofLiteral("127.0.0.2"));
      assertThat(identifyServer(client, address)).isEqualTo("former");

      TestResolverProvider.ADDRESSES_BY_HOST.put(HOST, InetAddress.ofLiteral("127.0.0.3"));
      long deadlineNanos = System.nanoTime() + Duration.ofMinutes(2).toNanos();
      while (!identifyServer(client, address).equals("current")) {
        assertThat(System.nanoTime() - deadlineNanos).as("time past the deadline").isNegative();
        Thread.sleep(50);
      }
    }
  }

  private static String identifyServer(NettyNetwork client, Address address) {
    return client
        .call(address, IDENTIFY, 0, Duration.ofSeconds(60))
        .exceptionally(Throwable::toString)
        .join();
  }
}
