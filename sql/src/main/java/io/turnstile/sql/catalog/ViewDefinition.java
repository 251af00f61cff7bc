package io.turnstile.sql.catalog;

import java.util.List;
import java.util.Optional;

/**
 * A view.
 *
 * @param queryText SQL without {@code *} and with qualified names, so that new columns and tables
 *     cannot change its meaning
 */
public record ViewDefinition(
    ObjectName fullName,
    long id,
    String queryText,
    List<Column> columns,
    List<Dependency> dependencies,
    List<Comment> comments)
    implements CatalogEntry, SchemaObject {
  /** A column of the result. */
  public record Column(String name, ColumnType type) {}

  /** An entry that the query names, and the columns that it reads if that is a table. */
  public record Dependency(ObjectName name, List<Integer> columnIndexes) {}

  public Optional<Dependency> findDependency(ObjectName entryName) {
    return dependencies.stream().filter(dependency -> dependency.name.equals(entryName)).findAny();
  }

  public List<String> getColumnNames() {
    return columns.stream().map(Column::name).toList();
  }

  public ViewDefinition withName(ObjectName newName) {
    return new ViewDefinition(newName, id, queryText, columns, dependencies, comments);
  }

  public ViewDefinition withQueryText(String newText) {
    return new ViewDefinition(fullName, id, newText, columns, dependencies, comments);
  }

  @Override
  public ViewDefinition withComments(List<Comment> newComments) {
    return new ViewDefinition(fullName, id, queryText, columns, dependencies, newComments);
  }
}
