package io.turnstile.transport;

import io.turnstile.runtime.Codec;
import io.turnstile.runtime.message.MessageCodec;

/** A remote procedure. The hash of {@code name} identifies it on the wire. */
public record RpcMethod<RequestT, ResponseT>(
    String name,
    TrafficClass trafficClass,
    Codec<RequestT> requestCodec,
    Codec<ResponseT> responseCodec) {
  /** The request or response of a method that has none. */
  public record Empty() {}

  /** Creates a method whose messages are encoded by {@link MessageCodec}. */
  public static <RequestT, ResponseT> RpcMethod<RequestT, ResponseT> of(
      String name,
      TrafficClass trafficClass,
      Class<RequestT> requestType,
      Class<ResponseT> responseType) {
    return new RpcMethod<>(
        name, trafficClass, MessageCodec.derive(requestType), MessageCodec.derive(responseType));
  }
}
