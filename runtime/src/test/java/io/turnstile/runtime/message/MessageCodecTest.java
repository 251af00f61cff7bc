package io.turnstile.runtime.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.MalformedDataException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
  enum Color {
    RED,
    GREEN
  }

  enum LaterColor {
    RED,
    GREEN,
    BLUE
  }

  sealed interface Shape {
    record Point() implements Shape {}

    record Label(String text) implements Shape {}
  }

  sealed interface LaterShape {
    record Point() implements LaterShape {}

    record Label(String text, int sizePoints) implements LaterShape {}

    record Circle(int radius) implements LaterShape {}
  }

  record Token(int value) {
    static final OpaqueEncoding<Token> OPAQUE_ENCODING =
        new OpaqueEncoding<>(
            token -> ByteBuffer.allocate(4).putInt(0, token.value),
            reader -> new Token(reader.readInt()));
  }

  record Position(long value) {}

  record Original(int count, List<Shape> shapes) {}

  record Extended(
      int count,
      List<LaterShape> shapes,
      boolean flag,
      long offset,
      String name,
      UUID id,
      byte[] bytes,
      long[] hashes,
      Color color,
      Position position,
      Optional<Integer> limit,
      List<List<Long>> groups,
      Optional<Token> token) {}

  @ReservedNumbers(1)
  record Reduced(List<Shape> shapes) {}

  static final Codec<Original> ORIGINAL_CODEC = MessageCodec.derive(Original.class);
  static final Codec<Extended> EXTENDED_CODEC = MessageCodec.derive(Extended.class);
  static final Original ORIGINAL =
      new Original(300, List.of(new Shape.Point(), new Shape.Label("é")));
  static final Extended EXTENDED =
      new Extended(
          300,
          List.of(new LaterShape.Point(), new LaterShape.Label("é", 12)),
          true,
          -2,
          "name",
          new UUID(1, 2),
          new byte[] {3},
          new long[] {4, -5},
          Color.GREEN,
          new Position(6),
          Optional.of(0),
          List.of(List.of(), List.of(0L, 7L)),
          Optional.of(new Token(8)));

  @Test
  void writesTheProtocolBuffersWireFormat() throws IOException {
    byte[] bytes = EXTENDED_CODEC.encode(EXTENDED);
    assertThat(HexFormat.of().formatHex(bytes))
        .isEqualTo(
            "61 08ac02 12020a00 120812060a02c3a9100c 1801 20feffffffffffffffff01 2a046e616d65"
                .concat(" 321000000000000000010000000000000002 3a0103")
                .concat(" 42100400000000000000fbffffffffffffff 4801 52020806 5800")
                .concat(" 6200 620408000807 6a0400000008")
                .replace(" ", ""));
    var fields = UnknownFieldSet.newBuilder();
    fields.mergeDelimitedFrom(new ByteArrayInputStream(bytes));
    assertThat(fields.build().getField(4).getVarintList()).containsExactly(-2L);
  }

  @Test
  void readsConsecutiveMessagesFromADirectBuffer() {
    var writer = new BinaryWriter(1);
    EXTENDED_CODEC.write(EXTENDED, writer);
    ORIGINAL_CODEC.write(ORIGINAL, writer);
    var reader =
        new BinaryReader(
            ByteBuffer.allocateDirect(writer.getSizeBytes()).put(writer.asByteBuffer()).flip());
    assertThat(EXTENDED_CODEC.read(reader)).usingRecursiveComparison().isEqualTo(EXTENDED);
    assertThat(ORIGINAL_CODEC.read(reader)).isEqualTo(ORIGINAL);
    assertThat(reader.getRemainingBytes()).isZero();
  }

  @Test
  void skipsUnknownFieldsAtEveryDepth() {
    assertThat(ORIGINAL_CODEC.decode(EXTENDED_CODEC.encode(EXTENDED))).isEqualTo(ORIGINAL);
  }

  @Test
  void givesMissingFieldsTheirDefaultsAndDoesNotWriteThose() {
    var expected =
        new Extended(
            300,
            List.of(new LaterShape.Point(), new LaterShape.Label("é", 0)),
            false,
            0,
            "",
            new UUID(0, 0),
            new byte[0],
            new long[0],
            Color.RED,
            new Position(0),
            Optional.empty(),
            List.of(),
            Optional.empty());
    byte[] bytes = ORIGINAL_CODEC.encode(ORIGINAL);
    assertThat(EXTENDED_CODEC.decode(bytes)).usingRecursiveComparison().isEqualTo(expected);
    assertThat(EXTENDED_CODEC.encode(expected)).isEqualTo(bytes);
  }

  @Test
  void keepsTheNumbersAfterAReservedOne() {
    assertThat(MessageCodec.derive(Reduced.class).decode(ORIGINAL_CODEC.encode(ORIGINAL)))
        .isEqualTo(new Reduced(ORIGINAL.shapes()));
  }

  @Test
  void rejectsUnknownSubtypesAndConstants() {
    byte[] circle = MessageCodec.derive(LaterShape.class).encode(new LaterShape.Circle(1));
    assertThatThrownBy(() -> MessageCodec.derive(Shape.class).decode(circle))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("subtypeNumber=3");
    byte[] blue = MessageCodec.derive(LaterColor.class).encode(LaterColor.BLUE);
    assertThatThrownBy(() -> MessageCodec.derive(Color.class).decode(blue))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("constantNumber=2");
  }

  @Test
  void rejectsEveryTruncation() {
    byte[] bytes = EXTENDED_CODEC.encode(EXTENDED);
    for (int length = 0; length < bytes.length; length++) {
      byte[] prefix = Arrays.copyOf(bytes, length);
      assertThatThrownBy(() -> EXTENDED_CODEC.decode(prefix))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void rejectsMutatedInputOnlyAsMalformed() {
    int rejectionCount = 0;
    for (int seed = 0; seed < 20_000; seed++) {
      var random = new SplittableRandom(seed);
      byte[] bytes = EXTENDED_CODEC.encode(EXTENDED);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        byte[] canonical = EXTENDED_CODEC.encode(EXTENDED_CODEC.decode(bytes));
        assertThat(EXTENDED_CODEC.encode(EXTENDED_CODEC.decode(canonical)))
            .as("seed=%d", seed)
            .isEqualTo(canonical);
      } catch (MalformedDataException e) {
        rejectionCount++;
      }
    }
    assertThat(rejectionCount).isPositive();
  }
}
