package io.turnstile.cli.fault;

import io.turnstile.cli.LocalNode;
import io.turnstile.transport.TrafficClass;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/**
 * A TCP proxy at each node's advertised address, which injects network faults. A blocked link holds
 * its bytes with the sockets open, as TCP does while packets are lost. Thread-safe; the monitor
 * guards the rules.
 */
final class ProxyNetwork implements AutoCloseable {
  private record Direction(int fromIndex, int toIndex) {}

  private static final int UNKNOWN_INDEX = -1;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int PREAMBLE_BYTES = 8;
  private static final int TRAFFIC_CLASS_OFFSET = 6;

  private final Supplier<List<LocalNode>> nodes;
  private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();
  private final Set<Link> links = ConcurrentHashMap.newKeySet();
  private final Object identificationLock = new Object();
  private final Set<Direction> blockedTraffic = new HashSet<>();
  private final Set<Direction> blockedCalls = new HashSet<>();

  /** The snapshot bytes that each limited node may still receive. */
  private final Map<Integer, Long> copyQuotas = new HashMap<>();

  private volatile Duration minDelay = Duration.ZERO;

  ProxyNetwork(Supplier<List<LocalNode>> nodes) {
    this.nodes = nodes;
  }

  /** Forwards the connections to {@code proxyPort} to {@code listenPort}, both on loopback. */
  void addProxy(int nodeIndex, int proxyPort, int listenPort) throws IOException {
    var listener = new ServerSocket(proxyPort, 256, InetAddress.getLoopbackAddress());
    listeners.add(listener);
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              var link = new Link(listener.accept(), nodeIndex);
              links.add(link);
              Thread.startVirtualThread(() -> link.forwardTo(listenPort));
            }
          } catch (IOException e) {
            if (!listener.isClosed()) {
              throw new UncheckedIOException(e);
            }
          }
        });
  }

  /** Delays all bytes by at least {@code minDelay}, and by about twice that on a busy link. */
  void setMinDelay(Duration minDelay) {
    this.minDelay = minDelay;
  }

  /** Holds all bytes from one node to another. The opposite direction stays open. */
  synchronized void blockTraffic(int fromIndex, int toIndex) {
    blockedTraffic.add(new Direction(fromIndex, toIndex));
  }

  /** Holds the connections that one node opens to another, as a stateful firewall does. */
  synchronized void blockCalls(int callerIndex, int calleeIndex) {
    blockedCalls.add(new Direction(callerIndex, calleeIndex));
  }

  /** Holds all bytes between {@code nodeIndexes} and the other nodes. */
  synchronized void partition(Set<Integer> nodeIndexes) {
    for (LocalNode other : nodes.get()) {
      if (!nodeIndexes.contains(other.getIndex())) {
        for (int nodeIndex : nodeIndexes) {
          blockTraffic(nodeIndex, other.getIndex());
          blockTraffic(other.getIndex(), nodeIndex);
        }
      }
    }
  }

  /** Removes all blocks, but no copy quota. */
  synchronized void heal() {
    blockedTraffic.clear();
    blockedCalls.clear();
    notifyAll();
  }

  /** Resets every connection from or to a node, and returns how many of them carried snapshots. */
  long resetLinks(int nodeIndex) throws IOException {
    identifyCallers();
    List<Link> resetLinks =
        links.stream()
            .filter(link -> link.callerIndex == nodeIndex || link.calleeIndex == nodeIndex)
            .toList();
    synchronized (this) {
      resetLinks.forEach(Link::reset);
    }
    return resetLinks.stream().filter(link -> link.isBulk).count();
  }

  /** Lets a node receive {@code byteCount} more snapshot bytes, and holds the rest. */
  synchronized void setCopyQuota(int nodeIndex, long byteCount) {
    copyQuotas.put(nodeIndex, byteCount);
    notifyAll();
  }

  synchronized void removeCopyQuota(int nodeIndex) {
    copyQuotas.remove(nodeIndex);
    notifyAll();
  }

  synchronized boolean isCopyQuotaExhausted(int nodeIndex) {
    return copyQuotas.getOrDefault(nodeIndex, Long.MAX_VALUE) == 0;
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket listener : listeners) {
      listener.close();
    }
    links.forEach(Link::reset);
  }

  private synchronized boolean hasRules(Link link) {
    return !blockedTraffic.isEmpty()
        || !blockedCalls.isEmpty()
        || (link.isBulk && !copyQuotas.isEmpty());
  }

  /** Reading {@code /proc} is slow, so it happens only when a fault needs a link's caller. */
  private void identifyCallers() throws IOException {
    synchronized (identificationLock) {
      List<Link> unknownLinks =
          links.stream().filter(link -> link.callerIndex == UNKNOWN_INDEX).toList();
      if (!unknownLinks.isEmpty()) {
        var owners = new SocketOwners(nodes.get());
        unknownLinks.forEach(
            link ->
                link.callerIndex = owners.findCallerIndex(link.callerSocket).orElse(UNKNOWN_INDEX));
      }
    }
  }

  /** Waits until some of {@code byteCount} bytes may pass, and returns how many. */
  private synchronized int acquireBytes(Link link, boolean isResponse, int byteCount)
      throws InterruptedException {
    var call = new Direction(link.callerIndex, link.calleeIndex);
    Direction traffic = isResponse ? new Direction(link.calleeIndex, link.callerIndex) : call;
    boolean isSnapshot = isResponse && link.isBulk;
    while (links.contains(link)
        && (blockedCalls.contains(call)
            || blockedTraffic.contains(traffic)
            || (isSnapshot && isCopyQuotaExhausted(link.callerIndex)))) {
      wait();
    }
    Long quota = isSnapshot && links.contains(link) ? copyQuotas.get(link.callerIndex) : null;
    if (quota == null) {
      return byteCount;
    }
    int acquiredCount = (int) Math.min(quota, byteCount);
    copyQuotas.put(link.callerIndex, quota - acquiredCount);
    return acquiredCount;
  }

  /** One proxied connection. */
  private final class Link {
    private static final int MAX_IDENTIFICATION_ATTEMPTS = 3;

    private final Socket callerSocket;
    private final Socket calleeSocket = new Socket();
    private final int calleeIndex;
    private volatile int callerIndex = UNKNOWN_INDEX;
    private volatile boolean isBulk;

    Link(Socket callerSocket, int calleeIndex) {
      this.callerSocket = callerSocket;
      this.calleeIndex = calleeIndex;
    }

    void forwardTo(int listenPort) {
      try {
        calleeSocket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), listenPort));
        calleeSocket.setTcpNoDelay(true);
        callerSocket.setTcpNoDelay(true);
        byte[] preamble = callerSocket.getInputStream().readNBytes(PREAMBLE_BYTES);
        isBulk =
            preamble.length == PREAMBLE_BYTES
                && (preamble[TRAFFIC_CLASS_OFFSET] == TrafficClass.BULK.ordinal()
                    || preamble[TRAFFIC_CLASS_OFFSET] == TrafficClass.FILE_TRANSFER.ordinal());
        sendBytes(preamble, preamble.length, false);
      } catch (IOException | InterruptedException connectionFailed) {
        reset();
        return;
      }
      Thread.startVirtualThread(() -> forwardBytes(true));
      forwardBytes(false);
    }

    private void forwardBytes(boolean isResponse) {
      try {
        InputStream input = (isResponse ? calleeSocket : callerSocket).getInputStream();
        byte[] buffer = new byte[BUFFER_BYTES];
        for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
          if (minDelay.isPositive()) {
            Thread.sleep(minDelay);
          }
          sendBytes(buffer, count, isResponse);
        }
        reset();
      } catch (IOException | InterruptedException connectionFailed) {
        reset();
      }
    }

    private void sendBytes(byte[] buffer, int byteCount, boolean isResponse)
        throws IOException, InterruptedException {
      for (int attempt = 0; callerIndex == UNKNOWN_INDEX && hasRules(this); attempt++) {
        if (attempt == MAX_IDENTIFICATION_ATTEMPTS) {
          throw new IOException("no running node owns callerSocket=" + callerSocket);
        }
        identifyCallers();
      }
      for (int offset = 0; offset < byteCount; ) {
        int count = acquireBytes(this, isResponse, byteCount - offset);
        (isResponse ? callerSocket : calleeSocket).getOutputStream().write(buffer, offset, count);
        offset += count;
      }
    }

    /** Sends RST to both ends, and drops the bytes in between. */
    void reset() {
      if (links.remove(this)) {
        resetSocket(callerSocket);
        resetSocket(calleeSocket);
        synchronized (ProxyNetwork.this) {
          ProxyNetwork.this.notifyAll();
        }
      }
    }

    private static void resetSocket(Socket socket) {
      try (socket) {
        socket.setSoLinger(true, 0);
      } catch (IOException e) {
        // The link's own threads close the socket when a node exits.
        if (!socket.isClosed()) {
          throw new UncheckedIOException(e);
        }
      }
    }
  }
}
