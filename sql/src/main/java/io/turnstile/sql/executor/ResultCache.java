package io.turnstile.sql.executor;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.Leaves.DeferredError;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a result in the frame until one of the outer values that it depends on changes.
 *
 * @param slot where the result is kept
 */
public record ResultCache(int slot, int[] dependencySlots) {
  /** A result that is computed on demand, and holds a cursor until it is discarded. */
  interface Partial {
    void close();
  }

  private record Entry(@Nullable Object[] dependencies, Object result, MemoryReservation memory) {}

  @SuppressWarnings("unchecked") // Each slot belongs to one caller, with one result type.
  <T> T getResult(Frame frame, Function<MemoryReservation, T> computation) {
    if (frame.getSlots()[slot] instanceof Entry entry) {
      if (isCurrent(frame, entry)) {
        if (entry.result instanceof DeferredError(SqlException error)) {
          throw error;
        }
        return (T) entry.result;
      }
      discardResult(frame);
    }
    var memory = new MemoryReservation(frame);
    T result;
    try {
      result = computation.apply(memory);
    } catch (SqlException e) {
      // The statement can continue, and must not repeat the computation for each row.
      if (DeferredError.isDeferrable(e)) {
        memory.close();
        frame.getSlots()[slot] =
            new Entry(frame.saveSlots(dependencySlots), new DeferredError(e), memory);
      }
      throw e;
    }
    frame.getSlots()[slot] = new Entry(frame.saveSlots(dependencySlots), result, memory);
    return result;
  }

  /**
   * Returns the result if it has been computed and depends on no outer value, and otherwise null.
   */
  @Nullable Object findConstantResult(Frame frame) {
    return dependencySlots.length == 0 && frame.getSlots()[slot] instanceof Entry entry
        ? entry.result
        : null;
  }

  boolean hasError(Frame frame) {
    return frame.getSlots()[slot] instanceof Entry entry && entry.result instanceof DeferredError;
  }

  void discardResult(Frame frame) {
    if (frame.getSlots()[slot] instanceof Entry entry) {
      if (entry.result instanceof Partial partial) {
        partial.close();
      }
      entry.memory.close();
      frame.getSlots()[slot] = null;
    }
  }

  private boolean isCurrent(Frame frame, Entry entry) {
    for (int i = 0; i < dependencySlots.length; i++) {
      if (!Objects.deepEquals(entry.dependencies[i], frame.getSlots()[dependencySlots[i]])) {
        return false;
      }
    }
    return true;
  }
}
