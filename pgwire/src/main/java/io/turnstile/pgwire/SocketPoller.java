package io.turnstile.pgwire;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.function.Consumer;

/** Tells the clients' sockets when they are ready. Readiness is level-triggered. Thread-safe. */
final class SocketPoller implements AutoCloseable {
  private final Selector selector = Selector.open();

  SocketPoller() throws IOException {}

  /** Returns a key without interests. {@code onReady} runs on the polling thread. */
  SelectionKey registerChannel(SocketChannel channel, Runnable onReady)
      throws ClosedChannelException {
    return channel.register(selector, 0, onReady);
  }

  /** One thread calls it at a time. {@code onWaitEnd} precedes each socket's callback. */
  void poll(boolean shouldWait, Runnable onWaitEnd) {
    Consumer<SelectionKey> action =
        key -> {
          onWaitEnd.run();
          ((Runnable) key.attachment()).run();
        };
    try {
      var _ = shouldWait ? selector.select(action) : selector.selectNow(action);
    } catch (ClosedSelectorException _) {
      // The scheduler has been closed.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Ends the current or next wait. Only a new poll applies a changed interest, or a close. */
  void wakeUp() {
    selector.wakeup();
  }

  @Override
  public void close() {
    try {
      selector.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
