package io.turnstile.runtime.message;

import io.turnstile.runtime.BinaryReader;
import java.nio.ByteBuffer;
import java.util.function.Function;

/**
 * A type's own encoding, which {@link MessageCodec} carries as a bytes field. The type declares it
 * as a static field named {@value #FIELD_NAME}.
 *
 * @param encoder returns a heap buffer, which is only read
 * @param decoder receives exactly the field's bytes
 */
public record OpaqueEncoding<T>(
    Function<T, ByteBuffer> encoder, Function<BinaryReader, T> decoder) {
  public static final String FIELD_NAME = "OPAQUE_ENCODING";
}
