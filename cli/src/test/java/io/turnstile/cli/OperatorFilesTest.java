package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A node or a command deletes only what it created. */
final class OperatorFilesTest {
  private static final List<String> OPERATOR_FILES =
      List.of(
          "backup/friday/backup.json",
          "snapshots/customers.sql",
          "incoming/customers.csv",
          "log/turnstile.log",
          "log/manifest.copy",
          "shards/deleted-rows.csv",
          "consensus/notes.txt");

  @RegisterExtension final TestCluster testCluster = new TestCluster();

  @Test
  void keepsAnOperatorsFilesThroughCreationJoinRestartAndBackup(@TempDir Path outputDirectory)
      throws Exception {
    LocalCluster cluster = testCluster.create(2, 2);
    List<Path> files = new ArrayList<>(List.of(outputDirectory.resolve("incomplete/download")));
    for (int nodeIndex = 0; nodeIndex < 2; nodeIndex++) {
      OPERATOR_FILES.stream()
          .map(cluster.planNode(nodeIndex).getDataDirectory()::resolve)
          .forEach(files::add);
    }
    for (Path file : files) {
      Files.createDirectories(file.getParent());
      Files.writeString(file, "contents");
    }

    cluster.waitUntilServing(
        cluster.addNodes(2, LocalCluster.NodeOptions.NONE), TestCluster.TIMEOUT);
    LocalNode joiner = cluster.getNode(1);
    joiner.kill();
    testCluster.restart(joiner);
    TestCluster.CommandResult backup =
        TestCluster.runProcess(
            new ProcessBuilder(
                TestCluster.LAUNCHER,
                "backup",
                "--output=" + outputDirectory,
                "--endpoints=" + joiner.getHttpAddress(),
                "--secrets-dir=" + cluster.getSecrets().orElseThrow().path()));

    assertThat(files).allSatisfy(file -> assertThat(file).hasContent("contents"));
    assertThat(backup.output()).contains("must be an empty directory");
  }
}
