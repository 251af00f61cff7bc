package io.turnstile.sql.catalog;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.parser.Identifiers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The schemas in which unqualified names are looked up, in order. They need not exist. */
public record SearchPath(List<String> schemaNames) {
  /** The path of the SQL text that the catalog stores. */
  public static final SearchPath STORED = new SearchPath(List.of(ObjectName.PUBLIC_SCHEMA));

  /**
   * The paths under which some names resolve as they did.
   *
   * @param needsPublic whether a name was found in {@code public}, and exists in no other schema
   * @param exactPath null unless a name depends on the order of the schemas
   */
  public record Condition(boolean needsPublic, @Nullable SearchPath exactPath) {
    public boolean acceptsPath(SearchPath path) {
      return exactPath != null ? exactPath.equals(path) : !needsPublic || path.containsPublic();
    }
  }

  /**
   * Parses the value of {@code search_path}, in which {@code $user} stands for {@code userName}.
   */
  public static SearchPath parse(String text, String userName) {
    return new SearchPath(
        Identifiers.parseList(text)
            .orElseThrow(
                () ->
                    new SqlException(
                            SqlState.INVALID_PARAMETER_VALUE,
                            "invalid value for parameter \"search_path\": \"" + text + "\"")
                        .withDetail("List syntax is invalid."))
            .stream()
            .map(name -> name.equals("$user") ? userName : name)
            .distinct()
            .toList());
  }

  boolean containsPublic() {
    return schemaNames.contains(ObjectName.PUBLIC_SCHEMA);
  }
}
