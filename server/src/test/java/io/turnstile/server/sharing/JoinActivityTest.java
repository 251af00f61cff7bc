package io.turnstile.server.sharing;

import static io.turnstile.server.sharing.ProcessorSharing.JoinStage.INACTIVE;
import static io.turnstile.server.sharing.ProcessorSharing.JoinStage.RUNNING;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.join.JoinStatus;
import io.turnstile.join.JoinStatus.Phase;
import io.turnstile.server.sharing.ProcessorSharing.JoinStage;
import io.turnstile.snapshot.CopyLimit;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class JoinActivityTest {
  private final JoinActivity activity = new JoinActivity();
  private Phase phase = Phase.REGISTERING;
  private CopyLimit copyLimit = CopyLimit.NONE;
  private int installedShardCount;
  private long copiedBytes;
  private long appliedPosition;
  private long nowNanos;

  @ParameterizedTest
  @EnumSource(names = "SERVING", mode = EnumSource.Mode.EXCLUDE)
  void blockedJoinStopsCountingInEveryPhase(Phase blockedPhase) {
    phase = blockedPhase;

    assertThat(updateAfterSeconds(100)).isEqualTo(RUNNING);
    assertThat(updateAfterSeconds(14)).isEqualTo(RUNNING);
    assertThat(updateAfterSeconds(1)).isEqualTo(INACTIVE);
  }

  @Test
  void appliedPositionIsNoProgressOfADigestCheck() {
    phase = Phase.CHECKING_DIGESTS;
    assertThat(updateAfterSeconds(0)).isEqualTo(RUNNING);

    appliedPosition++;

    assertThat(updateAfterSeconds(15)).isEqualTo(INACTIVE);
  }

  @Test
  void joinCountsAgainAfterEachKindOfProgress() {
    List<Runnable> steps =
        List.of(
            () -> phase = Phase.COPYING,
            () -> copiedBytes++,
            () -> installedShardCount++,
            () -> phase = Phase.CATCHING_UP,
            () -> appliedPosition++);
    for (Runnable step : steps) {
      step.run();
      assertThat(updateAfterSeconds(1)).isEqualTo(RUNNING);
      assertThat(updateAfterSeconds(14)).isEqualTo(RUNNING);
      assertThat(updateAfterSeconds(1)).isEqualTo(INACTIVE);
    }
  }

  @Test
  void rateLimitedCopyDoesNotCountDespiteItsProgress() {
    phase = Phase.COPYING;
    copyLimit = CopyLimit.NETWORK;
    assertThat(updateAfterSeconds(0)).isEqualTo(RUNNING);

    copyLimit = CopyLimit.MAX_COPY_RATE;
    copiedBytes++;

    assertThat(updateAfterSeconds(1)).isEqualTo(INACTIVE);
  }

  private JoinStage updateAfterSeconds(int seconds) {
    nowNanos += Duration.ofSeconds(seconds).toNanos();
    var status =
        new JoinStatus(
            /* nodeId= */ 2,
            JoinStatus.State.JOINING,
            phase,
            installedShardCount,
            /* shardCount= */ 2,
            copiedBytes,
            /* reusedBytes= */ 0,
            /* totalBytes= */ 100,
            /* unsyncedBytes= */ 0,
            /* bytesPerSecond= */ 0,
            copyLimit,
            /* copyWaitReason= */ "",
            /* sourceNodeIds= */ List.of(),
            /* barrierPosition= */ 0,
            /* snapshotBytesSent= */ 0,
            /* snapshotBytesReceived= */ 0,
            /* copyRestartCount= */ 0,
            /* lastRestartReason= */ "",
            /* phaseMillis= */ Map.of());
    return activity.updateStage(status, appliedPosition, nowNanos);
  }
}
