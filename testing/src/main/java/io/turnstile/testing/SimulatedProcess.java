package io.turnstile.testing;

import io.turnstile.runtime.Clock;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Registration;
import io.turnstile.runtime.Release;
import io.turnstile.runtime.VersionGate;
import java.io.Serial;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One run of a node's process: its threads as events, which stop when it is paused or killed. A
 * process can die in the middle of a step. The rest of that step then reaches neither the disk nor
 * the network.
 */
public final class SimulatedProcess implements Environment, Clock {
  /** Thrown by the disk in a step whose process has died. */
  public static final class TerminatedError extends Error {
    @Serial private static final long serialVersionUID = 1;

    TerminatedError() {
      super("the process has terminated", null, false, false);
    }
  }

  /** Has a fixed name, because the sizes of messages affect a simulation. */
  public static final Release RELEASE =
      new Release("current", Release.CURRENT.minVersion(), Release.CURRENT.maxVersion());

  private static final long EPOCH_MICROS = 1_800_000_000_000_000L;

  private final Simulation simulation;
  private final String name;
  private final SimulatedDisk disk;
  private final VersionGate versionGate;
  private final long monotonicOffsetNanos;
  private final List<Runnable> deferredTasks = new ArrayList<>();
  private final List<SimulatedThread> threads = new ArrayList<>();
  private final Map<String, Duration> taskDelaysByPoolName = new HashMap<>();
  private Runnable afterEachStep = () -> {};
  private BiConsumer<String, @Nullable Throwable> haltHandler;
  private Supplier<Duration> workerDelay = this::drawDefaultWorkerDelay;
  private long remainingDiskChangeCount = Long.MAX_VALUE;
  private Runnable onCrash = () -> {};
  private long clockOffsetMicros;
  private int stepDepth;
  private boolean isAlive = true;
  private boolean isPaused;
  private boolean isStalled;
  private Registration stallTimer = () -> {};

  public SimulatedProcess(Simulation simulation, String name, SimulatedDisk disk) {
    this(simulation, name, disk, RELEASE);
  }

  public SimulatedProcess(Simulation simulation, String name, SimulatedDisk disk, Release release) {
    versionGate = new VersionGate(release);
    this.simulation = simulation;
    this.name = name;
    this.disk = disk;
    monotonicOffsetNanos = simulation.getRandom().nextLong(1L << 50);
    haltHandler = (reason, cause) -> simulation.reportViolation(name + " halted: " + reason, cause);
    disk.setOperationListener(this::handleDiskOperation);
  }

  public void setAfterEachStep(Runnable check) {
    afterEachStep = check;
  }

  /** Replaces the default handler of {@link #halt}, which reports a violation. */
  public void setHaltHandler(BiConsumer<String, @Nullable Throwable> handler) {
    haltHandler = handler;
  }

  /** Sets how long each task of a worker pool takes, which stands for the disk's latency. */
  public void setWorkerDelay(Supplier<Duration> delay) {
    workerDelay = delay;
  }

  /** Overrides {@link #setWorkerDelay} for one pool, which need not exist yet. */
  public void setTaskDelay(String poolName, Duration delay) {
    taskDelaysByPoolName.put(poolName, delay);
  }

  /** Blocks one event loop or worker pool until {@link #resumeThreads}, and returns its name. */
  public String hangRandomThread() {
    SimulatedThread thread = simulation.drawElement(threads);
    thread.isHung = true;
    return thread.threadName;
  }

  /**
   * Blocks the event loops and worker pools named {@code threadName} until {@link #resumeThreads}.
   */
  public void hangThread(String threadName) {
    threads.stream()
        .filter(thread -> thread.threadName.equals(threadName))
        .forEach(thread -> thread.isHung = true);
  }

  public void resumeThreads() {
    List.copyOf(threads).forEach(SimulatedThread::resumeTasks);
  }

  /**
   * Models a starved machine: all threads stall for up to {@code maxStall} at a time, and run for
   * up to 50 ms in between. Zero ends that.
   */
  public void setMaxStall(Duration maxStall) {
    stallTimer.cancel();
    isStalled = !isStalled && maxStall.isPositive();
    if (maxStall.isPositive()) {
      double maxMillis = isStalled ? (double) maxStall.toMillis() : 50;
      stallTimer =
          simulation.schedule(
              simulation.drawDuration(maxMillis / 10, maxMillis), () -> setMaxStall(maxStall));
    }
    runAll(deferredTasks);
  }

  /** Returns at most 2 ms, and rarely up to 200 ms. */
  public Duration drawDefaultWorkerDelay() {
    return simulation.drawDuration(0.01, simulation.drawChance(0.01) ? 200 : 2);
  }

  /**
   * Lets {@code changeCount} more operations write to or sync the disk, and kills the process at
   * the next one. {@code crashListener} then runs as a separate event.
   */
  public void crashAfterDiskChanges(long changeCount, Runnable crashListener) {
    remainingDiskChangeCount = changeCount;
    onCrash = crashListener;
  }

  public void stepClock(Duration offset) {
    clockOffsetMicros += TimeUnit.MICROSECONDS.convert(offset);
  }

  public boolean isAlive() {
    return isAlive;
  }

  public boolean isRunning() {
    return isAlive && !isPaused && !isStalled;
  }

  public void kill() {
    isAlive = false;
  }

  public void setPaused(boolean shouldPause) {
    isPaused = shouldPause;
    runAll(deferredTasks);
  }

  /** Runs {@code task} as a step of this process: now, after a pause, or never if it is dead. */
  public void runStep(Runnable task) {
    if (isAlive && !isRunning()) {
      deferredTasks.add(task);
    } else if (isAlive) {
      simulation.labelLogEntries(name);
      stepDepth++;
      try {
        task.run();
        if (isAlive) {
          afterEachStep.run();
        }
      } catch (RuntimeException | TerminatedError e) {
        halt("uncaught exception", e);
      } finally {
        stepDepth--;
      }
    }
  }

  @Override
  public VersionGate getVersionGate() {
    return versionGate;
  }

  @Override
  public Clock getClock() {
    return this;
  }

  @Override
  public long getMonotonicNanos() {
    return monotonicOffsetNanos + simulation.getNowNanos();
  }

  @Override
  public long getEpochMicros() {
    return EPOCH_MICROS + clockOffsetMicros + simulation.getNowNanos() / 1000;
  }

  @Override
  public RandomGenerator getRandom() {
    return simulation.getRandom();
  }

  @Override
  public SimulatedDisk getDisk() {
    return disk;
  }

  @Override
  public EventLoop createEventLoop(String loopName) {
    var loop = new SimulatedLoop(loopName);
    threads.add(loop);
    return loop;
  }

  /** Creates the event loop of a client, which {@link #hangRandomThread} never blocks. */
  public EventLoop createClientLoop() {
    return new SimulatedLoop("client");
  }

  @Override
  public Executor createWorkerPool(String poolName, int threadCount) {
    var pool = new SimulatedThread(poolName);
    threads.add(pool);
    return task ->
        simulation.schedule(
            taskDelaysByPoolName.getOrDefault(poolName, workerDelay.get()),
            () -> pool.runTask(task));
  }

  @Override
  public void halt(String reason, @Nullable Throwable cause) {
    if (isAlive) {
      isAlive = false;
      haltHandler.accept(reason, cause);
    }
  }

  private void runAll(List<Runnable> pendingTasks) {
    List<Runnable> tasks = List.copyOf(pendingTasks);
    pendingTasks.clear();
    tasks.forEach(this::runStep);
  }

  private void handleDiskOperation(SimulatedDisk.Operation operation) {
    if (stepDepth == 0) {
      return;
    }
    if (isAlive && operation.isChange() && --remainingDiskChangeCount < 0) {
      isAlive = false;
      simulation.schedule(Duration.ZERO, onCrash);
    }
    if (!isAlive) {
      throw new TerminatedError();
    }
  }

  /** An event loop or a worker pool. */
  private class SimulatedThread {
    final String threadName;
    final List<Runnable> blockedTasks = new ArrayList<>();
    boolean isHung;

    SimulatedThread(String threadName) {
      this.threadName = threadName;
    }

    void runTask(Runnable task) {
      if (isHung) {
        blockedTasks.add(task);
      } else {
        runStep(task);
      }
    }

    void resumeTasks() {
      isHung = false;
      runAll(blockedTasks);
    }
  }

  /** Keeps its tasks in order, but lets other threads overtake it. */
  private final class SimulatedLoop extends SimulatedThread implements EventLoop {
    private final Queue<Runnable> tasks = new ArrayDeque<>();

    SimulatedLoop(String threadName) {
      super(threadName);
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
      simulation.schedule(
          Duration.ofNanos(simulation.getRandom().nextInt(50_000)),
          () -> runTask(() -> tasks.remove().run()));
    }

    @Override
    public Registration schedule(Duration delay, Runnable task) {
      return new Timer(this, delay, task);
    }
  }

  /** A cancellation also applies after the due time, while the process is paused. */
  private final class Timer implements Registration {
    private final Registration event;
    private boolean isCancelled;

    Timer(SimulatedThread thread, Duration delay, Runnable task) {
      event =
          simulation.schedule(
              delay,
              () ->
                  thread.runTask(
                      () -> {
                        if (!isCancelled) {
                          task.run();
                        }
                      }));
    }

    @Override
    public void cancel() {
      isCancelled = true;
      event.cancel();
    }
  }
}
