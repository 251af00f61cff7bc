package io.turnstile.sql.subscription;

import io.turnstile.sql.DefinitionStatement;
import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.FixedResult;
import io.turnstile.sql.StatementResult;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.sql.parser.StatementShape;
import io.turnstile.sql.parser.Token;
import io.turnstile.sql.parser.TokenStream;
import io.turnstile.transaction.Transaction;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A subscription statement. One that connects to the source runs outside any transaction. */
public final class SubscriptionStatement extends DefinitionStatement {
  private final SubscriptionCommand command;
  private final EngineServices services;
  private final Subscriber subscriber;

  public SubscriptionStatement(
      String text, List<Token> tokens, EngineServices services, Subscriber subscriber) {
    super(StatementShape.create(text, tokens), tokens.size());
    command = new SubscriptionParser(new TokenStream(text, tokens), subscriber).parseCommand();
    this.services = services;
    this.subscriber = subscriber;
  }

  public static boolean matches(List<Token> tokens) {
    return tokens.size() > 2
        && tokens.get(1).matches("subscription")
        && List.of("create", "alter", "drop").stream().anyMatch(tokens.getFirst()::matches);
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
