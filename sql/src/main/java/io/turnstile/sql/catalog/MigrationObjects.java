package io.turnstile.sql.catalog;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;

/** The objects of {@code turnstile migrate} that the server treats specially. */
public final class MigrationObjects {
  /** Of the schema with its state, and of its publications, subscriptions and slots. */
  public static final String NAME = "turnstile_migration";

  /** A view that exists while a cutover relies on its comparison of the rows. */
  public static final ObjectName PUBLICATION_LOCK = new ObjectName(NAME, "publication_lock");

  private MigrationObjects() {}

  /** Returns false for a table of the migration's own, which no other subscriber has. */
  public static boolean isApplicationTable(ObjectName name) {
    return !name.schemaName().equals(NAME);
  }

  /** The catalog keeps no trace of a reverted change, during which rows can miss the stream. */
  public static void requireUnlockedPublication(Catalog catalog, String publicationName) {
    if (publicationName.equals(NAME) && catalog.findEntry(PUBLICATION_LOCK) != null) {
      throw new SqlException(
              SqlState.OBJECT_IN_USE, "publication \"" + NAME + "\" is in use by a cutover")
          .withHint("If the cutover was killed, run 'turnstile migrate cutover' again.");
    }
  }
}
