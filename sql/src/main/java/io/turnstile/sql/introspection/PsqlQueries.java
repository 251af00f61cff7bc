package io.turnstile.sql.introspection;

import static java.util.Objects.requireNonNull;

import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.function.RegularExpressions;
import io.turnstile.sql.function.SystemFunctions;
import io.turnstile.sql.parser.Identifiers;
import io.turnstile.sql.type.TypeModifiers;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalog queries that psql 15 to 18 sends to a server of version 15. */
final class PsqlQueries {
  private record ForeignKeyRow(
      TableDefinition table, TableDefinition.ForeignKey key, TableDefinition referencedTable) {}

  private static final String OWNER = SystemFunctions.DATABASE_NAME;
  private static final String OID = "<<'(?<oid>[0-9a-f]+)'>>";
  private static final String RELATIONS =
      "pg_catalog.pg_class c LEFT JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace ";

  /**
   * The conditions on name and schema that psql derives from a pattern such as {@code public.t*}.
   */
  private static final String NAME_FILTER =
      "<<(?: (?:WHERE|AND) c.relname OPERATOR\\(pg_catalog.~\\) E?'(?<name>(?:[^']|'')*+)' COLLATE pg_catalog.default)?"
          + "(?: (?:WHERE|AND) n.nspname OPERATOR\\(pg_catalog.~\\) E?'(?<schema>(?:[^']|'')*+)' COLLATE pg_catalog.default)?"
          + "(?: (?:WHERE|AND) pg_catalog.pg_table_is_visible\\(c.oid\\))?>>";

  static final List<QueryTemplate<?>> TEMPLATES =
      Stream.of(
              createListings(),
              createRelationDetails(),
              createConstraintDetails(),
              createAbsentFeatures())
          .flatMap(List::stream)
          .toList();

  private PsqlQueries() {}

  private static List<QueryTemplate<?>> createListings() {
    return List.of(
        new QueryTemplate<Relation>(
                RELATIONS
                    + "<<(?:LEFT JOIN pg_catalog.pg_am am ON am.oid = c.relam )?(?:>>LEFT JOIN pg_catalog.pg_index i ON i.indexrelid = c.oid "
                    + "LEFT JOIN pg_catalog.pg_class c2 ON i.indrelid = c2.oid <<)?>>WHERE c.relkind IN (<<(?<kinds>[a-zA-Z',]+)>>)<<(?:>> "
                    + "AND n.nspname <> 'pg_catalog' AND n.nspname !~ '^pg_toast' AND n.nspname <> 'information_schema'<<)?>>"
                    + NAME_FILTER
                    + " ORDER BY 1,2",
                (relations, match, _) ->
                    filterByName(relations, match)
                        .filter(relation -> match.group("kinds").contains(relation.kind())))
            .addConstants(SystemFunctions.SCHEMA_NAME, "Schema")
            .addConstants(OWNER, "Owner")
            .addColumn("Name", Relation::name)
            .addConstants("permanent", "Persistence")
            .addConstants(null, "Access method", "Size", "Description")
            .addColumn(
                "Type",
                relation ->
                    Map.of("r", "table", "i", "index", "S", "sequence").get(relation.kind()))
            .addColumn(
                "Table", relation -> relation.index() == null ? null : relation.getTable().name()),
        new QueryTemplate<Relation>(
                RELATIONS.strip() + NAME_FILTER + " ORDER BY 2, 3",
                (relations, match, _) -> filterByName(relations, match))
            .addColumn("c.oid", Relation::getOid)
            .addConstants(SystemFunctions.SCHEMA_NAME, "n.nspname")
            .addColumn("c.relname", Relation::name),
        new QueryTemplate<String>(
                "pg_catalog.pg_database d ORDER BY 1",
                (_, _, _) -> Stream.of(SystemFunctions.DATABASE_NAME))
            .addColumn("Name", name -> name)
            .addConstants(OWNER, "Owner")
            .addConstants("UTF8", "Encoding")
            .addConstants("C", "Collate", "Ctype")
            .addConstants("libc", "Locale Provider")
            .addConstants(null, "ICU Locale", "Locale", "ICU Rules", "Access privileges"),
        new QueryTemplate<String>(
                "pg_catalog.pg_namespace n WHERE n.nspname !~ '^pg_' AND n.nspname <> 'information_schema' ORDER BY 1",
                (_, _, _) -> Stream.of(SystemFunctions.SCHEMA_NAME))
            .addColumn("Name", name -> name)
            .addConstants(OWNER, "Owner"));
  }

  private static List<QueryTemplate<?>> createRelationDetails() {
    return List.of(
        new QueryTemplate<Relation>(
                "pg_catalog.pg_class c LEFT JOIN pg_catalog.pg_class tc ON (c.reltoastrelid = tc.oid) "
                    + "LEFT JOIN pg_catalog.pg_am am ON (c.relam = am.oid) WHERE c.oid = "
                    + OID,
                (relations, match, _) -> filterByOid(relations, match, "riS"))
            .addColumn(
                "c.relchecks",
                relation -> relation.kind().equals("r") ? relation.getTable().checks().size() : 0)
            .addColumn("c.relkind", Relation::kind)
            // psql asks for indexes and foreign keys only if these two are true.
            .addColumn("c.relhasindex", relation -> relation.kind().equals("r"))
            .addColumn("c.relhastriggers", relation -> relation.kind().equals("r"))
            .addConstants(
                false,
                "c.relhasrules",
                "c.relrowsecurity",
                "c.relforcerowsecurity",
                "relhasoids",
                "c.relispartition")
            .addConstants(
                "", "''", "pg_catalog.array_to_string(c.reloptions", "CASE WHEN c.reloftype = 0")
            .addConstants(0, "c.reltablespace")
            .addConstants("p", "c.relpersistence")
            .addConstants("d", "c.relreplident")
            .addConstants(null, "am.amname"),
        new QueryTemplate<ColumnDefinition>(
                "pg_catalog.pg_attribute a WHERE a.attrelid = "
                    + OID
                    + " AND a.attnum > 0 AND NOT a.attisdropped ORDER BY a.attnum",
                (relations, match, _) ->
                    filterByOid(relations, match, "ri").flatMap(PsqlQueries::listColumns))
            .addColumn("a.attname", ColumnDefinition::name)
            .addColumn("indexdef", column -> Identifiers.quoteIfNeeded(column.name()))
            .addColumn(
                "pg_catalog.format_type(",
                column -> TypeModifiers.formatType(column.getType(), column.typeModifier()))
            .addColumn(
                "(SELECT pg_catalog.pg_get_expr(d.adbin",
                column -> column.isIdentity() ? null : column.defaultExpression().orElse(null))
            .addColumn("a.attnotnull", ColumnDefinition::isNotNull)
            .addColumn(
                "a.attidentity",
                column ->
                    !column.isIdentity()
                        ? ""
                        : column.kind() == ColumnDefinition.Kind.IDENTITY_ALWAYS ? "a" : "d")
            .addConstants(null, "attcollation", "attstattarget", "pg_catalog.col_description(")
            .addConstants("p", "a.attstorage")
            .addConstants("", "a.attgenerated", "attcompression")
            .addConstants("yes", "is_key"),
        createIndexTemplate(
            "pg_catalog.pg_class c, pg_catalog.pg_class c2, pg_catalog.pg_index i LEFT JOIN pg_catalog.pg_constraint con ON "
                + "(conrelid = i.indrelid AND conindid = i.indexrelid AND contype IN ('p','u','x')) WHERE c.oid = "
                + OID
                + " AND c.oid = i.indrelid AND i.indexrelid = c2.oid ORDER BY i.indisprimary DESC, c2.relname",
            (relations, match, _) ->
                filterByOid(relations, match, "r")
                    .flatMap(table -> listIndexes(relations, table.name())),
            Relation::name),
        createIndexTemplate(
            "pg_catalog.pg_index i, pg_catalog.pg_class c, pg_catalog.pg_class c2, pg_catalog.pg_am a "
                + "WHERE i.indexrelid = c.oid AND c.oid = "
                + OID
                + " AND c.relam = a.oid AND i.indrelid = c2.oid",
            (relations, match, _) -> filterByOid(relations, match, "i"),
            relation -> relation.getTable().name()));
  }

  private static QueryTemplate<Relation> createIndexTemplate(
      String fromClause,
      QueryTemplate.RowSource<Relation> source,
      QueryTemplate.Column<Relation> joinedName) {
    return new QueryTemplate<>(fromClause, source)
        .addColumn("c2.relname", joinedName)
        .addColumn("i.indisprimary", row -> row.getIndex().isPrimary())
        .addColumn("i.indisunique", row -> row.getIndex().isUnique())
        .addColumn("i.indisvalid", row -> row.getIndex().isPublished())
        .addColumn(
            "pg_catalog.pg_get_indexdef(",
            row -> Definitions.formatIndex(row.getTable(), row.getIndex()))
        .addColumn(
            "pg_catalog.pg_get_expr(i.indpred", row -> row.getIndex().predicate().orElse(null))
        .addColumn(
            "pg_catalog.pg_get_constraintdef(",
            row ->
                row.getIndex().isConstraint()
                    ? Definitions.formatIndexConstraint(row.getTable(), row.getIndex())
                    : null)
        .addColumn(
            "contype",
            row -> !row.getIndex().isConstraint() ? null : row.getIndex().isPrimary() ? "p" : "u")
        .addConstants(
            false,
            "i.indisclustered",
            "condeferrable",
            "condeferred",
            "i.indisreplident",
            "i.indnullsnotdistinct",
            "conperiod")
        .addConstants(0, "c2.reltablespace")
        .addConstants("btree", "a.amname");
  }

  private static List<QueryTemplate<?>> createConstraintDetails() {
    return List.of(
        new QueryTemplate<TableDefinition.Check>(
                "pg_catalog.pg_constraint r WHERE r.conrelid = "
                    + OID
                    + " AND r.contype = 'c' ORDER BY 1",
                (relations, match, _) ->
                    filterByOid(relations, match, "r")
                        .flatMap(relation -> relation.getTable().checks().stream())
                        .sorted(Comparator.comparing(TableDefinition.Check::name)))
            .addColumn("r.conname", TableDefinition.Check::name)
            .addColumn(
                "pg_catalog.pg_get_constraintdef(", check -> "CHECK (" + check.expression() + ")"),
        createForeignKeyTemplate(
            "pg_catalog.pg_constraint r WHERE r.conrelid = "
                + OID
                + " AND r.contype = 'f' AND conparentid = 0 ORDER BY conname",
            ForeignKeyRow::table),
        createForeignKeyTemplate(
            "pg_catalog.pg_constraint c WHERE confrelid IN (SELECT pg_catalog.pg_partition_ancestors("
                + OID
                + ") UNION ALL VALUES ('<<\\k<oid>(?:)>>'::pg_catalog.regclass)) AND contype = 'f' AND conparentid = 0 ORDER BY conname",
            ForeignKeyRow::referencedTable));
  }

  private static QueryTemplate<ForeignKeyRow> createForeignKeyTemplate(
      String fromClause, Function<ForeignKeyRow, TableDefinition> getFilteredTable) {
    return new QueryTemplate<ForeignKeyRow>(
            fromClause,
            (relations, match, _) ->
                filterByOid(relations, match, "r")
                    .flatMap(
                        relation ->
                            listForeignKeys(relations)
                                .filter(
                                    row ->
                                        getFilteredTable
                                            .apply(row)
                                            .name()
                                            .equals(relation.name()))))
        .addConstants(true, "sametable")
        .addColumn("conname", row -> row.key.name())
        .addColumn("ontable", row -> Identifiers.quoteIfNeeded(row.table.name()))
        .addColumn(
            "condef", row -> Definitions.formatForeignKey(row.table, row.key, row.referencedTable));
  }

  /** Policies, extended statistics, publications, triggers and inheritance cannot exist. */
  private static List<QueryTemplate<?>> createAbsentFeatures() {
    return Stream.of(
            "pg_catalog.pg_policy pol WHERE pol.polrelid = " + OID + " ORDER BY 1",
            "pg_catalog.pg_statistic_ext WHERE stxrelid = " + OID + " ORDER BY nsp, stxname",
            "pg_catalog.pg_publication p JOIN pg_catalog.pg_publication_namespace pn <<.*>> WHERE p.puballtables AND "
                + "pg_catalog.pg_relation_is_publishable("
                + OID
                + ") ORDER BY 1",
            "pg_catalog.pg_trigger t WHERE t.tgrelid = "
                + OID
                + " AND (NOT t.tgisinternal <<.*>> ORDER BY 1",
            "pg_catalog.pg_class c, pg_catalog.pg_inherits i WHERE c.oid = i.inh<<\\w+ AND i.inh\\w+>> = "
                + OID
                + " <<.*ORDER BY .*>>")
        .<QueryTemplate<?>>map(
            fromClause ->
                new QueryTemplate<String>(fromClause, (_, _, _) -> Stream.empty())
                    .addConstants(null, ""))
        .toList();
  }

  private static Stream<Relation> filterByOid(
      List<Relation> relations, Matcher match, String kinds) {
    return relations.stream()
        .filter(
            relation ->
                kinds.contains(relation.kind()) && relation.getOid().equals(match.group("oid")));
  }

  private static Stream<Relation> filterByName(List<Relation> relations, Matcher match) {
    return relations.stream()
        .filter(
            relation ->
                matchesPattern(relation.name(), match.group("name"))
                    && matchesPattern(SystemFunctions.SCHEMA_NAME, match.group("schema")));
  }

  private static boolean matchesPattern(String name, @Nullable String literalBody) {
    return literalBody == null
        || RegularExpressions.hasMatch(
            name, literalBody.replace("''", "'").replace("\\\\", "\\"), false);
  }

  private static Stream<ColumnDefinition> listColumns(Relation relation) {
    TableDefinition table = relation.getTable();
    List<Integer> columnIndexes =
        relation.index() == null
            ? table.getVisibleColumnIndexes()
            : relation.getIndex().columnIndexes();
    return columnIndexes.stream().map(table.columns()::get);
  }

  private static Stream<Relation> listIndexes(List<Relation> relations, String tableName) {
    return relations.stream()
        .filter(
            relation -> relation.index() != null && relation.getTable().name().equals(tableName))
        .sorted(Comparator.comparing(relation -> !relation.getIndex().isPrimary()));
  }

  private static Stream<ForeignKeyRow> listForeignKeys(List<Relation> relations) {
    Map<String, TableDefinition> tables =
        relations.stream()
            .filter(relation -> relation.kind().equals("r"))
            .collect(Collectors.toMap(Relation::name, Relation::getTable));
    return tables.values().stream()
        .flatMap(
            table ->
                table.foreignKeys().stream()
                    .map(
                        key ->
                            new ForeignKeyRow(
                                table, key, requireNonNull(tables.get(key.referencedTableName())))))
        .sorted(Comparator.comparing(row -> row.key.name()));
  }
}
