package io.turnstile.runtime.message;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.turnstile.runtime.MalformedDataException;
import java.io.IOException;

/** Converts between one Java type and one occurrence of a field. */
interface ValueType {
  WireValue toWireValue(Object value);

  /** Reads what follows the field's tag. */
  Object readValue(CodedInputStream input) throws IOException;

  /** Returns the value of a missing field; throws {@link MalformedDataException} if it has none. */
  Object createDefault() throws IOException;

  default int getWireType() {
    return WireFormat.WIRETYPE_LENGTH_DELIMITED;
  }

  /** Like {@link #readValue}, but first checks the wire type in {@code tag}. */
  default Object readField(int tag, CodedInputStream input) throws IOException {
    if (WireFormat.getTagWireType(tag) != getWireType()) {
      throw new MalformedDataException(
          "fieldNumber=%d has wireType=%d; expected %d"
              .formatted(
                  WireFormat.getTagFieldNumber(tag),
                  WireFormat.getTagWireType(tag),
                  getWireType()));
    }
    return readValue(input);
  }
}
