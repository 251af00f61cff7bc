package io.turnstile.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The header of a frame: body length (4 bytes), type (1), call ID (8) and tag (4).
 *
 * @param tag the method ID of a request, the checksum of bulk data or the reason of a failure
 */
record FrameHeader(int bodyBytes, Type type, long callId, int tag) {
  /** The ordinal is part of the wire format. */
  enum Type {
    /** The caller's cluster ID, which applies to its later requests. */
    CLUSTER,
    REQUEST,
    RESPONSE,
    BULK_DATA,
    FAILURE,
    PING,
    PONG,
    /** Asks for a token for {@link Stripes}, or returns it as the call ID. */
    STRIPE_TOKEN,
    /** The first frame of a stripe, with the token as the call ID and its index as the tag. */
    STRIPE,
    /** Some bytes of another frame. */
    PART
  }

  static final int HEADER_BYTES = 17;

  /** Exceeds the largest batch. */
  static final int MAX_BODY_BYTES = 160 << 20;

  static final int MAX_BULK_BYTES = 64 << 20;

  static final Codec<UUID> CLUSTER_CODEC = Codec.derive(UUID.class);

  /** Of the body of a {@link Type#FAILURE}. */
  static final Codec<String> MESSAGE_CODEC = Codec.derive(String.class);

  private static final Type[] TYPES = Type.values();

  /** Consumes a header; throws {@link MalformedDataException} if it is invalid. */
  static FrameHeader read(ByteBuffer input) {
    int bodyBytes = input.getInt();
    int typeIndex = Byte.toUnsignedInt(input.get());
    if (typeIndex >= TYPES.length) {
      throw new MalformedDataException("frameType=" + typeIndex + " is not defined");
    }
    requireSize(TYPES[typeIndex], bodyBytes);
    return new FrameHeader(bodyBytes, TYPES[typeIndex], input.getLong(), input.getInt());
  }

  /** A reason of a later release counts as a failed handler, which promises nothing. */
  RpcException.Reason getFailureReason() {
    return Stream.of(RpcException.Reason.WRONG_CLUSTER, RpcException.Reason.UNKNOWN_METHOD)
        .filter(reason -> reason.ordinal() == tag)
        .findFirst()
        .orElse(RpcException.Reason.HANDLER_FAILED);
  }

  /** Appends a frame of a file connection, whose calls have no ID. */
  static void append(BinaryWriter writer, Type type, int tag, byte[] body) {
    writeHeader(writer, body.length, type, 0, tag);
    writer.writeRaw(body, 0, body.length);
  }

  /** Encodes a whole frame on the heap, so that a queue can drop it without releasing it. */
  static <T> ByteBuf encode(Type type, long callId, int tag, Codec<T> codec, T body) {
    var writer = new BinaryWriter(256);
    writeHeader(writer, 0, type, callId, tag);
    codec.write(body, writer);
    int bodyBytes = writer.getSizeBytes() - HEADER_BYTES;
    requireSize(type, bodyBytes);
    return Unpooled.wrappedBuffer(writer.asByteBuffer().putInt(0, bodyBytes));
  }

  static ByteBuf encodeHeader(int bodyBytes, Type type, long callId, int tag) {
    requireSize(type, bodyBytes);
    var writer = new BinaryWriter(HEADER_BYTES);
    writeHeader(writer, bodyBytes, type, callId, tag);
    return Unpooled.wrappedBuffer(writer.asByteBuffer());
  }

  private static void writeHeader(
      BinaryWriter writer, int bodyBytes, Type type, long callId, int tag) {
    writer.writeInt(bodyBytes);
    writer.writeByte(type.ordinal());
    writer.writeLong(callId);
    writer.writeInt(tag);
  }

  private static void requireSize(Type type, int bodyBytes) {
    int maxBytes = type == Type.BULK_DATA ? MAX_BULK_BYTES : MAX_BODY_BYTES;
    if (bodyBytes < 0 || bodyBytes > maxBytes) {
      throw new MalformedDataException(
          "frame of type=" + type + " has bodyBytes=" + bodyBytes + "; expected 0 to " + maxBytes);
    }
  }
}
