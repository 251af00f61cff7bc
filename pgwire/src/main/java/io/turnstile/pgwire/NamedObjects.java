package io.turnstile.pgwire;

import io.turnstile.runtime.MemoryBudget;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A connection's prepared statements or portals, limited in number and by the memory budget. */
final class NamedObjects<T extends NamedObjects.Entry> {
  /** An object that is charged while it has a name, or while another object retains it. */
  abstract static class Entry {
    final long heapBytes;
    private int referenceCount;

    Entry(long heapBytes) {
      this.heapBytes = heapBytes;
    }

    /** Called when the object is no longer charged. */
    void onReleased() {}
  }

  /**
   * Each connection may hold this much without the shared budget, so that it always makes progress.
   */
  private static final int UNBUDGETED_BYTES = 32 << 10;

  private final String kind;
  private final int maxCount;
  private final Map<String, T> objects = new HashMap<>();
  private final HeapAccount memory;

  NamedObjects(String kind, int maxCount, MemoryBudget budget) {
    this.kind = kind;
    this.maxCount = maxCount;
    memory = new HeapAccount(budget, UNBUDGETED_BYTES);
  }

  @Nullable T find(String name) {
    return objects.get(name);
  }

  T get(String name, SqlState missingState) {
    T object = objects.get(name);
    if (object == null) {
      throw new SqlException(missingState, kind + " \"" + name + "\" does not exist");
    }
    return object;
  }

  List<String> getNames() {
    return List.copyOf(objects.keySet());
  }

  void add(String name, T object, SqlState duplicateState) {
    if (objects.containsKey(name)) {
      throw new SqlException(duplicateState, kind + " \"" + name + "\" already exists");
    }
    if (objects.size() >= maxCount && !name.isEmpty()) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a connection has at most " + maxCount + " " + kind + "s");
    }
    retain(object);
    objects.put(name, object);
  }

  @Nullable T remove(String name) {
    T object = objects.remove(name);
    if (object != null) {
      release(object);
    }
    return object;
  }

  void clear() {
    objects.values().forEach(this::release);
    objects.clear();
  }

  /** Keeps {@code entry} charged until {@link #release}, even if its name is removed. */
  void retain(Entry entry) {
    if (entry.referenceCount == 0) {
      memory.reserve(entry.heapBytes, kind);
    }
    entry.referenceCount++;
  }

  void release(Entry entry) {
    if (--entry.referenceCount == 0) {
      memory.release(entry.heapBytes);
      entry.onReleased();
    }
  }
}
