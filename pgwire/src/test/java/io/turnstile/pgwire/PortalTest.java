package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Portals of the protocol beside SQL commands. The expected replies are PostgreSQL's. */
final class PortalTest extends ServerTestBase {
  @BeforeEach
  void beginTransaction() throws IOException {
    client.query("BEGIN");
  }

  @Test
  void boundQuerySeesNoLaterWrite() throws IOException {
    bindPortal("SELECT id FROM items ORDER BY id");
    client.query("INSERT INTO items VALUES (2, 0)");
    assertThat(executePortal(0)).isEqualTo("D:1 C:SELECT 1 Z:T");
  }

  @Test
  void boundQueryReadsSequenceValuesWhenItRuns() throws IOException {
    client.query("CREATE SEQUENCE numbers");
    bindPortal("SELECT currval('numbers')");
    assertThat(client.query("INSERT INTO items VALUES (2, nextval('numbers'))"))
        .isEqualTo("C:INSERT 0 1 Z:T");
    assertThat(executePortal(0)).isEqualTo("D:1 C:SELECT 1 Z:T");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ROLLBACK AND CHAIN", "COMMIT AND CHAIN", "CLOSE ALL"})
  void commandClosesPortals(String command) throws IOException {
    bindPortal("INSERT INTO items VALUES (2, 0)");
    assertThat(client.addStatement(command).sync()).endsWith("Z:T");
    assertThat(executePortal(0)).isEqualTo("E:34000 Z:E");
  }

  @Test
  void portalThatSurvivesARollbackKeepsItsLocks() throws IOException {
    connect().query("INSERT INTO items VALUES (2, 0)");
    bindPortal("SELECT id FROM items ORDER BY id FOR UPDATE");
    client.query("SAVEPOINT a");
    assertThat(executePortal(1)).isEqualTo("D:1 s Z:T");
    client.query("ROLLBACK TO a");
    assertThat(executePortal(1)).isEqualTo("D:2 s Z:T");
    assertThat(replica.lockReleaseRequestCount).hasValue(0);
    client.addMessage('C', 'P', "p").sync();
    client.query("ROLLBACK TO a");
    assertThat(replica.lockReleaseRequestCount).hasValue(1);
  }

  @Test
  void moveSkipsRowsOfAPortal() throws IOException {
    bindPortal("SELECT generate_series(1, 5)");
    assertThat(client.query("MOVE FORWARD 2 p")).isEqualTo("C:MOVE 2 Z:T");
    assertThat(executePortal(1)).isEqualTo("D:3 s Z:T");
    assertThat(client.query("MOVE FORWARD 9 p")).isEqualTo("C:MOVE 2 Z:T");
  }

  @Test
  void suspendedFetchHasMovedItsCursor() throws IOException {
    client.query("DECLARE c CURSOR FOR SELECT generate_series(1, 10)");
    bindPortal("FETCH 3 c");
    assertThat(executePortal(1)).isEqualTo("D:1 s Z:T");
    assertThat(client.query("FETCH 1 c")).isEqualTo("T D:4 C:FETCH 1 Z:T");
    assertThat(executePortal(0)).startsWith("D:2 D:3 C:FETCH");
    assertThat(client.query("FETCH 1 c")).isEqualTo("T D:5 C:FETCH 1 Z:T");
  }

  private void bindPortal(String text) throws IOException {
    assertThat(client.addParse("s", text).addBind("p", "s").sync()).isEqualTo("1 2 Z:T");
  }

  private String executePortal(int maxRowCount) throws IOException {
    return client.addMessage('E', "p", maxRowCount).sync();
  }
}
