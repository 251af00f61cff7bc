package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.createRequest;
import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.log.RetentionSlot;
import io.turnstile.sequencer.SlotChange;
import io.turnstile.server.SecretsDirectory;
import io.turnstile.server.SecretsGenerator;
import io.turnstile.server.backup.BackupProtocol;
import io.turnstile.transport.Address;
import io.turnstile.transport.NettyNetwork;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import io.turnstile.workload.Queries;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
final class SecurityTest {
  @RegisterExtension final TestCluster testCluster = new TestCluster();

  @Test
  void httpNeedsTlsAndAUserExceptForHealthChecks() throws Exception {
    LocalCluster cluster = testCluster.start(1);
    SecretsDirectory secrets = cluster.getSecrets().orElseThrow();
    String plainUrl = "http://" + cluster.getNode(0).getHttpAddress();
    String url = "https://" + cluster.getNode(0).getHttpAddress();
    String reader = "reader:" + secrets.readPassword("reader");
    String writer = "writer:" + secrets.readPassword("writer");
    String admin = "turnstile:" + secrets.readPassword("turnstile");

    for (String path : List.of("/livez", "/readyz")) {
      assertThat(testCluster.sendRequest(createRequest(plainUrl + path, "")).statusCode())
          .isEqualTo(200);
      assertThat(testCluster.sendRequest(createRequest(url + path, "")).statusCode())
          .isEqualTo(200);
    }
    for (String path : List.of("/", "/status", "/cluster", "/metrics")) {
      assertThat(testCluster.sendRequest(createRequest(url + path, reader)).statusCode())
          .isEqualTo(200);
      assertThat(testCluster.sendRequest(createRequest(url + path, "")).statusCode())
          .isEqualTo(401);
      assertThat(testCluster.sendRequest(createRequest(url + path, "reader:wrong")).statusCode())
          .isEqualTo(401);
      assertThat(testCluster.sendRequest(createRequest(plainUrl + path, admin)).statusCode())
          .isEqualTo(403);
    }
    assertHealthChecksPassIdleConnections(cluster.getNode(0));

    String body = "{\"timeoutMillis\":60000}";
    assertThat(post(url + "/verify", writer, "application/json", body)).isEqualTo(403);
    assertThat(post(url + "/verify", admin, "text/plain", body)).isEqualTo(415);
    assertThat(post(url + "/verify", admin, "application/json", "{")).isEqualTo(400);
    assertThat(post(url + "/verify", admin, "application/json", body)).isEqualTo(200);

    try (Connection connection = testCluster.connect(cluster.getNode(0))) {
      assertThatThrownBy(() -> Queries.execute(connection, "SELECT 1 / 0"))
          .hasMessageContaining("zero");
      Queries.execute(connection, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')");
      Queries.execute(
          connection,
          "CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 user=u' PUBLICATION p WITH (connect = false)");
    }
    String metrics = testCluster.sendRequest(createRequest(url + "/metrics", reader)).body();
    String alerts = Files.readString(TestCluster.DEPLOY_DIRECTORY.resolve("alerts.yml"));
    assertThat(java.util.regex.Pattern.compile("turnstile_\\w+").matcher(alerts).results())
        .isNotEmpty()
        .allSatisfy(name -> assertThat(metrics).contains("\n" + name.group()));
    assertThat(metrics).contains("turnstile_sql_errors_total{sqlstate=\"22012\"} 1.0");
    assertThat(testCluster.fetchPage(cluster.getNode(0), "/prometheus-targets").body())
        .isEqualToIgnoringWhitespace(
            "[{\"targets\": [\"" + cluster.getNode(0).getHttpAddress() + "\"]}]");
  }

  @Test
  void sqlAndPeersNeedTheClustersCredentials(@TempDir Path directory) throws Exception {
    LocalCluster cluster = testCluster.start(1);
    LocalNode node = cluster.getNode(0);
    String url = cluster.getJdbcUrl(node);
    assertThatThrownBy(() -> DriverManager.getConnection(url + "&password=wrong").close())
        .hasFieldOrPropertyWithValue("SQLState", "28P01");
    assertThatThrownBy(() -> DriverManager.getConnection(url + "&sslmode=disable").close())
        .hasFieldOrPropertyWithValue("SQLState", "28000");
    try (Connection admin = DriverManager.getConnection(url + "&sslmode=verify-full");
        Connection reader =
            DriverManager.getConnection(
                url
                    + "&user=reader&password="
                    + cluster.getSecrets().orElseThrow().readPassword("reader"))) {
      Queries.execute(admin, "CREATE TABLE seat (id int PRIMARY KEY)");
      assertThat(Queries.queryLong(reader, "SELECT count(*) FROM seat")).isZero();
      assertThatThrownBy(() -> Queries.execute(reader, "INSERT INTO seat VALUES (1)"))
          .isInstanceOf(SQLException.class);
    }

    SecretsDirectory otherSecrets =
        SecretsGenerator.createSecrets(directory.resolve("other"), List.of());
    LocalNode outsider =
        cluster
            .addNodes(
                1,
                new NodeOptions(
                    List.of("--secrets-dir", otherSecrets.path().toString()), List.of()))
            .getFirst();
    waitUntil(
        "the outsider has failed to connect",
        () ->
            outsider
                .readLogTail()
                .contains("--join " + node.getPeerAddress() + " does not answer"));
    try (var client = new NodeClient(Optional.of(otherSecrets))) {
      waitUntil(
          "the outsider listens", () -> client.findStatus(outsider.getHttpAddress()).isPresent());
      assertThat(client.getStatus(outsider.getHttpAddress()).clusterId()).isEmpty();
      assertThat(client.findStatus(node.getHttpAddress())).isEmpty();
    }
    assertThat(testCluster.getStatus(node).members()).hasSize(1);
  }

  @Test
  void otherUsersCannotReadDataBackupsOrTheNodeKey(@TempDir Path directory) throws Exception {
    LocalCluster cluster = testCluster.start(1);
    LocalNode node = cluster.getNode(0);
    var readable = PosixFilePermissions.fromString("rwxr-xr-x");
    Files.setPosixFilePermissions(directory, readable);
    assertThat(testCluster.runClientCommand("backup", "--output", directory.toString()).exitCode())
        .isZero();
    assertThat(getMode(directory)).isEqualTo("rwx------");
    assertThat(getMode(node.getDataDirectory())).isEqualTo("rwx------");

    node.kill();
    Path shardsDirectory = node.getDataDirectory().resolve("shards");
    Files.setPosixFilePermissions(shardsDirectory, readable);
    Path keyFile = cluster.getSecrets().orElseThrow().getNodeKeyFile();
    Files.setPosixFilePermissions(keyFile, PosixFilePermissions.fromString("rw-r--r--"));
    assertThatThrownBy(() -> testCluster.restart(node))
        .hasMessageContainingAll("node.key", "chmod 600");

    Files.setPosixFilePermissions(keyFile, PosixFilePermissions.fromString("rw-r-----"));
    testCluster.restart(node);
    assertThat(getMode(shardsDirectory)).isEqualTo("rwx------");
  }

  @Test
  void backupKeyTakesBackupsButCannotActAsANode(@TempDir Path directory) throws Exception {
    LocalCluster cluster = testCluster.start(1);
    LocalNode node = cluster.getNode(0);
    var secrets = new SecretsDirectory(Files.createDirectory(directory.resolve("secrets")));
    for (String name : List.of("ca.crt", "backup.crt", "backup.key", "pgpass")) {
      Files.copy(
          cluster.getSecrets().orElseThrow().path().resolve(name), secrets.path().resolve(name));
    }
    try (Connection connection = testCluster.connect(node)) {
      Queries.execute(connection, "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')");
    }
    TestCluster.runCommand(
            "backup",
            "--endpoints=" + node.getHttpAddress(),
            "--secrets-dir=" + secrets.path(),
            "--user=reader",
            "--output=" + directory.resolve("backup"))
        .assertSuccess();

    Duration timeout = TestCluster.TIMEOUT;
    try (var network = NettyNetwork.createClient(Optional.of(secrets.getClientPeerTls()));
        var nodeNetwork =
            NettyNetwork.createClient(cluster.getSecrets().map(SecretsDirectory::getPeerTls));
        var listener =
            NettyNetwork.listen(
                new Address("127.0.0.1", 0), Optional.of(secrets.getClientPeerTls()))) {
      var empty = new RpcMethod.Empty();
      RetentionSlot feed =
          network
              .call(node.getPeerAddress(), BackupProtocol.DESCRIBE_SLOTS, empty, timeout)
              .join()
              .slots()
              .getFirst()
              .slot();
      var drop =
          new BackupProtocol.SlotChanges(
              UUID.fromString(testCluster.getStatus(node).clusterId()),
              List.of(new SlotChange.Drop(feed.name(), feed.ownerEpoch())));
      assertThatThrownBy(
              () ->
                  network
                      .call(
                          node.getPeerAddress(), BackupProtocol.CHANGE_ARCHIVE_SLOTS, drop, timeout)
                      .join())
          .hasMessageContaining("slot of an archive");
      for (String name :
          List.of(
              "slots.change",
              "sequencer.control.v1",
              "sequencer.exchange.v1",
              "consensus.append",
              "verify.rewriteFromLog",
              "sql.signal")) {
        var method =
            RpcMethod.of(name, TrafficClass.CONTROL, RpcMethod.Empty.class, RpcMethod.Empty.class);
        assertThatThrownBy(() -> network.call(node.getPeerAddress(), method, empty, timeout).join())
            .as(name)
            .hasMessageContaining("UNKNOWN_METHOD");
        // A renamed method would be unknown with any key.
        assertThat(
                nodeNetwork
                    .call(node.getPeerAddress(), method, empty, timeout)
                    .handle((_, failure) -> String.valueOf(failure))
                    .join())
            .as(name)
            .doesNotContain("UNKNOWN_METHOD");
      }
      assertThatThrownBy(
              () ->
                  network
                      .call(
                          new Address("127.0.0.1", listener.getPort()),
                          BackupProtocol.DESCRIBE_SLOTS,
                          empty,
                          timeout)
                      .join())
          .hasStackTraceContaining("Extended key usage");
    }
  }

  private void assertHealthChecksPassIdleConnections(LocalNode node) throws Exception {
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < 600) {
        sockets.add(new Socket(node.getHttpAddress().host(), node.getHttpAddress().port()));
      }
      var request = createRequest("http://" + node.getHttpAddress() + "/readyz", "");
      assertThat(testCluster.sendRequest(request).statusCode()).isEqualTo(200);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static String getMode(Path path) throws Exception {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }

  private int post(String url, String credentials, String contentType, String body)
      throws Exception {
    return testCluster
        .sendRequest(
            createRequest(url, credentials)
                .header("Content-Type", contentType)
                .POST(HttpRequest.BodyPublishers.ofString(body)))
        .statusCode();
  }
}
