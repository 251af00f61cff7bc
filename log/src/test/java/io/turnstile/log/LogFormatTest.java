package io.turnstile.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.runtime.Release;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.transport.Address;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The bytes that release 0.1.0 wrote. A new format version adds bytes, and never replaces these.
 */
class LogFormatTest {
  static final HexFormat HEX = HexFormat.of();
  static final Cursor CURSOR = new Cursor(new UUID(1, 2), new LogPosition(300), -4);
  static final Membership MEMBERSHIP =
      new Membership(
          CURSOR.clusterId(),
          new LogPosition(305),
          16,
          7,
          2,
          4,
          List.of(
              createMember(2, Optional.of(new LogPosition(200)), true),
              createMember(3, Optional.empty(), false)));
  static final List<LogRecord> RECORDS =
      List.of(
          new LogRecord.Commit(
              new LogKey(1_800_000_000_000_000L, 2, new LogPosition(130)),
              List.of(
                  new Mutation(Mutation.Kind.PUT, new byte[] {1}, new byte[] {2, 3}),
                  new Mutation(Mutation.Kind.DELETE, new byte[] {4}, new byte[0]),
                  new Mutation(Mutation.Kind.DELETE_RANGE, new byte[] {5}, new byte[] {6}))),
          new LogRecord.Barrier(3, true),
          new LogRecord.TermStart(7, 2),
          new LogRecord.EpochStart(3, new LogPosition(140), 9),
          new LogRecord.MembershipChange(MEMBERSHIP));
  static final String BATCH_V1 =
      "0101000000000000000700000000000000010000000000000002000000000000012cfffffffffffffffc0000"
          + "00050000009df21a000006651728988000028201030001010202030101040002010501060103010207020303"
          + "8c01090400010012010700a30002b102100702040202100013050800f312020470656572883a0373716cb82a"
          + "0468747470f041047a6f6e65820101c801010328000430001f03300005506582010000b7119ee030eb3433";
  static final String BATCH_V2 =
      "0200000000000000000700000000000000010000000000000002000000000000012cfffffffffffffffc000000010000002100000000000004d2f012000006651728988000028201047a6fc3ab03000101020203010104000201050106009ccf636fd31e11";
  static final String BATCH_V3 =
      "0300000000000000000700000000000000010000000000000002000000000000012cfffffffffffffffc000000010000004100000000000004d2f215000006651728988000028201047a6fc3ab030001010202030101040002010501061f02ff0100a2fc010001090100010703100070fffa0201000108e1bf851438d0d00d";
  static final String MANIFEST_V1 =
      "000000010100000000000000010000000000000002000000000000012cfffffffffffffffc00000000000000"
          + "01000000000000000200000000000001310000000000000006e807d00f010000000000000001000000000000"
          + "0002b102100702040202000000000000000500000000000000020470656572883a0373716cb82a0468747470"
          + "f041047a6f6e65820101c8010103000000000000000500000000000000030470656572883a0373716cb82a04"
          + "68747470f041047a6f6e6582010000f65f1d32";
  static final String MEMBERSHIP_V2 =
      "00000000000000010000000000000002b10200021007020401020000000000000005000000000000000604686f7374883a04686f7374883a04686f7374883a017a0300808080800408820101c80101020101";

  static final String MEMBERSHIP_V3 =
      "00000000000000010000000000000002b10200031007020401020000000000000005000000000000000604686f7374883a04686f7374883a04686f7374883a017a0300808080800408820101c801010201010107af0209";

  static final String MEMBERSHIP_V4 =
      "00000000000000010000000000000002b102000499010a1000000000000000010000000000000002120308b10218102007280230043a67080212530a100000000000000005000000000000000612090a04686f737410883a1a090a04686f737410883a22090a04686f737410883a2a017a30033a081080808080041808420f0a05302e352e30120208011a0208021a03088201220308c801280130023801420b0a090807120308af0218094a020802";

  static Member createMember(int nodeId, Optional<LogPosition> servingSince, boolean isVoter) {
    var descriptor =
        new NodeDescriptor(
            new UUID(5, nodeId),
            new Address("peer", 7432),
            new Address("sql", 5432),
            new Address("http", 8432),
            "zone");
    return new Member(nodeId, descriptor, new LogPosition(130), servingSince, isVoter);
  }

  @Test
  void writesAndReadsIndexRecord() {
    var end = new Cursor(CURSOR.clusterId(), new LogPosition(305), 6);
    var entry = new SegmentIndex.Entry(CURSOR, new SegmentReader.Location(end, 1_000), 200);
    String record = "0000000000000131000000000000000600000000000003e8000000c8883dbbcf";

    assertThat(HEX.formatHex(entry.encode())).isEqualTo(record);
    assertThat(SegmentIndex.Entry.decode(CURSOR, ByteBuffer.wrap(HEX.parseHex(record))))
        .isEqualTo(entry);
    assertThat(SegmentIndex.Entry.decode(end, ByteBuffer.wrap(HEX.parseHex(record)))).isNull();
  }

  @Test
  void readsBatchOfVersion1() {
    Batch batch = Batch.parse(HEX.parseHex(BATCH_V1));
    assertThat(batch.getTerm()).isEqualTo(7);
    assertThat(batch.getPreviousCursor()).isEqualTo(CURSOR);
    assertThat(batch.getEndCursor().position()).isEqualTo(new LogPosition(305));
    assertThat(batch.decodeRecords()).usingRecursiveComparison().isEqualTo(RECORDS);
    assertThat(batch.findLastMembership()).contains(MEMBERSHIP);
  }

  @Test
  void writesAndReadsBatchOfVersion3() {
    var original = (LogRecord.Commit) RECORDS.getFirst();
    var table = new RowChanges.Table(new byte[] {9});
    var changes = new RowChanges.Builder(new RowChanges.ChunkHeader(-4, 1));
    changes.addChange(new RowChanges.Change(table, new byte[] {7}));
    changes.addStage(-6, 2);
    changes.addChange(new RowChanges.Change(table, new byte[] {8}));
    assertThat(HEX.formatHex(changes.toByteArray()))
        .isEqualTo(
            "02fffffffffffffffc01" + "000109" + "01000107" + "03fffffffffffffffa02" + "01000108");
    var commit =
        new LogRecord.Commit(original.logKey(), "zoë", original.mutations(), changes.toByteArray());
    var builder = new BatchBuilder();
    builder.addRecord(commit);
    assertThat(HEX.formatHex(builder.buildAndClear(7, CURSOR, 1234).getBytes()))
        .isEqualTo(BATCH_V3);
    assertThat(Batch.parse(HEX.parseHex(BATCH_V3)).decodeRecords())
        .usingRecursiveComparison()
        .isEqualTo(List.of(commit));
  }

  @Test
  void readsBatchOfVersion2() {
    var original = (LogRecord.Commit) RECORDS.getFirst();
    var commit = new LogRecord.Commit(original.logKey(), "zoë", original.mutations());

    Batch batch = Batch.parse(HEX.parseHex(BATCH_V2));
    assertThat(batch.getEpochMicros()).isEqualTo(1234);
    assertThat(batch.decodeRecords()).usingRecursiveComparison().isEqualTo(List.of(commit));
  }

  @Test
  void readsManifestOfVersion1(@TempDir Path directory) throws IOException {
    var end = new Cursor(CURSOR.clusterId(), new LogPosition(305), 6);
    var expected =
        new LogManifest(
            List.of(new Segment(CURSOR, end, 1_000, 2_000)),
            Optional.of(MEMBERSHIP),
            MEMBERSHIP.term(),
            List.of(),
            Optional.empty());
    Files.write(directory.resolve("manifest"), HEX.parseHex(MANIFEST_V1));
    assertThat(LogManifest.read(new SystemDisk(), directory))
        .contains(new LogManifest.Stored(expected, 1));
  }

  @Test
  void readsMembershipOfEveryVersionAndWritesVersion4() {
    var address = new Address("host", 7432);
    var profile = new NodeDescriptor.VoterProfile(false, 1 << 30, 8);
    Member member =
        createMember(2, Optional.of(new LogPosition(200)), true)
            .withDescriptor(
                new NodeDescriptor(
                    new UUID(5, 6), address, address, address, "z", 3, profile, Release.UNKNOWN))
            .withLiveness(Member.Liveness.DISPLACED)
            .withLeaving(true);
    var view =
        new Membership(CURSOR.clusterId(), new LogPosition(305), 16, 7, 2, 4, List.of(member));
    Membership withHistory =
        view.withHistory(
            TermHistory.EMPTY.withTerm(new TermHistory.Entry(7, new LogPosition(303), 9)));
    var release = new Release("0.5.0", ClusterVersion.FIRST, new ClusterVersion(2));
    Membership withVersions =
        new Membership(
                CURSOR.clusterId(),
                new LogPosition(305),
                16,
                7,
                2,
                4,
                List.of(member.withDescriptor(member.descriptor().withRelease(release))))
            .withHistory(withHistory.history())
            .withClusterVersion(release.maxVersion());
    assertThat(HEX.formatHex(Membership.CODEC.encode(withVersions))).isEqualTo(MEMBERSHIP_V4);
    assertThat(Membership.CODEC.decode(HEX.parseHex(MEMBERSHIP_V4))).isEqualTo(withVersions);
    assertThat(Membership.CODEC.decode(HEX.parseHex(MEMBERSHIP_V3))).isEqualTo(withHistory);
    assertThat(Membership.CODEC.decode(HEX.parseHex(MEMBERSHIP_V2))).isEqualTo(view);
  }

  @Test
  void keepsKeyEncodingAndShardRouting() {
    BinaryWriter writer = KeyLayout.startKey(16);
    KeyLayout.writeInteger(writer, -300);
    KeyLayout.writeInteger(writer, 0);
    KeyLayout.writeInteger(writer, Long.MAX_VALUE);
    KeyLayout.writeBytes(writer, new byte[] {1, 0, -1});
    KeyLayout.writeUuid(writer, new UUID(1, 2));
    KeyLayout.writeNull(writer);
    byte[] key = writer.toByteArray();
    assertThat(HEX.formatHex(key))
        .isEqualTo(
            "151012fed4141c7fffffffffffffff010100ffff003000000000000000010000000000000002fe");
    assertThat(KeyLayout.getShardIndex(key, 1_000)).isEqualTo(980);
  }
}
