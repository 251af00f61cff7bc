package io.turnstile.sql.systemcatalog;

import io.turnstile.sql.catalog.Extension;
import io.turnstile.sql.parser.Lexer;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.parser.Token;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.Strings;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** The rows of {@code pg_extension}, and the names of the extensions' functions. */
final class ExtensionRows {
  static final String LIST_AVAILABLE = "pg_available_extensions";

  private static final String UUID_FUNCTION = "uuid_generate_v4";

  private ExtensionRows() {}

  static void addFunctions() {
    CatalogFunctions.add(
        LIST_AVAILABLE,
        List.of(),
        SqlType.ofRecord(
            List.of(
                new SqlType.Field("name", SqlType.NAME),
                new SqlType.Field("default_version", SqlType.TEXT),
                new SqlType.Field("comment", SqlType.TEXT))),
        (_, _) ->
            Optional.of(
                Extension.VERSIONS.entrySet().stream()
                    .map(entry -> Arrays.asList(entry.getKey(), entry.getValue(), null))
                    .toList()));
  }

  static List<Extension> listExtensions(SystemCatalog catalog) {
    return catalog.getCachedValue("extensions", () -> Extension.listAll(catalog.getReader()));
  }

  private static String getSchemaName(SystemCatalog catalog, Extension extension) {
    return catalog.getCachedValue(
        "schema of " + extension.name(),
        () -> extension.findSchemaName(catalog.getReader()).orElseThrow());
  }

  static void addExtensions(SystemCatalog catalog, Rows rows) {
    for (Extension extension : listExtensions(catalog)) {
      rows.addRow()
          .set("oid", extension.getOid())
          .set("extname", extension.name())
          .set("extowner", ServerRows.OWNER_OID)
          .set("extnamespace", catalog.getSchemaOid(getSchemaName(catalog, extension)))
          .set("extversion", Extension.VERSIONS.get(extension.name()));
    }
  }

  static void addAvailableExtensions(SystemCatalog catalog, Rows rows) {
    Extension.VERSIONS.forEach(
        (name, version) ->
            rows.addRow()
                .set("name", name)
                .set("default_version", version)
                .set(
                    "installed_version",
                    listExtensions(catalog).stream()
                            .anyMatch(extension -> extension.name().equals(name))
                        ? version
                        : null));
  }

  /**
   * Returns {@code text} with each {@code uuid_generate_v4} named as PostgreSQL finds it under the
   * session's {@code search_path}.
   */
  static String formatFunctionNames(SystemCatalog catalog, String text) {
    if (!Strings.toLowerCase(text).contains(UUID_FUNCTION)) {
      return text;
    }
    String name =
        listExtensions(catalog).stream()
            .filter(extension -> extension.name().equals("uuid-ossp"))
            .findAny()
            .map(extension -> getSchemaName(catalog, extension))
            .map(
                schemaName ->
                    catalog.getContext().getSearchPath().schemaNames().contains(schemaName)
                        ? UUID_FUNCTION
                        : new QualifiedName(schemaName, UUID_FUNCTION).format())
            .orElse("gen_random_uuid");
    var result = new StringBuilder(text);
    List<Token> tokens = Lexer.tokenize(text);
    for (int i = tokens.size() - 2; i >= 0; i--) {
      if (tokens.get(i).matches(UUID_FUNCTION) && tokens.get(i + 1).matches("(")) {
        result.replace(
            tokens.get(i >= 2 && tokens.get(i - 1).matches(".") ? i - 2 : i).start(),
            tokens.get(i).end(),
            name);
      }
    }
    return result.toString();
  }
}
