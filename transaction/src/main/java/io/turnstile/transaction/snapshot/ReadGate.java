package io.turnstile.transaction.snapshot;

import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Futures;
import io.turnstile.storage.ReadView;
import io.turnstile.storage.Store;
import io.turnstile.transaction.OriginStatistics;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionException.Reason;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Hands out the store's views while the node serves. Thread-safe. */
public final class ReadGate {
  /** A longer interval between two observations is a pause of the process, and no stall. */
  private static final long MAX_OBSERVED_NANOS = 1_000_000_000;

  private final Store store;
  private final OriginStatistics statistics;

  /** Guarded by {@code this}. */
  private final Map<Long, CompletableFuture<ReadView>> waiters = new LinkedHashMap<>();

  private long nextWaiterId;
  private long lastObservedPosition = -1;
  private long lastObservationNanos;
  private long stallNanos;
  private volatile Optional<String> notServingReason = Optional.of("the node is starting");
  private Optional<String> fencingReason = Optional.empty();

  public ReadGate(Store store, OriginStatistics statistics) {
    this.statistics = statistics;
    this.store = store;
  }

  public Optional<String> getNotServingReason() {
    return notServingReason;
  }

  public void setNotServingReason(Optional<String> reason) {
    synchronized (this) {
      notServingReason = fencingReason.or(() -> reason);
    }
    reason.ifPresent(text -> failWaiters(new TransactionException(Reason.NOT_SERVING, text)));
  }

  public void closePermanently(String reason) {
    synchronized (this) {
      fencingReason = Optional.of(reason);
    }
    setNotServingReason(Optional.of(reason));
  }

  void failWaiters(TransactionException failure) {
    List<CompletableFuture<ReadView>> failedWaiters;
    synchronized (this) {
      failedWaiters = List.copyOf(waiters.values());
    }
    failedWaiters.forEach(waiter -> waiter.completeExceptionally(failure));
  }

  /** Throws {@code NOT_SERVING} if the gate is closed. */
  public void checkServing() {
    Optional<String> reason = notServingReason;
    if (reason.isPresent()) {
      throw new TransactionException(Reason.NOT_SERVING, reason.get());
    }
  }

  /** Returns the applied watermark, or 0 while the node does not serve. */
  public long getServedPosition() {
    return notServingReason.isPresent() ? 0 : store.getAppliedPosition().value();
  }

  /**
   * Returns how long callers have waited without any progress of the apply, as far as successive
   * calls have observed. One thread calls it.
   */
  public Duration measureStall(long nowNanos) {
    long position = getServedPosition();
    boolean isStalled = position == lastObservedPosition && hasWaiters();
    stallNanos =
        isStalled ? stallNanos + Math.min(nowNanos - lastObservationNanos, MAX_OBSERVED_NANOS) : 0;
    lastObservedPosition = position;
    lastObservationNanos = nowNanos;
    return Duration.ofNanos(stallNanos);
  }

  /** Fails the waiters with {@code NOT_SERVING}. The thread of {@link #measureStall} calls it. */
  public void failStalledWaiters() {
    long stallSeconds = Duration.ofNanos(stallNanos).toSeconds();
    stallNanos = 0;
    failWaiters(
        new TransactionException(
            Reason.NOT_SERVING,
            "this node lacks commits that the transaction must see, and has applied none for stallSeconds="
                + stallSeconds));
  }

  /** Completes once {@code position} is applied, or fails if the gate closes first. */
  public CompletableFuture<Void> waitUntilApplied(long position) {
    return acquireView(CompletableFuture.completedFuture(null), position)
        .thenAccept(ReadView::close);
  }

  /** Returns the newest view once {@code precondition} is complete and {@code position} applied. */
  CompletableFuture<ReadView> acquireView(CompletableFuture<Void> precondition, long position) {
    var view = new CompletableFuture<ReadView>();
    CompletableFuture<Void> applied =
        precondition.thenCompose(_ -> store.waitUntilApplied(new LogPosition(position)));
    if (!applied.isDone()) {
      statistics.applyWaitCount.increment();
      long waiterId = addWaiter(view);
      var _ = view.whenComplete((_, _) -> removeWaiter(waiterId));
      notServingReason.ifPresent(
          reason ->
              view.completeExceptionally(new TransactionException(Reason.NOT_SERVING, reason)));
    }
    var _ = applied.whenComplete((_, failure) -> completeWaiter(view, failure));
    return view;
  }

  private void completeWaiter(CompletableFuture<ReadView> waiter, @Nullable Throwable failure) {
    try {
      checkServing();
      if (failure != null) {
        throw new IllegalStateException(Futures.unwrapFailure(failure).getMessage(), failure);
      }
      ReadView view = store.acquireView();
      if (!waiter.complete(view)) {
        view.close();
      }
    } catch (TransactionException e) {
      waiter.completeExceptionally(e);
    } catch (IllegalStateException e) {
      waiter.completeExceptionally(
          new TransactionException(Reason.NOT_SERVING, String.valueOf(e.getMessage())));
    }
  }

  private synchronized boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  private synchronized long addWaiter(CompletableFuture<ReadView> waiter) {
    waiters.put(nextWaiterId, waiter);
    return nextWaiterId++;
  }

  private synchronized void removeWaiter(long waiterId) {
    waiters.remove(waiterId);
  }
}
