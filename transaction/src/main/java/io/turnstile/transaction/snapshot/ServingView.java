package io.turnstile.transaction.snapshot;

import io.turnstile.log.KeyRange;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ReadView;
import io.turnstile.storage.ShardException;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.dispute.DisputeTracker;
import io.turnstile.transaction.dispute.DisputeTracker.ReadGuard;
import io.turnstile.transaction.dispute.Disputes;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The view through which all transactions read the store. A read of a shard that is closed or
 * unreadable throws {@code NOT_SERVING}, and one that reaches a disputed key {@code DISPUTED}.
 */
public final class ServingView {
  private final class Entries implements KeyValueIterator {
    /** Ends before {@link #refusedRange}. */
    private final KeyValueIterator entries;

    private final ReadGuard scanGuard;
    private final KeyRange range;
    private final @Nullable KeyRange refusedRange;

    Entries(ReadGuard scanGuard, KeyRange range, boolean isReverse) {
      this.scanGuard = scanGuard;
      this.range = range;
      refusedRange = scanGuard.findRefusedRange(range, isReverse);
      KeyRange readableRange = range;
      if (refusedRange != null) {
        readableRange =
            isReverse
                ? new KeyRange(refusedRange.end(), range.end())
                : new KeyRange(range.start(), refusedRange.start());
      }
      entries = view.scan(readableRange, isReverse);
    }

    @Override
    public boolean advance() {
      startRead();
      try {
        scanGuard.checkLaterDisputes(range);
        boolean hasEntry = entries.advance();
        if (!hasEntry && refusedRange != null) {
          throw DisputeTracker.createRefusal(refusedRange.start());
        }
        return hasEntry;
      } catch (ShardException e) {
        throw createNotServing(e);
      } finally {
        endRead();
      }
    }

    @Override
    public byte[] getKey() {
      return entries.getKey();
    }

    @Override
    public byte[] getValue() {
      startRead();
      try {
        return entries.getValue();
      } catch (ShardException e) {
        throw createNotServing(e);
      } finally {
        endRead();
      }
    }

    @Override
    public void close() {
      entries.close();
    }
  }

  private final ReadView view;
  private final DisputeTracker disputes;
  private final AtomicLong runningReadNumber = new AtomicLong();
  private final Prefetcher prefetcher;
  private List<Prefetcher.Entry> prefetchedEntries = List.of();
  private long readCount;

  /** Null until the first read, because creating it reads the store. */
  private @Nullable ReadGuard guard;

  ServingView(ReadView view, DisputeTracker disputes) {
    this.disputes = disputes;
    this.view = view;
    prefetcher = new Prefetcher(view);
  }

  public byte @Nullable [] get(byte[] key) {
    startRead();
    try {
      getGuard().checkKey(key);
      List<Prefetcher.Entry> entries = prefetchedEntries;
      for (int i = 0; i < entries.size(); i++) {
        Prefetcher.Entry entry = entries.get(i);
        if (entry.source().equals(prefetcher) && Arrays.equals(entry.key(), key)) {
          return entry.value();
        }
      }
      return view.get(key);
    } catch (ShardException e) {
      throw createNotServing(e);
    } finally {
      endRead();
    }
  }

  public KeyValueIterator scan(KeyRange range, boolean isReverse) {
    startRead();
    try {
      return new Entries(getGuard(), range, isReverse);
    } catch (ShardException e) {
      throw createNotServing(e);
    } finally {
      endRead();
    }
  }

  public Prefetcher getPrefetcher() {
    return prefetcher;
  }

  /** Replaces the entries that {@link #get} need not read. Those of another view are ignored. */
  public void setPrefetchedEntries(List<Prefetcher.Entry> entries) {
    prefetchedEntries = List.copyOf(entries);
  }

  public Disputes readDisputes() {
    try {
      return disputes.readDisputes(view);
    } catch (ShardException e) {
      throw createNotServing(e);
    }
  }

  void ignoreDisputes() {
    guard = disputes.getPermissiveGuard();
  }

  public void close() {
    view.close();
  }

  /** Returns a number that identifies the read in progress, or 0. Any thread may call this. */
  public long getRunningReadNumber() {
    return runningReadNumber.getOpaque();
  }

  private ReadGuard getGuard() {
    if (guard == null) {
      guard = disputes.createGuard(view);
    }
    return guard;
  }

  private void startRead() {
    runningReadNumber.setOpaque(++readCount);
  }

  private void endRead() {
    runningReadNumber.setOpaque(0);
  }

  private static TransactionException createNotServing(ShardException failure) {
    return new TransactionException(
        TransactionException.Reason.NOT_SERVING, String.valueOf(failure.getMessage()));
  }
}
