package io.turnstile.sql.catalog;

import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The OIDs of an entry. A constraint, a default or a row type has no ID, so its OID is derived: a
 * hash of its <em>part key</em>, which {@link CatalogIndex} makes unique.
 */
public final class ObjectIds {
  private static final long FIRST_DERIVED_OID = 1L << 30;

  private ObjectIds() {}

  public static String getConstraintKey(SchemaObject table, String constraintName) {
    return getPartKey(table, "constraint", constraintName);
  }

  public static String getDefaultKey(SchemaObject table, int columnIndex) {
    return getPartKey(table, "default", Integer.toString(columnIndex));
  }

  public static String getRowTypeKey(SchemaObject relation) {
    return getPartKey(relation, "type", "");
  }

  public static String getPartKey(SchemaObject owner, String partKind, String partName) {
    return partKind + " " + owner.id() + " " + partName;
  }

  public static long hashPartKey(String partKey) {
    return FIRST_DERIVED_OID
        + Math.floorMod(partKey.hashCode() * 0x9E3779B9L, FIRST_DERIVED_OID - 1);
  }

  /** An index, an array type and a view's rule are found under the even OID before theirs. */
  public static long getIndexedOid(long oid) {
    return oid < FIRST_DERIVED_OID ? oid & ~1L : oid;
  }

  /** Returns the even OIDs of {@code entry} and of its indexes. */
  public static Set<Long> listOids(@Nullable CatalogEntry entry) {
    Set<Long> oids = new TreeSet<>();
    if (entry instanceof SchemaObject object) {
      oids.add(object.getOid());
    }
    if (entry instanceof TableDefinition table) {
      listIndexes(table).forEach(index -> oids.add(SchemaObject.toOid(index.relationId())));
    }
    return oids;
  }

  public static Set<String> listPartKeys(@Nullable CatalogEntry entry) {
    Set<String> keys = new TreeSet<>();
    if (entry instanceof ViewDefinition view) {
      keys.add(getRowTypeKey(view));
    } else if (entry instanceof TableDefinition table) {
      keys.add(getRowTypeKey(table));
      listIndexes(table)
          .filter(IndexDefinition::isConstraint)
          .forEach(index -> keys.add(getConstraintKey(table, index.name())));
      table.checks().forEach(check -> keys.add(getConstraintKey(table, check.name())));
      table.foreignKeys().forEach(key -> keys.add(getConstraintKey(table, key.name())));
      for (int i = 0; i < table.columns().size(); i++) {
        if (table.columns().get(i).getDefaultExpression().isPresent()) {
          keys.add(getDefaultKey(table, i));
        }
      }
    }
    return keys;
  }

  private static Stream<IndexDefinition> listIndexes(TableDefinition table) {
    return Stream.concat(table.indexes().stream(), table.findPendingPrimaryKey().stream());
  }
}
