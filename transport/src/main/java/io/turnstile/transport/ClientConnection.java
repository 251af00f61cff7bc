package io.turnstile.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.NetUtil;
import io.turnstile.runtime.Futures;
import io.turnstile.runtime.MalformedDataException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The calls to one address in one traffic class. It dials on demand, and again after a failure.
 * Except for {@link #submit}, it is confined to its event loop.
 */
final class ClientConnection {
  private static final Logger logger = LoggerFactory.getLogger(ClientConnection.class);
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration NAME_CHECK_INTERVAL = Duration.ofSeconds(5);

  /** A call beyond this many unsent bytes fails at once. */
  private static final long MAX_UNSENT_BYTES = 256 << 20;

  private static final int CALL_OVERHEAD_BYTES = 512;

  /**
   * One attempt to connect and, if it succeeds, its channel. Events of a replaced one are ignored.
   */
  private final class Session implements FrameDecoder.Listener {
    final StripeDialer stripeDialer = new StripeDialer(resources, address, this);
    @Nullable Channel channel;
    @Nullable FrameWriter frameWriter;
    @Nullable UUID announcedClusterId;
    long readCount;
    boolean isPingPending;
    boolean isEnded;

    @Override
    public void onFrame(FrameHeader frame, ByteBuf body) {
      OutgoingCall<?> call =
          frame.type() == FrameHeader.Type.PONG ? null : sentCalls.remove(frame.callId());
      if (call != null) {
        cancelTimer(call);
        call.complete(address, frame, body);
      }
    }

    @Override
    public void onBytesReceived(boolean isInsideFrame) {
      readCount++;
    }

    @Override
    public void onWritabilityChanged() {
      outbox.scheduleDrain();
    }

    @Override
    public void onError(Throwable cause) {
      endSession(this, cause);
    }
  }

  private final ChannelResources resources;
  private final EventLoop eventLoop;
  private final Address address;
  private final TrafficClass trafficClass;
  private final Supplier<@Nullable UUID> clusterId;
  private final Outbox<OutgoingCall<?>> outbox;
  private final AtomicLong unsentBytes = new AtomicLong();
  private final LinkedHashSet<OutgoingCall<?>> unsentCalls = new LinkedHashSet<>();
  private final Map<Long, OutgoingCall<?>> sentCalls = new LinkedHashMap<>();
  private @Nullable Session session;
  private String lastWarning = "";
  private boolean isClosed;

  ClientConnection(
      ChannelResources resources,
      Address address,
      TrafficClass trafficClass,
      Supplier<@Nullable UUID> clusterId) {
    this.resources = resources;
    eventLoop = resources.getGroup(trafficClass).next();
    this.address = address;
    this.trafficClass = trafficClass;
    this.clusterId = clusterId;
    outbox = new Outbox<>(eventLoop, this::drainOutbox);
  }

  /** Thread-safe. */
  void submit(OutgoingCall<?> call) {
    if (unsentBytes.get() > MAX_UNSENT_BYTES) {
      call.fail(
          address,
          RpcException.Reason.UNREACHABLE,
          "the send queue exceeds maxUnsentBytes=" + MAX_UNSENT_BYTES);
      return;
    }
    unsentBytes.addAndGet(call.requestBytes + CALL_OVERHEAD_BYTES);
    if (!outbox.add(call)) {
      call.fail(address, RpcException.Reason.UNREACHABLE, "the network is closed");
    }
  }

  /** Fails all present and future calls. Thread-safe. */
  void close() {
    eventLoop.execute(
        () -> {
          isClosed = true;
          if (session != null) {
            endSession(session, new IOException("the network is closed"));
          }
        });
  }

  private void drainOutbox() {
    for (OutgoingCall<?> call; (call = outbox.poll()) != null; ) {
      OutgoingCall<?> timedCall = call;
      call.timer =
          eventLoop.schedule(
              () -> expireCall(timedCall),
              TimeUnit.NANOSECONDS.convert(call.timeout),
              TimeUnit.NANOSECONDS);
      unsentCalls.add(call);
    }
    if (isClosed) {
      failCalls("the network is closed");
    } else if (session == null && !unsentCalls.isEmpty()) {
      startSession();
    } else if (session != null && session.channel != null && session.frameWriter != null) {
      Channel channel = session.channel;
      writeRequests(session, session.frameWriter);
      channel.flush();
    }
  }

  private void startSession() {
    var started = new Session();
    session = started;
    var _ =
        Dialer.dial(resources, eventLoop, address, trafficClass, started.stripeDialer)
            .whenComplete(
                (channel, failure) -> {
                  if (failure != null) {
                    endSession(started, Futures.unwrapFailure(failure));
                  } else if (started.isEnded) {
                    var _ = channel.close();
                  } else {
                    started.channel = channel;
                    started.frameWriter = new FrameWriter(channel);
                    if (trafficClass == TrafficClass.LOG) {
                      started.stripeDialer.attachChannel(channel, started.frameWriter);
                    }
                    var _ =
                        channel
                            .closeFuture()
                            .addListener(
                                _ -> endSession(started, new IOException("the connection closed")));
                    scheduleIdleCheck(started);
                    if (!NetUtil.isValidIpV4Address(address.host())
                        && !NetUtil.isValidIpV6Address(address.host())
                        && channel.remoteAddress() instanceof InetSocketAddress remote) {
                      scheduleNameCheck(started, remote.getAddress());
                    }
                    drainOutbox();
                  }
                });
  }

  private void writeRequests(Session current, FrameWriter frameWriter) {
    while (frameWriter.prepareForFrame() && !unsentCalls.isEmpty()) {
      UUID boundClusterId = clusterId.get();
      if (boundClusterId != null && !boundClusterId.equals(current.announcedClusterId)) {
        current.announcedClusterId = boundClusterId;
        frameWriter.write(
            FrameHeader.encode(
                FrameHeader.Type.CLUSTER, 0, 0, FrameHeader.CLUSTER_CODEC, boundClusterId));
        continue;
      }
      OutgoingCall<?> call = unsentCalls.getFirst();
      ByteBuf request = Objects.requireNonNull(call.request);
      removeUnsent(call);
      sentCalls.put(call.callId, call);
      current.stripeDialer.recordFrame(call.requestBytes);
      frameWriter.write(request);
    }
  }

  private void removeUnsent(OutgoingCall<?> call) {
    unsentCalls.remove(call);
    call.request = null;
    unsentBytes.addAndGet(-call.requestBytes - CALL_OVERHEAD_BYTES);
  }

  private void expireCall(OutgoingCall<?> call) {
    if (call.request != null) {
      removeUnsent(call);
    } else {
      sentCalls.remove(call.callId);
    }
    Session current = session;
    if (current != null && current.frameWriter != null) {
      checkLiveness(current, current.frameWriter);
    }
    call.fail(address, RpcException.Reason.TIMEOUT, "no response within timeout=" + call.timeout);
  }

  /**
   * A slow handler must not fail the other calls, so only an unanswered ping closes the channel.
   */
  private void checkLiveness(Session current, FrameWriter frameWriter) {
    if (current.isPingPending) {
      return;
    }
    current.isPingPending = true;
    long readCount = current.readCount;
    frameWriter.sendSignal(FrameHeader.Type.PING);
    scheduleTask(
        PING_TIMEOUT,
        () -> {
          current.isPingPending = false;
          if (current.readCount == readCount) {
            endSession(
                current, new IOException("nothing received within pingTimeout=" + PING_TIMEOUT));
          }
        });
  }

  private void scheduleIdleCheck(Session current) {
    long readCount = current.readCount;
    scheduleTask(
        IDLE_TIMEOUT,
        () -> {
          if (current.readCount == readCount && sentCalls.isEmpty() && unsentCalls.isEmpty()) {
            endSession(current, new IOException("the connection was idle"));
          } else if (!current.isEnded) {
            scheduleIdleCheck(current);
          }
        });
  }

  /**
   * Ends a session whose host name has moved to another IP address. Another node can have the
   * former one, and its answers would keep the session open. A failed lookup changes nothing.
   */
  private void scheduleNameCheck(Session current, InetAddress connectedAddress) {
    scheduleTask(
        NAME_CHECK_INTERVAL,
        () -> {
          if (current.isEnded) {
            return;
          }
          var _ =
              CompletableFuture.supplyAsync(
                      () -> hasNameLeft(connectedAddress), Thread::startVirtualThread)
                  .thenAcceptAsync(
                      hasLeft -> {
                        if (hasLeft) {
                          endSession(
                              current,
                              new IOException(
                                  "host="
                                      + address.host()
                                      + " no longer resolves to "
                                      + connectedAddress.getHostAddress()));
                        } else {
                          scheduleNameCheck(current, connectedAddress);
                        }
                      },
                      eventLoop);
        });
  }

  /** Blocks. */
  private boolean hasNameLeft(InetAddress connectedAddress) {
    try {
      return !List.of(InetAddress.getAllByName(address.host())).contains(connectedAddress);
    } catch (UnknownHostException e) {
      return false;
    }
  }

  private void scheduleTask(Duration delay, Runnable task) {
    var _ = eventLoop.schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void endSession(Session ended, Throwable cause) {
    if (ended.isEnded) {
      return;
    }
    ended.isEnded = true;
    session = null;
    if (ended.channel != null) {
      ChannelResources.abortChannel(ended.channel);
    }
    String message = describeFailure(cause);
    if (isConfigurationError(cause) && !message.equals(lastWarning)) {
      lastWarning = message;
      logger.warn("Cannot connect to address={}: {}", address, message);
    }
    failCalls(message);
  }

  private void failCalls(String message) {
    List<OutgoingCall<?>> sent = List.copyOf(sentCalls.values());
    List<OutgoingCall<?>> unsent = List.copyOf(unsentCalls);
    sentCalls.clear();
    unsent.forEach(this::removeUnsent);
    for (OutgoingCall<?> call : sent) {
      cancelTimer(call);
      call.fail(address, RpcException.Reason.CONNECTION_LOST, message);
    }
    for (OutgoingCall<?> call : unsent) {
      cancelTimer(call);
      call.fail(address, RpcException.Reason.UNREACHABLE, message);
    }
  }

  private static void cancelTimer(OutgoingCall<?> call) {
    if (call.timer != null) {
      call.timer.cancel(false);
    }
  }

  /** Netty's message for every certificate error is the same; only the causes differ. */
  static String describeFailure(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateExpiredException
          || cause instanceof CertificateNotYetValidException) {
        return "the peer's certificate has expired or is not valid yet: " + cause.getMessage();
      }
      if (cause instanceof CertificateException) {
        message = "no CA in ca.crt accepts the peer's certificate: " + cause.getMessage();
      }
    }
    return message;
  }

  private static boolean isConfigurationError(Throwable cause) {
    return cause instanceof Dialer.IncompatiblePeerException
        || cause instanceof MalformedDataException
        || cause instanceof javax.net.ssl.SSLHandshakeException
        || cause.getCause() instanceof javax.net.ssl.SSLHandshakeException;
  }
}
