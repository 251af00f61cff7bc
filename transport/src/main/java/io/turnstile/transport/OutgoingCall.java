package io.turnstile.transport;

import io.netty.buffer.ByteBuf;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.MalformedDataException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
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

  private final Codec<T> responseCodec;

  OutgoingCall(
      long callId, String methodName, Duration timeout, ByteBuf request, Codec<T> responseCodec) {
    this.callId = callId;
    this.methodName = methodName;
    this.timeout = timeout;
    this.request = request;
    requestBytes = request.readableBytes();
    this.responseCodec = responseCodec;
  }

  /** Completes the call with a response or failure frame from {@code address}. */
  void complete(Address address, FrameHeader frame, ByteBuf body) {
    try {
      var reader = new BinaryReader(body.nioBuffer());
      if (frame.type() == FrameHeader.Type.RESPONSE) {
        result.complete(responseCodec.read(reader));
      } else if (frame.type() == FrameHeader.Type.FAILURE) {
        fail(address, frame.getFailureReason(), FrameHeader.MESSAGE_CODEC.read(reader));
      } else {
        throw new MalformedDataException("frameType=" + frame.type() + "; expected RESPONSE");
      }
    } catch (RuntimeException e) {
      fail(address, RpcException.Reason.HANDLER_FAILED, "malformed response: " + e.getMessage());
    }
  }

  void fail(Address address, RpcException.Reason reason, String message) {
    result.completeExceptionally(RpcException.describeCall(reason, methodName, address, message));
  }
}
