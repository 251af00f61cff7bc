package io.turnstile.transport;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.Futures;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.transport.RpcException.Reason;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The calling end of one file connection. An event loop dials it, and then a thread of its own
 * receives the responses, which come in the order of the requests. Thread-safe; the monitor guards
 * the fields, and is not held during I/O.
 */
final class FileClient implements FileTransferResources.Connection {
  private record Fetch(
      String methodName, Duration timeout, long startNanos, CompletableFuture<BulkData> result) {}

  private static final class PooledBulkData implements BulkData {
    private final BufferPool.Buffer buffer;
    private final int checksum;
    private final AtomicBoolean isClosed = new AtomicBoolean();

    PooledBulkData(BufferPool.Buffer buffer, int checksum) {
      this.buffer = buffer;
      this.checksum = checksum;
    }

    @Override
    public ByteBuffer getBytes() {
      if (isClosed.get()) {
        throw new IllegalStateException("the bulk data is closed");
      }
      return buffer.bytes.duplicate().rewind();
    }

    @Override
    public int getChecksum() {
      return checksum;
    }

    @Override
    public void close() {
      if (isClosed.compareAndSet(false, true)) {
        buffer.release();
      }
    }
  }

  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

  private final FileTransferResources resources;
  private final Address address;
  private final Supplier<@Nullable UUID> clusterId;
  private final Consumer<FileClient> onClosed;

  /** Unanswered, in order. The requests of the last {@link #unsentCount} are in the buffer. */
  private final Deque<Fetch> fetches = new ArrayDeque<>();

  private BinaryWriter unsentRequests = new BinaryWriter(256);
  private int unsentCount;
  private @Nullable UUID announcedClusterId;

  /** Present while an event loop has the connection. */
  private @Nullable Channel channel;

  private @Nullable FrameStream stream;
  private boolean isSending;
  private boolean isClosed;
  private long lastUseNanos = System.nanoTime();

  FileClient(
      FileTransferResources resources,
      Address address,
      Supplier<@Nullable UUID> clusterId,
      Consumer<FileClient> onClosed) {
    this.resources = resources;
    this.address = address;
    this.clusterId = clusterId;
    this.onClosed = onClosed;
  }

  void dial(ChannelResources channels) {
    resources.addConnection(this);
    EventLoop eventLoop = channels.getGroup(TrafficClass.FILE_TRANSFER).next();
    try {
      eventLoop.execute(
          () -> {
            var _ =
                Dialer.dial(
                        channels,
                        eventLoop,
                        address,
                        TrafficClass.FILE_TRANSFER,
                        new ChannelHandover(this::leaveEventLoop, this::abortAfterFailure))
                    .whenComplete(
                        (dialed, failure) -> {
                          if (failure == null) {
                            setChannel(dialed);
                          } else {
                            abortAfterFailure(failure);
                          }
                        });
          });
    } catch (RejectedExecutionException _) {
      abort("the network is closed");
    }
  }

  /**
   * Returns null if the connection is closed. The requests that accumulate while the sending thread
   * wakes up share one packet.
   */
  synchronized <RequestT> @Nullable CompletableFuture<BulkData> tryFetch(
      BulkMethod<RequestT> method, RequestT request, Duration timeout) {
    if (isClosed) {
      return null;
    }
    byte[] body = method.requestCodec().encode(request);
    UUID boundClusterId = clusterId.get();
    if (boundClusterId != null && !boundClusterId.equals(announcedClusterId)) {
      announcedClusterId = boundClusterId;
      FrameHeader.append(
          unsentRequests,
          FrameHeader.Type.CLUSTER,
          0,
          FrameHeader.CLUSTER_CODEC.encode(boundClusterId));
    }
    FrameHeader.append(unsentRequests, FrameHeader.Type.REQUEST, method.name().hashCode(), body);
    lastUseNanos = System.nanoTime();
    var fetch = new Fetch(method.name(), timeout, lastUseNanos, new CompletableFuture<>());
    fetches.add(fetch);
    unsentCount++;
    startSending();
    return fetch.result;
  }

  @Override
  public void checkTimeouts(long nowNanos) {
    Fetch expired = null;
    boolean isIdle;
    synchronized (this) {
      for (Fetch fetch : fetches) {
        if (nowNanos - fetch.startNanos >= TimeUnit.NANOSECONDS.convert(fetch.timeout)) {
          expired = fetch;
          break;
        }
      }
      isIdle = fetches.isEmpty() && nowNanos - lastUseNanos >= IDLE_TIMEOUT.toNanos();
      isClosed |= isIdle || expired != null;
    }
    if (expired != null) {
      fail(expired, Reason.TIMEOUT, "no response within timeout=" + expired.timeout);
      abort("another fetch on this connection timed out");
    } else if (isIdle) {
      abort("the connection was idle");
    }
  }

  @Override
  public void abort(String reason) {
    List<Fetch> failed;
    int sentCount;
    synchronized (this) {
      isClosed = true;
      failed = List.copyOf(fetches);
      sentCount = failed.size() - unsentCount;
      fetches.clear();
      unsentCount = 0;
      if (stream != null) {
        stream.abort();
      } else if (channel != null) {
        Channel dialed = channel;
        channel = null;
        ChannelResources.abortChannel(dialed);
      }
    }
    resources.removeConnection(this);
    onClosed.accept(this);
    for (int i = 0; i < failed.size(); i++) {
      fail(failed.get(i), i < sentCount ? Reason.CONNECTION_LOST : Reason.UNREACHABLE, reason);
    }
  }

  private void abortAfterFailure(Throwable failure) {
    abort(ClientConnection.describeFailure(Futures.unwrapFailure(failure)));
  }

  private synchronized void leaveEventLoop() {
    Channel dialed = channel;
    if (dialed != null) {
      var _ = dialed.deregister().addListener(_ -> startReceiving(dialed));
    }
  }

  private void setChannel(Channel dialed) {
    synchronized (this) {
      if (isClosed) {
        ChannelResources.abortChannel(dialed);
        return;
      }
      channel = dialed;
    }
    var _ = dialed.closeFuture().addListener(_ -> abort("the connection closed"));
    new FrameWriter(dialed).sendSignal(FrameHeader.Type.PING);
  }

  private void startReceiving(Channel dialed) {
    try {
      synchronized (this) {
        if (channel != null && !isClosed) {
          // An abort removes the connection only after this block, so the executor still runs.
          FrameStream started = FrameStream.takeOver(resources, dialed, /* receivesFiles= */ true);
          channel = null;
          stream = started;
          resources.getThreads().execute(() -> receiveResponses(started));
          startSending();
        }
      }
    } catch (IOException | OutOfMemoryError e) {
      abort(e.toString());
    }
  }

  private synchronized void startSending() {
    if (stream != null && !isSending) {
      isSending = true;
      resources.getThreads().execute(this::sendRequests);
    }
  }

  private void sendRequests() {
    try {
      while (true) {
        ByteBuffer requests;
        FrameStream current;
        synchronized (this) {
          isSending = unsentCount > 0;
          if (!isSending) {
            return;
          }
          requests = unsentRequests.asByteBuffer();
          unsentRequests = new BinaryWriter(256);
          unsentCount = 0;
          current = Objects.requireNonNull(stream);
        }
        current.writeFrames(requests);
      }
    } catch (IOException | OutOfMemoryError e) {
      abort(e.toString());
    }
  }

  private void receiveResponses(FrameStream input) {
    String reason = "the receiving thread failed";
    try {
      while (true) {
        FrameHeader frame = input.readHeader();
        Fetch fetch = getAwaitedFetch();
        if (frame.type() == FrameHeader.Type.BULK_DATA) {
          receiveSlice(input, frame, fetch);
        } else {
          receiveFailure(input, frame, fetch);
        }
      }
    } catch (IOException | MalformedDataException | OutOfMemoryError e) {
      reason = e.toString();
    } finally {
      abort(reason);
      input.close();
    }
  }

  private synchronized Fetch getAwaitedFetch() {
    if (fetches.size() == unsentCount) {
      throw new MalformedDataException("the peer sent a response without a request");
    }
    return fetches.getFirst();
  }

  private void receiveSlice(FrameStream input, FrameHeader frame, Fetch fetch) throws IOException {
    BufferPool.Buffer buffer = resources.acquireBuffer(frame.bodyBytes());
    boolean isDelivered = false;
    try {
      input.readFully(buffer.bytes);
      synchronized (this) {
        fetches.pollFirst();
      }
      isDelivered = fetch.result.complete(new PooledBulkData(buffer, frame.tag()));
    } finally {
      if (!isDelivered) {
        buffer.release();
      }
    }
  }

  /**
   * Closes the connection if no other fetch waits, so that the next one resolves the host name
   * again: another node can have taken the former IP address.
   */
  private void receiveFailure(FrameStream input, FrameHeader frame, Fetch fetch)
      throws IOException {
    if (frame.type() != FrameHeader.Type.FAILURE) {
      throw new MalformedDataException("frameType=" + frame.type() + "; expected BULK_DATA");
    }
    String message =
        FrameHeader.MESSAGE_CODEC.read(new BinaryReader(input.readBytes(frame.bodyBytes())));
    boolean wasLast;
    synchronized (this) {
      fetches.pollFirst();
      wasLast = fetches.isEmpty();
      isClosed |= wasLast;
    }
    fail(fetch, frame.getFailureReason(), message);
    if (wasLast) {
      throw new IOException("the last fetch failed");
    }
  }

  private void fail(Fetch fetch, Reason reason, String message) {
    fetch.result.completeExceptionally(
        RpcException.describeCall(reason, fetch.methodName, address, message));
  }
}
