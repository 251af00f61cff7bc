package io.turnstile.storage;

import io.turnstile.log.Cursor;
import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reference-counted snapshots of all shards at one cursor. The creator, each {@link ReadView}, each
 * running read and each iterator hold one reference. Thread-safe.
 */
final class StoreSnapshot {
  /** One shard's snapshot. */
  record Part(Shard shard, ShardEngine.Snapshot snapshot) {}

  private final Cursor cursor;
  private final List<Part> parts;
  private final BiConsumer<Shard, ShardException> onFailure;
  private final ReferenceCount references;

  /** Takes ownership of {@code parts}, which are in shard order. */
  StoreSnapshot(Cursor cursor, List<Part> parts, BiConsumer<Shard, ShardException> onFailure) {
    this.cursor = cursor;
    this.parts = parts;
    this.onFailure = onFailure;
    references = new ReferenceCount(() -> parts.forEach(part -> part.snapshot().close()));
  }

  Cursor getCursor() {
    return cursor;
  }

  /** Returns a new handle, or null if the last reference has been released. */
  @Nullable ReadView tryAcquireView() {
    return references.tryRetain() ? new View() : null;
  }

  void release() {
    references.release();
  }

  private ShardException reportFailure(Part part, ShardException failure) {
    onFailure.accept(part.shard(), failure);
    return failure;
  }

  private final class View implements ReadView {
    private final AtomicBoolean isClosed = new AtomicBoolean();

    @Override
    public Cursor getCursor() {
      return cursor;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      Part part = getPart(key);
      retainForRead();
      try {
        return SharedKeys.contains(key) ? part.snapshot().get(key) : null;
      } catch (ShardException e) {
        throw reportFailure(part, e);
      } finally {
        release();
      }
    }

    @Override
    public KeyValueIterator scan(KeyRange range, boolean isReverse) {
      retainForRead();
      List<KeyValueIterator> inputs = new ArrayList<>();
      try {
        Optional<KeyRange> clipped = SharedKeys.clip(range);
        if (clipped.isPresent()) {
          boolean isInOneShard = KeyLayout.isWithinOnePartition(clipped.get());
          for (Part part : isInOneShard ? List.of(getPart(clipped.get().start())) : parts) {
            inputs.add(new PartIterator(part, snapshot -> snapshot.scan(clipped.get(), isReverse)));
          }
        }
      } catch (ShardException e) {
        inputs.forEach(KeyValueIterator::close);
        throw e;
      } finally {
        release();
      }
      return inputs.size() == 1 ? inputs.getFirst() : new MergingIterator(inputs, isReverse);
    }

    @Override
    public int getShardCount() {
      return parts.size();
    }

    @Override
    public KeyValueIterator scanShard(int shardIndex, KeyRange range) {
      retainForRead();
      try {
        return SharedKeys.clip(range)
            .<KeyValueIterator>map(
                clipped ->
                    new PartIterator(
                        parts.get(shardIndex), snapshot -> snapshot.scanWithoutCaching(clipped)))
            .orElseGet(() -> new MergingIterator(List.of(), false));
      } finally {
        release();
      }
    }

    @Override
    public void close() {
      if (!isClosed.getAndSet(true)) {
        release();
      }
    }

    private Part getPart(byte[] key) {
      return parts.get(KeyLayout.getShardIndex(key, parts.size()));
    }

    private void retainForRead() {
      if (isClosed.get() || !references.tryRetain()) {
        throw new ShardException(
            ShardException.Kind.CLOSED, "the view at position=" + cursor.position() + " is closed");
      }
    }
  }

  private final class PartIterator implements KeyValueIterator {
    private final Part part;
    private final KeyValueIterator input;
    private boolean isClosed;

    /** The caller holds a reference. */
    PartIterator(Part part, Function<ShardEngine.Snapshot, KeyValueIterator> openInput) {
      this.part = part;
      try {
        input = openInput.apply(part.snapshot());
      } catch (ShardException e) {
        throw reportFailure(part, e);
      }
      references.retain();
    }

    @Override
    public boolean advance() {
      if (isClosed) {
        throw new ShardException(ShardException.Kind.CLOSED, "the iterator is closed");
      }
      try {
        return input.advance();
      } catch (ShardException e) {
        throw reportFailure(part, e);
      }
    }

    @Override
    public byte[] getKey() {
      return input.getKey();
    }

    @Override
    public byte[] getValue() {
      return input.getValue();
    }

    @Override
    public void close() {
      if (!isClosed) {
        isClosed = true;
        input.close();
        release();
      }
    }
  }
}
