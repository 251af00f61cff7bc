package io.turnstile.join.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.join.copy.SnapshotProtocol.Claim;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChunkGrantsTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private static Claim createClaim(boolean isStarved, Integer... unavailableChunks) {
    return new Claim(new UUID(0, 0), 8, List.of(unavailableChunks), isStarved);
  }

  @Test
  void grantsEveryChunkOnceWhileRelaysWork() {
    var random = new Random(1);
    var grants = new ChunkGrants(500);
    List<Integer> granted = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      granted.addAll(
          grants.grantChunks(
              createClaim(false, random.nextInt(500)), random.nextInt(4), i * 1_000_000L, 1));
    }

    assertThat(granted).isEqualTo(IntStream.range(0, 500).boxed().toList());
  }

  @Test
  void grantsLostChunkToOneStarvedJoinerAtATime() {
    var grants = new ChunkGrants(2);
    grants.grantChunks(createClaim(false), 2, 0, 1);

    assertThat(grants.grantChunks(createClaim(false, 1), 2, SECOND_NANOS, 1)).isEmpty();
    assertThat(grants.grantChunks(createClaim(true, 1), 2, SECOND_NANOS, 1)).containsExactly(1);
    assertThat(grants.grantChunks(createClaim(true, 1), 2, SECOND_NANOS, 1)).isEmpty();
  }

  @Test
  void delaysASecondGrantByTheTimeoutFactor() {
    var grants = new ChunkGrants(1);
    grants.grantChunks(createClaim(false), 1, 0, 8);

    assertThat(grants.grantChunks(createClaim(true, 0), 1, 3 * SECOND_NANOS, 8)).isEmpty();
    assertThat(grants.grantChunks(createClaim(true, 0), 1, 4 * SECOND_NANOS, 8)).containsExactly(0);
  }

  @Test
  void ignoresChunkIndexesOutsideTheSnapshot() {
    var grants = new ChunkGrants(1);

    assertThat(grants.grantChunks(createClaim(true, -1, 1, 0), 8, 0, 1)).containsExactly(0);
  }
}
