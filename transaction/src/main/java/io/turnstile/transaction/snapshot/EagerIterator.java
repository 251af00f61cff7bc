package io.turnstile.transaction.snapshot;

import io.turnstile.storage.KeyValueIterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An iterator that reads each entry's value when it advances. */
public abstract class EagerIterator implements KeyValueIterator {
  protected byte @Nullable [] key;
  protected byte @Nullable [] value;

  @Override
  public final byte[] getKey() {
    return Objects.requireNonNull(key, "the iterator has no current entry");
  }

  @Override
  public final byte[] getValue() {
    return Objects.requireNonNull(value, "the iterator has no current entry");
  }
}
