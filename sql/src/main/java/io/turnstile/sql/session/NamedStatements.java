package io.turnstile.sql.session;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.SqlStatement;
import io.turnstile.sql.StatementDescription;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.expression.PoolAccount;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The statements of the SQL command {@code PREPARE} in one session. */
final class NamedStatements {
  /** A statement, and its types when it was prepared. */
  record Entry(SqlStatement statement, StatementDescription description, long sizeBytes) {}

  private static final long ALLOWANCE_BYTES = 32 << 10;
  private static final long ENTRY_BYTES = 512;

  private final Map<String, Entry> entriesByName = new HashMap<>();

  /** What each changed name had before, kept with its memory while a retry may need it. */
  private final Map<String, Optional<Entry>> previousEntriesByName = new HashMap<>();

  private final PoolAccount memory;

  NamedStatements(MemoryPool pool) {
    memory = new PoolAccount(pool, ALLOWANCE_BYTES);
  }

  void add(String name, String text, SqlStatement statement, StatementDescription description) {
    if (entriesByName.containsKey(name)) {
      throw new SqlException(
          SqlState.DUPLICATE_PREPARED_STATEMENT,
          "prepared statement \"" + name + "\" already exists");
    }
    long sizeBytes =
        ENTRY_BYTES
            // The text, and the copies of its literals.
            + 2 * MemoryPool.estimateSizeBytes(text)
            + statement.estimateHeapBytes()
            + description.estimateHeapBytes();
    memory.reserve(sizeBytes);
    previousEntriesByName.putIfAbsent(name, Optional.empty());
    entriesByName.put(name, new Entry(statement, description, sizeBytes));
  }

  Optional<Entry> findEntry(String name) {
    return Optional.ofNullable(entriesByName.get(name));
  }

  Entry getEntry(String name) {
    return findEntry(name)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.INVALID_SQL_STATEMENT_NAME,
                    "prepared statement \"" + name + "\" does not exist"));
  }

  void remove(String name) {
    Entry entry = getEntry(name);
    entriesByName.remove(name);
    if (previousEntriesByName.putIfAbsent(name, Optional.of(entry)) != null) {
      memory.release(entry.sizeBytes);
    }
  }

  void clear() {
    List.copyOf(entriesByName.keySet()).forEach(this::remove);
  }

  /** Restores the statements as they were at {@link #confirmChanges}. */
  void undoChanges() {
    previousEntriesByName.forEach(
        (name, previous) -> {
          Entry added = entriesByName.remove(name);
          if (added != null) {
            memory.release(added.sizeBytes);
          }
          previous.ifPresent(entry -> entriesByName.put(name, entry));
        });
    previousEntriesByName.clear();
  }

  void confirmChanges() {
    for (Optional<Entry> previous : previousEntriesByName.values()) {
      previous.ifPresent(entry -> memory.release(entry.sizeBytes));
    }
    previousEntriesByName.clear();
    if (entriesByName.isEmpty()) {
      memory.close();
    }
  }
}
