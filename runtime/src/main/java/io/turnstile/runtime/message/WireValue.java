package io.turnstile.runtime.message;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A field's value with its encoded size. A message's length precedes it, so the sizes are computed
 * first, and then each byte is written once.
 */
sealed interface WireValue {
  /** Returns whether this is the value of a missing field, which need not be written. */
  boolean isDefault();

  int computeFieldBytes(int number);

  void writeField(int number, CodedOutputStream output) throws IOException;

  /** An integer, a boolean or an enum constant. */
  record Varint(long value) implements WireValue {
    @Override
    public boolean isDefault() {
      return value == 0;
    }

    @Override
    public int computeFieldBytes(int number) {
      return CodedOutputStream.computeInt64Size(number, value);
    }

    @Override
    public void writeField(int number, CodedOutputStream output) throws IOException {
      output.writeInt64(number, value);
    }
  }

  /** A range of {@code array}, which is not copied. */
  record Bytes(byte[] array, int offset, int length) implements WireValue {
    Bytes(byte[] array) {
      this(array, 0, array.length);
    }

    Bytes(ByteBuffer buffer) {
      this(buffer.array(), buffer.arrayOffset() + buffer.position(), buffer.remaining());
    }

    @Override
    public boolean isDefault() {
      return length == 0;
    }

    @Override
    public int computeFieldBytes(int number) {
      return computeDelimitedBytes(number, length);
    }

    @Override
    public void writeField(int number, CodedOutputStream output) throws IOException {
      output.writeByteArray(number, array, offset, length);
    }
  }

  /** Fields, in the order in which they are written. */
  final class Message implements WireValue {
    private int[] numbers;
    private WireValue[] values;
    private int fieldCount;
    private int bodyBytes;

    Message(int expectedFieldCount) {
      numbers = new int[expectedFieldCount];
      values = new WireValue[expectedFieldCount];
    }

    void addField(int number, WireValue value) {
      if (fieldCount == numbers.length) {
        numbers = Arrays.copyOf(numbers, 2 * fieldCount + 1);
        values = Arrays.copyOf(values, numbers.length);
      }
      numbers[fieldCount] = number;
      values[fieldCount++] = value;
      bodyBytes = Math.addExact(bodyBytes, value.computeFieldBytes(number));
    }

    int getBodyBytes() {
      return bodyBytes;
    }

    void writeBody(CodedOutputStream output) throws IOException {
      for (int i = 0; i < fieldCount; i++) {
        values[i].writeField(numbers[i], output);
      }
    }

    @Override
    public boolean isDefault() {
      return fieldCount == 0;
    }

    @Override
    public int computeFieldBytes(int number) {
      return computeDelimitedBytes(number, bodyBytes);
    }

    @Override
    public void writeField(int number, CodedOutputStream output) throws IOException {
      output.writeTag(number, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      output.writeUInt32NoTag(bodyBytes);
      writeBody(output);
    }
  }

  private static int computeDelimitedBytes(int number, int length) {
    return Math.addExact(
        CodedOutputStream.computeTagSize(number) + CodedOutputStream.computeUInt32SizeNoTag(length),
        length);
  }
}
