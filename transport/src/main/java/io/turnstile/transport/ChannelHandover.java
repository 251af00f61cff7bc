package io.turnstile.transport;

import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;

/**
 * Waits for the only frame of a file connection that an event loop reads. After the handshake the
 * caller sends a ping, and the server's thread answers with a pong. Each side sends nothing more
 * until the other has left its event loop, so no byte can remain in a Netty buffer.
 */
final class ChannelHandover implements FrameDecoder.Listener {
  private final Runnable onFirstFrame;
  private final Consumer<Throwable> onError;
  private boolean hasReceivedFrame;

  ChannelHandover(Runnable onFirstFrame, Consumer<Throwable> onError) {
    this.onFirstFrame = onFirstFrame;
    this.onError = onError;
  }

  @Override
  public void onFrame(FrameHeader frame, ByteBuf body) {
    if (!hasReceivedFrame) {
      hasReceivedFrame = true;
      onFirstFrame.run();
    }
  }

  @Override
  public void onBytesReceived(boolean isInsideFrame) {}

  @Override
  public void onWritabilityChanged() {}

  @Override
  public void onError(Throwable cause) {
    onError.accept(cause);
  }
}
