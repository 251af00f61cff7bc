package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Parses the messages of {@code pgoutput}, as PostgreSQL documents them. */
final class PgOutputParser {
  /**
   * A message.
   *
   * @param tableNames one, except for a truncation
   * @param endLsn that of a commit
   */
  record Message(
      char type,
      List<String> tableNames,
      Map<String, String> oldRow,
      Map<String, String> newRow,
      long endLsn) {
    /** Returns a form such as {@code U seats {id=1} {id=2, price=5}}, without the nulls. */
    String format() {
      return Stream.of(type, String.join(",", tableNames), oldRow, newRow)
          .map(Object::toString)
          .filter(part -> !part.isEmpty() && !part.equals("{}"))
          .collect(Collectors.joining(" "));
    }
  }

  private record Relation(String name, List<String> columnNames) {}

  private final Map<Integer, Relation> relationsByOid = new HashMap<>();

  /** Consumes one message. Returns empty for a description. */
  Optional<Message> parseMessage(ByteBuffer input) {
    char type = (char) input.get();
    List<String> tableNames = new ArrayList<>();

    Map<String, String> oldRow = Map.of();
    Map<String, String> newRow = Map.of();
    long endLsn = 0;
    switch (type) {
      case 'B' -> input.get(new byte[20]);
      case 'C' -> {
        endLsn = input.get(new byte[9]).getLong();
        input.getLong();
      }
      case 'Y' -> {
        input.getInt();
        readString(input);
        readString(input);
        return Optional.empty();
      }
      case 'R' -> {
        relationsByOid.put(input.getInt(), readRelation(input));
        return Optional.empty();
      }
      case 'T' -> {
        int tableCount = input.getInt();
        input.get();
        for (int i = 0; i < tableCount; i++) {
          tableNames.add(getRelation(input).name);
        }
      }
      case 'I', 'U', 'D' -> {
        Relation relation = getRelation(input);
        tableNames.add(relation.name);

        if (input.get() != 'N') {
          oldRow = readRow(input, relation);
          if (type == 'U') {
            assertThat(input.get()).isEqualTo((byte) 'N');
          }
        }
        newRow = type == 'D' ? Map.of() : readRow(input, relation);
      }
      default -> throw new AssertionError("unexpected message type=" + type);
    }
    return Optional.of(new Message(type, tableNames, oldRow, newRow, endLsn));
  }

  private Relation getRelation(ByteBuffer input) {
    return Objects.requireNonNull(relationsByOid.get(input.getInt()), "undescribed relation");
  }

  private static Relation readRelation(ByteBuffer input) {
    String schemaName = readString(input);
    var relation =
        new Relation(
            (schemaName.equals("public") ? "" : schemaName + ".") + readString(input),
            new ArrayList<>());
    input.get();
    for (int count = input.getShort(); count > 0; count--) {
      input.get();
      relation.columnNames.add(readString(input));

      input.getLong();
    }
    return relation;
  }

  private static Map<String, String> readRow(ByteBuffer input, Relation relation) {
    assertThat((int) input.getShort()).isEqualTo(relation.columnNames.size());
    Map<String, String> row = new LinkedHashMap<>();
    for (String name : relation.columnNames) {
      byte format = input.get();
      if (format != 'n') {
        byte[] value = new byte[input.getInt()];
        input.get(value);
        row.put(
            name,
            format == 'b'
                ? "0x" + HexFormat.of().formatHex(value)
                : new String(value, StandardCharsets.UTF_8));
      }
    }
    return row;
  }

  private static String readString(ByteBuffer input) {
    var text = new ByteArrayOutputStream();
    for (byte next = input.get(); next != 0; next = input.get()) {
      text.write(next);
    }
    return text.toString(StandardCharsets.UTF_8);
  }
}
