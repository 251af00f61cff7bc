package io.turnstile.transaction.snapshot;

import io.turnstile.log.Cursor;
import io.turnstile.log.KeyRange;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ReadView;
import io.turnstile.storage.ShardException;
import io.turnstile.transaction.TransactionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The view through which all transactions read the store. A read of a shard that is closed or
 * unreadable throws {@code NOT_SERVING}.
 */
public final class ServingView {
  private final class Entries implements KeyValueIterator {
    private final KeyValueIterator entries;

    Entries(KeyValueIterator entries) {
      this.entries = entries;
    }

    @Override
    public boolean advance() {
      startRead();
      try {
        return entries.advance();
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
  private final AtomicLong runningReadNumber = new AtomicLong();
  private long readCount;

  ServingView(ReadView view) {
    this.view = view;
  }

  Cursor getCursor() {
    return view.getCursor();
  }

  public byte @Nullable [] get(byte[] key) {
    startRead();
    try {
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
      return new Entries(view.scan(range, isReverse));
    } catch (ShardException e) {
      throw createNotServing(e);
    } finally {
      endRead();
    }
  }

  public void close() {
    view.close();
  }

  /** Returns a number that identifies the read in progress, or 0. Any thread may call this. */
  public long getRunningReadNumber() {
    return runningReadNumber.getOpaque();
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
