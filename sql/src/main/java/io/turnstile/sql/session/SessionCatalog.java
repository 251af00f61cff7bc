package io.turnstile.sql.session;

import io.turnstile.sql.SqlEngine;
import io.turnstile.sql.StatementRetryLoop;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.NameResolver;
import io.turnstile.transaction.Transaction;
import java.util.function.Function;

/** Reads the catalog for a command, in the session's transaction and as the session's user. */
final class SessionCatalog {
  private final SqlEngine engine;
  private final StatementContext context;
  private final TransactionBlock block;

  SessionCatalog(SqlEngine engine, StatementContext context, TransactionBlock block) {
    this.engine = engine;
    this.context = context;
    this.block = block;
  }

  <T> T readCatalog(Function<Catalog, T> reader) {
    Transaction transaction = block.getReadTransaction();
    return StatementRetryLoop.runStep(
        transaction, context, () -> reader.apply(new Catalog(transaction)));
  }

  <T> T resolveNames(Function<NameResolver, T> reader) {
    return readCatalog(
        catalog ->
            reader.apply(
                engine
                    .createAuthorizer(block.getReadTransaction(), context)
                    .createResolver(catalog, context.getSearchPath())));
  }
}
