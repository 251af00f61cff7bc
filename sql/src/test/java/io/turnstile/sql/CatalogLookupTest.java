package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.catalog.SearchPath;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.Transaction;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lookup in the catalog reads only what it returns, and returns what a scan does. */
class CatalogLookupTest {
  private static final List<String> SCHEMA =
      List.of(
          "CREATE SCHEMA sales",
          "CREATE TYPE sales.state AS ENUM ('held', 'sold')",
          "CREATE SEQUENCE number",
          // The two names have one hash.
          "CREATE TABLE seat (id serial PRIMARY KEY, state sales.state, CONSTRAINT \"Aa\" CHECK (id > 0), CONSTRAINT \"BB\" CHECK (id > 1))",
          "CREATE TABLE sales.seat (id bigint DEFAULT nextval('number') UNIQUE, seat_id int REFERENCES seat)",
          "CREATE INDEX ON sales.seat (seat_id)",
          "CREATE VIEW sold AS SELECT state FROM seat GROUP BY id",
          "COMMENT ON CONSTRAINT \"BB\" ON seat IS 'check'",
          "COMMENT ON INDEX seat_pkey IS 'key'",
          "COMMENT ON TYPE sales.state IS 'enum'",
          "CREATE PUBLICATION feed FOR TABLE seat");

  @AutoClose private final TestDatabase database = new TestDatabase();

  @ParameterizedTest
  @ValueSource(strings = {"as created", "changed", "from an earlier release", "upgraded"})
  void lookupByEachKeyReturnsTheRowsOfAScan(String state) {
    SCHEMA.forEach(database::query);
    if (state.equals("changed")) {
      List.of(
              "TRUNCATE seat CASCADE",
              "ALTER TABLE seat DROP CONSTRAINT \"Aa\"",
              "ALTER SCHEMA sales RENAME TO shop",
              "ALTER TABLE shop.seat RENAME TO ticket")
          .forEach(database::query);
    } else if (!state.equals("as created")) {
      database.query("ALTER TABLE seat DROP CONSTRAINT \"Aa\"");
      deleteIndex(database);
    }
    if (state.equals("upgraded")) {
      database.upgradeIndexes();
      try (Transaction transaction = database.begin()) {
        assertThat(new Catalog(transaction).isIndexComplete()).isTrue();
      }
    }
    for (String key :
        """
        pg_class.oid pg_class.relname pg_attribute.attrelid pg_attrdef.adrelid pg_attrdef.oid
        pg_index.indexrelid pg_index.indrelid pg_sequence.seqrelid pg_rewrite.ev_class pg_rewrite.oid
        pg_constraint.oid pg_constraint.conrelid pg_constraint.confrelid pg_constraint.conindid
        pg_type.oid pg_type.typname pg_enum.enumtypid pg_depend.objid pg_depend.refobjid
        pg_description.objoid pg_publication_rel.prrelid"""
            .split("\\s+", -1)) {
      String table = key.substring(0, key.indexOf('.'));
      assertThat(database.query("EXPLAIN SELECT FROM %s WHERE %s = '1'".formatted(table, key)))
          .contains(" by ");
      Map<String, List<List<String>>> rowsByValue =
          database.tryExecute("SELECT %s, * FROM %s".formatted(key, table)).rows().stream()
              .collect(Collectors.groupingBy(List::getFirst));
      assertThat(rowsByValue).as(key).isNotEmpty();
      rowsByValue.forEach(
          (value, rows) ->
              assertThat(
                      database
                          .tryExecute(
                              "SELECT %s, * FROM %s WHERE %1$s = '%s'".formatted(key, table, value))
                          .rows())
                  .as("%s = %s", key, value)
                  .containsExactlyInAnyOrderElementsOf(rows));
    }
    assertThat(database.query("SELECT count(*) = count(DISTINCT oid) FROM pg_constraint"))
        .isEqualTo("t");
    assertThat(database.tryExecute("DROP SEQUENCE number").sqlState()).isEqualTo("2BP01");
  }

  @Test
  void readCountsDoNotGrowWithTheSchema() {
    SCHEMA.forEach(database::query);
    List<String> statements =
        List.of(
            "SELECT 'sales.seat'::regclass::text",
            "SELECT oid FROM pg_type WHERE typname = 'int4'",
            "SELECT count(*) FROM pg_attribute WHERE attrelid = 'seat'::regclass",
            "SELECT * FROM information_schema.columns WHERE table_name = 'seat'",
            "SELECT * FROM information_schema.key_column_usage WHERE table_name = 'seat'",
            "SELECT * FROM pg_indexes WHERE tablename = 'seat'",
            "SELECT pg_get_constraintdef(oid), obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conrelid = 'seat'::regclass",
            "SELECT pg_get_viewdef('sold'::regclass)",
            "ALTER TABLE seat ADD note text",
            "DROP SCHEMA sales CASCADE");
    List<Long> expected = statements.stream().map(this::countReads).toList();
    for (int i = 0; i < 50; i++) {
      database.query("CREATE TABLE other_" + i + " (id serial PRIMARY KEY)");
    }
    assertThat(statements.stream().map(this::countReads)).containsExactlyElementsOf(expected);
  }

  @Test
  void cachedPlanReadsOneEntryUnderAPathOfSeveralSchemas() {
    database.query("CREATE TABLE seat (id int PRIMARY KEY)");
    database.setSearchPath(SearchPath.parse("\"$user\", other, public", "shop"));
    String query = "SELECT * FROM seat WHERE id = 1";
    database.query(query);
    assertThat(countReads(query))
        .isEqualTo(countReads("SELECT * FROM public.seat WHERE id = 1", 2));
  }

  private long countReads(String statement) {
    return countReads(statement, 1);
  }

  /** Counts the keys that the last of {@code runCount} executions reads. */
  private long countReads(String statement, int runCount) {
    var readCount = new AtomicLong();
    for (int i = 0; i < runCount; i++) {
      readCount.set(0);
      try (Transaction transaction = database.begin()) {
        database.query(countCalls(Transaction.class, transaction, readCount), statement);
      }
    }
    return readCount.get();
  }

  private static <T> T countCalls(Class<T> type, T target, AtomicLong readCount) {
    return type.cast(
        java.lang.reflect.Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (Set.of("get", "getUntracked", "advance").contains(method.getName())) {
                readCount.incrementAndGet();
              }
              Object result = method.invoke(target, arguments);
              return result instanceof KeyValueIterator entries
                  ? countCalls(KeyValueIterator.class, entries, readCount)
                  : result;
            }));
  }

  /** Deletes the keys with a negative counter ID, which earlier releases did not write. */
  static void deleteIndex(TestDatabase database) {
    BinaryWriter end = KeyLayout.startKey(2);
    KeyLayout.writeInteger(end, 0);
    InternalTransactions.run(
        database.getTransactionManager(),
        transaction -> {
          transaction.deleteRange(
              new KeyRange(KeyLayout.startKey(2).toByteArray(), end.toByteArray()));
          return true;
        });
  }
}
