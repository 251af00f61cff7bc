package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.workload.Queries;
import java.io.FileInputStream;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

final class StalledOutputTest {
  @RegisterExtension final TestCluster testCluster = new TestCluster();

  @Test
  void servesAndStopsWhileNobodyReadsStandardError() throws Exception {
    LocalCluster cluster = testCluster.create(1, 1, "--log-min-duration-statement=0ms");
    Path pipePath = cluster.planNode(0).getLogFile();
    Files.createDirectories(pipePath.getParent());
    TestCluster.runSuccessfully("mkfifo", pipePath.toString());
    try (var pipe = new RandomAccessFile(pipePath.toString(), "rw")) {
      cluster.waitUntilServing(
          cluster.addNodes(1, LocalCluster.NodeOptions.NONE), TestCluster.TIMEOUT);
      LocalNode node = cluster.getNode(0);
      try (Connection connection = testCluster.connect(node)) {
        connection.setNetworkTimeout(Runnable::run, 30_000);
        overflowPipe(connection);

        var input = new FileInputStream(pipe.getFD());
        var output = new StringBuilder();
        TestCluster.waitUntil(
            "the dropped lines are reported",
            () -> {
              Queries.execute(connection, "SELECT 1");
              byte[] bytes = new byte[input.available()];
              output.append(new String(bytes, 0, input.read(bytes), StandardCharsets.UTF_8));
              return output.indexOf("Dropped lineCount=") >= 0;
            });

        overflowPipe(connection);
        Queries.execute(connection, "CREATE TABLE seats (id integer)");
      }
      node.stop();
      assertThat(node.getExitCode()).hasValue(ExitCode.SUCCESS);
    }
  }

  private static void overflowPipe(Connection connection) throws SQLException {
    for (int i = 0; i < 3000; i++) {
      Queries.execute(connection, "SELECT 1");
    }
  }
}
