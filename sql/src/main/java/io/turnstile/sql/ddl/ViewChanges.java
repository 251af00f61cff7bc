package io.turnstile.sql.ddl;

import io.turnstile.sql.ResultColumn;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.Securable;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.CatalogEntry;
import io.turnstile.sql.catalog.ColumnType;
import io.turnstile.sql.catalog.NameResolver;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.ViewDefinition;
import io.turnstile.sql.parser.SchemaStatement.CreateView;
import io.turnstile.sql.parser.StoredText;
import io.turnstile.sql.planner.LiteralContext;
import io.turnstile.sql.planner.ViewAnalyzer;
import io.turnstile.sql.type.SqlType;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Creates and drops views, and keeps other changes from invalidating them. */
final class ViewChanges {
  private final SchemaEditor editor;
  private final Catalog catalog;

  ViewChanges(SchemaEditor editor) {
    this.editor = editor;
    this.catalog = editor.getCatalog();
  }

  void createView(CreateView create) {
    NameResolver names = editor.getNames();
    ViewAnalyzer.Result query =
        ViewAnalyzer.analyzeNewQuery(
            catalog,
            names,
            StoredText.ofQuery(create.queryText()).resolveNames(names::resolveUse),
            create.columnNames(),
            editor.getLiteralContext());
    ObjectName name = editor.resolveNewName(create.name());
    List<ViewDefinition.Column> columns =
        query.columns().stream().map(ViewChanges::defineColumn).toList();
    ViewDefinition old = null;
    CatalogEntry entry = create.isReplacing() ? catalog.findEntry(name) : null;
    if (entry != null) {
      old = Catalog.requireType(entry, ViewDefinition.class, "view");
      editor.getChecker().requireOwner(Securable.of(old));
      requireSameLeadingColumns(old.columns(), columns);
      if (query.dependencies().stream()
          .anyMatch(dependency -> readsView(dependency.name(), name, new HashSet<>()))) {
        throw SqlException.createUnsupported("a view that reads itself");
      }
    } else {
      editor.checkNameIsFree(name, false);
    }
    var view =
        new ViewDefinition(
            name,
            old == null ? editor.allocateId() : old.id(),
            query.text(),
            columns,
            query.dependencies(),
            old == null ? List.of() : old.comments());

    if (old == null) {
      catalog.putEntry(view);
      new OwnerChanges(editor).addObject(view);
    } else {
      preserveReaders(view.fullName(), () -> catalog.putEntry(view));
    }
  }

  private static ViewDefinition.Column defineColumn(ResultColumn result) {
    if (result.type().getScalarType().getCategory() == SqlType.Category.PSEUDO) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "column \"" + result.name() + "\" has pseudo-type " + result.type());
    }
    return new ViewDefinition.Column(
        result.name(), ColumnType.of(result.type(), result.typeModifier()));
  }

  /**
   * Runs {@code change}, which adds or drops columns of the relation {@code name}, and fails if a
   * view then reads other columns. SQL cannot qualify the names in {@code USING} or in a column
   * alias list.
   */
  void preserveReaders(ObjectName name, Runnable change) {
    Map<ObjectName, ViewAnalyzer.Result> oldQueries = new TreeMap<>();
    for (ViewDefinition view : catalog.listReferrers(name, ViewDefinition.class)) {

      analyzeView(view)
          .ifPresent(
              query -> {
                oldQueries.put(view.fullName(), query);
                if (!query.text().equals(view.queryText())) {
                  catalog.putEntry(view.withQueryText(query.text()));
                }
              });
    }
    change.run();
    oldQueries.forEach(
        (viewName, oldQuery) -> {
          if (catalog.findEntry(viewName) instanceof ViewDefinition view
              && !analyzeView(view).equals(Optional.of(oldQuery))) {
            requireNone(List.of(viewName), "this change to the columns of \"" + name + "\"");
          }
        });
  }

  /** Returns nothing if the query of {@code view} does not bind. */
  private Optional<ViewAnalyzer.Result> analyzeView(ViewDefinition view) {
    try {
      return Optional.of(
          ViewAnalyzer.analyzeQuery(
              catalog, view.queryText(), view.getColumnNames(), LiteralContext.STORED));
    } catch (SqlException e) {
      e.rethrowIfTransient();
      return Optional.empty();
    }
  }

  private static void requireSameLeadingColumns(
      List<ViewDefinition.Column> oldColumns, List<ViewDefinition.Column> columns) {
    for (int i = 0; i < oldColumns.size(); i++) {
      ViewDefinition.Column old = oldColumns.get(i);
      if (i == columns.size()
          || !old.name().equals(columns.get(i).name())
          || old.type().oid() != columns.get(i).type().oid()
          || old.type().modifier() != columns.get(i).type().modifier()) {
        throw new SqlException(
            SqlState.INVALID_TABLE_DEFINITION,
            "cannot drop, rename or retype view column \"" + old.name() + "\"");
      }
    }
  }

  private boolean readsView(
      ObjectName readerName, ObjectName viewName, Set<ObjectName> visitedNames) {
    return readerName.equals(viewName)
        || (visitedNames.add(readerName)
            && catalog.findEntry(readerName) instanceof ViewDefinition reader
            && reader.dependencies().stream()
                .anyMatch(dependency -> readsView(dependency.name(), viewName, visitedNames)));
  }

  void dropViews(List<ObjectName> names, boolean isCascade) {
    names.forEach(editor::deleteObject);
    names.forEach(name -> dropReaders(name, "view " + name, isCascade));
  }

  /** Drops the views that use the entry {@code name}, which requires {@code isCascade}. */
  void dropReaders(ObjectName name, String description, boolean isCascade) {
    dropAll(findReaders(name, _ -> true), description, isCascade);
  }

  void dropReadersOfColumn(TableDefinition table, int columnIndex, boolean isCascade) {
    dropAll(
        findReadersOfColumn(table, columnIndex),
        "column " + table.columns().get(columnIndex).name() + " of table " + table.name(),
        isCascade);
  }

  private void dropAll(List<ObjectName> viewNames, String description, boolean isCascade) {
    viewNames.forEach(
        viewName -> editor.requireCascade(isCascade, description, "view " + viewName));
    dropViews(viewNames, true);
  }

  /**
   * Makes the views that use the entry {@code name} use {@code newName}, which is in another
   * schema.
   */
  void followMove(ObjectName name, ObjectName newName) {
    for (ViewDefinition view : catalog.listReferrers(name, ViewDefinition.class)) {
      catalog.putEntry(
          new ViewDefinition(
              view.fullName(),
              view.id(),
              StoredText.ofQuery(view.queryText()).renameObject(name, newName),
              view.columns(),
              view.dependencies().stream()
                  .map(
                      used ->
                          used.name().equals(name)
                              ? new ViewDefinition.Dependency(newName, used.columnIndexes())
                              : used)
                  .toList(),
              view.comments()));
    }
  }

  void requireNoReaders(ObjectName name) {
    requireNone(findReaders(name, _ -> true), "renaming \"" + name + "\"");
  }

  /**
   * Fails with {@code 0A000}, whose message begins with {@code action}, if a view reads the column.
   */
  void requireNoReadersOfColumn(TableDefinition table, int columnIndex, String action) {
    requireNone(
        findReadersOfColumn(table, columnIndex),
        action + " column \"" + table.columns().get(columnIndex).name() + "\"");
  }

  private static void requireNone(List<ObjectName> viewNames, String action) {
    if (!viewNames.isEmpty()) {
      throw SqlException.createUnsupported(
              action + ", which view \"" + viewNames.getFirst() + "\" uses,")
          .withHint("Drop the view and create it again, in the same transaction.");
    }
  }

  private List<ObjectName> findReadersOfColumn(TableDefinition table, int columnIndex) {
    return findReaders(
        table.fullName(), dependency -> dependency.columnIndexes().contains(columnIndex));
  }

  private List<ObjectName> findReaders(
      ObjectName name, Predicate<ViewDefinition.Dependency> isAffected) {
    return catalog.listReferrers(name, ViewDefinition.class).stream()
        .filter(view -> view.findDependency(name).filter(isAffected).isPresent())
        .map(ViewDefinition::fullName)
        .toList();
  }
}
