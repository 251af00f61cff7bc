package io.turnstile.sql.session;

import static java.util.Objects.requireNonNull;

import io.turnstile.sql.ResultColumn;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.StatementDescription;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A parsed statement. One from {@link Session#startPrepare} also has fixed parameter and result
 * types.
 */
public final class PreparedCommand {
  private final String queryText;
  private final Command command;
  private final @Nullable StatementDescription description;
  private final int characterOffset;
  private final boolean isPartOfScript;
  private final NamedStatements namedStatements;

  PreparedCommand(
      String queryText,
      Command command,
      @Nullable StatementDescription description,
      int characterOffset,
      boolean isPartOfScript,
      NamedStatements namedStatements) {
    this.namedStatements = namedStatements;
    this.isPartOfScript = isPartOfScript;
    this.queryText = queryText;
    this.command = command;
    this.description = description;
    this.characterOffset = characterOffset;
  }

  public StatementDescription getDescription() {
    return requireNonNull(description, "a statement of a simple query has no description");
  }

  /** Returns whether the statement blocks no writer if it is alone in an implicit transaction. */
  public boolean canRunOnline() {
    return command instanceof Command.Engine engine && engine.statement().canRunOnline();
  }

  /** Returns whether the statement is a query without a data-modifying {@code WITH}. */
  public boolean isQuery() {
    return command instanceof Command.Engine engine && engine.statement().isQuery();
  }

  /** Returns whether the statement must be alone in an implicit transaction. */
  public boolean isStandalone() {
    return command.findStandaloneCommandName().isPresent();
  }

  public boolean returnsRows() {
    return switch (command) {
      case Command.Engine engine -> engine.statement().returnsRows();
      case Command.Show _, Command.ShowAll _ -> true;
      case Command.Fetch fetch -> !fetch.isMove();
      case Command.Execute execute ->
          namedStatements
              .findEntry(execute.name())
              .filter(entry -> entry.statement().returnsRows())
              .isPresent();
      default -> false;
    };
  }

  /** Estimates the heap that this object retains besides its text. */
  public long estimateHeapBytes() {
    return switch (command) {
      case Command.Engine engine -> engine.statement().estimateHeapBytes();
      case Command.CopyTo copy -> copy.query().estimateHeapBytes();
      case Command.DeclareCursor declare -> declare.query().estimateHeapBytes();
      default -> 0;
    };
  }

  /** Returns false for a statement of a simple query. */
  boolean isDescribed() {
    return description != null;
  }

  /** Returns the start of the query string. */
  String getQueryText() {
    return queryText;
  }

  Command getCommand() {
    return command;
  }

  /** Returns whether the query string has other statements, which makes it a transaction block. */
  boolean isPartOfScript() {
    return isPartOfScript;
  }

  int getCharacterOffset() {
    return characterOffset;
  }

  /** Fails if a schema change has invalidated the description that the client holds. */
  void checkResultColumns(List<ResultColumn> columns) {
    if (description != null
        && returnsRows()
        && !ResultColumn.haveSameDescription(description.columns(), columns)) {
      throw createResultTypeChanged();
    }
  }

  /** pgjdbc prepares the statement again only for this message and routine. */
  static SqlException createResultTypeChanged() {
    return new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type")
        .withRoutine("RevalidateCachedQuery");
  }
}
