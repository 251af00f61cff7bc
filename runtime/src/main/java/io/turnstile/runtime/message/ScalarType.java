package io.turnstile.runtime.message;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.turnstile.runtime.MalformedDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.UUID;

/** The types without fields of their own. */
enum ScalarType implements ValueType {
  BOOL(false),
  INT32(0),
  INT64(0L),
  BYTES(new byte[0]),
  STRING(""),
  /** 16 big-endian bytes, or none for the nil UUID. */
  UUID_BYTES(new UUID(0, 0)),
  /** A {@code long[]}, which suits hashes. */
  PACKED_FIXED64(new long[0]);

  private static final int UUID_SIZE_BYTES = 16;

  @SuppressWarnings("ImmutableEnumChecker") // The arrays are empty.
  private final Object defaultValue;

  ScalarType(Object defaultValue) {
    this.defaultValue = defaultValue;
  }

  @Override
  public WireValue toWireValue(Object value) {
    return switch (this) {
      case BOOL -> new WireValue.Varint((Boolean) value ? 1 : 0);
      case INT32 -> new WireValue.Varint((Integer) value);
      case INT64 -> new WireValue.Varint((Long) value);
      case BYTES -> new WireValue.Bytes((byte[]) value);
      case STRING -> new WireValue.Bytes(((String) value).getBytes(StandardCharsets.UTF_8));
      case UUID_BYTES -> new WireValue.Bytes(encodeUuid((UUID) value));
      case PACKED_FIXED64 -> new WireValue.Bytes(encodeLongs((long[]) value));
    };
  }

  @Override
  public Object readValue(CodedInputStream input) throws IOException {
    return switch (this) {
      case BOOL -> input.readBool();
      case INT32 -> input.readInt32();
      case INT64 -> input.readInt64();
      case BYTES -> input.readByteArray();
      case STRING -> input.readString();
      case UUID_BYTES -> decodeUuid(input.readByteBuffer());
      case PACKED_FIXED64 -> decodeLongs(input.readByteBuffer());
    };
  }

  @Override
  public Object createDefault() {
    return defaultValue;
  }

  @Override
  public int getWireType() {
    return switch (this) {
      case BOOL, INT32, INT64 -> WireFormat.WIRETYPE_VARINT;
      case BYTES, STRING, UUID_BYTES, PACKED_FIXED64 -> WireFormat.WIRETYPE_LENGTH_DELIMITED;
    };
  }

  private byte[] encodeUuid(UUID value) {
    return value.equals(defaultValue)
        ? new byte[0]
        : ByteBuffer.allocate(UUID_SIZE_BYTES)
            .putLong(value.getMostSignificantBits())
            .putLong(value.getLeastSignificantBits())
            .array();
  }

  private Object decodeUuid(ByteBuffer bytes) {
    if (!bytes.hasRemaining()) {
      return defaultValue;
    }
    if (bytes.remaining() != UUID_SIZE_BYTES) {
      throw new MalformedDataException(
          "a UUID has sizeBytes=" + bytes.remaining() + "; expected " + UUID_SIZE_BYTES);
    }
    return new UUID(bytes.getLong(), bytes.getLong());
  }

  private static byte[] encodeLongs(long[] values) {
    var bytes = ByteBuffer.allocate(Math.multiplyExact(Long.BYTES, values.length));
    bytes.order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().put(values);
    return bytes.array();
  }

  private static long[] decodeLongs(ByteBuffer bytes) {
    if (bytes.remaining() % Long.BYTES != 0) {
      throw new MalformedDataException(
          "packed fixed64 values have sizeBytes="
              + bytes.remaining()
              + "; expected a multiple of 8");
    }
    long[] values = new long[bytes.remaining() / Long.BYTES];
    bytes.duplicate().order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().get(values);
    return values;
  }
}
