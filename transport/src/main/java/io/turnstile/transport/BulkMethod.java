package io.turnstile.transport;

import io.turnstile.runtime.Codec;
import io.turnstile.runtime.message.MessageCodec;

/** A remote procedure of {@link TrafficClass#FILE_TRANSFER} whose response is a range of a file. */
public record BulkMethod<RequestT>(String name, Codec<RequestT> requestCodec) {
  /** Creates a method whose requests are encoded by {@link MessageCodec}. */
  public static <RequestT> BulkMethod<RequestT> of(String name, Class<RequestT> requestType) {
    return new BulkMethod<>(name, MessageCodec.derive(requestType));
  }
}
