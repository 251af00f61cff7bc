package io.turnstile.sql.catalog;

import io.turnstile.runtime.Codec;
import io.turnstile.sql.parser.Identifiers;

/** The schema and the name of a table, index, sequence, view or enum. */
public record ObjectName(String schemaName, String name) implements Comparable<ObjectName> {
  public static final String PUBLIC_SCHEMA = "public";

  /** A name in {@code public} is encoded like the plain names of earlier releases. */
  public static final Codec<ObjectName> CODEC =
      Codec.of(
          (name, writer) -> writer.writeString(name.encode()),
          reader -> decode(reader.readString()));

  /** No identifier contains it. */
  private static final char SEPARATOR = '\0';

  public static ObjectName ofPublic(String name) {
    return new ObjectName(PUBLIC_SCHEMA, name);
  }

  private static ObjectName decode(String text) {
    int index = text.indexOf(SEPARATOR);
    return index < 0
        ? ofPublic(text)
        : new ObjectName(text.substring(index + 1), text.substring(0, index));
  }

  private String encode() {
    return isPublic() ? name : name + SEPARATOR + schemaName;
  }

  public boolean isPublic() {
    return schemaName.equals(PUBLIC_SCHEMA);
  }

  /** Returns {@code newName} in the same schema. */
  public ObjectName withName(String newName) {
    return new ObjectName(schemaName, newName);
  }

  /** Returns SQL that has the same meaning under every {@code search_path}. */
  public String formatQualified() {
    return Identifiers.quoteIfNeeded(schemaName) + "." + Identifiers.quoteIfNeeded(name);
  }

  /** Returns SQL for stored text, in which an unqualified name is one of {@code public}. */
  public String formatStored() {
    return isPublic() ? Identifiers.quoteIfNeeded(name) : formatQualified();
  }

  @Override
  public int compareTo(ObjectName other) {
    int order = name.compareTo(other.name);
    return order != 0 ? order : schemaName.compareTo(other.schemaName);
  }

  /** Returns the name for messages, which omit {@code public}. */
  @Override
  public String toString() {
    return isPublic() ? name : schemaName + "." + name;
  }
}
