package io.turnstile.sql;

import io.turnstile.sql.parser.Lexer;
import io.turnstile.sql.parser.StatementShape;
import io.turnstile.transaction.Transaction;
import java.util.List;

/** A statement that changes definitions. It has no parameters, no result rows and no plan. */
public abstract class DefinitionStatement implements SqlStatement {
  private final StatementShape shape;
  private final int tokenCount;

  protected DefinitionStatement(StatementShape shape, int tokenCount) {
    this.shape = shape;
    this.tokenCount = tokenCount;
  }

  @Override
  public final boolean isReadOnly() {
    return false;
  }

  @Override
  public final boolean isSchemaChange() {
    return true;
  }

  @Override
  public final boolean locksRows() {
    return false;
  }

  @Override
  public final long getStatementId() {
    return 0;
  }

  @Override
  public final StatementShape getShape() {
    return shape;
  }

  @Override
  public final boolean returnsRows() {
    return false;
  }

  @Override
  public final int getParameterCount() {
    return 0;
  }

  @Override
  public final long estimateHeapBytes() {
    return tokenCount * Lexer.RETAINED_BYTES_PER_TOKEN;
  }

  @Override
  public final StatementDescription describe(Transaction transaction, ExecutionContext context) {
    return new StatementDescription(List.of(), List.of());
  }
}
