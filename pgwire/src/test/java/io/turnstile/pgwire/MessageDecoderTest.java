package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.turnstile.runtime.MemoryBudget;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class MessageDecoderTest {
  private final Random random = new Random(Long.getLong("turnstile.seed", 1));
  private final MemoryBudget budget = new MemoryBudget(200_000);

  @Test
  void mutatedInputDecodesTheSameAtAnyChunkBoundary() throws IOException {
    for (int iteration = 0; iteration < 2000; iteration++) {
      ByteBuf stream = Unpooled.buffer();
      for (int count = 0; count < 5; count++) {
        byte[] body =
            new byte[random.nextInt(10) == 0 ? random.nextInt(100_000) : random.nextInt(6)];
        random.nextBytes(body);
        stream.writeBytes(
            WireClient.encodeFields("QBdS".charAt(random.nextInt(4)), body.length + 4, body));
      }
      if (random.nextBoolean()) {
        stream.setByte(random.nextInt(20), random.nextInt());
      }
      assertThat(decodeAll(stream.duplicate(), 1 + random.nextInt(2000)))
          .isNotNull()
          .isEqualTo(decodeAll(stream, Integer.MAX_VALUE));
      assertThat(budget.getUsedBytes()).isZero();
    }
  }

  @Test
  void splitsCopyDataIntoChunks() throws IOException {
    byte[] body = new byte[MessageDecoder.COPY_CHUNK_BYTES + 1];
    ByteBuf stream =
        Unpooled.wrappedBuffer(WireClient.encodeFields('d', body.length + 4, body, 'c', 4));
    assertThat(decodeAll(stream, 7))
        .extracting(summary -> summary.subList(0, 2))
        .containsExactly(
            List.of(MessageType.COPY_DATA, MessageDecoder.COPY_CHUNK_BYTES),
            List.of(MessageType.COPY_DATA, 1),
            List.of(MessageType.COPY_DONE, 0));
  }

  private List<List<Object>> decodeAll(ByteBuf stream, int maxChunkBytes) {
    var decoder = new MessageDecoder(budget);
    decoder.endStartup();
    decoder.markAuthenticated();
    List<List<Object>> summaries = new ArrayList<>();
    while (stream.isReadable()) {
      ByteBuffer chunk =
          stream
              .readSlice(Math.min(1 + random.nextInt(maxChunkBytes), stream.readableBytes()))
              .nioBuffer();
      for (Message message = decoder.decodeMessage(chunk);
          message != null;
          message = decoder.decodeMessage(chunk)) {
        summaries.add(
            List.of(
                message.type(),
                message.body().length,
                Arrays.hashCode(message.body()),
                message.rejection() != null));
        budget.release(message.reservedBytes());
      }
      assertThat(chunk.hasRemaining()).isFalse();
    }
    decoder.close();
    return summaries;
  }
}
