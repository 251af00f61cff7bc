package io.turnstile.transport;

import io.netty.buffer.ByteBuf;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.MalformedDataException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One call in progress. After its submission, only the connection's event loop touches it. */
final class OutgoingCall<T> {
  final long callId;
  final String methodName;
  final Duration timeout;
  final int requestBytes;
  final CompletableFuture<T> result = new CompletableFuture<>();

  /** Null once the request has been written, after which the handler may have run. */
  @Nullable ByteBuf request;

  @Nullable Future<?> timer;

  private final Frame.Type responseType;
  private final BiFunction<Frame, ByteBuf, T> decoder;

  OutgoingCall(
      long callId,
      String methodName,
      Duration timeout,
      ByteBuf request,
      Frame.Type responseType,
      BiFunction<Frame, ByteBuf, T> decoder) {
    this.callId = callId;
    this.methodName = methodName;
    this.timeout = timeout;
    this.request = request;
    requestBytes = request.readableBytes();
    this.responseType = responseType;
    this.decoder = decoder;
  }

  boolean isBulk() {
    return responseType == Frame.Type.BULK_DATA;
  }

  /** Completes the call with a response or failure frame from {@code address}. */
  void complete(Address address, Frame frame, ByteBuf body) {
    try {
      if (frame.type() == responseType) {
        T value = decoder.apply(frame, body);
        if (!result.complete(value) && value instanceof BulkData data) {
          data.close();
        }
      } else if (frame.type() == Frame.Type.FAILURE) {
        fail(
            address,
            getFailureReason(frame),
            Codec.derive(String.class).read(new BinaryReader(body.nioBuffer())));
      } else {
        throw new MalformedDataException(
            "frameType=" + frame.type() + "; expected " + responseType);
      }
    } catch (RuntimeException e) {
      fail(address, RpcException.Reason.HANDLER_FAILED, "malformed response: " + e.getMessage());
    }
  }

  /** A reason of a later release counts as a failed handler, which promises nothing. */
  private static RpcException.Reason getFailureReason(Frame frame) {
    return Stream.of(RpcException.Reason.WRONG_CLUSTER, RpcException.Reason.UNKNOWN_METHOD)
        .filter(reason -> reason.ordinal() == frame.tag())
        .findFirst()
        .orElse(RpcException.Reason.HANDLER_FAILED);
  }

  void fail(Address address, RpcException.Reason reason, String message) {
    result.completeExceptionally(
        new RpcException(
            reason, "method=" + methodName + " at address=" + address + ": " + message));
  }
}
