package io.turnstile.sql.session;

import io.turnstile.sql.SqlStatement;
import io.turnstile.sql.copy.CopyOptions;
import io.turnstile.sql.parser.ExpressionSyntax;
import io.turnstile.sql.parser.QualifiedName;
import java.util.List;
import java.util.Optional;

/** A parsed statement: one for the engine, or one that the session executes itself. */
sealed interface Command {
  /** Returns the command's name if it must be the only statement of its transaction. */
  default Optional<String> findStandaloneCommandName() {
    return switch (this) {
      case Engine engine -> engine.statement().findStandaloneCommandName();
      case DiscardAll _ -> Optional.of("DISCARD ALL");
      case Maintain maintain -> Optional.of(maintain.tag()).filter("VACUUM"::equals);
      default -> Optional.empty();
    };
  }

  record Empty() implements Command {}

  record Engine(SqlStatement statement) implements Command {}

  /** A command that has nothing to do here, such as {@code UNLISTEN}. */
  record NoEffect(String tag) implements Command {}

  record DeclareCursor(String name, boolean isHoldable, SqlStatement query) implements Command {}

  /** {@code FETCH}, or {@code MOVE}, which skips the rows. */
  record Fetch(String cursorName, long maxRowCount, boolean isMove) implements Command {}

  /** Without a name, closes all cursors. */
  record CloseCursor(Optional<String> name) implements Command {}

  record Prepare(String name, List<ExpressionSyntax.TypeName> parameterTypes, String text)
      implements Command {}

  record Execute(String name, List<String> argumentTexts) implements Command {}

  /** Without names, sets the mode of all constraints. */
  record SetConstraints(List<QualifiedName> names, boolean isDeferred) implements Command {}

  /** {@code LOCK} in {@code ACCESS SHARE} mode, whose promise a snapshot keeps without a lock. */
  record LockTables(List<QualifiedName> names) implements Command {}

  record Begin(String tag, List<Assignment> modes) implements Command {}

  record EndTransaction(boolean shouldCommit, boolean shouldChain) implements Command {}

  record CreateSavepoint(String name) implements Command {}

  record ReleaseSavepoint(String name) implements Command {}

  record RollbackToSavepoint(String name) implements Command {}

  record ChangeSettings(String tag, List<Assignment> assignments, boolean isLocal)
      implements Command {}

  record ResetAll() implements Command {}

  /** {@code SET TRANSACTION SNAPSHOT}. */
  record ImportSnapshot(String name) implements Command {}

  record Show(String name) implements Command {}

  record ShowAll() implements Command {}

  record DiscardAll() implements Command {}

  /** Without a name, removes all prepared statements. */
  record Deallocate(Optional<String> name) implements Command {}

  /** {@code VACUUM} or {@code ANALYZE}, of all tables if {@code tableNames} is empty. */
  record Maintain(String tag, List<QualifiedName> tableNames, boolean isFull, boolean shouldAnalyze)
      implements Command {}

  record CopyFrom(QualifiedName tableName, List<String> columnNames, CopyOptions options)
      implements Command {}

  /** {@code query} selects {@code columnNames} of the table, or all if that is empty. */
  record CopyTo(
      Optional<QualifiedName> tableName,
      List<String> columnNames,
      SqlStatement query,
      CopyOptions options)
      implements Command {}

  /** Without a value, restores the setting's default. */
  record Assignment(String name, Optional<String> value) {
    Assignment(String name, String value) {
      this(name, Optional.of(value));
    }
  }
}
