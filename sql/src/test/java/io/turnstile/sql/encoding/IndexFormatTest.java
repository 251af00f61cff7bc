package io.turnstile.sql.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.catalog.ColumnType;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.IndexDefinition.Kind;
import io.turnstile.sql.catalog.IndexLayout;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.TableBuilder;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.encoding.IndexCodec.Entry;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The entries of an index on {@code (number) INCLUDE (note)}, with a text as primary key. */
final class IndexFormatTest {
  @ParameterizedTest
  @CsvSource({
    "VERSION_1, 7, '', 15111507016100, ''",
    "NON_UNIQUE_KEYS, 7, '', 15111507016100, ''",
    "NON_UNIQUE_KEYS, 7, x, 15111507016100, 010178",
    "UNIQUE_KEYS, 7, '', 15111507, 016100",
    "UNIQUE_KEYS, 7, x, 15111507, 016100010178",
    "UNIQUE_KEYS, , x, 1511fe016100, 010178"
  })
  void entryHasFixedBytes(
      IndexLayout layout, Long number, String note, String expectedKey, String expectedValue) {
    TableDefinition table =
        TableBuilder.modify(
            TableDefinition.createEmpty(ObjectName.ofPublic("t"), 16),
            builder -> {
              for (SqlType type : List.of(SqlType.TEXT, SqlType.INT8, SqlType.TEXT)) {
                builder
                    .columns()
                    .add(
                        ColumnDefinition.create(
                            "c",
                            ColumnType.of(type, TypeModifiers.NONE),
                            ColumnDefinition.Kind.ORDINARY));
              }
              builder.indexes().add(createIndex(16, Kind.PRIMARY_KEY, 0, List.of(), layout));
            });
    var codec =
        new IndexCodec(
            table,
            createIndex(17, Kind.UNIQUE_INDEX, 1, note.isEmpty() ? List.of() : List.of(2), layout));
    Object[] row = {"a", number, note.isEmpty() ? null : note};

    Entry entry = codec.encodeEntry(row);

    assertThat(entry.key()).asHexString().isEqualToIgnoringCase(expectedKey);
    assertThat(entry.value()).asHexString().isEqualToIgnoringCase(expectedValue);
    assertThat(codec.getRowKey(entry.key(), entry.value()))
        .isEqualTo(HexFormat.of().parseHex("1510016100"));
    Object[] decoded = new Object[row.length];
    codec.decodeEntry(entry.key(), entry.value(), new boolean[] {true, true, true}, decoded, 0);
    assertThat(decoded).isEqualTo(row);
  }

  private static IndexDefinition createIndex(
      long relationId, Kind kind, int columnIndex, List<Integer> included, IndexLayout layout) {
    return new IndexDefinition(
        relationId,
        "k",
        kind,
        List.of(columnIndex),
        Optional.empty(),
        true,
        List.of(),
        included,
        layout,
        Optional.empty());
  }
}
