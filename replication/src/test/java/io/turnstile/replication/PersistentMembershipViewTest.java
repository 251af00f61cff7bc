package io.turnstile.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.NodeDescriptor;
import io.turnstile.replication.TestCluster.Node;
import io.turnstile.transport.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PersistentMembershipViewTest {
  TestCluster cluster;
  Path directory;

  @BeforeEach
  void createCluster(@TempDir Path temporaryDirectory) {
    directory = temporaryDirectory;
    cluster = new TestCluster(directory);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void adoptsViewOfSeed() {
    cluster.start(1, 0, 0);
    Node node = cluster.openNode(2, List.of(cluster.getNode(1).getAddress()));
    assertThat(node.view.refresh().join()).isTrue();
    assertThat(node.view.getMembership())
        .isPresent()
        .isEqualTo(cluster.getNode(1).view.getMembership());
  }

  @Test
  void fetchesALargeViewThatASeedHasOnlyReported() {
    cluster.start(1, 0, 0);
    Membership small = cluster.commitMembership();
    var large =
        new Membership(
            small.clusterId(),
            small.position().plus(1),
            small.shardCount(),
            small.term(),
            1,
            101,
            IntStream.rangeClosed(1, 100)
                .mapToObj(
                    nodeId ->
                        TestCluster.createMember(
                            nodeId, cluster.getNode(1).getAddress(), true, false))
                .toList());
    cluster.getNode(1).view.offer(large);
    Node node = cluster.openNode(2, List.of(cluster.getNode(1).getAddress()));
    node.view.offer(small);

    assertThat(node.view.refresh().join()).isTrue();
    assertThat(node.view.getMembership()).contains(large);
  }

  @Test
  void refreshSpreadsAMoveThatLaterViewsDoNotUndo() {
    cluster.start(1, 0, 0);
    Node seed = cluster.getNode(1);
    Membership committed = cluster.commitMembership();
    Member member = committed.members().getFirst();
    var address = new Address("127.0.0.1", seed.getAddress().port());
    var move =
        new NodeDescriptor(member.descriptor().diskId(), address, address, address, "moved")
            .withIdentity(member.descriptor().diskId(), 1);
    Node mover = cluster.openNode(2, List.of(seed.getAddress()));
    mover.view.offer(committed.withMoves(List.of(move)));

    mover.view.refresh().join();
    Membership later = cluster.commitMembership();

    Membership merged = seed.view.getMembership().orElseThrow();
    assertThat(merged.position()).isEqualTo(later.position());
    assertThat(merged.members().getFirst().descriptor()).isEqualTo(move);
  }

  @Test
  void recoversViewFromLogWhenItsOwnFileIsDamaged() throws IOException {
    cluster.start(1, 0, 0);
    Membership latest = cluster.commitMembership();
    cluster.getNode(1).close();
    Files.write(directory.resolve("membership-1"), new byte[20]);
    assertThat(cluster.openNode(1, List.of()).view.getMembership()).contains(latest);
  }

  @Test
  void committedLogOverridesAHintFromAnotherHistory() {
    cluster.start(1, 0, 0);
    MembershipView view = cluster.getNode(1).view;
    Membership committed = cluster.commitMembership();

    view.offer(createLaterTermView(committed, committed.position(), committed.nextNodeId()));
    view.offer(
        createLaterTermView(committed, committed.position().plus(9), committed.nextNodeId() - 1));
    assertThat(view.getMembership()).contains(committed);

    Membership hint =
        createLaterTermView(committed, committed.position().plus(1), committed.nextNodeId());
    view.offer(hint);
    assertThat(view.getMembership()).contains(hint);
    assertThat(view.getCommittedMembership()).contains(committed);

    Membership next = cluster.commitMembership();
    assertThat(view.getMembership()).contains(next);
  }

  private static Membership createLaterTermView(
      Membership view, LogPosition position, int nextNodeId) {
    return new Membership(
        view.clusterId(), position, view.shardCount(), view.term() + 1, 2, nextNodeId, List.of());
  }
}
