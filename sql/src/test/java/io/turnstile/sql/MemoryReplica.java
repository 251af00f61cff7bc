package io.turnstile.sql;

import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.KeyRange;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Membership;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.Registration;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ReadView;
import io.turnstile.storage.ShardException;
import io.turnstile.transaction.dispute.Disputes;
import io.turnstile.transaction.staging.StageDirectory;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The change log, store and membership view of a {@link LoopbackNode}. Thread-safe. */
final class MemoryReplica {
  /** A committed value, or a deletion if {@code value} is null. */
  private record Version(long position, byte[] value, Version previous) {}

  private record Waiter(LogPosition position, CompletableFuture<Void> future) {}

  final AtomicLong entryReadCount = new AtomicLong();
  private final Cursor initialCursor;
  private final List<Batch> batches = new ArrayList<>();
  private final NavigableMap<byte[], Version> versions =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
  private final List<Waiter> waiters = new ArrayList<>();
  private final List<Consumer<Membership>> listeners = new CopyOnWriteArrayList<>();
  private volatile Membership membership;
  private volatile Cursor appliedCursor;
  private boolean isLagging;

  MemoryReplica(Cursor initialCursor, Membership membership) {
    this.initialCursor = initialCursor;
    this.membership = membership;
    appliedCursor = initialCursor;
  }

  /** Implements {@code type} by the methods of {@code target} that have the same signatures. */
  static <T> T implementPartially(Class<T> type, Object target) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              try {
                return target
                    .getClass()
                    .getDeclaredMethod(method.getName(), method.getParameterTypes())
                    .invoke(target, arguments);
              } catch (NoSuchMethodException _) {
                return InvocationHandler.invokeDefault(proxy, method, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }

  void append(Batch batch) {
    synchronized (this) {
      batches.add(batch);
      long position = batch.getEndCursor().position().value();
      for (LogRecord record : batch.decodeRecords()) {
        if (record instanceof LogRecord.Commit commit) {
          commit.mutations().forEach(mutation -> applyMutation(mutation, position));
        }
      }
    }
    for (LogRecord record : batch.decodeRecords()) {
      if (record instanceof LogRecord.MembershipChange change) {
        offer(change.membership());
      }
    }
    completeWaiters();
  }

  private void applyMutation(Mutation mutation, long position) {
    if (mutation.kind() == Mutation.Kind.DELETE_RANGE) {
      versions
          .subMap(mutation.key(), mutation.value())
          .replaceAll((_, previous) -> new Version(position, null, previous));
    } else {
      byte[] value = mutation.kind() == Mutation.Kind.PUT ? mutation.value() : null;
      versions.compute(mutation.key(), (_, previous) -> new Version(position, value, previous));
    }
  }

  /** Removes the batches that end after {@code position}. */
  synchronized void truncateAfter(long position) {
    batches.removeIf(batch -> batch.getEndCursor().position().value() > position);
    versions.replaceAll((_, newest) -> findVersion(newest, position));
    appliedCursor = getEndCursor();
  }

  /** From now on, a batch becomes visible only when a reader waits for it. */
  synchronized void startLagging() {
    isLagging = true;
  }

  synchronized Cursor getEndCursor() {
    return batches.isEmpty() ? initialCursor : batches.getLast().getEndCursor();
  }

  byte[] getNewestValue(byte[] key) {
    return findVersion(versions.get(key), Long.MAX_VALUE).value;
  }

  long countKeys() {
    return versions.values().stream().filter(version -> version.value != null).count();
  }

  private static Version findVersion(Version newest, long position) {
    Version version = newest;
    while (version != null && version.position > position) {
      version = version.previous;
    }
    return version != null ? version : new Version(0, null, null);
  }

  private void completeWaiters() {
    List<Waiter> reached;
    synchronized (this) {
      Cursor end = getEndCursor();
      reached =
          waiters.stream().filter(waiter -> !waiter.position.isAfter(end.position())).toList();
      waiters.removeAll(reached);
      if (!isLagging
          || reached.stream()
              .anyMatch(waiter -> waiter.position.isAfter(appliedCursor.position()))) {
        appliedCursor = end;
      }
    }
    reached.forEach(waiter -> waiter.future.complete(null));
  }

  // The methods of ChangeLog.

  Optional<ChangeLog.Bounds> getBounds() {
    return Optional.of(new ChangeLog.Bounds(initialCursor, getEndCursor()));
  }

  synchronized ChangeLog.ReadResult read(Cursor cursor, int maxBytes) {
    return new ChangeLog.ReadResult.Batches(
        batches.reversed().stream()
            .takeWhile(batch -> batch.getEndCursor().position().isAfter(cursor.position()))
            .toList()
            .reversed());
  }

  Optional<Membership> getLatestMembership() {
    return getMembership();
  }

  ChangeLog.Pin createPin(LogPosition position) {
    return new ChangeLog.Pin() {
      @Override
      public void moveTo(LogPosition newPosition) {}

      @Override
      public void cancel() {}
    };
  }

  // The methods of MembershipView.

  Optional<Membership> getCommittedMembership() {
    return getMembership();
  }

  Optional<Membership> getMembership() {
    return Optional.of(membership);
  }

  void offer(Membership view) {
    if (view.term() > membership.term() || view.position().isAfter(membership.position())) {
      membership = view;
      listeners.forEach(listener -> listener.accept(view));
    }
  }

  CompletableFuture<Boolean> refresh() {
    return CompletableFuture.completedFuture(false);
  }

  Registration addListener(Consumer<Membership> listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  // The methods of Store.

  LogPosition getAppliedPosition() {
    return appliedCursor.position();
  }

  CompletableFuture<Void> waitUntilApplied(LogPosition position) {
    var waiter = new Waiter(position, new CompletableFuture<>());
    synchronized (this) {
      waiters.add(waiter);
    }
    completeWaiters();
    return waiter.future;
  }

  ReadView acquireView() {
    return new View(appliedCursor);
  }

  private final class View implements ReadView {
    private final Cursor cursor;
    private volatile boolean isClosed;

    View(Cursor cursor) {
      this.cursor = cursor;
    }

    private byte[] readValue(Version newest) {
      if (isClosed) {
        throw new ShardException(ShardException.Kind.CLOSED, "the view is closed");
      }
      return findVersion(newest, cursor.position().value()).value;
    }

    @Override
    public Cursor getCursor() {
      return cursor;
    }

    @Override
    public byte[] get(byte[] key) {
      boolean isInternal =
          Arrays.equals(key, StageDirectory.KEY) || Arrays.equals(key, Disputes.KEY);
      entryReadCount.addAndGet(isInternal ? 0 : 1);
      return readValue(versions.get(key));
    }

    @Override
    public int getShardCount() {
      return 1;
    }

    @Override
    public KeyValueIterator scanShard(int shardIndex, KeyRange range) {
      return scan(range, false);
    }

    @Override
    public KeyValueIterator scan(KeyRange range, boolean isReverse) {
      NavigableMap<byte[], Version> part = versions.subMap(range.start(), true, range.end(), false);
      var entries = (isReverse ? part.descendingMap() : part).entrySet().iterator();
      return new KeyValueIterator() {
        private byte[] key;
        private byte[] value;

        @Override
        public boolean advance() {
          for (value = null; value == null && entries.hasNext(); ) {
            Map.Entry<byte[], Version> entry = entries.next();
            key = entry.getKey();
            value = readValue(entry.getValue());
          }
          entryReadCount.addAndGet(value == null ? 0 : 1);
          return value != null;
        }

        @Override
        public byte[] getKey() {
          return key;
        }

        @Override
        public byte[] getValue() {
          return value;
        }

        @Override
        public void close() {}
      };
    }

    @Override
    public void close() {
      isClosed = true;
    }
  }
}
