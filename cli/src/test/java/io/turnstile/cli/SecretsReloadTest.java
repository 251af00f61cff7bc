package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.server.SecretsDirectory;
import io.turnstile.server.SecretsGenerator;
import io.turnstile.workload.Queries;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
final class SecretsReloadTest {
  @RegisterExtension final TestCluster testCluster = new TestCluster();
  private LocalCluster cluster;
  private SecretsDirectory secrets;

  @Test
  void usersFollowTheFileAndFailedLoginsAreVisible() throws Exception {
    startCluster(1);
    LocalNode node = cluster.getNode(0);
    String oldPassword = secrets.readPassword("writer");
    for (String name : List.of("shop", "writer")) {
      TestCluster.runCommand(
          "secrets", "set-user", "--dir=" + secrets.path(), "--role=read-write", name);
    }
    waitUntil(
        "the new password works", () -> canLogIn(node, "writer", secrets.readPassword("writer")));
    assertThat(canLogIn(node, "shop", secrets.readPassword("shop"))).isTrue();

    double failureCount = readMetric("login_failures_total");
    assertThat(canLogIn(node, "writer", oldPassword)).isFalse();
    assertThat(canLogIn(node, "forged\nline", oldPassword)).isFalse();
    var request =
        TestCluster.createRequest(
            "https://" + node.getHttpAddress() + "/metrics", "writer:" + oldPassword);
    assertThat(testCluster.sendRequest(request).statusCode()).isEqualTo(401);
    assertThat(readMetric("login_failures_total")).isEqualTo(failureCount + 3);
    assertThat(node.getLogFile())
        .content()
        .contains("Login failed for user=writer from client=")
        .doesNotContain("forged");

    String users = Files.readString(secrets.getUsersFile());
    Files.writeString(secrets.getUsersFile(), users + "misspelt line\n");
    waitUntil("the reload fails", () -> readMetric("secrets_reload_failed") == 1);
    assertThat(canLogIn(node, "shop", secrets.readPassword("shop"))).isTrue();
    try (Connection deleted = logIn(node, "shop", secrets.readPassword("shop"));
        Connection demoted = logIn(node, "writer", secrets.readPassword("writer"));
        Connection promoted = logIn(node, "reader", secrets.readPassword("reader"));
        Connection unchanged = testCluster.connect(node)) {
      Queries.execute(unchanged, "CREATE TABLE seat (id int PRIMARY KEY)");
      Queries.execute(deleted, "BEGIN; INSERT INTO seat VALUES (1)");
      Files.writeString(
          secrets.getUsersFile(),
          users
              .replaceAll("(?m)^shop .*\n", "")
              .replace("writer read-write", "writer read-only")
              .replace("reader read-only", "reader read-write"));
      waitUntil("the reload succeeds", () -> readMetric("secrets_reload_failed") == 0);
      assertThatThrownBy(() -> Queries.execute(deleted, "COMMIT")).isInstanceOf(SQLException.class);
      assertThatThrownBy(() -> Queries.execute(demoted, "INSERT INTO seat VALUES (2)"))
          .isInstanceOf(SQLException.class);
      assertThat(Queries.queryLong(promoted, "SELECT count(*) FROM seat")).isZero();
      assertThat(Queries.queryLong(unchanged, "SELECT count(*) FROM seat")).isZero();
    }
    assertThat(canLogIn(node, "shop", secrets.readPassword("shop"))).isFalse();
  }

  @Test
  void certificatesRotateWithoutARestart(@TempDir Path directory) throws Exception {
    startCluster(2);
    SecretsDirectory next = SecretsGenerator.createSecrets(directory.resolve("next"), List.of());
    Files.writeString(next.getUsersFile(), Files.readString(secrets.getUsersFile()));
    Files.writeString(next.getPasswordFile(), Files.readString(secrets.getPasswordFile()));
    double oldExpiry = readMetric("certificate_expiry_timestamp_seconds");
    String oldAuthority = Files.readString(secrets.getCaCertificateFile());
    String newAuthority = Files.readString(next.getCaCertificateFile());
    try (Connection connection = testCluster.connect(cluster.getNode(1))) {
      Queries.execute(connection, "CREATE TABLE seat (id int PRIMARY KEY)");

      // In the wrong order, each step is refused and the previous certificate stays in use.
      Files.writeString(
          secrets.getNodeCertificateFile(), Files.readString(next.getNodeCertificateFile()));
      waitUntilAllLog("no CA in path=", 1);
      Files.writeString(secrets.getCaCertificateFile(), newAuthority + oldAuthority);
      waitUntilAllLog("is not the PKCS#8 key of node.crt", 1);
      assertThat(readMetric("secrets_reload_failed")).isOne();
      assertThat(testCluster.runClientCommand("node", "list").exitCode()).isZero();

      Files.writeString(secrets.getNodeKeyFile(), Files.readString(next.getNodeKeyFile()));
      waitUntilAllLog("Reloaded files=", 1);
      Queries.execute(connection, "INSERT INTO seat VALUES (1)");
      Files.writeString(secrets.getCaCertificateFile(), newAuthority);
      waitUntilAllLog("Reloaded files=", 2);
      Queries.execute(connection, "INSERT INTO seat VALUES (2)");
    }
    assertThat(readMetric("certificate_expiry_timestamp_seconds")).isGreaterThan(oldExpiry);

    LocalNode joiner = cluster.addNodes(1, NodeOptions.NONE).getFirst();
    waitUntil(
        "a node with only the new CA serves",
        () -> canLogIn(joiner, "reader", secrets.readPassword("reader")));
    try (Connection connection = testCluster.connect(joiner)) {
      assertThat(Queries.queryLong(connection, "SELECT count(*) FROM seat")).isEqualTo(2);
    }
  }

  private void startCluster(int nodeCount) throws Exception {
    cluster = testCluster.start(nodeCount);
    secrets = cluster.getSecrets().orElseThrow();
  }

  private void waitUntilAllLog(String text, int lineCount) throws Exception {
    for (LocalNode node : cluster.getNodes()) {
      waitUntil(
          "node-" + node.getIndex() + " logs " + text,
          () ->
              Files.readAllLines(node.getLogFile()).stream()
                      .filter(line -> line.contains(text))
                      .count()
                  >= lineCount);
    }
  }

  private Connection logIn(LocalNode node, String user, String password) throws SQLException {
    var properties = new Properties();
    properties.setProperty("user", user);
    properties.setProperty("password", password);
    properties.setProperty("sslmode", "verify-ca");
    properties.setProperty("sslrootcert", secrets.getCaCertificateFile().toString());
    return DriverManager.getConnection(
        "jdbc:postgresql://" + node.getSqlAddress() + "/turnstile", properties);
  }

  private boolean canLogIn(LocalNode node, String user, String password) throws Exception {
    try (var _ = logIn(node, user, password)) {
      return true;
    } catch (SQLException e) {
      Thread.sleep(200); // Stays below the limit of logged failures.
      return false;
    }
  }

  private double readMetric(String name) throws Exception {
    String prefix = "turnstile_" + name + " ";
    return testCluster
        .fetchPage(cluster.getNode(0), "/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(prefix))
        .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
        .findFirst()
        .orElseThrow();
  }
}
