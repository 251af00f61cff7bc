package io.turnstile.workload.load;

import io.turnstile.workload.EpochClock;
import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.WorkloadException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Runs client groups against a set of nodes and keeps one {@link LoadInterval} for each second. */
public final class LoadGenerator implements AutoCloseable {
  private final LoadMetrics metrics = new LoadMetrics();
  private final List<ArrivalSchedule> schedules = new ArrayList<>();
  private final List<Thread> clientThreads = new ArrayList<>();
  private final Thread samplerThread;
  private final List<LoadInterval> intervals = new CopyOnWriteArrayList<>();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private volatile boolean isStopped;

  private LoadGenerator() {
    samplerThread = createThread("load-sampler", this::takeIntervals);
  }

  /**
   * Starts the clients, spread evenly over {@code endpoints}.
   *
   * @param warmupEndSecond the epoch second until which late arrivals are dropped
   */
  public static LoadGenerator start(
      List<SqlEndpoint> endpoints, List<ClientGroup> groups, long warmupEndSecond) {
    return start(endpoints, groups, warmupEndSecond, _ -> 1);
  }

  /** Starts clients whose rates are multiplied by a positive factor for each epoch second. */
  public static LoadGenerator start(
      List<SqlEndpoint> endpoints,
      List<ClientGroup> groups,
      long warmupEndSecond,
      LongToDoubleFunction rateFactorAtSecond) {
    return start(endpoints, groups, EpochClock.getMicros(), warmupEndSecond, rateFactorAtSecond);
  }

  /** Connects the clients now, and starts their arrivals at an epoch second, with no warm-up. */
  public static LoadGenerator startAt(
      List<SqlEndpoint> endpoints, List<ClientGroup> groups, long startSecond) {
    return start(
        endpoints, groups, startSecond * EpochClock.MICROS_PER_SECOND, startSecond, _ -> 1);
  }

  private static LoadGenerator start(
      List<SqlEndpoint> endpoints,
      List<ClientGroup> groups,
      long firstArrivalMicros,
      long warmupEndSecond,
      LongToDoubleFunction rateFactorAtSecond) {
    var generator = new LoadGenerator();
    var commitOrder = new CommitOrder();
    for (ClientGroup group : groups) {
      var schedule =
          new ArrivalSchedule(
              group.ratePerSecond(),
              firstArrivalMicros,
              warmupEndSecond * EpochClock.MICROS_PER_SECOND,
              rateFactorAtSecond);
      generator.schedules.add(schedule);
      for (int index = 0; index < group.clients().size(); index++) {
        var loop =
            new ClientLoop(
                group.category(),
                group.clients().get(index),
                new Session(endpoints, index, group.sessionStatements(), commitOrder),
                schedule,
                generator.metrics,
                () -> generator.isStopped);
        generator.clientThreads.add(
            generator.createThread("client-" + group.category() + "-" + index, loop::run));
      }
    }
    generator.samplerThread.start();
    generator.clientThreads.reversed().forEach(Thread::start);
    return generator;
  }

  private Thread createThread(String name, Runnable task) {
    return Thread.ofPlatform()
        .daemon()
        .name(name)
        .uncaughtExceptionHandler((_, throwable) -> failure.compareAndSet(null, throwable))
        .unstarted(task);
  }

  private void takeIntervals() {
    for (long second = EpochClock.getSeconds(); ; second++) {
      EpochClock.sleepUntil((second + 1) * EpochClock.MICROS_PER_SECOND, () -> isStopped);
      if (isStopped) {
        return;
      }
      long nowMicros = EpochClock.getMicros();
      long backlogMicros =
          schedules.stream()
              .mapToLong(schedule -> schedule.getBacklogMicros(nowMicros))
              .max()
              .orElse(0);
      intervals.add(metrics.takeInterval(second, backlogMicros));
    }
  }

  /**
   * Waits until {@code endSecond} (exclusive) and summarizes the seconds from {@code startSecond}.
   */
  public LoadSummary summarize(long startSecond, long endSecond) {
    checkClients();
    while (!isStopped
        && (intervals.isEmpty() || intervals.getLast().epochSecond() < endSecond - 1)) {
      checkClients();
      EpochClock.sleepMicros(2_000);
    }
    return LoadSummary.summarize(intervals, startSecond, endSecond);
  }

  public List<LoadInterval> getIntervals() {
    return List.copyOf(intervals);
  }

  public List<ErrorCount> getErrors() {
    return metrics.getErrors();
  }

  private void checkClients() {
    Throwable throwable = failure.get();
    if (throwable != null) {
      throw new WorkloadException("a client thread failed with " + throwable.getClass(), throwable);
    }
  }

  /** Schedules no arrival from {@code endSecond} on, and returns at once. */
  public void endArrivalsAt(long endSecond) {
    schedules.forEach(schedule -> schedule.endAt(endSecond * EpochClock.MICROS_PER_SECOND));
    clientThreads.forEach(LockSupport::unpark);
  }

  /**
   * Waits until each arrival before {@code endSecond} has been acknowledged or has timed out, and
   * closes. Unlike {@link #close} alone, it drops no backlog from the measurement.
   */
  public void finishAt(long endSecond) {
    endArrivalsAt(endSecond);
    clientThreads.forEach(LoadGenerator::joinThread);
    var _ = summarize(endSecond, endSecond);
    close();
  }

  private static void joinThread(Thread thread) {
    try {
      thread.join();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new WorkloadException("interrupted while stopping the clients", exception);
    }
  }

  /** Stops the arrivals and waits for the transactions in flight, which form a last interval. */
  @Override
  public void close() {
    if (isStopped) {
      return;
    }
    isStopped = true;
    LockSupport.unpark(samplerThread);
    clientThreads.forEach(LockSupport::unpark);
    joinThread(samplerThread);
    clientThreads.forEach(LoadGenerator::joinThread);
    intervals.add(metrics.takeInterval(EpochClock.getSeconds(), 0));
    checkClients();
  }
}
