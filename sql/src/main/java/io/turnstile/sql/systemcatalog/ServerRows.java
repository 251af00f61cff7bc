package io.turnstile.sql.systemcatalog;

import io.turnstile.sql.access.Acl;
import io.turnstile.sql.access.Roles;
import io.turnstile.sql.access.Securable;
import io.turnstile.sql.function.SystemFunctions;
import io.turnstile.sql.parser.QualifiedName;
import java.util.Map;
import java.util.TreeMap;

/** The rows of the system tables that do not depend on the schema. */
final class ServerRows {
  static final long OWNER_OID = Roles.INITIAL_SUPERUSER_OID;
  static final long CATALOG_SCHEMA_OID = 11;

  static final long HEAP_OID = 2;
  static final long BTREE_OID = 403;
  static final long DEFAULT_COLLATION_OID = 100;
  static final long C_COLLATION_OID = 950;
  static final long UTF8_ENCODING = 6;
  static final long DATABASE_OID = 5;
  static final Map<String, Long> SYSTEM_SCHEMA_OIDS =
      new TreeMap<>(
          Map.of(
              QualifiedName.CATALOG_SCHEMA,
              CATALOG_SCHEMA_OID,
              QualifiedName.INFORMATION_SCHEMA,
              13_000L));

  private static final long TABLESPACE_OID = 1663;

  private ServerRows() {}

  static Map<String, Long> listSchemas(SystemCatalog catalog) {
    return catalog.getCachedValue(
        "schema OIDs",
        () -> {
          Map<String, Long> oids = new TreeMap<>(SYSTEM_SCHEMA_OIDS);
          catalog.listSchemas().forEach(schema -> oids.put(schema.name(), schema.getOid()));
          return oids;
        });
  }

  static void addSchemas(SystemCatalog catalog, Rows rows) {
    listSchemas(catalog)
        .forEach(
            (name, oid) -> {
              Acl acl = catalog.getSchemaAcl(name);
              rows.addRow()
                  .set("oid", oid)
                  .set("nspname", name)
                  .set("nspowner", AccessRows.getRoleOid(catalog, acl.owner()))
                  // pg_dump would print these privileges, because pg_init_privs does not repeat
                  // them.
                  .set(
                      "nspacl",
                      QualifiedName.isSystemSchema(name) ? null : AccessRows.formatAcl(acl));
            });
  }

  static void addDatabase(SystemCatalog catalog, Rows rows) {
    rows.addRow()
        .set("datacl", AccessRows.formatAcl(catalog.getAcl(Securable.DATABASE)))
        .set("oid", DATABASE_OID)
        .set("datname", SystemFunctions.DATABASE_NAME)
        .set("datdba", OWNER_OID)
        .set("encoding", UTF8_ENCODING)
        .set("datlocprovider", "c")
        .set("datallowconn", true)
        .set("datconnlimit", -1)
        .set("dattablespace", TABLESPACE_OID)
        .set("datcollate", "C.UTF-8")
        .set("datctype", "C.UTF-8");
  }

  static void addTablespace(Rows rows) {
    rows.addRow()
        .set("oid", TABLESPACE_OID)
        .set("spcname", "pg_default")
        .set("spcowner", OWNER_OID);
  }

  static void addAccessMethods(Rows rows) {
    rows.addRow().set("oid", HEAP_OID).set("amname", "heap").set("amtype", "t");
    rows.addRow().set("oid", BTREE_OID).set("amname", "btree").set("amtype", "i");
  }

  static void addCollations(Rows rows) {
    new TreeMap<>(Map.of("default", DEFAULT_COLLATION_OID, "C", C_COLLATION_OID))
        .forEach(
            (name, oid) ->
                rows.addRow()
                    .set("oid", oid)
                    .set("collname", name)
                    .set("collnamespace", CATALOG_SCHEMA_OID)
                    .set("collowner", OWNER_OID)
                    .set("collprovider", oid == C_COLLATION_OID ? "c" : "d")
                    .set("collisdeterministic", true)
                    .set("collencoding", -1));
  }

  static void addSettings(SystemCatalog catalog, Rows rows) {
    catalog
        .getContext()
        .listSettings()
        .forEach(
            (name, value) ->
                rows.addRow()
                    .set("name", name)
                    .set("setting", value)
                    .set("pending_restart", false));
  }
}
