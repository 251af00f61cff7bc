package io.turnstile.pgwire;

import static java.util.Objects.requireNonNull;

import io.turnstile.runtime.BlockingHook;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs tasks in the order of their submission on as few threads as keep the queue short. A thread
 * that takes tasks from the queue is a runner, and holds one of a few slots for each processor. A
 * task that is about to block gives up the slot and keeps the thread; see {@link BlockingHook}. A
 * watchdog takes the slot from one that blocks without that call.
 *
 * <p>Polling the sockets is one element of the queue, which returns to its tail. So one runner at a
 * time polls, and neither new input nor a resumed task can starve. Thread-safe. See
 * journal/statement-scheduler.md.
 *
 * <p>One read index resumes many statements at once, and a new request behind them would miss the
 * next rounds of read indexes. So they have a second queue, and a runner alternates between the
 * two. See journal/read-convoys.md.
 */
final class Scheduler implements Executor, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Scheduler.class);

  /** Another runner starts if the last queued task would otherwise wait for longer. */
  private static final long MAX_QUEUE_DELAY_NANOS = 200_000;

  /**
   * Only threads that return from a handoff take the slots beyond the first. They are already
   * running, whereas a handoff leaves its slot unused until the next thread has woken.
   */
  private static final int SLOTS_PER_PROCESSOR = 8;

  /** A task that holds its slot at two consecutive checks loses it. */
  private static final long WATCHDOG_INTERVAL_NANOS = 2_000_000;

  /** A task that has waited, or that the kernel has preempted, must not dominate the mean. */
  private static final long MAX_SAMPLE_NANOS = 500_000;

  private static final int SAMPLES_PER_MEAN = 16;
  private static final long IDLE_THREAD_TIMEOUT_SECONDS = 60;

  /**
   * Several times what the deepest statement that the planner accepts needs. An overflow could
   * leave a class uninitialized or a lock held. Only the pages that a thread touches take memory.
   */
  private static final long STACK_BYTES = 32 << 20;

  private static final class Slot {
    /** Odd while a task runs. The thread that advances an odd value decides who gets the slot. */
    final AtomicLong phase = new AtomicLong();

    /** Confined to the watchdog. */
    long checkedPhase;

    boolean tryEndPhase(long runningPhase) {
      return phase.compareAndSet(runningPhase, runningPhase + 1);
    }
  }

  private final class RunnerThread extends Thread implements BlockingHook.SharedThread {
    /** The slot with which the current task started, and that slot's phase. */
    private Slot slot = slots.getFirst();

    private long runningPhase = -1;

    RunnerThread(Runnable body) {
      super(null, body, threadNamePrefix + threadCount.getAndIncrement(), STACK_BYTES, false);
      setDaemon(true);
    }

    @Override
    public boolean isShared() {
      return slot.phase.get() == runningPhase;
    }

    @Override
    public boolean handOff() {
      if (isShared() && slot.tryEndPhase(runningPhase)) {
        releaseSlot(slot);
        startRunnerIfQueueIsLong(queuedCount.get());
      }
      return ensureRunner();
    }
  }

  private final SocketPoller poller;
  private final String threadNamePrefix;
  private final int processorCount;
  private final Runnable pollTask = this::pollSockets;
  private final Queue<Runnable> queue = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> interleavedQueue = new ConcurrentLinkedQueue<>();

  /** The tasks in both queues. */
  private final AtomicInteger queuedCount = new AtomicInteger();

  private final List<Slot> slots;
  private final Queue<Slot> freeSlots;

  /** At least the number of slots outside {@link #freeSlots}. Zero only during a handoff. */
  private final AtomicInteger runnerCount = new AtomicInteger();

  private final AtomicInteger threadCount = new AtomicInteger();
  private final ExecutorService threads;
  private final Thread watchdog =
      Thread.ofPlatform().name("client-watchdog").daemon().unstarted(this::watchSlots);
  private final AtomicBoolean isPollerWaiting = new AtomicBoolean();
  private final AtomicBoolean isThreadRefused = new AtomicBoolean();

  /** Concurrent updates can get lost. */
  private volatile long meanTaskNanos;

  /** Set before the watchdog parks without a timeout; a task that finds it set unparks it. */
  private volatile boolean isWatchdogParked;

  private volatile boolean isClosed;

  /** A thread beyond {@code maxThreadCount} counts as refused by the operating system. */
  Scheduler(SocketPoller poller, String threadNamePrefix, int processorCount, int maxThreadCount) {
    threads =
        new ThreadPoolExecutor(
            0,
            maxThreadCount,
            IDLE_THREAD_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            RunnerThread::new);
    this.poller = poller;
    this.threadNamePrefix = threadNamePrefix;
    this.processorCount = processorCount;
    slots = Stream.generate(Slot::new).limit((long) SLOTS_PER_PROCESSOR * processorCount).toList();
    freeSlots = new ConcurrentLinkedQueue<>(slots);
    enqueueTask(queue, pollTask);
  }

  /** Starts the watchdog, which starts the first runner. */
  void start() {
    watchdog.start();
  }

  /** Never blocks or starts a thread, so that a thread of the commit path can call it. */
  @Override
  public void execute(Runnable task) {
    enqueueTask(queue, task);
    wakeUpPoller();
  }

  /** Like {@link #execute}, for the tasks of a burst, which take only every second turn. */
  void executeInterleaved(Runnable task) {
    enqueueTask(interleavedQueue, task);
    wakeUpPoller();
  }

  /** Lets the running tasks finish, and abandons the queued ones. */
  @Override
  public void close() {
    isClosed = true;
    threads.shutdown();
    poller.close();
    LockSupport.unpark(watchdog);
  }

  private void enqueueTask(Queue<Runnable> targetQueue, Runnable task) {
    queuedCount.incrementAndGet();
    targetQueue.add(task);
  }

  private @Nullable Runnable dequeueTask(boolean isInterleavedTurn) {
    Runnable task = (isInterleavedTurn ? interleavedQueue : queue).poll();
    return task != null ? task : (isInterleavedTurn ? queue : interleavedQueue).poll();
  }

  private void wakeUpPoller() {
    if (isPollerWaiting.get() && isPollerWaiting.getAndSet(false)) {
      poller.wakeUp();
    }
  }

  private void pollSockets() {
    try {
      isPollerWaiting.set(true);
      poller.poll(queue.isEmpty() && interleavedQueue.isEmpty(), () -> isPollerWaiting.set(false));
    } finally {
      isPollerWaiting.set(false);
      enqueueTask(queue, pollTask);
    }
  }

  /** The queues are empty only while another runner polls, so this one can then leave. */
  private void runTasks(Slot firstSlot) {
    var thread = (RunnerThread) Thread.currentThread();
    Slot slot = firstSlot;
    boolean isInterleavedTurn = true;
    while (slot != null && !isClosed) {
      Runnable task = dequeueTask(isInterleavedTurn);
      if (task == null) {
        releaseSlot(slot);
        var _ = ensureRunner();
        return;
      }
      int remainingCount = queuedCount.decrementAndGet();
      if (task.equals(pollTask)) {
        task.run();
        // The input that the poll has found takes the poll's turn.
        isInterleavedTurn = pollTask.equals(queue.peek());
        continue;
      }
      isInterleavedTurn = !isInterleavedTurn;
      startRunnerIfQueueIsLong(remainingCount);
      slot = runTask(task, thread, slot);
    }
  }

  /**
   * Returns the slot that {@code thread} holds afterwards. The watchdog frees it after an error.
   */
  private @Nullable Slot runTask(Runnable task, RunnerThread thread, Slot slot) {
    thread.slot = slot;
    thread.runningPhase = slot.phase.incrementAndGet();
    if (isWatchdogParked) {
      isWatchdogParked = false;
      LockSupport.unpark(watchdog);
    }
    long startNanos = System.nanoTime();
    task.run();
    long sampleNanos = Math.min(System.nanoTime() - startNanos, MAX_SAMPLE_NANOS);
    long meanNanos = meanTaskNanos;
    meanTaskNanos = meanNanos + (sampleNanos - meanNanos) / SAMPLES_PER_MEAN;
    if (slot.tryEndPhase(thread.runningPhase)) {
      return slot;
    }
    return queuedCount.get() > 0 ? tryAcquireSlot() : null;
  }

  private void startRunnerIfQueueIsLong(int taskCount) {
    int count = runnerCount.get();
    if (count < processorCount
        && taskCount * meanTaskNanos > MAX_QUEUE_DELAY_NANOS * count
        && !isThreadRefused.get()) {
      startRunner();
    }
  }

  private @Nullable Slot tryAcquireSlot() {
    int previousCount = runnerCount.getAndUpdate(count -> Math.min(count + 1, slots.size()));
    return previousCount < slots.size() ? requireNonNull(freeSlots.poll()) : null;
  }

  private void releaseSlot(Slot slot) {
    freeSlots.add(slot);
    runnerCount.decrementAndGet();
  }

  /** Returns whether a runner exists. */
  private boolean ensureRunner() {
    if (runnerCount.get() > 0) {
      return true;
    }
    startRunner();
    return !isThreadRefused.get();
  }

  private void startRunner() {
    Slot slot = runnerCount.get() < slots.size() ? tryAcquireSlot() : null;
    if (slot == null) {
      return;
    }
    try {
      threads.execute(() -> runTasks(slot));
      isThreadRefused.set(false);
    } catch (RejectedExecutionException | OutOfMemoryError e) {
      releaseSlot(slot);
      if (!isThreadRefused.getAndSet(true) && !isClosed) {
        LOGGER.warn("Cannot start a thread for SQL statements: {}", e.getMessage());
      }
    }
  }

  private void watchSlots() {
    while (!isClosed) {
      boolean isActive = checkSlots();
      if (ensureRunner() && !isActive) {
        isWatchdogParked = true;
        // A task that has started since the check may have missed the flag.
        if (slots.stream().allMatch(slot -> slot.phase.get() == slot.checkedPhase)) {
          LockSupport.park(this);
        }
        isWatchdogParked = false;
        var _ = checkSlots();
      }
      LockSupport.parkNanos(this, WATCHDOG_INTERVAL_NANOS);
    }
  }

  /** Returns whether a task has run since the previous check. */
  private boolean checkSlots() {
    boolean isActive = false;
    for (Slot slot : slots) {
      long phase = slot.phase.get();
      if (phase % 2 == 1 && phase == slot.checkedPhase && slot.tryEndPhase(phase)) {
        releaseSlot(slot);
      }
      isActive |= phase % 2 == 1 || phase != slot.checkedPhase;
      slot.checkedPhase = phase;
    }
    return isActive;
  }
}
