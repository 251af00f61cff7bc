package io.turnstile.pgwire;

import io.turnstile.runtime.BlockingHook;
import java.io.IOException;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Waits until a socket is ready: without a thread between two messages, and on the calling thread
 * within one. The interest in input stays set while the connection is busy, and only an event in
 * that time clears it, so an ordinary query changes nothing in the kernel.
 */
final class SocketReadiness {
  /** The callbacks never block, and can run on any thread. */
  interface Listener {
    /** Follows {@link #requestInputEvent}. */
    void onInput();

    /** The socket is not watched until the next request or wait, so a disconnect goes unnoticed. */
    void onUnwatched();
  }

  private final SocketPoller poller;
  private final Listener listener;

  /** Null for a refused connection. */
  private volatile @Nullable SelectionKey key;

  private final AtomicBoolean isInputEventRequested = new AtomicBoolean();

  /** Only a hint, because the poller repeats an event for as long as there is input. */
  private volatile boolean hasEvent;

  private volatile @Nullable Thread waitingThread;

  SocketReadiness(SocketPoller poller, Listener listener) {
    this.poller = poller;
    this.listener = listener;
  }

  void registerChannel(SocketChannel channel) throws IOException {
    key = poller.registerChannel(channel, this::handleEvent);
  }

  /** Returns whether a read may find input or its end, and resets that state. */
  boolean consumeEvent() {
    boolean hadEvent = hasEvent;
    if (hadEvent) {
      hasEvent = false;
    }
    return hadEvent;
  }

  /** Asks for one call of {@link Listener#onInput}. */
  void requestInputEvent() {
    isInputEventRequested.set(true);
    setInterest(SelectionKey.OP_READ);
  }

  void withdrawInputRequest() {
    if (isInputEventRequested.get()) {
      isInputEventRequested.set(false);
    }
  }

  boolean isInputEventRequested() {
    return isInputEventRequested.get();
  }

  /** Waits for at most {@code timeoutNanos} until {@code operation} is ready. Can return early. */
  void waitForOperation(int operation, long timeoutNanos) throws IOException {
    if (key == null || !BlockingHook.tryPrepareToBlock()) {
      throw new IOException("no thread polls the socket");
    }
    waitingThread = Thread.currentThread();
    setInterest(operation);
    LockSupport.parkNanos(this, timeoutNanos);
    waitingThread = null;
  }

  /** Follows a close of the channel, which the poller does not report. */
  void signalClose() {
    signalEvent();
    poller.wakeUp();
  }

  /** Ends the current wait or request, as an event from the poller would. */
  void signalEvent() {
    hasEvent = true;
    LockSupport.unpark(waitingThread);
    var _ = tryDeliverInputEvent();
  }

  private void handleEvent() {
    hasEvent = true;
    if (!tryDeliverInputEvent()) {
      // In this order, a concurrent request or wait either sets its interest later or is signaled.
      setInterest(0);
      signalEvent();
      listener.onUnwatched();
    }
  }

  private boolean tryDeliverInputEvent() {
    boolean isRequested = isInputEventRequested.getAndSet(false);
    if (isRequested) {
      listener.onInput();
    }
    return isRequested;
  }

  private void setInterest(int operations) {
    SelectionKey current = key;
    try {
      if (current != null && current.interestOps() != operations) {
        current.interestOps(operations);
        if (operations != 0) {
          poller.wakeUp();
        }
      }
    } catch (CancelledKeyException _) {
      signalEvent();
    }
  }
}
