package io.turnstile.sql.session;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.SqlStatement;
import io.turnstile.sql.StatementDescription;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.expression.PoolAccount;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The statements of the SQL command {@code PREPARE} in one session. */
final class NamedStatements {
  /** A statement, and its types when it was prepared. */
  record Entry(SqlStatement statement, StatementDescription description, long sizeBytes) {}

  private static final long ALLOWANCE_BYTES = 32 << 10;
  private static final long ENTRY_BYTES = 512;

  private final Map<String, Entry> entriesByName = new HashMap<>();

  /** Kept, with their memory, while a retry of the transaction may need them. */
  private final Map<String, Entry> removedEntriesByName = new HashMap<>();

  private final PoolAccount memory;

  NamedStatements(MemoryPool pool) {
    memory = new PoolAccount(pool, ALLOWANCE_BYTES);
  }

  /** Requires that the transaction is no longer retried. */
  void add(String name, String text, SqlStatement statement, StatementDescription description) {
    if (entriesByName.containsKey(name)) {
      throw new SqlException(
          SqlState.DUPLICATE_PREPARED_STATEMENT,
          "prepared statement \"" + name + "\" already exists");
    }
    confirmRemovals();
    long sizeBytes =
        ENTRY_BYTES + MemoryPool.estimateSizeBytes(text) + statement.estimateHeapBytes();
    memory.reserve(sizeBytes);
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
    removedEntriesByName.put(name, getEntry(name));
    entriesByName.remove(name);
  }

  void clear() {
    removedEntriesByName.putAll(entriesByName);
    entriesByName.clear();
  }

  /** Restores the statements that were removed since {@link #confirmRemovals}. */
  void undoRemovals() {
    entriesByName.putAll(removedEntriesByName);
    removedEntriesByName.clear();
  }

  void confirmRemovals() {
    if (removedEntriesByName.isEmpty()) {
      return;
    }
    removedEntriesByName.values().forEach(entry -> memory.release(entry.sizeBytes));
    removedEntriesByName.clear();
    if (entriesByName.isEmpty()) {
      memory.close();
    }
  }
}
