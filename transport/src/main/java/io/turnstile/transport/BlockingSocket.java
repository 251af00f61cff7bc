package io.turnstile.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.NotYetConnectedException;
import java.nio.channels.SocketChannel;

/**
 * The socket of a Netty channel that has left its event loop, in blocking mode. One thread may read
 * while another writes. All buffers are direct.
 */
abstract sealed class BlockingSocket {
  private static final class EpollSocket extends BlockingSocket {
    private final Socket socket;

    EpollSocket(UnixChannel channel) throws IOException {
      super(channel);
      socket = (Socket) channel.fd();
      if (!LinuxCalls.tryMakeBlocking(socket.intValue())) {
        throw new IOException("cannot clear O_NONBLOCK of descriptor=" + socket.intValue());
      }
    }

    @Override
    int receive(ByteBuffer target) throws IOException {
      int byteCount = socket.recv(target, target.position(), target.limit());
      target.position(target.position() + Math.max(0, byteCount));
      return byteCount;
    }

    @Override
    void send(ByteBuffer source) throws IOException {
      source.position(source.position() + socket.send(source, source.position(), source.limit()));
    }

    @Override
    void shutDownSocket() throws IOException {
      socket.shutdown();
    }

    @Override
    synchronized long getUnacknowledgedBytes() {
      return socket.isOpen() ? LinuxCalls.readSendQueueBytes(socket.intValue()) : 0;
    }
  }

  private static final class NioSocket extends BlockingSocket {
    private final SocketChannel socket;

    NioSocket(AbstractNioChannel channel) throws IOException {
      super(channel);
      socket = (SocketChannel) channel.unsafe().ch();
      socket.configureBlocking(true);
    }

    @Override
    int receive(ByteBuffer target) throws IOException {
      return socket.read(target);
    }

    @Override
    void send(ByteBuffer source) throws IOException {
      socket.write(source);
    }

    @Override
    void shutDownSocket() throws IOException {
      socket.close();
    }
  }

  private final Channel channel;

  private BlockingSocket(Channel channel) {
    this.channel = channel;
    // A close then resets the connection. Otherwise a peer that waits for the receive window would
    // stay blocked for a minute, because Linux opens no window after a shutdown.
    channel.config().setOption(ChannelOption.SO_LINGER, 0);
  }

  /** {@code channel} must be deregistered, and nothing else may use or close it afterward. */
  static BlockingSocket takeOver(Channel channel) throws IOException {
    return channel instanceof AbstractNioChannel nioChannel
        ? new NioSocket(nioChannel)
        : new EpollSocket((UnixChannel) channel);
  }

  /** Blocks until at least one byte has arrived. */
  final void readAvailable(ByteBuffer target) throws IOException {
    if (receive(target) < 0) {
      throw new EOFException("the connection closed");
    }
  }

  final void writeFully(ByteBuffer source) throws IOException {
    while (source.hasRemaining()) {
      send(source);
    }
  }

  /** Fails the reads and writes that are blocked, and later ones. Callable on any thread. */
  final synchronized void abort() {
    try {
      shutDownSocket();
    } catch (IOException | NotYetConnectedException _) {
      // The socket is closed or reset already.
    }
  }

  /** No read or write may be running or follow, because the descriptor's number is reused. */
  final synchronized void close() {
    channel.unsafe().closeForcibly();
  }

  /**
   * Returns the written bytes that the peer's kernel has not acknowledged, or zero if the platform
   * does not report them. Callable on any thread.
   */
  long getUnacknowledgedBytes() {
    return 0;
  }

  /** Returns -1 at the end of the stream. */
  abstract int receive(ByteBuffer target) throws IOException;

  abstract void send(ByteBuffer source) throws IOException;

  abstract void shutDownSocket() throws IOException;
}
