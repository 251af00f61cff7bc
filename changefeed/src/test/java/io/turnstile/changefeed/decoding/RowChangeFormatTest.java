package io.turnstile.changefeed.decoding;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.RowChanges;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.catalog.ColumnType;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.IndexLayout;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.Publication;
import io.turnstile.sql.catalog.Publication.Operation;
import io.turnstile.sql.catalog.TableBuilder;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.TableReplication;
import io.turnstile.sql.replication.CountedTable;
import io.turnstile.sql.replication.Lsns;
import io.turnstile.sql.replication.PublicationEvent;
import io.turnstile.sql.replication.PublishedTable;
import io.turnstile.sql.replication.RowChange;
import io.turnstile.sql.replication.RowChangeEncoder;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Archives keep these bytes, and consumers keep these LSNs, across releases. */
final class RowChangeFormatTest {
  private static final HexFormat HEX = HexFormat.of();
  private static final String TABLE =
      "a0800111067075626c69630174000202696417000000010176190000000001017012000101";
  private static final String KEY_UPDATE = "010c020200040162";

  @Test
  void encodesAndDecodesKeyUpdate() {
    var primaryKey =
        new IndexDefinition(
            17,
            "t_pkey",
            IndexDefinition.Kind.PRIMARY_KEY,
            List.of(0),
            Optional.empty(),
            true,
            List.of(),
            List.of(),
            IndexLayout.STALE,
            Optional.empty());
    TableDefinition table =
        TableBuilder.modify(
                TableDefinition.createEmpty(ObjectName.ofPublic("t"), 16),
                builder -> {
                  builder.columns().add(createColumn("id", SqlType.INT4));
                  builder.columns().add(createColumn("old", SqlType.TEXT).toDropped());
                  builder.columns().add(createColumn("v", SqlType.TEXT));
                  builder.setPrimaryKey(primaryKey);
                })
            .withReplication(
                TableReplication.DEFAULT.withPublication(
                    new Publication("p", 18, false, List.of(Operation.UPDATE))));
    RowChangeEncoder encoder = Objects.requireNonNull(RowChangeEncoder.createIfPublished(table));
    RowChanges.Change change =
        Objects.requireNonNull(
            encoder.encodeRowChange(new Object[] {1L, null, "a"}, new Object[] {2L, null, "b"}));
    assertThat(HEX.formatHex(change.table().getBytes())).isEqualTo(TABLE);
    assertThat(HEX.formatHex(change.bytes())).isEqualTo(KEY_UPDATE);
    var counts = new RowChanges.Builder();
    counts.addCounts(CountedTable.encodeTable(table), new long[] {1, 300, 2, 0});
    assertThat(HEX.formatHex(counts.toByteArray())).isEqualTo("040311017401ac020200");

    assertThat(PublishedTable.decode(new RowChanges.Table(HEX.parseHex(TABLE))).columns())
        .containsExactly(
            new PublishedTable.Column("id", 23, Optional.empty(), "", "", true),
            new PublishedTable.Column("v", 25, Optional.empty(), "", "", false));
    assertThat(
            RowChange.read(
                new BinaryReader(HEX.parseHex(KEY_UPDATE)),
                new SqlType[] {SqlType.INT4, SqlType.TEXT}))
        .usingRecursiveComparison()
        .isEqualTo(
            new RowChange(Operation.UPDATE, new Object[] {1L, null}, new Object[] {2L, "b"}, 0));
  }

  @Test
  void encodesAndDecodesPublicationEvent() {
    var event = new PublicationEvent("p", "q", 18, 3, List.of(17L));
    RowChanges.Change change = event.encode();
    assertThat(HEX.formatHex(change.bytes())).isEqualTo("000800080170017112030111");
    PublishedTable table = PublishedTable.decode(change.table());
    assertThat(PublicationEvent.isEventTable(table)).isTrue();
    assertThat(table.publications()).isEmpty();
    SqlType[] types = {table.columns().getFirst().getLoggedType()};
    assertThat(PublicationEvent.decode(RowChange.read(new BinaryReader(change.bytes()), types)))
        .isEqualTo(event);
  }

  @Test
  void lsnsOfPositionAreFixed() {
    assertThat(
            LongStream.of(
                Lsns.INITIAL.getBeginLsn(5),
                Lsns.INITIAL.getChangeLsn(5, 0),
                Lsns.INITIAL.getChangeLsn(5, RowChanges.MAX_CHANGE_COUNT - 1),
                Lsns.INITIAL.getCommitLsn(5),
                Lsns.INITIAL.getEndLsn(5)))
        .containsExactly(0x100001L, 0x100002L, 0x13D091L, 0x13FFFFL, 0x140000L);
    assertThat(Lsns.INITIAL.getCompletePosition(0x13FFFF)).isEqualTo(4);
  }

  private static ColumnDefinition createColumn(String name, SqlType type) {
    return ColumnDefinition.create(
        name, ColumnType.of(type, TypeModifiers.NONE), ColumnDefinition.Kind.ORDINARY);
  }
}
