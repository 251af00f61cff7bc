package io.turnstile.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster;
import io.turnstile.cli.TestCluster;
import io.turnstile.transaction.client.CommitClient;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

final class ReadinessTest {
  @RegisterExtension final FaultCluster cluster = new FaultCluster();

  @Test
  void isNotReadyWhileTheThreadThatSendsCommitsHangs() throws Exception {
    cluster.create(/* isInsecure= */ true);
    var resumption = new AtomicReference<>(CompletableFuture.allOf());
    Debugger debugger = cluster.addResource(new Debugger());
    debugger.addBreakpoint(
        CommitClient.class.getName(),
        "onReplies",
        _ -> Objects.requireNonNull(resumption.get()).join());
    cluster.startNode(0, new LocalCluster.NodeOptions(List.of(), List.of(debugger.listen())));
    TestCluster.waitUntil("the node is ready", () -> cluster.isReady(0));

    var suspension = new CompletableFuture<Void>();
    resumption.set(suspension);
    TestCluster.waitUntil("the node is not ready", () -> !cluster.isReady(0));
    assertThat(cluster.getStatus(0).waitReason()).contains("commit path");

    suspension.complete(null);
    TestCluster.waitUntil("the node is ready again", () -> cluster.isReady(0));
  }
}
