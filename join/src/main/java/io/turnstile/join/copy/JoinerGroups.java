package io.turnstile.join.copy;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.snapshot.SnapshotProtocol.GroupId;
import io.turnstile.snapshot.fetch.ChunkScheduler.Peer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Finds the joiners with which one joiner exchanges chunks, from the membership view alone. */
final class JoinerGroups {
  /** The joiners that registered first are usually ahead, so every sample includes some. */
  private static final int EARLIEST_PEER_COUNT = 4;

  private static final int REMOTE_PEER_COUNT = 8;

  private JoinerGroups() {}

  /** Returns the zone of {@code nodeId}, or the default zone if the view lacks that node. */
  static String getZone(Membership view, int nodeId) {
    return view.findMember(nodeId).map(Member::getZone).orElse("");
  }

  /** Fills the groups of a zone in node ID order. */
  static GroupId chooseGroup(Membership view, int nodeId) {
    String zone = getZone(view, nodeId);
    long earlierCount =
        view.members().stream()
            .filter(member -> member.nodeId() < nodeId)
            .filter(member -> member.isJoining() && member.getZone().equals(zone))
            .count();
    return new GroupId(zone, (int) (earlierCount / GroupId.SIZE));
  }

  /** Samples the members that can have received a snapshot at {@code snapshotPosition}. */
  static List<Peer> samplePeers(
      Membership view, int nodeId, LogPosition snapshotPosition, RandomGenerator random) {
    String zone = getZone(view, nodeId);
    List<Peer> peers =
        view.members().stream()
            .filter(member -> member.nodeId() != nodeId && member.isLive())
            .filter(member -> member.servingSince().map(snapshotPosition::isBefore).orElse(true))
            .map(
                member ->
                    new Peer(
                        member.nodeId(), member.getPeerAddress(), member.getZone().equals(zone)))
            .toList();
    return Stream.concat(
            samplePeers(peers.stream().filter(Peer::isInSameZone).toList(), GroupId.SIZE, random),
            samplePeers(
                peers.stream().filter(peer -> !peer.isInSameZone()).toList(),
                REMOTE_PEER_COUNT,
                random))
        .toList();
  }

  private static Stream<Peer> samplePeers(List<Peer> peers, int maxCount, RandomGenerator random) {
    List<Peer> ordered = new ArrayList<>(peers);
    if (peers.size() > maxCount) {
      Collections.shuffle(ordered.subList(EARLIEST_PEER_COUNT, peers.size()), random);
    }
    return ordered.stream().limit(maxCount);
  }
}
