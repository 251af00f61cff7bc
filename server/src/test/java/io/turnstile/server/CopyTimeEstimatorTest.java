package io.turnstile.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.join.JoinStatus;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

final class CopyTimeEstimatorTest {
  private static final JsonMapper JSON =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES).build();

  @Test
  void rateIsSteadyAlthoughAChunkArrivesOnlyEveryTwoSeconds() {
    var estimator = new CopyTimeEstimator();
    for (long halfSeconds = 0; halfSeconds < 60; halfSeconds++) {
      long receivedBytes = halfSeconds / 4 * 1000;
      JoinStatus status =
          JSON.convertValue(
              Map.of(
                  "phase",
                  "COPYING",
                  "copyWaitReason",
                  "",
                  "snapshotBytesReceived",
                  receivedBytes,
                  "copiedBytes",
                  receivedBytes,
                  "totalBytes",
                  receivedBytes + 5000),
              JoinStatus.class);
      estimator.takeSample(halfSeconds * 500_000_000, status);
      if (halfSeconds >= 20) {
        assertThat(estimator.estimateBytesPerSecond(status)).isEqualTo(500);
        assertThat(estimator.estimateRemainingMillis(status)).isEqualTo(10_000);
      }
    }
  }
}
