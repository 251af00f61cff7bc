package io.turnstile.sql.parser;

/**
 * A place where SQL text names an object, for {@link StoredText}.
 *
 * @param start the offset of the name, or of its qualifier
 * @param end the offset after the name
 */
public record NameUse(Kind kind, QualifiedName name, int start, int end) {
  /** What is named, and how. */
  public enum Kind {
    COLUMN,
    /** A type that is not built in. */
    TYPE,
    /** A string constant of type {@code regclass}, with its cast if it has one. */
    RELATION_LITERAL,
    /** A qualified name in {@code FROM}. */
    RELATION
  }
}
