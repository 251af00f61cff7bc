package io.turnstile.sql.sort;

import io.turnstile.log.KeyLayout;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.encoding.KeyCodec;
import io.turnstile.sql.type.Json;
import io.turnstile.sql.type.ObjectReference;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.ZeroBasedList;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes values of any comparable type so that byte order is {@link SqlType#compare}. No encoding
 * is a prefix of another of the same type.
 */
public final class SortKeys {
  private static final int FIRST_NULL = 0x00;
  private static final int LAST_NULL = 0xFF;
  private static final int END_OF_ARRAY = 0x01;
  private static final int ARRAY_ELEMENT = 0x02;

  private SortKeys() {}

  /** Appends {@code value} in ascending order, with nulls last. */
  public static void writeValue(BinaryWriter key, SqlType type, @Nullable Object value) {
    switch (value) {
      case null -> key.writeByte(LAST_NULL);
      case Long integer -> KeyLayout.writeInteger(key, integer);
      case ObjectReference reference -> KeyLayout.writeInteger(key, reference.oid());
      case List<?> elements -> {
        for (Object element : elements) {
          key.writeByte(ARRAY_ELEMENT);
          writeValue(key, type.getElementType(), element);
        }
        key.writeByte(END_OF_ARRAY);
        key.writeByte(elements.isEmpty() ? 0 : (int) ZeroBasedList.getLowerBound(elements));
      }
      case String text when type == SqlType.JSONB -> {
        Object document = Json.parse(text);
        // PostgreSQL sorts an empty top-level array first.
        KeyLayout.writeInteger(key, document.equals(List.of()) ? 0 : 1);
        writeJsonNode(key, document);
      }
      default -> {
        KeyCodec.writeComponent(key, type, value);
        // A byte string's component ends in a zero byte, as which an escaped zero also begins.
        key.writeByte(0);
      }
    }
  }

  public static void writeValue(
      BinaryWriter key,
      SqlType type,
      @Nullable Object value,
      boolean isDescending,
      boolean isNullsFirst) {
    if (value == null) {
      key.writeByte(isNullsFirst ? FIRST_NULL : LAST_NULL);
      return;
    }
    int start = key.getSizeBytes();
    writeValue(key, type, value);
    if (isDescending) {
      byte[] bytes = key.asByteBuffer().array();
      for (int i = start; i < key.getSizeBytes(); i++) {
        bytes[i] = (byte) ~bytes[i];
      }
    }
  }

  /** Follows {@link Json#compareNodes}. */
  private static void writeJsonNode(BinaryWriter key, Object node) {
    key.writeByte(Json.getTypeRank(node));
    switch (node) {
      case String text -> writeValue(key, SqlType.TEXT, text);
      case BigDecimal number -> writeValue(key, SqlType.NUMERIC, number);
      case Boolean flag -> writeValue(key, SqlType.BOOL, flag);
      case List<?> elements -> {
        KeyLayout.writeInteger(key, elements.size());
        elements.forEach(element -> writeJsonNode(key, element));
      }
      case Map<?, ?> members -> {
        KeyLayout.writeInteger(key, members.size());
        members.forEach(
            (name, member) -> {
              writeJsonNode(key, name);
              writeJsonNode(key, member);
            });
      }
      default -> {}
    }
  }
}
