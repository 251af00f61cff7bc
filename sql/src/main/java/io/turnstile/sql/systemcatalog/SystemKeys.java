package io.turnstile.sql.systemcatalog;

import io.turnstile.sql.type.Numbers;
import io.turnstile.sql.type.ObjectReference;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The columns by which a scan of a system table can find the objects that its rows belong to. */
public final class SystemKeys {
  /** How the objects are found. */
  enum Kind {
    /** The value is an OID of the object or of one of its parts. */
    OID,
    NAME,
    /** Like {@link #OID}, or the value is the OID of a sequence that the object owns. */
    DEPENDENT_OID,
    /** Like {@link #OID}, or the object refers to the one with that OID. */
    REFERENCED_OID
  }

  /** A key column. */
  public record Key(String columnName, Kind kind) {
    /** Returns whether one value can select many objects, so that a join should rather hash all. */
    public boolean canSelectManyObjects() {
      return kind == Kind.NAME || kind == Kind.REFERENCED_OID;
    }

    /**
     * Returns at least the objects with a row in which this column is {@code value}; null for all.
     */
    @Nullable List<ObjectSet> findObjects(SystemCatalog catalog, Object value) {
      if (kind == Kind.NAME) {
        return catalog.listObjectsNamed((String) value);
      }
      long oid =
          (value instanceof ObjectReference reference ? reference.oid() : (Long) value)
              & Numbers.MAX_OID;
      if (oid == 0 && kind == Kind.REFERENCED_OID) {
        // The rows that refer to nothing.
        return null;
      }
      return kind == Kind.OID
          ? catalog.findObjects(oid).stream().toList()
          : catalog.listRelatedObjects(oid, kind == Kind.REFERENCED_OID);
    }
  }

  /** The most selective first. */
  private static final Map<String, List<Key>> KEYS_BY_TABLE_NAME =
      Map.ofEntries(
          Map.entry("pg_class", List.of(new Key("oid", Kind.OID), new Key("relname", Kind.NAME))),
          Map.entry("pg_attribute", List.of(new Key("attrelid", Kind.OID))),
          Map.entry("pg_attrdef", List.of(new Key("adrelid", Kind.OID), new Key("oid", Kind.OID))),
          Map.entry(
              "pg_index", List.of(new Key("indexrelid", Kind.OID), new Key("indrelid", Kind.OID))),
          Map.entry("pg_sequence", List.of(new Key("seqrelid", Kind.OID))),
          Map.entry("pg_rewrite", List.of(new Key("ev_class", Kind.OID), new Key("oid", Kind.OID))),
          Map.entry(
              "pg_constraint",
              List.of(
                  new Key("oid", Kind.OID),
                  new Key("conrelid", Kind.OID),
                  new Key("confrelid", Kind.REFERENCED_OID),
                  new Key("conindid", Kind.REFERENCED_OID))),
          Map.entry("pg_type", List.of(new Key("oid", Kind.OID), new Key("typname", Kind.NAME))),
          Map.entry("pg_enum", List.of(new Key("enumtypid", Kind.OID))),
          Map.entry(
              "pg_depend",
              List.of(
                  new Key("objid", Kind.DEPENDENT_OID), new Key("refobjid", Kind.REFERENCED_OID))),
          Map.entry("pg_description", List.of(new Key("objoid", Kind.OID))),
          Map.entry("pg_publication_rel", List.of(new Key("prrelid", Kind.OID))));

  private SystemKeys() {}

  /** Returns nothing if the rows of {@code table} do not belong to relations and types. */
  public static List<Key> listKeys(SystemRelation.Table table) {
    return KEYS_BY_TABLE_NAME.getOrDefault(table.name().name(), List.of());
  }
}
