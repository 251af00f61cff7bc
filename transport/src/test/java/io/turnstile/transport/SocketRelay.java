package io.turnstile.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** A TCP proxy on loopback that counts, limits, stalls and closes each connection by itself. */
final class SocketRelay implements AutoCloseable {
  final class Link {
    final AtomicLong requestBytes = new AtomicLong();
    final AtomicLong responseBytes = new AtomicLong();
    volatile boolean isStalled;
    private final Socket caller;
    private final Socket callee;

    private Link(Socket caller, Socket callee) throws IOException {
      this.caller = caller;
      this.callee = callee;
      caller.setTcpNoDelay(true);
      callee.setTcpNoDelay(true);
    }

    boolean isClosed() {
      return caller.isClosed();
    }

    void close() {
      try (var _ = caller;
          var _ = callee) {
        isStalled = false;
      } catch (IOException _) {
        // The sockets are released in any case.
      }
    }

    private void forwardBytes(Socket from, Socket to, AtomicLong forwardedBytes) {
      byte[] buffer = new byte[64 << 10];
      long dueNanos = System.nanoTime();
      try {
        for (int byteCount; (byteCount = from.getInputStream().read(buffer)) > 0; ) {
          dueNanos =
              Math.max(dueNanos, System.nanoTime() - MAX_BURST_NANOS)
                  + (long) (1e9 * byteCount / bytesPerSecond);
          while (isStalled || System.nanoTime() < dueNanos) {
            LockSupport.parkNanos(1_000_000);
          }
          forwardedBytes.addAndGet(byteCount);
          to.getOutputStream().write(buffer, 0, byteCount);
        }
      } catch (IOException _) {
        // The other direction has closed the link.
      }
      close();
    }
  }

  private static final long MAX_BURST_NANOS = 20_000_000;

  /** In the order of their connections. */
  final List<Link> links = new CopyOnWriteArrayList<>();

  volatile int maxLinkCount = Integer.MAX_VALUE;

  /** For each direction of each connection. */
  volatile double bytesPerSecond = Double.POSITIVE_INFINITY;

  private final ServerSocket listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());

  SocketRelay(int targetPort) throws IOException {
    Thread.ofPlatform().daemon().start(() -> acceptLinks(targetPort));
  }

  Address getAddress() {
    return new Address("127.0.0.1", listener.getLocalPort());
  }

  @Override
  public void close() throws IOException {
    listener.close();
    links.forEach(Link::close);
  }

  private void acceptLinks(int targetPort) {
    try {
      while (true) {
        Socket caller = listener.accept();
        if (links.size() >= maxLinkCount) {
          caller.close();
          continue;
        }
        var link = new Link(caller, new Socket(InetAddress.getLoopbackAddress(), targetPort));
        links.add(link);
        Thread.ofPlatform()
            .daemon()
            .start(() -> link.forwardBytes(link.caller, link.callee, link.requestBytes));
        Thread.ofPlatform()
            .daemon()
            .start(() -> link.forwardBytes(link.callee, link.caller, link.responseBytes));
      }
    } catch (IOException _) {
      // The relay is closed.
    }
  }
}
