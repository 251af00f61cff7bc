package io.turnstile.transaction;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A node's change log, store, tail and membership view, in memory. */
final class TestReplica {
  private record Waiter(LogPosition position, CompletableFuture<Void> future) {}

  private final Cursor initialCursor;
  private final Supplier<Membership> clusterView;
  private final Executor applyChannel;
  private final List<Batch> batches = new ArrayList<>();
  private final List<Waiter> waiters = new ArrayList<>();
  private final List<Consumer<Membership>> viewListeners = new ArrayList<>();
  private Membership membership;
  private NavigableMap<byte[], byte[]> contents = new TreeMap<>(Arrays::compareUnsigned);
  private Cursor appliedCursor;
  private int openViewCount;
  private boolean isShardClosed;

  /** Runs in each point read, and at the start of each scan. */
  Runnable readListener = () -> {};

  TestReplica(Cursor initialCursor, Supplier<Membership> clusterView, Executor applyChannel) {
    this.initialCursor = initialCursor;
    this.clusterView = clusterView;
    this.applyChannel = applyChannel;
    membership = clusterView.get();
    appliedCursor = initialCursor;
  }

  static void applyMutation(NavigableMap<byte[], byte[]> contents, Mutation mutation) {
    switch (mutation.kind()) {
      case PUT -> contents.put(mutation.key(), mutation.value());
      case DELETE -> contents.remove(mutation.key());
      case DELETE_RANGE -> contents.subMap(mutation.key(), mutation.value()).clear();
    }
  }

  <T> T implement(Class<T> type) {
    return PartialImplementations.implementPartially(type, this);
  }

  NavigableMap<byte[], byte[]> getContents() {
    return contents;
  }

  void closeShard() {
    isShardClosed = true;
  }

  int getOpenViewCount() {
    return openViewCount;
  }

  void offerCommitted(Batch batch) {
    if (batch.getPreviousCursor().equals(getBounds().orElseThrow().end())) {
      batches.add(batch);
      for (LogRecord record : batch.decodeRecords()) {
        if (record instanceof LogRecord.MembershipChange change) {
          offer(change.membership());
        }
      }
      applyChannel.execute(() -> applyBatch(batch));
    }
  }

  Optional<ChangeLog.Bounds> getBounds() {
    return Optional.of(
        new ChangeLog.Bounds(
            initialCursor, batches.isEmpty() ? initialCursor : batches.getLast().getEndCursor()));
  }

  ChangeLog.ReadResult read(Cursor cursor, int maxBytes) {
    return new ChangeLog.ReadResult.Batches(
        batches.reversed().stream()
            .takeWhile(batch -> batch.getEndCursor().position().isAfter(cursor.position()))
            .toList()
            .reversed()
            .stream()
            .limit(3)
            .toList());
  }

  Optional<Membership> getLatestMembership() {
    return batches.reversed().stream()
        .flatMap(batch -> batch.decodeRecords().reversed().stream())
        .filter(LogRecord.MembershipChange.class::isInstance)
        .map(record -> ((LogRecord.MembershipChange) record).membership())
        .findFirst();
  }

  ChangeLog.Pin createPin(LogPosition position) {
    return new ChangeLog.Pin() {
      @Override
      public void moveTo(LogPosition newPosition) {}

      @Override
      public void cancel() {}
    };
  }

  Optional<Membership> getCommittedMembership() {
    return getMembership();
  }

  Optional<Membership> getMembership() {
    return Optional.of(membership);
  }

  void offer(Membership view) {
    if (view.position().isAfter(membership.position())) {
      membership = view;
      viewListeners.forEach(listener -> listener.accept(view));
    }
  }

  CompletableFuture<Boolean> refresh() {
    offer(clusterView.get());
    return CompletableFuture.completedFuture(false);
  }

  Registration addListener(Consumer<Membership> listener) {
    viewListeners.add(listener);
    return () -> viewListeners.remove(listener);
  }

  LogPosition getAppliedPosition() {
    return appliedCursor.position();
  }

  CompletableFuture<Void> waitUntilApplied(LogPosition position) {
    var waiter = new Waiter(position, new CompletableFuture<>());
    waiters.add(waiter);
    completeWaiters();
    return waiter.future();
  }

  ReadView acquireView() {
    openViewCount++;
    return new View(appliedCursor, contents);
  }

  private void applyBatch(Batch batch) {
    contents = new TreeMap<>(contents);
    for (LogRecord record : batch.decodeRecords()) {
      if (record instanceof LogRecord.Commit commit) {
        commit.mutations().forEach(mutation -> applyMutation(contents, mutation));
      }
    }
    appliedCursor = batch.getEndCursor();
    completeWaiters();
  }

  private void completeWaiters() {
    Predicate<Waiter> isReached = waiter -> !waiter.position().isAfter(appliedCursor.position());
    List<Waiter> reached = waiters.stream().filter(isReached).toList();
    waiters.removeIf(isReached);
    reached.forEach(waiter -> waiter.future().complete(null));
  }

  private final class View implements ReadView {
    private final Cursor cursor;
    private final NavigableMap<byte[], byte[]> entries;
    private boolean isClosed;

    View(Cursor cursor, NavigableMap<byte[], byte[]> entries) {
      this.cursor = cursor;
      this.entries = entries;
    }

    @Override
    public Cursor getCursor() {
      return cursor;
    }

    @Override
    public byte[] get(byte[] key) {
      assertThat(isClosed).isFalse();
      if (isShardClosed) {
        throw new ShardException(ShardException.Kind.CLOSED, "the shard is closed");
      }
      readListener.run();
      return entries.get(key);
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
      assertThat(isClosed).isFalse();
      readListener.run();
      return new MapIterator(entries.subMap(range.start(), true, range.end(), false), isReverse);
    }

    @Override
    public void close() {
      openViewCount -= isClosed ? 0 : 1;
      isClosed = true;
    }
  }
}
