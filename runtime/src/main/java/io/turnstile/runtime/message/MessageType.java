package io.turnstile.runtime.message;

import com.google.protobuf.CodedInputStream;
import io.turnstile.runtime.MalformedDataException;
import java.io.IOException;

/** A type that is encoded as tagged fields. */
interface MessageType extends ValueType {
  @Override
  WireValue.Message toWireValue(Object value);

  /** Reads fields up to the current limit of {@code input}. */
  Object readBody(CodedInputStream input) throws IOException;

  @Override
  default Object readValue(CodedInputStream input) throws IOException {
    int outerLimit = input.pushLimit(input.readRawVarint32());
    Object value = readBody(input);
    if (input.getBytesUntilLimit() != 0) {
      throw new MalformedDataException(
          "a nested message lacks missingBytes=" + input.getBytesUntilLimit());
    }
    input.popLimit(outerLimit);
    return value;
  }

  @Override
  default Object createDefault() throws IOException {
    return readBody(CodedInputStream.newInstance(new byte[0]));
  }

  /** Skips a field that another release has declared. */
  static void skipField(int tag, CodedInputStream input) throws IOException {
    if (!input.skipField(tag)) {
      throw new MalformedDataException("tag=" + tag + " ends a group that has not started");
    }
  }
}
