package io.turnstile.transport;

import io.netty.channel.Channel;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Futures;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.transport.RpcException.Reason;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The serving end of one file connection, on a thread of its own. It starts the handlers of all
 * requests that have arrived together, and then reads and sends their slices in order. At most one
 * slice is in memory; the socket's send buffer keeps the link busy between two.
 */
final class FileServer implements FileTransferResources.Connection {
  /** A registered {@link BulkMethod}. */
  record Handler<RequestT>(
      Codec<RequestT> requestCodec,
      Executor executor,
      Function<RequestT, CompletableFuture<FileSlice>> function) {
    CompletableFuture<FileSlice> invoke(ByteBuffer body) {
      try {
        return CompletableFuture.completedFuture(requestCodec.read(new BinaryReader(body)))
            .thenComposeAsync(function, executor);
      } catch (RuntimeException e) {
        return CompletableFuture.failedFuture(e);
      }
    }
  }

  /** {@code failureReason} applies if {@code slice} fails. */
  private record Response(CompletableFuture<FileSlice> slice, Reason failureReason) {}

  private static final Logger logger = LoggerFactory.getLogger(FileServer.class);

  /** Ends a connection whose caller neither reads nor asks, although it has not closed it. */
  private static final Duration STALL_TIMEOUT = FileClient.IDLE_TIMEOUT.plusSeconds(30);

  /** Further requests wait in the socket. */
  private static final int MAX_OPEN_CALL_COUNT = 256;

  private static final int MAX_MESSAGE_LENGTH = 4096;

  private final FileTransferResources resources;
  private final FrameStream stream;
  private final IntFunction<@Nullable Handler<?>> handlers;
  private final Supplier<@Nullable UUID> clusterId;
  private final Deque<Response> responses = new ArrayDeque<>();
  private final SliceReader reader;
  private @Nullable UUID peerClusterId;
  private volatile long lastProgressNanos = System.nanoTime();
  private volatile @Nullable CompletableFuture<FileSlice> awaitedSlice;
  private volatile boolean isAborted;

  private FileServer(
      FileTransferResources resources,
      FrameStream stream,
      IntFunction<@Nullable Handler<?>> handlers,
      Supplier<@Nullable UUID> clusterId) {
    this.resources = resources;
    this.stream = stream;
    this.handlers = handlers;
    this.clusterId = clusterId;
    reader = resources.createSliceReader();
  }

  /** Returns the listener that takes the authenticated {@code channel} from its event loop. */
  static FrameDecoder.Listener awaitHandover(
      FileTransferResources resources,
      Channel channel,
      IntFunction<@Nullable Handler<?>> handlers,
      Supplier<@Nullable UUID> clusterId) {
    return new ChannelHandover(
        () -> {
          var _ =
              channel
                  .deregister()
                  .addListener(_ -> serveChannel(resources, channel, handlers, clusterId));
        },
        cause -> logger.debug("Closing a file connection: {}", cause.toString()));
  }

  private static void serveChannel(
      FileTransferResources resources,
      Channel channel,
      IntFunction<@Nullable Handler<?>> handlers,
      Supplier<@Nullable UUID> clusterId) {
    FrameStream stream;
    try {
      stream = FrameStream.takeOver(resources, channel, /* receivesFiles= */ false);
    } catch (IOException | OutOfMemoryError e) {
      logger.debug("Cannot serve address={}: {}", channel.remoteAddress(), e.toString());
      ChannelResources.abortChannel(channel);
      return;
    }
    try {
      resources
          .getThreads()
          .execute(new FileServer(resources, stream, handlers, clusterId)::serveRequests);
    } catch (RejectedExecutionException _) {
      stream.close();
    }
  }

  @Override
  public void checkTimeouts(long nowNanos) {
    if (nowNanos - lastProgressNanos >= STALL_TIMEOUT.toNanos()) {
      abort("no progress within stallTimeout=" + STALL_TIMEOUT);
    }
  }

  @Override
  public long getUnacknowledgedUploadBytes() {
    return stream.getUnacknowledgedBytes();
  }

  @Override
  public void abort(String reason) {
    logger.debug("Aborting a file connection: {}", reason);
    isAborted = true;
    stream.abort();
    CompletableFuture<FileSlice> slice = awaitedSlice;
    if (slice != null) {
      slice.cancel(false);
    }
  }

  private void serveRequests() {
    resources.addConnection(this);
    try {
      stream.writeFrames(FrameHeader.encodeHeader(0, FrameHeader.Type.PONG, 0, 0).nioBuffer());
      while (!isAborted) {
        do {
          readRequest();
        } while (stream.hasBufferedInput() && responses.size() < MAX_OPEN_CALL_COUNT);
        while (!responses.isEmpty()) {
          lastProgressNanos = System.nanoTime();
          sendResponse(responses.remove());
        }
        reader.releaseFile();
      }
    } catch (IOException | MalformedDataException | OutOfMemoryError e) {
      logger.debug("Closing a file connection: {}", e.toString());
    } finally {
      resources.removeConnection(this);
      stream.close();
      reader.releaseFile();
    }
  }

  private void readRequest() throws IOException {
    FrameHeader frame = stream.readHeader();
    ByteBuffer body = stream.readBytes(frame.bodyBytes());
    if (frame.type() == FrameHeader.Type.CLUSTER) {
      peerClusterId = FrameHeader.CLUSTER_CODEC.read(new BinaryReader(body));
      return;
    }
    if (frame.type() != FrameHeader.Type.REQUEST) {
      throw new MalformedDataException("a caller sent frameType=" + frame.type());
    }
    Handler<?> handler = handlers.apply(frame.tag());
    String mismatch = ServerConnection.findClusterMismatch(clusterId.get(), peerClusterId);
    if (mismatch != null) {
      refuseRequest(Reason.WRONG_CLUSTER, mismatch);
    } else if (handler == null) {
      refuseRequest(Reason.UNKNOWN_METHOD, "the method is not registered");
    } else {
      responses.add(new Response(handler.invoke(body), Reason.HANDLER_FAILED));
    }
  }

  private void refuseRequest(Reason reason, String message) {
    responses.add(new Response(CompletableFuture.failedFuture(new IOException(message)), reason));
  }

  private void sendResponse(Response response) throws IOException {
    awaitedSlice = response.slice;
    if (isAborted) {
      throw new IOException("the connection was aborted");
    }
    FileSlice slice;
    ByteBuffer header;
    try {
      slice = response.slice.join();
      header =
          FrameHeader.encodeHeader(
                  slice.lengthBytes(), FrameHeader.Type.BULK_DATA, 0, slice.checksum())
              .nioBuffer();
    } catch (CompletionException | CancellationException | MalformedDataException e) {
      sendFailure(response.failureReason, Futures.unwrapFailure(e));
      return;
    }
    // A disk needs large reads, but parts of the page cache are best sent from the CPU's cache.
    boolean isReadWhole = slice.isUncached() && resources.tryReserveWholeSlice();
    try {
      sendSlice(
          header,
          slice,
          isReadWhole
              ? slice.lengthBytes()
              : Math.min(slice.lengthBytes(), FrameStream.TRANSFER_BYTES));
    } finally {
      if (isReadWhole) {
        resources.releaseWholeSlice();
      }
    }
  }

  /** A read error after the first part can only close the connection. */
  private void sendSlice(ByteBuffer header, FileSlice slice, int partBytes) throws IOException {
    BufferPool.Buffer buffer = resources.acquireBuffer(partBytes);
    try {
      try {
        reader.readPart(slice, 0, buffer.bytes);
      } catch (IOException e) {
        sendFailure(Reason.HANDLER_FAILED, e);
        return;
      }
      writePaced(header, buffer.bytes);
      for (int offset = partBytes; offset < slice.lengthBytes(); offset += partBytes) {
        buffer.bytes.clear().limit(Math.min(partBytes, slice.lengthBytes() - offset));
        reader.readPart(slice, offset, buffer.bytes);
        writePaced(header, buffer.bytes);
      }
    } finally {
      buffer.release();
    }
  }

  /** Consumes what remains of {@code header}, and then {@code body}. */
  private void writePaced(ByteBuffer header, ByteBuffer body) throws IOException {
    UploadPacer pacer = resources.getUploadPacer();
    int endOffset = body.limit();
    do {
      int byteCount =
          body.position() == endOffset
              ? 0
              : pacer.awaitPart(endOffset - body.position(), () -> isAborted);
      stream.write(header, body.limit(body.position() + byteCount));
      pacer.recordSentBytes(byteCount);
    } while (body.position() < endOffset);
  }

  private void sendFailure(Reason reason, Throwable failure) throws IOException {
    String message =
        reason == Reason.HANDLER_FAILED ? failure.toString() : String.valueOf(failure.getMessage());
    var frame = new BinaryWriter(256);
    FrameHeader.append(
        frame,
        FrameHeader.Type.FAILURE,
        reason.ordinal(),
        FrameHeader.MESSAGE_CODEC.encode(
            message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH))));
    stream.writeFrames(frame.asByteBuffer());
  }
}
