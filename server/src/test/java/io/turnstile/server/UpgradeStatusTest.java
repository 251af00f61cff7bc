package io.turnstile.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** The JSON also lacks fields and has unknown ones, as that of another release does. */
class UpgradeStatusTest {
  @Test
  void startingNodeCountsWithTheEarlierOfItsRegisteredAndRunningRelease() {
    UpgradeStatus status =
        UpgradeStatus.create(
            JsonMapper.shared()
                .readValue(
                    """
                    {"clusterVersion": 1, "nodes": [
                      {"member": {"nodeId": 1, "maxClusterVersion": 2}, "status": {"maxClusterVersion": 2, "added": 1}},
                      {"member": {"nodeId": 2, "maxClusterVersion": 2}, "status": {"maxClusterVersion": 1}},
                      {"member": {"nodeId": 3, "maxClusterVersion": 1}, "status": {"maxClusterVersion": 2}},
                      {"member": {"nodeId": 4, "maxClusterVersion": 1}},
                      {"member": {"nodeId": 5, "maxClusterVersion": 2}}]}
                    """,
                    ClusterStatus.class));

    assertThat(status.targetClusterVersion()).isEqualTo(2);
    assertThat(status.blockingNodeIds()).containsExactly(2, 3, 4);
  }
}
