package io.turnstile.sequencer.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.log.Batch;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
final class ReplicationTest {
  @TempDir Path directory;

  @Test
  void deliversCommitsOnAllVotersWithoutTheTail() {
    try (var cluster = TestCluster.start(directory, 5)) {
      cluster.isTailEnabled = false;
      for (int i = 0; i < 50; i++) {
        cluster.commitValue(1000);
      }
      Cursor end = cluster.commitValue(64 << 20);
      cluster.waitForConvergence();
      assertThat(cluster.getNodeIds())
          .allMatch(nodeId -> cluster.getNode(nodeId).getEndCursor().equals(end));
    }
  }

  @Test
  void losesTheTermWhenAProposalDoesNotChain() {
    try (var cluster = TestCluster.start(directory, 3)) {
      TestNode leader = cluster.waitForLeader();
      long term = leader.getLeaderTerm();
      Cursor end = leader.getEndCursor();
      List<LogRecord> records = List.of(new LogRecord.Barrier(1, false));
      leader.consensus.propose(Batch.create(term - 1, end, records));
      leader.consensus.propose(Batch.create(term, cluster.initialCursor, records));
      cluster.waitUntil("the end of the term", () -> leader.getLeaderTerm() != term);
      assertThat(cluster.commitValue(100).position()).isEqualTo(end.position().plus(1));
    }
  }

  @Test
  void isolatedIdleLeaderCannotConfirmLeadership() {
    try (var cluster = TestCluster.start(directory, 3)) {
      TestNode leader = cluster.waitForLeader();
      long term = leader.getLeaderTerm();
      leader.consensus.confirmLeadership(term).join();
      assertThatThrownBy(() -> leader.consensus.confirmLeadership(term + 1).join())
          .hasMessageContaining("not the leader");
      cluster.isolate(List.of(leader.nodeId));
      assertThatThrownBy(() -> leader.consensus.confirmLeadership(term).join())
          .hasMessageContaining("not the leader");
    }
  }

  @Test
  void overwritesUncommittedFragmentsOfADeposedLeader() {
    try (var cluster = TestCluster.start(directory, 3)) {
      TestNode leader = cluster.waitForLeader();
      List<Integer> followerIds = cluster.getFollowerIds();
      cluster.isTailEnabled = false;
      cluster.isolate(List.of(leader.nodeId));
      var _ = leader.proposeValue(4 << 20);
      Cursor end =
          cluster
              .tryCommitValue(cluster.waitForLeader(followerIds), 100, Duration.ofMinutes(1))
              .orElseThrow();
      cluster.heal();
      cluster.waitForConvergence();
      assertThat(leader.getEndCursor()).isEqualTo(end);
    }
  }

  @Test
  void transfersLeadership() {
    try (var cluster = TestCluster.start(directory, 3)) {
      TestNode leader = cluster.waitForLeader();
      var _ = leader.proposeValue(100);
      leader.consensus.transferLeadership().join();
      assertThat(cluster.waitForLeader()).isNotSameAs(leader);
      assertThat(cluster.commitValue(100).position().value()).isEqualTo(3);
    }
  }

  @Test
  void movesLeadershipOffASlowNode() {
    try (var cluster = TestCluster.start(directory, 3)) {
      TestNode leader = cluster.waitForLeader();
      leader.environment.timerDelay = Duration.ofMillis(40);
      cluster.waitUntil("the slow leader's transfer", () -> leader.getLeaderTerm() == 0);
      assertThat(cluster.waitForLeader()).isNotSameAs(leader);
    }
  }

  @Test
  void movesLeadershipOffADistantNode() {
    try (var cluster = TestCluster.start(directory, 3)) {
      TestNode leader = cluster.waitForLeader();
      leader.responseDelay = Duration.ofMillis(100);
      cluster.waitUntil("the distant leader's transfer", () -> leader.getLeaderTerm() == 0);
      assertThat(cluster.waitForLeader()).isNotSameAs(leader);
    }
  }

  @Test
  void purgesTheRaftLogAndCatchesUpALaggingVoterThroughItsChangeLog() throws IOException {
    try (var cluster = TestCluster.start(directory, 3)) {
      TestNode leader = cluster.waitForLeader();
      int laggingId = cluster.getFollowerIds().getFirst();
      int otherId = cluster.getFollowerIds().getLast();
      cluster.isolate(List.of(laggingId));
      for (int i = 0; i < 100; i++) {
        cluster.commitValue(1 << 20);
      }
      Path leaderLog = cluster.getDirectory(leader.nodeId).resolve("consensus");
      cluster.waitUntil("a purge", () -> measureBytes(leaderLog) < 75 << 20);

      // The lagging voter is now needed for every commit, but must not count before it has the
      // data.
      cluster.isTailEnabled = false;
      cluster.isolate(List.of(otherId));
      assertThat(cluster.tryCommitValue(leader, 100, Duration.ofSeconds(1))).isEmpty();
      cluster.isTailEnabled = true;
      Cursor end = cluster.commitValue(100);
      cluster.waitUntil("delivery", () -> cluster.getNode(laggingId).getEndCursor().equals(end));
    }
  }

  @Test
  void retainsAndRedeliversBatchesThatNoChangeLogAccepted() {
    try (var cluster = TestCluster.start(directory, 1)) {
      cluster.isDeliveryEnabled = false;
      for (int i = 0; i < 70; i++) {
        cluster.commitValue(1 << 20);
      }
      Cursor end = cluster.commitValue(100);
      cluster.waitUntil("the refill", () -> cluster.getNode(1).getEndCursor().equals(end));
    }
  }

  private static long measureBytes(Path directory) {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    } catch (IOException | UncheckedIOException e) {
      return Long.MAX_VALUE; // A purge has removed a listed file.
    }
  }
}
