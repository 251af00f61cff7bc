package io.turnstile.transport;

import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** A registered method. */
record MethodHandler<RequestT, ResponseT>(
    Codec<RequestT> requestCodec,
    Executor executor,
    Function<RequestT, CompletableFuture<ResponseT>> function,
    Codec<ResponseT> responseCodec) {
  /** Decodes the request now, runs the method on its executor, and sends exactly one response. */
  void invoke(ServerConnection connection, long callId, BinaryReader body) {
    CompletableFuture<ResponseT> response = new CompletableFuture<>();
    var _ =
        response
            .thenAccept(value -> connection.sendResponse(callId, responseCodec, value))
            .exceptionally(
                failure -> {
                  connection.sendFailure(
                      callId,
                      RpcException.Reason.HANDLER_FAILED,
                      Futures.unwrapFailure(failure).toString());
                  return null;
                });
    try {
      RequestT request = requestCodec.read(body);
      executor.execute(() -> runFunction(request, response));
    } catch (RuntimeException e) {
      response.completeExceptionally(e);
    }
  }

  private void runFunction(RequestT request, CompletableFuture<ResponseT> response) {
    try {
      var _ =
          function
              .apply(request)
              .whenComplete(
                  (value, failure) -> {
                    if (failure == null) {
                      response.complete(value);
                    } else {
                      response.completeExceptionally(failure);
                    }
                  });
    } catch (RuntimeException e) {
      response.completeExceptionally(e);
    }
  }
}
