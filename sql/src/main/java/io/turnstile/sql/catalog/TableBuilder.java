package io.turnstile.sql.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A mutable copy of a {@link TableDefinition}, for schema changes. */
public record TableBuilder(
    List<ColumnDefinition> columns,
    List<IndexDefinition> indexes,
    List<TableDefinition.Check> checks,
    List<TableDefinition.ForeignKey> foreignKeys,
    List<ObjectName> referencingTableNames,
    List<Comment> comments,
    List<TableDefinition.UnvalidatedConstraint> unvalidatedConstraints,
    List<TableDefinition.KeyUse> keyUses) {

  /**
   * Returns {@code table} after {@code change}, without the comments on what that removed, and
   * without pending indexes.
   */
  public static TableDefinition modify(TableDefinition table, Consumer<TableBuilder> change) {
    var builder =
        new TableBuilder(
            new ArrayList<>(table.columns()),
            new ArrayList<>(table.indexes()),
            new ArrayList<>(table.checks()),
            new ArrayList<>(table.foreignKeys()),
            new ArrayList<>(table.referencingTableNames()),
            new ArrayList<>(table.comments()),
            new ArrayList<>(table.unvalidatedConstraints()),
            new ArrayList<>(table.keyUses()));
    change.accept(builder);
    var result =
        new TableDefinition(
            table.fullName(),
            table.id(),
            List.copyOf(builder.columns),
            List.copyOf(builder.indexes),
            List.copyOf(builder.checks),
            List.copyOf(builder.foreignKeys),
            builder.referencingTableNames.stream().distinct().toList(),
            List.of(),
            builder.unvalidatedConstraints.stream()
                .filter(constraint -> builder.hasCheckOrForeignKey(constraint.name()))
                .toList(),
            List.of(),
            builder.keyUses.stream().filter(builder::hasKey).toList(),
            table.replication());
    return result.withComments(
        builder.comments.stream().filter(comment -> hasTarget(result, comment)).toList());
  }

  private boolean hasCheckOrForeignKey(String name) {
    return checks.stream().anyMatch(check -> check.name().equals(name))
        || foreignKeys.stream().anyMatch(key -> key.name().equals(name));
  }

  private boolean hasKey(TableDefinition.KeyUse use) {
    return use.isForeignKey()
        ? foreignKeys.stream().anyMatch(key -> key.name().equals(use.name()))
        : indexes.stream().anyMatch(index -> index.name().equals(use.name()));
  }

  private static boolean hasTarget(TableDefinition table, Comment comment) {
    return switch (comment.target()) {
      case OBJECT -> true;
      case COLUMN -> table.findColumnIndex(comment.targetName()) >= 0;
      case INDEX -> table.findIndex(comment.targetName()).isPresent();
      case CONSTRAINT -> table.hasConstraint(comment.targetName());
    };
  }

  /** Replaces the hidden key with {@code index}. */
  public void setPrimaryKey(IndexDefinition index) {
    columns.replaceAll(
        column -> column.kind() == ColumnDefinition.Kind.ROW_ID ? column.toDropped() : column);
    index.columnIndexes().forEach(i -> columns.set(i, columns.get(i).withNotNull(true)));
    indexes.removeIf(IndexDefinition::isPrimary);
    indexes.addFirst(index);
    keyUses.removeIf(use -> !use.isForeignKey());
    indexes.stream()
        .skip(1)
        .filter(IndexDefinition::isUnique)
        .forEach(older -> keyUses.add(new TableDefinition.KeyUse(older.name(), false, false)));
  }

  public void addSecondaryIndex(IndexDefinition index) {
    indexes.add(index);
    if (index.isUnique() && indexes.getFirst().kind() == IndexDefinition.Kind.PRIMARY_KEY) {
      keyUses.add(new TableDefinition.KeyUse(index.name(), false, true));
    }
  }

  public void renameKeyUse(String oldName, String newName, boolean isForeignKey) {
    keyUses.replaceAll(
        use ->
            use.name().equals(oldName) && use.isForeignKey() == isForeignKey
                ? new TableDefinition.KeyUse(newName, isForeignKey, use.usesPrimaryKey())
                : use);
  }

  /** Removes a secondary index, and the hidden columns of its expressions. */
  public void removeIndex(IndexDefinition index) {
    indexes.removeIf(other -> other.relationId() == index.relationId());
    for (int columnIndex : index.columnIndexes()) {
      if (columns.get(columnIndex).kind() == ColumnDefinition.Kind.INDEX_EXPRESSION) {
        columns.set(columnIndex, columns.get(columnIndex).toDropped());
      }
    }
  }

  public void renameCommentTarget(Comment.Target target, String oldName, String newName) {
    comments.replaceAll(
        comment ->
            comment.describes(target, oldName)
                ? new Comment(target, newName, comment.text())
                : comment);
  }

  /** Changes the text of every default, index expression, check and index predicate. */
  public void replaceExpressions(UnaryOperator<String> change) {
    columns.replaceAll(column -> column.withExpression(column.expression().map(change)));
    checks.replaceAll(check -> check.withExpression(change.apply(check.expression())));
    indexes.replaceAll(index -> index.withPredicate(index.predicate().map(change)));
  }
}
