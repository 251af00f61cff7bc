package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.KeyRange;
import io.turnstile.runtime.VersionGate;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.ClientHistory;
import io.turnstile.transaction.CommandView;
import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.PinnedView;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionException.Reason;
import io.turnstile.transaction.TransactionManager;
import io.turnstile.transaction.attempt.OriginTransaction;
import io.turnstile.transaction.snapshot.Snapshot;
import java.lang.ref.WeakReference;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * The production transactions of a {@link LoopbackNode}, behind proxies that count their calls and
 * inject faults.
 */
public final class TestTransactionManager implements TransactionManager, AutoCloseable {
  /** The results of the next commits; an empty element lets one proceed. */
  public final Queue<Optional<Reason>> commitFailures = new ConcurrentLinkedQueue<>();

  /** The failures of the next attempts to stage writes. */
  public final Queue<Reason> stagingFailures = new ConcurrentLinkedQueue<>();

  /**
   * The results of the next calls of {@code lockLostAccesses}; an empty element lets one proceed.
   */
  public final Queue<Optional<Reason>> retryLockFailures = new ConcurrentLinkedQueue<>();

  /** Makes each commit with writes wait, as if another transaction had protected its keys. */
  volatile boolean areAllReadsProtected;

  /** Makes each commit with writes wait, as if another transaction had locked its keys. */
  volatile boolean areAllKeysLocked;

  /** Makes a transaction with a strict snapshot never begin on this thread, as in an outage. */
  final AtomicReference<Thread> disconnectedThread = new AtomicReference<>();

  /** Each transaction begins only once this is complete. */
  public volatile CompletableFuture<Boolean> outageEnd = CompletableFuture.completedFuture(true);

  /** Makes a snapshot that is not strict show current values, except in scans. */
  public volatile boolean arePointReadsForwarded;

  /** Delays the end of each {@code restartFrom}, after its reads were compared, until complete. */
  public volatile CompletableFuture<Void> restartDelay = CompletableFuture.completedFuture(null);

  /** Delays the result of each commit with writes, after it has taken effect, until complete. */
  public volatile CompletableFuture<Void> commitDelay = CompletableFuture.completedFuture(null);

  /** Delays the end of each {@code confirmRelease} until complete. */
  public volatile CompletableFuture<Void> releaseConfirmation =
      CompletableFuture.completedFuture(null);

  /** Makes each statement in a block ask to lock its hot rows. */
  public volatile boolean hasHotRows;

  volatile Duration connectedDuration = Duration.ofDays(1);
  public volatile Optional<String> notServingReason = Optional.empty();
  public final Queue<Freshness> requestedFreshness = new ConcurrentLinkedQueue<>();
  public final AtomicInteger retryLockCallCount = new AtomicInteger();
  public final AtomicInteger lockOrderCallCount = new AtomicInteger();
  public final AtomicInteger idlePeriodCount = new AtomicInteger();
  public final AtomicInteger lastCallRequestCount = new AtomicInteger();
  public final AtomicInteger openTransactionCount = new AtomicInteger();
  public final AtomicInteger trackedScanCount = new AtomicInteger();

  /** The scans that were closed before their end, whose reads cannot be staged. */
  public final AtomicInteger partialScanCount = new AtomicInteger();

  /** Counts the reads that ran while a {@code restartFrom} of their transaction was incomplete. */
  public final AtomicInteger racingReadCount = new AtomicInteger();

  public volatile WeakReference<Transaction> lastTransaction = new WeakReference<>(null);
  private final LoopbackNode node = new LoopbackNode();
  private final AtomicBoolean isNextCommitBlocked = new AtomicBoolean();
  private volatile Runnable lockListener = () -> {};
  private volatile Runnable commitListener;

  @Override
  public CompletableFuture<Transaction> begin(Freshness freshness, ClientHistory history) {
    if (!outageEnd.isDone()) {
      return outageEnd.thenCompose(_ -> begin(freshness, history));
    }
    requestedFreshness.add(freshness);
    if (freshness instanceof Freshness.Strict
        && Thread.currentThread().equals(disconnectedThread.get())) {
      return new CompletableFuture<>();
    }
    return node.origin.begin(freshness, history).thenApply(this::createProxy);
  }

  /** Returns a snapshot outside any transaction, which the caller must close. */
  Snapshot acquireSnapshot() {
    return node.origin.getSystemCommits().acquireStrictSnapshot().join();
  }

  @Override
  public Optional<String> getNotServingReason() {
    return notServingReason;
  }

  @Override
  public Duration getConnectedDuration() {
    return connectedDuration;
  }

  @Override
  public boolean hasHotRows(long statementId) {
    return node.origin.hasHotRows(statementId);
  }

  @Override
  public long getRecoveryCount() {
    return node.origin.getRecoveryCount();
  }

  @Override
  public long getSessionTerm() {
    return node.origin.getSessionTerm();
  }

  @Override
  public long estimateDiskBytes(KeyRange range) {
    return node.origin.estimateDiskBytes(range);
  }

  @Override
  public VersionGate getVersionGate() {
    return node.origin.getVersionGate();
  }

  /** From now on, the store applies a commit only when a snapshot requires it. */
  public void freezeLocalSnapshot() {
    node.replica.startLagging();
  }

  public void simulateFailover() {
    node.failOver();
  }

  public long getPosition() {
    return node.replica.getEndCursor().position().value();
  }

  /** Does what a forced recovery does. No transaction may be open. */
  public void discardCommitsAfter(long keptPosition) {
    node.discardCommitsAfter(keptPosition);
  }

  /** Sets a callback that runs before each request of {@code SKIP LOCKED}. */
  public void setLockListener(Runnable listener) {
    lockListener = listener;
  }

  /** Sets a callback that runs before each commit with writes, and can fail it by throwing. */
  public void setCommitListener(Runnable listener) {
    commitListener = listener;
  }

  /** Makes the next commit with writes wait for a lock that is never released. */
  public void blockNextCommit() {
    isNextCommitBlocked.set(true);
  }

  /** Returns the number of point reads and scanned entries that have reached the store. */
  public long getEntryReadCount() {
    return node.replica.entryReadCount.get();
  }

  public long getLockRequestCount() {
    return node.origin.getStatistics().lockRequestCount.sum();
  }

  long getReadIndexCount() {
    return node.origin.getStatistics().getReadIndexCount();
  }

  /** Leaves {@code limitBytes} for the reads and writes of all transactions. Call it once. */
  void limitTransactionMemory(long limitBytes) {
    long excessBytes = node.transactionMemory.getLimitBytes() - limitBytes;
    assertThat(node.transactionMemory.tryReserve(excessBytes)).isTrue();
  }

  public long countStoredKeys() {
    return node.replica.countKeys();
  }

  @Override
  public void close() {
    node.close();
  }

  private Transaction createProxy(Transaction transaction) {
    openTransactionCount.incrementAndGet();
    lastTransaction = new WeakReference<>(transaction);
    return new Interceptor(transaction).wrap(Transaction.class, transaction);
  }

  private static <T> CompletableFuture<T> createFailure(Reason reason) {
    return CompletableFuture.failedFuture(new TransactionException(reason, reason.name()));
  }

  private static CompletableFuture<?> failOrCall(
      Queue<Optional<Reason>> failures, Supplier<CompletableFuture<?>> call) {
    Optional<Reason> failure = Objects.requireNonNullElse(failures.poll(), Optional.empty());
    return failure.isPresent() ? createFailure(failure.get()) : call.get();
  }

  /** Intercepts the calls of one transaction and of its views. */
  private final class Interceptor {
    private final Transaction transaction;
    private final CompletableFuture<Void> lockWaitEnd = new CompletableFuture<>();
    private CompletableFuture<?> lastRestart = CompletableFuture.completedFuture(null);
    private Optional<?> lockTimeout = Optional.empty();
    private boolean shouldIgnoreReadProtections;
    private boolean shouldIgnoreKeyLocks;
    private boolean hasWritten;
    private boolean isClosed;
    private int openObjectCount;

    Interceptor(Transaction transaction) {
      this.transaction = transaction;
    }

    <T> T wrap(Class<T> type, Object target) {
      var isOpen = new AtomicBoolean(true);
      openObjectCount++;
      return type.cast(
          Proxy.newProxyInstance(
              type.getClassLoader(),
              new Class<?>[] {type},
              (_, method, arguments) -> {
                if (method.getName().equals("close") && isOpen.getAndSet(false)) {
                  openObjectCount--;
                }
                return intercept(
                    target, method.getName(), arguments, () -> invoke(target, method, arguments));
              }));
    }

    private static Object invoke(Object target, Method method, Object[] arguments) {
      try {
        return method.invoke(target, arguments);
      } catch (IllegalAccessException e) {
        throw new LinkageError(method.getName(), e);
      } catch (InvocationTargetException e) {
        if (e.getCause() instanceof Error error) {
          throw error;
        }
        throw (RuntimeException) e.getCause();
      }
    }

    private Object intercept(
        Object target, String methodName, Object[] arguments, Supplier<Object> call) {
      observeCall(target, methodName, arguments);
      return switch (methodName) {
        case "openView" -> wrap(CommandView.class, call.get());
        case "pinSnapshot" -> wrap(PinnedView.class, call.get());
        case "scan", "scanUntracked" -> new CountedIterator((KeyValueIterator) call.get());
        case "get" -> {
          Object value = call.get();
          yield arePointReadsForwarded && !transaction.isSnapshotStrict()
              ? node.replica.getNewestValue((byte[]) arguments[0])
              : value;
        }
        case "restartFrom" -> {
          lastRestart = ((CompletableFuture<?>) call.get()).thenCompose(_ -> restartDelay);
          yield lastRestart;
        }
        case "getLastCall" -> lastRestart.isDone() ? call.get() : lastRestart;
        case "confirmRelease" ->
            CompletableFuture.allOf((CompletableFuture<?>) call.get(), releaseConfirmation);
        case "hasHotRows" -> hasHotRows || (Boolean) call.get();
        case "stageWritesIfNeeded" -> {
          Reason failure = stagingFailures.poll();
          yield failure == null ? call.get() : createFailure(failure);
        }
        case "lockLostAccesses" ->
            failOrCall(retryLockFailures, () -> (CompletableFuture<?>) call.get());
        case "commit" -> failOrCall(commitFailures, this::commit);
        case "retry" -> transaction.retry().thenApply(TestTransactionManager.this::createProxy);
        case "close" -> target.equals(transaction) ? close() : call.get();
        default -> call.get();
      };
    }

    private void observeCall(Object target, String methodName, Object[] arguments) {
      switch (methodName) {
        case "put", "delete", "deleteRange" -> hasWritten = true;
        case "scan" -> trackedScanCount.addAndGet(target instanceof PinnedView ? 0 : 1);
        case "lockAvailable" -> lockListener.run();
        case "recordLockOrder" -> lockOrderCallCount.incrementAndGet();
        case "lockLostAccesses" -> retryLockCallCount.incrementAndGet();
        case "setIdle" -> idlePeriodCount.incrementAndGet();
        case "getLastCall" -> lastCallRequestCount.incrementAndGet();
        case "setLockTimeout" -> lockTimeout = (Optional<?>) arguments[0];
        case "ignoreReadProtections" -> shouldIgnoreReadProtections = true;
        case "ignoreAllLocks" -> {
          shouldIgnoreReadProtections = true;
          shouldIgnoreKeyLocks = true;
        }
        case "cancelLockWait" -> lockWaitEnd.complete(null);
        default -> {}
      }
    }

    private CompletableFuture<?> commit() {
      if (!hasWritten) {
        return transaction.commit();
      }
      Runnable listener = commitListener;
      if (listener != null) {
        // The listener can run a statement that waits for these locks, on this thread.
        ((OriginTransaction) transaction).yieldLocks();
        listener.run();
      }
      if (!isNextCommitBlocked.getAndSet(false)
          && (!areAllReadsProtected || shouldIgnoreReadProtections)
          && (!areAllKeysLocked || shouldIgnoreKeyLocks)) {
        CompletableFuture<Void> delay = commitDelay;
        return delay.isDone()
            ? transaction.commit()
            : transaction.commit().thenCompose(position -> delay.thenApply(_ -> position));
      }
      lockTimeout.ifPresent(
          timeout ->
              lockWaitEnd.completeOnTimeout(
                  null, ((Duration) timeout).toMillis(), TimeUnit.MILLISECONDS));
      return lockWaitEnd.thenCompose(_ -> createFailure(Reason.LOCK_NOT_AVAILABLE));
    }

    private Object close() {
      transaction.close();
      openTransactionCount.addAndGet(isClosed ? 0 : -1);
      isClosed = true;
      assertThat(openObjectCount).as("iterators and views left open").isZero();
      return null;
    }

    private final class CountedIterator implements KeyValueIterator {
      private final KeyValueIterator entries;
      private boolean isExhausted;

      CountedIterator(KeyValueIterator entries) {
        this.entries = entries;
        openObjectCount++;
      }

      @Override
      public boolean advance() {
        racingReadCount.addAndGet(lastRestart.isDone() ? 0 : 1);
        isExhausted = !entries.advance();
        return !isExhausted;
      }

      @Override
      public byte[] getKey() {
        return entries.getKey();
      }

      @Override
      public byte[] getValue() {
        return entries.getValue();
      }

      @Override
      public void close() {
        entries.close();
        openObjectCount--;
        partialScanCount.addAndGet(isExhausted ? 0 : 1);
      }
    }
  }
}
