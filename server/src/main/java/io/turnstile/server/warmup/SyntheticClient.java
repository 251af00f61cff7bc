package io.turnstile.server.warmup;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.UUID;

/**
 * Runs the common forms of short statements. The tables and texts are unrelated to any
 * application's: only the engine's code matters.
 */
final class SyntheticClient {
  private static final int OWNER_ID = 1;

  /**
   * Each round reads all items, so 100 rounds exceed the 32,768 calls that C2 needs of a method.
   */
  private static final int ITEM_COUNT = 400;

  private static final int RANGE_ITEM_COUNT = 200;
  private static final String SERIALIZATION_FAILURE = "40001";

  private static final String SCHEMA =
      """
      CREATE TABLE items (owner_id int, item_id int, state text NOT NULL, quantity int NOT NULL,
        version bigint NOT NULL, PRIMARY KEY (owner_id, item_id));
      CREATE TABLE entries (owner_id int, entry_id bigint, token uuid NOT NULL, note text,
        total bigint NOT NULL, created_at timestamptz NOT NULL, PRIMARY KEY (owner_id, entry_id));
      CREATE INDEX ON entries (token)\
      """;
  private static final String INSERT_ITEMS =
      "INSERT INTO items SELECT ?, item_id, 'open', 1, 0 FROM generate_series(0, ?) AS item_id";
  private static final String READ_RANGE =
      "SELECT item_id, state, quantity FROM items WHERE owner_id = ? AND item_id BETWEEN ? AND ?";
  private static final String READ_ITEMS =
      "SELECT item_id, state FROM items WHERE owner_id = ? AND item_id >= ? ORDER BY item_id LIMIT 5";
  private static final String UPDATE_RANGE =
      """
      WITH changed AS (
        UPDATE items SET state = ?, version = version + 1
        WHERE owner_id = ? AND item_id BETWEEN ? AND ? AND state <> 'closed'
        RETURNING item_id, quantity)
      INSERT INTO entries
      SELECT ?, ?, ?, ?, count(*) + min(item_id) + max(item_id) + sum(quantity), now() FROM changed
      RETURNING total\
      """;
  private static final String LOCK_ITEM =
      "SELECT quantity, state FROM items WHERE owner_id = ? AND item_id = ? FOR UPDATE";
  private static final String UPDATE_ENTRY =
      """
      UPDATE entries SET note = ?, created_at = now() + interval '1 minute'
      WHERE owner_id = ? AND entry_id = ? AND created_at <= now()\
      """;
  private static final String DELETE_ENTRY =
      """
      DELETE FROM entries WHERE owner_id = ? AND entry_id IN (
        SELECT entry_id FROM entries WHERE owner_id = ? ORDER BY entry_id LIMIT 1
        FOR UPDATE SKIP LOCKED)\
      """;

  private final Connection connection;

  SyntheticClient(Connection connection) {
    this.connection = connection;
  }

  void createTables() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(SCHEMA);
    }
    executeStatement(INSERT_ITEMS, OWNER_ID, ITEM_COUNT - 1);
  }

  /**
   * A serialization failure ends only the round: a thread that gets no processor loses its locks.
   */
  void runRound(long roundIndex) throws SQLException {
    try {
      runStatements(roundIndex);
    } catch (SQLException e) {
      if (!SERIALIZATION_FAILURE.equals(e.getSQLState())) {
        throw e;
      }
      if (!connection.getAutoCommit()) {
        connection.rollback();
        connection.setAutoCommit(true);
      }
    }
  }

  /** Runs reads, a write of one statement and, in every second round, an explicit transaction. */
  private void runStatements(long roundIndex) throws SQLException {
    int itemId = (int) (roundIndex % ITEM_COUNT);
    String note = "round " + roundIndex;
    executeStatement(READ_ITEMS, OWNER_ID, itemId);
    for (int firstId = 0; firstId < ITEM_COUNT; firstId += RANGE_ITEM_COUNT) {
      executeStatement(READ_RANGE, OWNER_ID, firstId, firstId + RANGE_ITEM_COUNT - 1);
    }
    executeStatement(
        UPDATE_RANGE,
        note,
        OWNER_ID,
        itemId,
        itemId + 2,
        OWNER_ID,
        roundIndex,
        new UUID(roundIndex, OWNER_ID),
        note);
    if (roundIndex % 2 == 1) {
      connection.setAutoCommit(false);
      executeStatement(LOCK_ITEM, OWNER_ID, itemId);
      executeStatement(UPDATE_ENTRY, note, OWNER_ID, roundIndex);
      executeStatement(DELETE_ENTRY, OWNER_ID, OWNER_ID);
      connection.setAutoCommit(true);
    }
  }

  private void executeStatement(String text, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(text)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      statement.execute();
    }
  }
}
