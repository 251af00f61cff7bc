package io.turnstile.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster;
import io.turnstile.cli.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HungBackupSourceTest {
  @RegisterExtension final FaultCluster cluster = new FaultCluster();
  @TempDir Path directory;

  /** The first method writes a snapshot, and the second reads a chunk of it. */
  @ParameterizedTest
  @CsvSource({
    "io.turnstile.storage.Checkpoints, createCheckpoint",
    "io.turnstile.transport.FileServer, sendSlice"
  })
  void backupFinishesFromAnotherNode(String className, String methodName) throws Exception {
    cluster.startWithOnlyVoter(1, 1 << 20);
    var suspension = new CompletableFuture<Void>();
    Debugger debugger = cluster.addResource(new Debugger());
    debugger.addBreakpoint(className, methodName, _ -> suspension.join());
    cluster.startNode(1, new LocalCluster.NodeOptions(List.of(), List.of(debugger.listen())));
    TestCluster.waitUntil("the replica is ready", () -> cluster.isReady(1));
    String backupPath = directory.resolve("backup").toString();
    String endpoint = cluster.getNode(1).getHttpAddress().toString();

    CompletableFuture<TestCluster.CommandResult> backup =
        CompletableFuture.supplyAsync(
            () ->
                TestCluster.runCommand(
                    "backup", "--insecure", "--endpoints", endpoint, "--output", backupPath));

    try {
      TestCluster.waitUntil("the backup ends", backup::isDone);
    } finally {
      suspension.complete(null);
    }
    backup.join().assertSuccess();
    assertThat(debugger.getHitCount()).isPositive();
    TestCluster.runCommand(
            "restore",
            "--backup",
            backupPath,
            "--replica",
            "--data-dir=" + directory.resolve("data"))
        .assertSuccess();
  }
}
