package io.turnstile.log;

import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.message.MessageCodec;
import java.util.UUID;

/**
 * The encoding of a {@link Membership} in batches and in state files. Version 1 has no version
 * field. Later versions write a zero where version 1 has its shard count, and then their number.
 * From version 4 a tagged message follows, so a new component needs no new version.
 */
final class MembershipCodec implements Codec<Membership> {
  private static final int VERSION = 4;

  record Header(UUID clusterId, LogPosition position, int version1ShardCount) {}

  private final Codec<Header> headerCodec = Codec.derive(Header.class);
  private final Codec<Membership> messageCodec = MessageCodec.derive(Membership.class);

  @Override
  public void write(Membership view, BinaryWriter writer) {
    headerCodec.write(new Header(view.clusterId(), view.position(), 0), writer);
    writer.writeByte(VERSION);
    messageCodec.write(view, writer);
  }

  @Override
  public Membership read(BinaryReader reader) {
    Header header = headerCodec.read(reader);
    int version = header.version1ShardCount() > 0 ? 1 : readVersion(reader);
    return version == VERSION
        ? messageCodec.read(reader)
        : PositionalMembership.read(header, version, reader);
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
