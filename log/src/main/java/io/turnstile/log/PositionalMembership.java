package io.turnstile.log;

import io.turnstile.log.NodeDescriptor.VoterProfile;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Release;
import io.turnstile.transport.Address;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Reads the views of versions 1 to 3, which releases up to 0.3.1 wrote. Its records are frozen. */
final class PositionalMembership {
  private record Node(
      UUID diskId, Address peerAddress, Address sqlAddress, Address httpAddress, String zone) {
    NodeDescriptor toDescriptor(int moveCount, VoterProfile profile) {
      return new NodeDescriptor(
          diskId, peerAddress, sqlAddress, httpAddress, zone, moveCount, profile, Release.UNKNOWN);
    }
  }

  private record Header(long term, int sequencerNodeId, int nextNodeId) {}

  private record MemberVersion1(
      int nodeId,
      Node node,
      LogPosition incarnation,
      Optional<LogPosition> servingSince,
      boolean isVoter) {
    Member toMember() {
      return new Member(
          nodeId, node.toDescriptor(0, VoterProfile.UNKNOWN), incarnation, servingSince, isVoter);
    }
  }

  private record MemberVersion2(
      int nodeId,
      Node node,
      int moveCount,
      boolean canVote,
      long memoryBytes,
      int processorCount,
      LogPosition incarnation,
      Optional<LogPosition> servingSince,
      boolean isVoter,
      Member.Liveness liveness,
      boolean isLeaving,
      boolean reservedFlag) {
    Member toMember() {
      var profile = new VoterProfile(canVote, memoryBytes, processorCount);
      return new Member(
              nodeId, node.toDescriptor(moveCount, profile), incarnation, servingSince, isVoter)
          .withLiveness(liveness)
          .withLeaving(isLeaving);
    }
  }

  private record MembersVersion1(List<MemberVersion1> members) {}

  private record MembersVersion2(List<MemberVersion2> members) {}

  private record Term(long term, LogPosition position, long nonce) {}

  private record History(List<Term> terms) {
    TermHistory toTermHistory() {
      return new TermHistory(
          terms.stream()
              .map(term -> new TermHistory.Entry(term.term(), term.position(), term.nonce()))
              .toList());
    }
  }

  private PositionalMembership() {}

  /** Reads what follows {@code prefix} and the version. Version 3 ends with the term history. */
  static Membership read(MembershipCodec.Header prefix, int version, BinaryReader reader) {
    int shardCount = version == 1 ? prefix.version1ShardCount() : (int) reader.readVarLong();
    Header header = Codec.derive(Header.class).read(reader);
    List<Member> members =
        version == 1
            ? Codec.derive(MembersVersion1.class).read(reader).members().stream()
                .map(MemberVersion1::toMember)
                .toList()
            : Codec.derive(MembersVersion2.class).read(reader).members().stream()
                .map(MemberVersion2::toMember)
                .toList();
    var view =
        new Membership(
            prefix.clusterId(),
            prefix.position(),
            shardCount,
            header.term(),
            header.sequencerNodeId(),
            header.nextNodeId(),
            members);
    return version < 3
        ? view
        : view.withHistory(Codec.derive(History.class).read(reader).toTermHistory());
  }
}
