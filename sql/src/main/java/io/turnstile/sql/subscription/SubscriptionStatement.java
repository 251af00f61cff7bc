package io.turnstile.sql.subscription;

import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.FixedResult;
import io.turnstile.sql.SqlStatement;
import io.turnstile.sql.StatementDescription;
import io.turnstile.sql.StatementResult;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.sql.parser.Lexer;
import io.turnstile.sql.parser.StatementShape;
import io.turnstile.sql.parser.Token;
import io.turnstile.sql.parser.TokenStream;
import io.turnstile.transaction.Transaction;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A subscription statement. One that connects to the source runs outside any transaction. */
public final class SubscriptionStatement implements SqlStatement {
  private final SubscriptionCommand command;
  private final StatementShape shape;
  private final int tokenCount;
  private final EngineServices services;
  private final Subscriber subscriber;

  public SubscriptionStatement(
      String text, List<Token> tokens, EngineServices services, Subscriber subscriber) {
    command = new SubscriptionParser(new TokenStream(text, tokens), subscriber).parseCommand();
    shape = StatementShape.create(text, tokens);
    tokenCount = tokens.size();
    this.services = services;
    this.subscriber = subscriber;
  }

  public static boolean matches(List<Token> tokens) {
    return tokens.size() > 2
        && tokens.get(1).matches("subscription")
        && List.of("create", "alter", "drop").stream().anyMatch(tokens.getFirst()::matches);
  }

  @Override
  public StatementShape getShape() {
    return shape;
  }

  @Override
  public boolean isReadOnly() {
    return false;
  }

  @Override
  public boolean isSchemaChange() {
    return true;
  }

  @Override
  public boolean locksRows() {
    return false;
  }

  @Override
  public long getStatementId() {
    return 0;
  }

  @Override
  public boolean returnsRows() {
    return false;
  }

  @Override
  public int getParameterCount() {
    return 0;
  }

  @Override
  public long estimateHeapBytes() {
    return tokenCount * Lexer.RETAINED_BYTES_PER_TOKEN;
  }

  @Override
  public StatementDescription describe(Transaction transaction, ExecutionContext context) {
    return new StatementDescription(List.of(), List.of());
  }

  @Override
  public StatementResult execute(
      Transaction transaction,
      @Nullable Object[] parameters,
      ExecutionContext context,
      long firstRowCount) {
    if (!(command instanceof SubscriptionCommand.Alter alter)) {
      return new FixedResult(executeOnline(context));
    }
    transaction.startStatement(getStatementId());
    new SubscriptionChanges(services, subscriber, context).alterSubscription(transaction, alter);
    return new FixedResult(getCommandTag());
  }

  @Override
  public Optional<String> findStandaloneCommandName() {
    return switch (command) {
      case SubscriptionCommand.Alter _ -> Optional.empty();
      case SubscriptionCommand.Refresh _ -> Optional.of("ALTER SUBSCRIPTION ... REFRESH");
      case SubscriptionCommand.Create _, SubscriptionCommand.Drop _ -> Optional.of(getCommandTag());
    };
  }

  @Override
  public boolean canRunOnline() {
    return true;
  }

  @Override
  public String executeOnline(ExecutionContext context) {
    new SubscriptionChanges(services, subscriber, context).executeCommand(command);
    return getCommandTag();
  }

  private String getCommandTag() {
    return switch (command) {
      case SubscriptionCommand.Create _ -> "CREATE SUBSCRIPTION";
      case SubscriptionCommand.Drop _ -> "DROP SUBSCRIPTION";
      case SubscriptionCommand.Alter _, SubscriptionCommand.Refresh _ -> "ALTER SUBSCRIPTION";
    };
  }
}
