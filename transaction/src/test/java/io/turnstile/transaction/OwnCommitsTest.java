package io.turnstile.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.Mutation;
import io.turnstile.transaction.snapshot.OwnCommits;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After a failover, outcomes can arrive in another order than that of the log. */
final class OwnCommitsTest {
  private final OwnCommits commits = new OwnCommits();

  @Test
  void keepsCommitsInTheOrderOfTheLog() {
    commits.add(0, 130, createWrites(8));
    commits.add(0, 129, createWrites(8));

    assertThat(commits.getState(0).commits())
        .extracting(OwnCommits.Commit::position)
        .containsExactly(129L, 130L);
  }

  @Test
  void earlierCommitThatIsTooLargeToKeepHidesNoLaterOne() {
    commits.add(0, 130, createWrites(8));
    commits.add(0, 129, createWrites(1 << 20));

    assertThat(commits.getState(0)).isEqualTo(new OwnCommits.State(0, 130, List.of()));
  }

  private static List<Mutation> createWrites(int valueBytes) {
    return List.of(new Mutation(Mutation.Kind.PUT, TestKeys.createKey(1, 1), new byte[valueBytes]));
  }
}
