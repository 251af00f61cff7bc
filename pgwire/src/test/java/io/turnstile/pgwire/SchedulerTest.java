package io.turnstile.pgwire;

import static io.turnstile.pgwire.ServerTestBase.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.runtime.BlockingHook;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class SchedulerTest {
  private SocketPoller poller;
  @AutoClose private Scheduler scheduler;

  @BeforeEach
  void startDefaultScheduler() throws IOException {
    startScheduler(1, Integer.MAX_VALUE);
  }

  @Test
  void hookLeavesTheQueueToAnotherThread() throws Exception {
    var laterTaskEnd = new CompletableFuture<Boolean>();
    var isSharedAfterHook = new CompletableFuture<Boolean>();
    scheduler.execute(
        () -> {
          BlockingHook.prepareToBlock();
          boolean isShared = BlockingHook.isThreadShared();
          scheduler.execute(() -> laterTaskEnd.complete(true));
          laterTaskEnd.join();
          isSharedAfterHook.complete(isShared);
        });
    assertThat(isSharedAfterHook.get(30, TimeUnit.SECONDS)).isFalse();
  }

  @Test
  void watchdogReplacesARunnerThatBlocksWithoutTheHook() throws Exception {
    var laterTaskEnd = new CompletableFuture<Boolean>();
    scheduler.execute(laterTaskEnd::join);
    scheduler.execute(() -> laterTaskEnd.complete(true));
    assertThat(laterTaskEnd.get(30, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void pollsWhileTheQueueIsNeverEmpty() throws Exception {
    scheduler.execute(
        new Runnable() {
          @Override
          public void run() {
            scheduler.execute(this);
          }
        });
    var isReadable = new CompletableFuture<Boolean>();
    try (var listener =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        var client = SocketChannel.open(listener.getLocalAddress());
        SocketChannel accepted = listener.accept()) {
      accepted.configureBlocking(false);
      poller
          .registerChannel(accepted, () -> isReadable.complete(true))
          .interestOps(SelectionKey.OP_READ);
      client.write(ByteBuffer.allocate(1));
      assertThat(isReadable.get(30, TimeUnit.SECONDS)).isTrue();
    }
  }

  @Test
  void interleavesABurstWithLaterTasks() throws Exception {
    scheduler.close();
    // A single thread, so that the order of the runs is the order of the dequeues.
    scheduler = new Scheduler(new SocketPoller(), "sql-", 1, 1);
    var order = new CopyOnWriteArrayList<String>();
    for (int i = 0; i < 3; i++) {
      scheduler.executeInterleaved(() -> order.add("burst"));
    }
    for (int i = 0; i < 3; i++) {
      scheduler.execute(() -> order.add("later"));
    }

    scheduler.start();

    waitUntil("all tasks have run", () -> order.size() == 6);
    assertThat(order).containsExactly("burst", "later", "burst", "later", "burst", "later");
  }

  /** Each run wakes itself from another task, so one lost wake-up stops its chain. */
  @Test
  void losesNoWakeUpAndOverlapsNoRunsDuringHandoffs() throws Exception {
    scheduler.close();
    startScheduler(3, Integer.MAX_VALUE);
    var hasOverlapped = new AtomicBoolean();
    var finishedCount = new AtomicInteger();
    final class Chain {
      final SerialTask task = new SerialTask(scheduler, this::runOnce);
      final AtomicBoolean isRunning = new AtomicBoolean();
      int runCount;

      void runOnce() {
        hasOverlapped.compareAndSet(false, isRunning.getAndSet(true));
        if (++runCount == 5000) {
          finishedCount.incrementAndGet();
        } else if (ThreadLocalRandom.current().nextBoolean()) {
          scheduler.execute(task::wakeUp);
        } else {
          var _ = CompletableFuture.runAsync(task::wakeUp);
        }
        if (ThreadLocalRandom.current().nextInt(4) == 0) {
          BlockingHook.prepareToBlock();
        }
        isRunning.set(false);
      }
    }
    List<Chain> chains = Stream.generate(() -> new Chain()).limit(4).toList();
    chains.forEach(chain -> chain.task.wakeUp());
    waitUntil("all chains finish", () -> finishedCount.get() == chains.size());
    assertThat(hasOverlapped).isFalse();
  }

  @Test
  void reportsAHandoffWithoutAnotherThreadAndThenContinues() throws Exception {
    scheduler.close();
    startScheduler(1, 1);
    var mayBlock = new CompletableFuture<Boolean>();
    scheduler.execute(
        () -> {
          boolean hasOtherRunner = BlockingHook.tryPrepareToBlock();
          scheduler.execute(() -> mayBlock.complete(hasOtherRunner));
        });
    assertThat(mayBlock.get(30, TimeUnit.SECONDS)).isFalse();
  }

  private void startScheduler(int processorCount, int maxThreadCount) throws IOException {
    poller = new SocketPoller();
    scheduler = new Scheduler(poller, "sql-", processorCount, maxThreadCount);
    scheduler.start();
  }
}
