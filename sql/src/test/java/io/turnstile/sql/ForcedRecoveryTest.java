package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A node keeps running while a forced recovery discards the commits that reserved its IDs. */
final class ForcedRecoveryTest {
  @AutoClose private final TestTransactionManager cluster = new TestTransactionManager();
  private final TestDatabase survivor = new TestDatabase(cluster);
  private final TestDatabase newNode = new TestDatabase(cluster);

  @Test
  void rowIdsAndSequenceValuesStayDistinct() {
    survivor.query("CREATE TABLE visits (number serial)");
    long keptPosition = cluster.getPosition();
    survivor.query("INSERT INTO visits DEFAULT VALUES");
    cluster.discardCommitsAfter(keptPosition);
    for (int i = 0; i < 5; i++) {
      survivor.query("INSERT INTO visits DEFAULT VALUES");
      newNode.query("INSERT INTO visits DEFAULT VALUES");
    }
    assertThat(newNode.query("SELECT count(*), count(DISTINCT number) FROM visits"))
        .isEqualTo("10,10");
  }

  @Test
  void relationIdsStayDistinct() {
    long keptPosition = cluster.getPosition();
    survivor.query("CREATE TABLE lost (id int PRIMARY KEY)");
    cluster.discardCommitsAfter(keptPosition);
    survivor.query("CREATE TABLE kept (id int PRIMARY KEY)");
    survivor.query("INSERT INTO kept VALUES (1)");
    for (int i = 0; i < 3; i++) {
      newNode.query("CREATE TABLE dropped (id int PRIMARY KEY)");
      newNode.query("DROP TABLE dropped");
    }
    assertThat(survivor.query("SELECT id FROM kept")).isEqualTo("1");
  }
}
