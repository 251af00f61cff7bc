package io.turnstile.transport;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class BlockingSocketTest {
  private final ChannelResources resources = new ChannelResources(Optional.empty());
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(1 << 20);

  @AfterEach
  void closeResources() {
    resources.close();
  }

  /** Linux opens no window after a shutdown, and resets at a close only if bytes are unread. */
  @Test
  void closeFailsASenderThatWaitsForTheReceiveWindow() throws Exception {
    try (ServerSocketChannel listener = ServerSocketChannel.open()) {
      listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      BlockingSocket receiver = connectTo(listener);
      try (SocketChannel sender = listener.accept()) {
        sender.configureBlocking(false);
        while (sender.write(buffer.clear()) > 0) {
          // Lets the acknowledgments arrive, so that the loop ends with a closed window.
          Thread.sleep(50);
        }

        receiver.abort();
        assertThatThrownBy(() -> readUntilFailure(receiver)).isInstanceOf(IOException.class);
        receiver.close();

        assertThatThrownBy(() -> writeUntilTimeout(sender)).isInstanceOf(IOException.class);
      }
    }
  }

  private BlockingSocket connectTo(ServerSocketChannel listener) throws Exception {
    Channel channel =
        new Bootstrap()
            .group(resources.getGroup(TrafficClass.FILE_TRANSFER))
            .channel(ChannelResources.getChannelType())
            .option(ChannelOption.AUTO_READ, false)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(listener.getLocalAddress())
            .sync()
            .channel();
    return BlockingSocket.takeOver(channel.deregister().sync().channel());
  }

  private void readUntilFailure(BlockingSocket socket) throws IOException {
    while (true) {
      socket.readAvailable(buffer.clear());
    }
  }

  private void writeUntilTimeout(SocketChannel socket) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + NettyNetworkTest.TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      socket.write(buffer.clear());
      Thread.sleep(10);
    }
  }
}
