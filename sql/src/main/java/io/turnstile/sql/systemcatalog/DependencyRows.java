package io.turnstile.sql.systemcatalog;

import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.catalog.EnumDefinition;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.ViewDefinition;
import io.turnstile.sql.parser.StoredText;
import java.util.List;
import java.util.Optional;

/**
 * The rows of {@code pg_depend}, by which clients order objects and find the owners of sequences.
 */
final class DependencyRows {
  private static final String NORMAL = "n";
  private static final String AUTOMATIC = "a";
  private static final String INTERNAL = "i";

  private final SystemCatalog catalog;
  private final Rows rows;

  DependencyRows(SystemCatalog catalog, Rows rows) {
    this.catalog = catalog;
    this.rows = rows;
  }

  void addDependencies(ObjectSet objects) {

    for (EnumDefinition definition : objects.getEnums()) {
      addRow(
          ObjectAddress.of("pg_type", definition.getOid() + 1),
          ObjectAddress.of("pg_type", definition.getOid()),
          INTERNAL);
    }
    objects.listUserObjects(TableDefinition.class).forEach(this::addTable);
    objects.listUserObjects(ViewDefinition.class).forEach(this::addView);
    catalog.listConstraints(objects).forEach(this::addConstraint);
  }

  private void addTable(TableDefinition table) {
    for (int columnIndex : table.getVisibleColumnIndexes()) {
      ColumnDefinition column = table.columns().get(columnIndex);
      var address = ObjectAddress.ofColumn(table, columnIndex);
      if (column.type().enumType().isPresent()) {
        addRow(address, ObjectAddress.of("pg_type", column.type().oid()), NORMAL);
      }
      for (ObjectName name : column.ownedSequenceNames()) {
        findAddress(name)
            .ifPresent(
                sequence ->
                    addRow(
                        sequence,
                        address,
                        column.hasIdentitySequence(name) ? INTERNAL : AUTOMATIC));
      }
      if (RelationRows.hasDefault(column)) {
        var defaultAddress =
            ObjectAddress.of("pg_attrdef", catalog.getDefaultOid(table, columnIndex));
        addRow(defaultAddress, address, AUTOMATIC);
        addNamesOf(defaultAddress, column.expression().orElseThrow());
      }
    }
    for (IndexDefinition index : table.indexes()) {
      if (!index.isPrimary() && !index.isConstraint()) {
        addColumns(
            ObjectAddress.ofRelation(index.getOid()),
            table,
            index.listAllColumnIndexes(),
            AUTOMATIC);
      }
    }
  }

  private void addView(ViewDefinition view) {
    var rule = ObjectAddress.of("pg_rewrite", RelationRows.getRuleOid(view));
    addRow(rule, ObjectAddress.ofRelation(view.getOid()), INTERNAL);
    for (ViewDefinition.Dependency dependency : view.dependencies()) {
      if (dependency.columnIndexes().isEmpty()) {
        findAddress(dependency.name()).ifPresent(address -> addRow(rule, address, NORMAL));
      } else {
        addColumns(rule, catalog.getTable(dependency.name()), dependency.columnIndexes(), NORMAL);
      }
    }
  }

  private void addConstraint(ConstraintEntry constraint) {
    var address = ObjectAddress.of("pg_constraint", constraint.oid());
    switch (constraint) {
      case ConstraintEntry.Key key -> {
        addColumns(address, key.table(), key.index().listAllColumnIndexes(), AUTOMATIC);
        addRow(ObjectAddress.ofRelation(key.index().getOid()), address, INTERNAL);
      }
      case ConstraintEntry.Check check -> {
        addRow(address, ObjectAddress.ofRelation(check.table().getOid()), AUTOMATIC);
        addNamesOf(address, check.check().expression());
      }
      case ConstraintEntry.Reference reference -> {
        addColumns(address, reference.table(), reference.key().columnIndexes(), AUTOMATIC);
        addColumns(
            address,
            reference.referencedTable(),
            reference.key().referencedColumnIndexes(),
            NORMAL);
        addRow(address, ObjectAddress.ofRelation(reference.getReferencedIndex().getOid()), NORMAL);
      }
    }
  }

  private void addColumns(
      ObjectAddress dependent, TableDefinition table, List<Integer> columnIndexes, String kind) {
    columnIndexes.forEach(
        columnIndex -> addRow(dependent, ObjectAddress.ofColumn(table, columnIndex), kind));
  }

  private void addNamesOf(ObjectAddress dependent, String expression) {
    StoredText.ofExpression(expression).listObjectNames().stream()
        .flatMap(name -> findAddress(name).stream())
        .forEach(address -> addRow(dependent, address, NORMAL));
  }

  private Optional<ObjectAddress> findAddress(ObjectName name) {
    return catalog
        .findUserRelation(name)
        .map(this::getAddress)
        .or(
            () ->
                catalog
                    .findObjects(name)
                    .flatMap(objects -> objects.getEnums().stream().findAny())
                    .map(definition -> ObjectAddress.of("pg_type", definition.getOid())));
  }

  /** A view that names an index relies on the primary key constraint. */
  private ObjectAddress getAddress(RelationEntry relation) {
    return relation.index() != null && relation.owner() instanceof TableDefinition table
        ? ObjectAddress.of(
            "pg_constraint", catalog.getConstraintOid(table, relation.index().name()))
        : ObjectAddress.ofRelation(relation.oid());
  }

  private void addRow(ObjectAddress dependent, ObjectAddress referenced, String kind) {
    rows.addRow()
        .set("classid", dependent.classOid())
        .set("objid", dependent.oid())
        .set("objsubid", dependent.attributeNumber())
        .set("refclassid", referenced.classOid())
        .set("refobjid", referenced.oid())
        .set("refobjsubid", referenced.attributeNumber())
        .set("deptype", kind);
  }
}
