package io.turnstile.subscriber.migration;

import static io.turnstile.subscriber.migration.Migration.NAME;

import io.turnstile.sql.parser.Identifiers;
import io.turnstile.subscriber.source.ConnectionString;
import io.turnstile.subscriber.source.SourceSlot;
import java.util.List;

/** PostgreSQL's subscription to Turnstile, which keeps the way back open after a cutover. */
record ReverseStream(Migration migration) {
  /** Creates it disabled and without a slot. PostgreSQL connects, so most errors show now. */
  void prepare(ConnectionString turnstileAddress, List<String> tables) {
    migration
        .getTurnstile()
        .execute("CREATE PUBLICATION %s FOR TABLE %s".formatted(NAME, String.join(", ", tables)));
    migration
        .getPostgres()
        .execute(
            "CREATE SUBSCRIPTION %s CONNECTION %s PUBLICATION %1$s WITH (enabled = false, create_slot = false, copy_data = false)"
                .formatted(NAME, Identifiers.quoteLiteral(turnstileAddress.formatWithSecrets())));
  }

  /** Must follow the last change from PostgreSQL, and precede the application's first. */
  void createSlot() {
    var _ = getSlot().create();
  }

  /** Returns false if the stream was not prepared. */
  boolean enableIfPrepared() {
    boolean isPrepared = migration.hasSubscription(migration.getPostgres());
    if (isPrepared) {
      migration.getPostgres().execute("ALTER SUBSCRIPTION %s ENABLE".formatted(NAME));
    }
    return isPrepared;
  }

  /** Removes whatever exists of it. */
  void remove() {
    if (migration.hasSubscription(migration.getPostgres())) {
      for (String command :
          List.of(
              "ALTER SUBSCRIPTION %s DISABLE",
              "ALTER SUBSCRIPTION %s SET (slot_name = NONE)", "DROP SUBSCRIPTION %s")) {
        migration.getPostgres().execute(command.formatted(NAME));
      }
    }
    getSlot().drop();
    migration.getTurnstile().execute("DROP PUBLICATION IF EXISTS " + NAME);
  }

  private SourceSlot getSlot() {
    return new SourceSlot(migration.getTurnstile().getConnector(), NAME);
  }
}
