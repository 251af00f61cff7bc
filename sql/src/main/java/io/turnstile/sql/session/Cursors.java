package io.turnstile.sql.session;

import io.turnstile.sql.FixedResult;
import io.turnstile.sql.ResultColumn;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.StatementResult;
import io.turnstile.sql.sort.SpillLimits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The cursors of {@code DECLARE} in one session. They move forward only. */
final class Cursors {
  private static final int MAX_CURSOR_COUNT = 1000;

  /** The savepoint number of a holdable cursor whose transaction has committed. */
  private static final long COMMITTED = -1;

  /** A cursor, declared when the session had created {@code savepointNumber} savepoints. */
  private record Cursor(
      StatementResult result,
      boolean isHoldable,
      long savepointNumber,
      @Nullable CursorFetch lastFetch) {}

  private final Map<String, Cursor> cursorsByName = new HashMap<>();

  /** The result of each cursor whose fetch has failed. It can only be closed. */
  private final StatementResult failedResult = new FixedResult("");

  /** The result of the cursor whose {@code FETCH} has begun and not ended. */
  private @Nullable StatementResult fetchedResult;

  boolean hasCommittedCursor() {
    return cursorsByName.values().stream().anyMatch(cursor -> cursor.savepointNumber == COMMITTED);
  }

  void declare(
      String name,
      boolean isHoldable,
      long savepointNumber,
      long parameterBytes,
      Supplier<StatementResult> query) {
    if (cursorsByName.containsKey(name)) {
      throw new SqlException(SqlState.DUPLICATE_CURSOR, "cursor \"" + name + "\" already exists");
    }
    if (cursorsByName.size() == MAX_CURSOR_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session has at most " + MAX_CURSOR_COUNT + " cursors");
    }
    StatementResult result = query.get();
    cursorsByName.put(name, new Cursor(result, isHoldable, savepointNumber, null));
    result.moveToCursorShare();
    result.endMemoryAllowance();
    result.reserveForParameters(parameterBytes);
  }

  Optional<List<ResultColumn>> findColumns(String name) {
    return Optional.ofNullable(cursorsByName.get(name)).map(cursor -> cursor.result.getColumns());
  }

  /**
   * Returns the next {@code maxRowCount} rows as they are read, under the tag {@code commandName}.
   */
  StatementResult fetchRows(
      String name, long maxRowCount, String commandName, StatementContext context) {
    Cursor cursor = getCursor(name);
    if (cursor.result.equals(failedResult)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "portal \"" + name + "\" cannot be run");
    }
    fetchedResult = cursor.result;
    if (cursor.lastFetch != null) {
      cursor.lastFetch.finishReading();
    }
    fetchedResult = cursor.result;
    CursorFetch fetch =
        context.runForPortal(
            cursor.savepointNumber,
            () ->
                new CursorFetch(
                    cursor.result,
                    maxRowCount,
                    commandName,
                    context.getMemoryPool(),
                    () -> fetchedResult = null));
    cursorsByName.put(
        name, new Cursor(cursor.result, cursor.isHoldable, cursor.savepointNumber, fetch));
    return fetch;
  }

  void close(String name) {
    getCursor(name).result.close();
    cursorsByName.remove(name);
  }

  /** After an error, disables the cursor that would continue without the rows of its fetch. */
  void failInterruptedCursor() {
    cursorsByName.replaceAll(
        (_, cursor) -> {
          if (!cursor.result.equals(fetchedResult)) {
            return cursor;
          }
          cursor.result.close();
          return new Cursor(
              failedResult, cursor.savepointNumber == COMMITTED, cursor.savepointNumber, null);
        });
    fetchedResult = null;
  }

  void closeAll() {
    closeSince(COMMITTED);
  }

  /**
   * Closes the cursors declared after the savepoint {@code savepointNumber}; 0 for the transaction.
   */
  void closeSince(long savepointNumber) {
    closeMatching(cursor -> cursor.savepointNumber >= savepointNumber);
  }

  /** See {@link StatementResult#releaseRetainedWrites}. */
  boolean releaseRetainedWrites() {
    boolean hasReleased = false;
    for (Cursor cursor : cursorsByName.values()) {
      hasReleased |= cursor.result.releaseRetainedWrites();
    }
    return hasReleased;
  }

  /** Detaches the cursors from the transaction, before its snapshot changes. */
  void detachAll() {
    cursorsByName.values().forEach(cursor -> cursor.result.detachFromTransaction());
  }

  /** Reads the holdable cursors into memory and closes the others, before a commit. */
  void prepareCommit(SpillLimits spillLimits) {
    closeMatching(cursor -> !cursor.isHoldable);
    cursorsByName.replaceAll(
        (_, cursor) ->
            cursor.savepointNumber == COMMITTED ? cursor : holdCursor(cursor, spillLimits));
  }

  private static Cursor holdCursor(Cursor cursor, SpillLimits spillLimits) {
    cursor.result.materialize();
    if (cursor.lastFetch != null) {
      cursor.lastFetch.finishReading();
    }
    return new Cursor(
        new HeldResult(cursor.result, spillLimits), true, cursor.savepointNumber, null);
  }

  void finishCommit() {
    cursorsByName.replaceAll(
        (_, cursor) -> new Cursor(cursor.result, true, COMMITTED, cursor.lastFetch));
  }

  private void closeMatching(Predicate<Cursor> isClosed) {
    if (!cursorsByName.isEmpty()) {
      cursorsByName.values().stream().filter(isClosed).forEach(cursor -> cursor.result.close());
      cursorsByName.values().removeIf(isClosed);
    }
  }

  private Cursor getCursor(String name) {
    Cursor cursor = cursorsByName.get(name);
    if (cursor == null) {
      throw new SqlException(
          SqlState.INVALID_CURSOR_NAME, "cursor \"" + name + "\" does not exist");
    }
    return cursor;
  }
}
