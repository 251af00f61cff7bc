package io.turnstile.runtime.message;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.MalformedDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a value as a length-delimited Protocol Buffers message, whose schema is the declaration
 * of its Java type. Releases with different declarations can read each other's messages.
 *
 * <p>A record's components, a sealed interface's subtypes and an enum's constants are numbered in
 * declaration order. Once released, they can only be appended, or removed with {@link
 * ReservedNumbers}.
 *
 * <ul>
 *   <li>An unknown field is skipped.
 *   <li>A missing field is zero, false, empty, the nil UUID, the first enum constant, or the record
 *       of such defaults. A sealed interface and an {@link OpaqueEncoding} have no default, so a
 *       new component of such a type must be an {@code Optional}.
 *   <li>An unknown subtype or enum constant is malformed, so a new one is sent only once the
 *       cluster version says that every node reads it.
 * </ul>
 *
 * <p>Components can be {@code boolean}, {@code int}, {@code long}, {@code byte[]}, {@code long[]},
 * {@code String}, {@code UUID}, {@code List}, {@code Optional}, enums, records and sealed
 * interfaces; none can be null or recursive.
 */
public final class MessageCodec<T> implements Codec<T> {
  private final Class<T> javaType;

  /** Derived at the first use, because a process uses few of its methods while it starts. */
  private volatile @Nullable MessageType messageType;

  private MessageCodec(Class<T> javaType) {
    this.javaType = javaType;
  }

  /** A {@code javaType} that is not a record or a sealed interface becomes field 1. */
  public static <T> Codec<T> derive(Class<T> javaType) {
    return new MessageCodec<>(javaType);
  }

  @Override
  public void write(T value, BinaryWriter writer) {
    WireValue.Message message = getMessageType().toWireValue(value);
    writer.writeVarLong(message.getBodyBytes());
    writeBody(message, writer.appendRegion(message.getBodyBytes()));
  }

  /** Allocates the result once, which matters for a large commit. */
  @Override
  public byte[] encode(T value) {
    WireValue.Message message = getMessageType().toWireValue(value);
    var length = new BinaryWriter(16);
    length.writeVarLong(message.getBodyBytes());
    var buffer = ByteBuffer.allocate(length.getSizeBytes() + message.getBodyBytes());
    writeBody(message, buffer.put(length.asByteBuffer()));
    return buffer.array();
  }

  @Override
  @SuppressWarnings("unchecked") // Class.cast does not accept a primitive type's wrapper.
  public T read(BinaryReader reader) {
    var input = CodedInputStream.newInstance(reader.readRegion(reader.readLength()));
    input.enableAliasing(true);
    try {
      return (T) getMessageType().readBody(input);
    } catch (IOException e) {
      throw new MalformedDataException(
          "a message of type=" + javaType.getName() + " is malformed: " + e.getMessage(), e);
    }
  }

  private static void writeBody(WireValue.Message message, ByteBuffer target) {
    var output =
        CodedOutputStream.newInstance(
            target.array(), target.arrayOffset() + target.position(), target.remaining());
    try {
      message.writeBody(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    output.checkNoSpaceLeft();
  }

  private MessageType getMessageType() {
    MessageType result = messageType;
    if (result == null) {
      result = ValueTypes.getMessageType(javaType);
      messageType = result;
    }
    return result;
  }
}
