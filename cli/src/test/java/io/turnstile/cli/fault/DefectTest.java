package io.turnstile.cli.fault;

import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.join.JoinStatus.Phase;
import io.turnstile.server.NodeStatus;
import io.turnstile.testing.defect.Defect;
import io.turnstile.testing.defect.DefectiveBuild;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each deliberate {@link Defect} of the joiner fails a check that the product passes. */
@Execution(ExecutionMode.CONCURRENT)
final class DefectTest {
  private static final int JOINER = 1;

  @RegisterExtension final FaultCluster cluster = new FaultCluster();
  @TempDir Path buildDirectory;

  @Test
  void readGateStaysClosedWhileApplyIsBehindTheReadyBarrier() throws Exception {
    cluster.startWithOnlyVoter(1, 1 << 20);
    cluster.startLoad();
    assertThat(isReadyWhileApplyIsSuspended(List.of())).isFalse();
    assertThat(isReadyWhileApplyIsSuspended(List.of(createOption(Defect.EARLY_READ_GATE))))
        .isTrue();
    cluster.checkAllNodesAndNoFailedWrite();
  }

  /** The other join tests require a {@code copyRestartCount} of zero, so they fail too. */
  @ParameterizedTest
  @EnumSource(names = {"SKIPPED_BATCH", "REPEATED_BATCH"})
  void digestsDetectAWrongBatchBeforeTheJoinerServes(Defect defect) throws Exception {
    cluster.start(1, 1 << 20);
    cluster.startLoad();
    Debugger debugger = cluster.addResource(new Debugger());
    var gate = new PhaseGate(cluster, debugger);
    ObservedJoin.start(
        cluster,
        JOINER,
        new NodeOptions(List.of(), List.of(debugger.listen(), createOption(defect))));
    gate.holdAtEndOf(JOINER, Phase.COPYING);
    cluster.getLoad().waitUntilWritesCommit();
    gate.allowThrough(Phase.CHECKING_DIGESTS);
    NodeStatus status =
        cluster.waitForStatus(JOINER, "copies again", current -> current.copyRestartCount() > 0);
    assertThat(status.lastRestartReason()).contains("its digest differs");
    assertThat(cluster.isReady(JOINER)).isFalse();
  }

  /** Suspends a joiner's apply at the end of its copy, acknowledges writes, and lets it go on. */
  private boolean isReadyWhileApplyIsSuspended(List<String> javaOptions) throws Exception {
    Debugger debugger = cluster.addResource(new Debugger());
    var gate = new PhaseGate(cluster, debugger);
    var shouldSuspend = new AtomicBoolean();
    var isSuspended = new AtomicBoolean();
    var resumption = new CountDownLatch(1);
    debugger.addBreakpoint(
        "io.turnstile.storage.Applier",
        "finishPass",
        _ -> {
          if (shouldSuspend.get()) {
            isSuspended.set(true);
            resumption.await();
          }
        });
    var options = new ArrayList<>(javaOptions);
    options.add(debugger.listen());
    cluster.wipe(JOINER);
    cluster.startNode(JOINER, new NodeOptions(List.of(), options));
    gate.holdAtEndOf(JOINER, Phase.COPYING);
    shouldSuspend.set(true);
    waitUntil("apply is suspended", isSuspended::get);
    cluster.getLoad().waitUntilWritesCommit();
    long acknowledgedPosition = cluster.getStatus(0).appliedPosition();

    gate.allowThrough(Phase.SERVING);
    cluster.waitForStatus(JOINER, "ends its copy", status -> status.phase() != Phase.COPYING);
    cluster.getLoad().waitUntilWritesCommit();
    boolean isReady = cluster.isReady(JOINER);
    assertThat(cluster.getStatus(JOINER).appliedPosition()).isLessThan(acknowledgedPosition);

    resumption.countDown();
    debugger.detach();
    cluster.waitUntilServing(JOINER);
    if (isReady) {
      // The defective node never announces that it serves, so a correct one takes its place.
      ObservedJoin.start(cluster, JOINER, NodeOptions.NONE).finish();
    }
    return isReady;
  }

  private String createOption(Defect defect) {
    return DefectiveBuild.compile(defect, buildDirectory).createJavaOption();
  }
}
