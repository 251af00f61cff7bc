package io.turnstile.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.turnstile.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
  /** Encodes each decoded frame again. */
  static final class Recorder implements FrameDecoder.Listener {
    final ByteBuf output = Unpooled.buffer();
    final List<Throwable> errors = new ArrayList<>();

    @Override
    public void onFrame(FrameHeader frame, ByteBuf body) {
      output
          .writeBytes(
              FrameHeader.encodeHeader(
                  frame.bodyBytes(), frame.type(), frame.callId(), frame.tag()))
          .writeBytes(body);
    }

    @Override
    public void onBytesReceived(boolean isInsideFrame) {}

    @Override
    public void onWritabilityChanged() {}

    @Override
    public void onError(Throwable cause) {
      errors.add(cause);
    }
  }

  static byte[] createStream(SplittableRandom random) {
    ByteBuf stream = Unpooled.buffer();
    for (int i = 0; i < 10; i++) {
      byte[] body = new byte[random.nextInt(1 << random.nextInt(random.nextInt(20) == 0 ? 21 : 8))];
      random.nextBytes(body);
      FrameHeader.Type type =
          FrameHeader.Type.values()[random.nextInt(FrameHeader.Type.values().length)];
      stream
          .writeBytes(
              FrameHeader.encodeHeader(body.length, type, random.nextLong(), random.nextInt()))
          .writeBytes(body);
    }
    return ByteBufUtil.getBytes(stream);
  }

  /** Feeds {@code stream} in random pieces, and checks that all direct memory is released. */
  static Recorder decode(byte[] stream, SplittableRandom random) {
    var recorder = new Recorder();

    var allocator = new UnpooledByteBufAllocator(true);
    var channel = new EmbeddedChannel(new FrameDecoder(recorder));
    channel.config().setAllocator(allocator);

    for (int offset = 0; offset < stream.length && channel.isOpen(); ) {
      ByteBuf input = allocator.directBuffer(1 << 16);
      int length =
          Math.min(
              Math.min(input.writableBytes(), stream.length - offset),
              1 + random.nextInt(1 << random.nextInt(17)));
      channel.writeInbound(input.writeBytes(stream, offset, length));
      offset += length;
    }
    channel.finishAndReleaseAll();
    assertThat(allocator.metric().usedDirectMemory()).isZero();
    return recorder;
  }

  @Test
  void decodesFramesSplitAtAnyOffset() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new SplittableRandom(seed);
      byte[] stream = createStream(random);
      Recorder recorder = decode(stream, random);
      assertThat(recorder.errors).as("seed=%d", seed).isEmpty();
      assertThat(Arrays.mismatch(ByteBufUtil.getBytes(recorder.output), stream))
          .as("seed=%d", seed)
          .isEqualTo(-1);
    }
  }

  @Test
  void rejectsMutatedStreamsOnlyAsMalformed() {
    int errorCount = 0;
    for (int seed = 0; seed < 500; seed++) {
      var random = new SplittableRandom(seed);
      byte[] stream = createStream(random);
      stream[random.nextInt(Math.min(stream.length, 100))] = (byte) random.nextInt();
      Recorder recorder = decode(stream, random);
      byte[] decoded = ByteBufUtil.getBytes(recorder.output);
      assertThat(Arrays.mismatch(decoded, stream)).as("seed=%d", seed).isIn(-1, decoded.length);
      assertThat(recorder.errors)
          .as("seed=%d", seed)
          .allMatch(MalformedDataException.class::isInstance);
      errorCount += recorder.errors.size();
    }
    assertThat(errorCount).isPositive();
  }

  @Test
  void rejectsOversizedFrameFromItsHeader() {
    byte[] header =
        ByteBufUtil.getBytes(
            FrameHeader.encodeHeader(0, FrameHeader.Type.REQUEST, 1, 1)
                .setInt(0, FrameHeader.MAX_BODY_BYTES + 1));
    assertThat(decode(header, new SplittableRandom(0)).errors)
        .singleElement()
        .asString()
        .contains("bodyBytes=");
  }
}
