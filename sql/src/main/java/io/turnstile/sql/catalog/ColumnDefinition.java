package io.turnstile.sql.catalog;

import io.turnstile.sql.parser.StoredText;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A column. Its index in the table never changes, because a dropped column keeps its entry.
 *
 * @param expression SQL text: the default, which calls {@code nextval} for a serial or identity
 *     column, or the value of a {@link Kind#GENERATED} column or an {@link Kind#INDEX_EXPRESSION}
 * @param missingValue the encoded value of rows written before the column was added; empty for null
 * @param ownedSequenceNames the sequences that are dropped with the column, in the order of
 *     attachment. Before catalog version 4 it was an {@code Optional}, which is encoded like a list
 *     of at most one element.
 */
public record ColumnDefinition(
    String name,
    ColumnType type,
    boolean isNotNull,
    Kind kind,
    Optional<String> expression,
    Optional<byte[]> missingValue,
    List<ObjectName> ownedSequenceNames) {

  /** How a column gets its values, and whether statements see it. */
  public enum Kind {
    ORDINARY,
    IDENTITY_BY_DEFAULT,
    IDENTITY_ALWAYS,
    /** The hidden key of a table without a primary key. */
    ROW_ID,
    DROPPED,
    /** A hidden column that is computed for the entries of one index, and null in the rows. */
    INDEX_EXPRESSION,
    /** A former hidden column. Unlike a dropped one, it has no number in {@code pg_attribute}. */
    UNUSED,
    /** {@code GENERATED ALWAYS AS (...) STORED}: each write of the row computes it. */
    GENERATED
  }

  public static ColumnDefinition create(String name, ColumnType type, Kind kind) {
    return new ColumnDefinition(
        name, type, false, kind, Optional.empty(), Optional.empty(), List.of());
  }

  public static ColumnDefinition createRowId() {
    return create("", ColumnType.of(SqlType.INT8, TypeModifiers.NONE), Kind.ROW_ID)
        .withNotNull(true);
  }

  public SqlType getType() {
    return type.toSqlType();
  }

  public int typeModifier() {
    return type.modifier();
  }

  public boolean isVisible() {
    return kind == Kind.ORDINARY || isIdentity() || isGenerated();
  }

  public boolean isGenerated() {
    return kind == Kind.GENERATED;
  }

  /** Returns false if new rows have a null in this column. */
  public boolean isStored() {
    return isVisible() || kind == Kind.ROW_ID;
  }

  public boolean isIdentity() {
    return kind == Kind.IDENTITY_BY_DEFAULT || kind == Kind.IDENTITY_ALWAYS;
  }

  /** Returns the owned sequence that generates the values of an identity column. */
  public Optional<ObjectName> findIdentitySequenceName() {
    if (!isIdentity()) {
      return Optional.empty();
    }
    List<ObjectName> names =
        ownedSequenceNames.size() == 1
            ? ownedSequenceNames
            : StoredText.ofExpression(expression.orElseThrow()).listObjectNames();
    return Optional.of(names.getFirst());
  }

  public boolean hasIdentitySequence(ObjectName sequenceName) {
    return findIdentitySequenceName().equals(Optional.of(sequenceName));
  }

  public Optional<String> getDefaultExpression() {
    return isVisible() ? expression : Optional.empty();
  }

  public ColumnDefinition withName(String newName) {
    return new ColumnDefinition(
        newName, type, isNotNull, kind, expression, missingValue, ownedSequenceNames);
  }

  public ColumnDefinition withType(ColumnType newType) {
    return new ColumnDefinition(
        name, newType, isNotNull, kind, expression, missingValue, ownedSequenceNames);
  }

  public ColumnDefinition withNotNull(boolean newIsNotNull) {
    return new ColumnDefinition(
        name, type, newIsNotNull, kind, expression, missingValue, ownedSequenceNames);
  }

  public ColumnDefinition withKind(Kind newKind) {
    return new ColumnDefinition(
        name, type, isNotNull, newKind, expression, missingValue, ownedSequenceNames);
  }

  public ColumnDefinition withExpression(Optional<String> newExpression) {
    return new ColumnDefinition(
        name, type, isNotNull, kind, newExpression, missingValue, ownedSequenceNames);
  }

  public ColumnDefinition withMissingValue(Optional<byte[]> value) {
    return new ColumnDefinition(name, type, isNotNull, kind, expression, value, ownedSequenceNames);
  }

  public ColumnDefinition withOwnedSequence(ObjectName sequenceName) {
    return withOwnedSequences(
        Stream.concat(ownedSequenceNames.stream(), Stream.of(sequenceName)).toList());
  }

  public ColumnDefinition withOwnedSequences(List<ObjectName> sequenceNames) {
    return new ColumnDefinition(
        name, type, isNotNull, kind, expression, missingValue, sequenceNames);
  }

  /** Keeps the type, by which the values in older rows are skipped. */
  public ColumnDefinition toDropped() {
    return create("", type, isVisible() ? Kind.DROPPED : Kind.UNUSED);
  }
}
