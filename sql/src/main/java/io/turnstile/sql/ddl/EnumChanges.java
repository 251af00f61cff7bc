package io.turnstile.sql.ddl;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.CatalogEntry;
import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.catalog.EnumDefinition;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.ViewDefinition;
import io.turnstile.sql.parser.Identifiers;
import io.turnstile.sql.parser.SchemaStatement.AddEnumLabel;
import io.turnstile.sql.parser.SchemaStatement.CreateEnum;
import io.turnstile.sql.parser.SchemaStatement.DropColumn;
import io.turnstile.sql.parser.SchemaStatement.RenameEnumLabel;
import io.turnstile.sql.planner.ExpressionResolver;
import io.turnstile.sql.planner.LiteralContext;
import io.turnstile.sql.type.EnumType;
import io.turnstile.sql.type.EnumType.Label;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Creates, alters and drops enums. A change also updates the copy in each column of the type. */
final class EnumChanges {
  /** Leaves room for new labels between any two. */
  private static final long RANK_STEP = 1L << 32;

  private static final long GAP_DIVISOR = 16;

  private static final int MAX_LABEL_COUNT = 10_000;

  private final SchemaEditor editor;
  private final Catalog catalog;

  EnumChanges(SchemaEditor editor) {
    this.editor = editor;
    this.catalog = editor.getCatalog();
  }

  void createEnum(CreateEnum create) {
    ObjectName typeName = editor.resolveNewName(create.name());
    requireFreeTypeName(typeName);
    List<Label> labels = new ArrayList<>();
    for (String name : create.labels()) {
      labels.add(new Label(name, labels.size() * RANK_STEP));
    }
    var definition = new EnumDefinition(typeName, editor.allocateId(), labels, List.of());
    putEnum(definition);
    new OwnerChanges(editor).addObject(definition);
  }

  void requireFreeTypeName(ObjectName name) {
    if (catalog.findEntry(name) != null) {
      throw new SqlException(SqlState.DUPLICATE_OBJECT, "type \"" + name + "\" already exists");
    }
    if (SqlType.findByName(name.name()).isPresent()) {
      throw SqlException.createUnsupported("an enum with the name of a built-in type");
    }
  }

  void addLabel(AddEnumLabel add) {
    EnumDefinition definition = editor.getNames().getEnum(add.typeName());
    if (definition.toEnumType().findLabelIndex(add.label()) >= 0) {
      editor.failUnless(
          add.isIfNotExists(),
          SqlState.DUPLICATE_OBJECT,
          "enum label \"" + add.label() + "\" already exists");
      return;
    }
    List<Label> labels = new ArrayList<>(definition.labels());
    int index =
        add.neighbor() == null
            ? labels.size()
            : getLabelIndex(definition, add.neighbor()) + (add.isBefore() ? 0 : 1);
    labels.add(index, new Label(add.label(), chooseRank(labels, index)));
    putEnum(
        new EnumDefinition(definition.fullName(), definition.id(), labels, definition.comments()));
  }

  private static long chooseRank(List<Label> labels, int index) {
    if (index == labels.size()) {
      return labels.isEmpty() ? 0 : labels.getLast().rank() + RANK_STEP;
    } else if (index == 0) {
      return labels.getFirst().rank() - RANK_STEP;
    }
    long distance = labels.get(index).rank() - labels.get(index - 1).rank();
    if (distance < 2) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "no more labels fit before enum label \"" + labels.get(index).name() + "\"");
    }
    // Labels are often added next to one that was created with the type. Most of the gap stays
    // there,
    // and the steps shrink so that it lasts for MAX_LABEL_COUNT labels.
    long previousRank = labels.get(index - 1).rank();
    long nextRank = labels.get(index).rank();
    long smallStep = Math.max(1, distance / Math.max(GAP_DIVISOR, labels.size()));
    if ((previousRank % RANK_STEP == 0) == (nextRank % RANK_STEP == 0)) {
      return previousRank + distance / 2;
    }
    return nextRank % RANK_STEP == 0 ? previousRank + smallStep : nextRank - smallStep;
  }

  void renameLabel(RenameEnumLabel rename) {
    EnumDefinition definition = editor.getNames().getEnum(rename.typeName());
    int index = getLabelIndex(definition, rename.label());
    if (definition.toEnumType().findLabelIndex(rename.newLabel()) >= 0) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT, "enum label \"" + rename.newLabel() + "\" already exists");
    }
    List<Label> labels = new ArrayList<>(definition.labels());
    labels.set(index, new Label(rename.newLabel(), labels.get(index).rank()));
    var renamed =
        new EnumDefinition(definition.fullName(), definition.id(), labels, definition.comments());
    var resolver =
        new ExpressionResolver(catalog, LiteralContext.ofRelabeledEnum(renamed.toEnumType()));
    List<CatalogEntry> changedEntries = new ArrayList<>();
    // A view can use a label without naming its type.
    for (CatalogEntry entry : catalog.listTransitiveReferrers(definition.fullName())) {
      CatalogEntry resolved =
          switch (entry) {
            case TableDefinition table -> {
              requireNoLabelsInIndexes(table, definition.toEnumType());
              TableDefinition resolvedTable = resolver.resolveTable(table);
              yield resolvedTable.equals(table.withPendingIndexes(List.of()))
                  ? table
                  : resolvedTable;
            }
            case ViewDefinition view -> resolver.resolveView(view);
            default -> entry;
          };
      if (!resolved.equals(entry)) {
        changedEntries.add(resolved);
      }
    }
    changedEntries.forEach(catalog::putEntry);
    putEnum(renamed);
  }

  /**
   * Releases before 0.3.0 accepted an index on {@code text || enum}, whose entries contain labels.
   */
  private void requireNoLabelsInIndexes(TableDefinition table, EnumType type) {
    if (table.columns().stream().anyMatch(column -> column.type().usesEnum(type))) {
      try {
        new IndexChanges(editor).redefineExpressions(table);
      } catch (SqlException e) {
        e.rethrowIfTransient();
        throw e.withHint(
            "Drop the index of table \"" + table.name() + "\" that converts an enum to text.");
      }
    }
  }

  private static int getLabelIndex(EnumDefinition definition, String label) {
    int index = definition.toEnumType().findLabelIndex(label);
    if (index < 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "\"" + label + "\" is not an existing enum label");
    }
    return index;
  }

  private void putEnum(EnumDefinition definition) {
    replaceEnum(definition.fullName(), definition);
  }

  /** Stores {@code definition}, and copies it to the columns that use it as {@code oldName}. */
  void replaceEnum(ObjectName oldName, EnumDefinition definition) {
    validateLabels(definition.labels());
    catalog.putEntry(definition);
    EnumType type = definition.toEnumType();
    for (TableDefinition table : catalog.listReferrers(oldName, TableDefinition.class)) {
      if (table.columns().stream().anyMatch(column -> column.type().usesEnum(type))) {
        editor.modifyTable(
            table.fullName(),
            builder ->
                builder
                    .columns()
                    .replaceAll(column -> column.withType(column.type().updateEnum(type))));
      }
    }
  }

  private static void validateLabels(List<Label> labels) {
    if (labels.size() > MAX_LABEL_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "an enum can have at most " + MAX_LABEL_COUNT + " labels");
    }
    Set<String> names = new HashSet<>();
    for (Label label : labels) {
      if (!Identifiers.isWithinLimit(label.name())) {
        throw new SqlException(
            SqlState.INVALID_NAME, "enum label \"" + label.name() + "\" is longer than 63 bytes");
      }
      if (!names.add(label.name())) {
        throw new SqlException(
            SqlState.UNIQUE_VIOLATION,
            "enum label \"" + label.name() + "\" is used more than once");
      }
    }
  }

  void dropEnum(EnumDefinition definition, boolean isCascade) {
    ObjectName name = definition.fullName();
    EnumType type = definition.toEnumType();
    new Dependents(editor).dropDependents(name, "type " + name, isCascade);
    for (TableDefinition table : catalog.listReferrers(name, TableDefinition.class)) {
      for (ColumnDefinition column : table.columns()) {
        if (column.isVisible() && column.type().usesEnum(type)) {
          editor.requireCascade(
              isCascade, "type " + name, "column " + column.name() + " of table " + table.name());
          new ColumnChanges(editor)
              .dropColumn(
                  catalog.getTable(table.fullName()), new DropColumn(column.name(), false, true));
        }
      }
    }
    editor.deleteObject(name);
  }
}
