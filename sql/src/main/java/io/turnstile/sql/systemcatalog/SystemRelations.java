package io.turnstile.sql.systemcatalog;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.type.SqlType;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The definitions of the system tables and views, which are resources beside this class. */
public final class SystemRelations {
  private static final long FIRST_VIEW_OID = 13_000;
  private static final Pattern TABLE =
      Pattern.compile("^(\\w+) ([0-9]+)\\n((?: .*\\n)+)", Pattern.MULTILINE);
  private static final Pattern COLUMN = Pattern.compile("(\\w+):(\\w+)(\\??)");
  private static final Pattern VIEW =
      Pattern.compile("^(\\w+)\\.(\\w+)\\n([^;]+);", Pattern.MULTILINE);

  /** Loads the resources when a statement first names a system relation. */
  private static final class Definitions {
    static final Map<QualifiedName, SystemRelation> BY_NAME = loadDefinitions();
  }

  private SystemRelations() {}

  /** Returns null if {@code name} can only be a user's, and fails for an absent system relation. */
  public static @Nullable SystemRelation resolveRelation(QualifiedName name) {
    SystemRelation relation = findRelation(name);
    if (relation == null
        && name.schemaName() != null
        && QualifiedName.isSystemSchema(name.schemaName())) {
      throw createUnsupported(name);
    }
    return relation;
  }

  public static SqlException createUnsupported(QualifiedName name) {
    return SqlException.createUnsupported("relation \"" + name + "\"");
  }

  static @Nullable SystemRelation findRelation(QualifiedName name) {
    if (name.schemaName() != null) {
      return QualifiedName.isSystemSchema(name.schemaName()) ? Definitions.BY_NAME.get(name) : null;
    }
    return name.name().startsWith("pg_")
        ? findRelation(new QualifiedName(QualifiedName.CATALOG_SCHEMA, name.name()))
        : null;
  }

  static long getOid(String tableName) {
    return Objects.requireNonNull(findRelation(new QualifiedName(null, tableName)), tableName)
        .oid();
  }

  static Collection<SystemRelation> getAll() {
    return Definitions.BY_NAME.values();
  }

  private static Map<QualifiedName, SystemRelation> loadDefinitions() {
    Map<QualifiedName, SystemRelation> relations = new LinkedHashMap<>();
    for (Matcher table = TABLE.matcher(readResource("tables.txt")); table.find(); ) {
      var name = new QualifiedName(QualifiedName.CATALOG_SCHEMA, table.group(1));
      relations.put(
          name,
          new SystemRelation.Table(
              name,
              Long.parseLong(table.group(2)),
              COLUMN.matcher(table.group(3)).results().map(SystemRelations::parseColumn).toList()));
    }
    for (Matcher view = VIEW.matcher(readResource("views.sql")); view.find(); ) {
      var name = new QualifiedName(view.group(1), view.group(2));
      relations.put(
          name, new SystemRelation.View(name, FIRST_VIEW_OID + relations.size(), view.group(3)));
    }
    return relations;
  }

  private static SystemRelation.Column parseColumn(MatchResult column) {
    SqlType type =
        column.group(2).equals("char")
            ? SqlType.CHAR_CODE
            : SqlType.findByName(column.group(2)).orElseThrow();
    return new SystemRelation.Column(column.group(1), type, !column.group(3).isEmpty());
  }

  private static String readResource(String name) {
    try (InputStream input =
        Objects.requireNonNull(SystemRelations.class.getResourceAsStream(name), name)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
