package io.turnstile.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/**
 * Writes heap frames to a channel. Netty copies each write to direct memory at once, so a large
 * frame goes in slices, as the socket accepts them. Confined to the channel's event loop.
 */
final class FrameWriter {
  private static final int SLICE_BYTES = 1 << 20;

  private final Channel channel;
  private @Nullable ByteBuf remainder;
  private @Nullable Stripes stripes;

  FrameWriter(Channel channel) {
    this.channel = channel;
  }

  /** Continues an unfinished frame, and returns whether the next frame can be written. */
  boolean prepareForFrame() {
    while (remainder != null && channel.isWritable()) {
      writeSlice(remainder);
    }
    return channel.isWritable() && (stripes == null || stripes.isWritable());
  }

  /** Writes {@code frame} or its first slice, without flushing. */
  void write(ByteBuf frame) {
    if (stripes == null || !stripes.tryWriteParts(frame)) {
      writeSlice(frame);
    }
  }

  void setStripes(Stripes newStripes) {
    stripes = newStripes;
  }

  private void writeSlice(ByteBuf frame) {
    remainder = frame.readableBytes() > SLICE_BYTES ? frame : null;
    var _ =
        channel.write(
            remainder == null ? frame : frame.readRetainedSlice(SLICE_BYTES),
            channel.voidPromise());
  }

  /** Sends a frame without a body, unless it would land inside another frame. */
  void sendSignal(FrameHeader.Type type) {
    if (remainder == null) {
      write(FrameHeader.encodeHeader(0, type, 0, 0));
      channel.flush();
    }
  }

  /** Returns whether {@link #sendSignal} would send. */
  boolean isBetweenFrames() {
    return remainder == null;
  }
}
