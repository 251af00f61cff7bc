package io.turnstile.log;

import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.transport.Address;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * The encoding of a {@link Membership}, in batches and in state files. Version 1 has no version
 * field. Later versions write a zero where version 1 has its shard count, and then their number.
 * Version 3 ends with the term history.
 */
final class MembershipCodec implements Codec<Membership> {
  private static final int VERSION = 3;

  private record Header(UUID clusterId, LogPosition position, int version1ShardCount) {}

  private record Body(
      int shardCount, long term, int sequencerNodeId, int nextNodeId, List<StoredMember> members) {}

  /** The flag is always written as true, and never read. */
  private record StoredMember(Member member, boolean reservedFlag) {
    StoredMember(Member member) {
      this(member, true);
    }
  }

  private record BodyVersion1(
      long term, int sequencerNodeId, int nextNodeId, List<MemberVersion1> members) {
    Body upgrade(int shardCount) {
      List<StoredMember> upgraded =
          members.stream().map(MemberVersion1::upgrade).map(StoredMember::new).toList();
      return new Body(shardCount, term, sequencerNodeId, nextNodeId, upgraded);
    }
  }

  private record MemberVersion1(
      int nodeId,
      UUID diskId,
      Address peerAddress,
      Address sqlAddress,
      Address httpAddress,
      String zone,
      LogPosition incarnation,
      Optional<LogPosition> servingSince,
      boolean isVoter) {
    Member upgrade() {
      var descriptor = new NodeDescriptor(diskId, peerAddress, sqlAddress, httpAddress, zone);
      return new Member(nodeId, descriptor, incarnation, servingSince, isVoter);
    }
  }

  private final Codec<Header> headerCodec = Codec.derive(Header.class);
  private final Codec<Body> bodyCodec = Codec.derive(Body.class);
  private final Codec<TermHistory> historyCodec = Codec.derive(TermHistory.class);

  @Override
  public void write(Membership view, BinaryWriter writer) {
    headerCodec.write(new Header(view.clusterId(), view.position(), 0), writer);
    writer.writeByte(VERSION);
    bodyCodec.write(
        new Body(
            view.shardCount(),
            view.term(),
            view.sequencerNodeId(),
            view.nextNodeId(),
            view.members().stream().map(StoredMember::new).toList()),
        writer);
    historyCodec.write(view.history(), writer);
  }

  @Override
  public Membership read(BinaryReader reader) {
    Header header = headerCodec.read(reader);
    int version = header.version1ShardCount() > 0 ? 1 : readVersion(reader);
    Body body =
        version == 1
            ? Codec.derive(BodyVersion1.class).read(reader).upgrade(header.version1ShardCount())
            : bodyCodec.read(reader);
    return new Membership(
        header.clusterId(),
        header.position(),
        body.shardCount(),
        body.term(),
        body.sequencerNodeId(),
        body.nextNodeId(),
        body.members().stream().map(StoredMember::member).toList(),
        version < 3 ? TermHistory.EMPTY : historyCodec.read(reader));
  }

  private static int readVersion(BinaryReader reader) {
    int version = reader.readUnsignedByte();
    if (version < 2 || version > VERSION) {
      throw new MalformedDataException(
          "a membership view has version=" + version + "; this release reads 1 to " + VERSION);
    }
    return version;
  }
}
