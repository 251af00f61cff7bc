package io.turnstile.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * Answers HAProxy's agent check, which is not HTTP. It leaves the pipeline at the first byte of any
 * other request.
 */
final class AgentCheckHandler extends ByteToMessageDecoder {
  private static final String REQUEST = "weight\n";

  private final IntSupplier weightPercent;

  AgentCheckHandler(IntSupplier weightPercent) {
    this.weightPercent = weightPercent;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    String prefix =
        input.toString(
            input.readerIndex(),
            Math.min(input.readableBytes(), REQUEST.length()),
            StandardCharsets.US_ASCII);
    if (prefix.equals(REQUEST)) {
      input.skipBytes(input.readableBytes());
      var _ =
          context
              .writeAndFlush(
                  ByteBufUtil.writeAscii(context.alloc(), weightPercent.getAsInt() + "%\n"))
              .addListener(ChannelFutureListener.CLOSE);
    } else if (!REQUEST.startsWith(prefix)) {
      context.pipeline().remove(this);
    }
  }
}
