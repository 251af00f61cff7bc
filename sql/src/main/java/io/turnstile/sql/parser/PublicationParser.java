package io.turnstile.sql.parser;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Publication;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.Strings;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Parses what follows {@code CREATE}, {@code ALTER} or {@code DROP PUBLICATION}. */
final class PublicationParser {
  private static final List<Publication.Operation> ALL_OPERATIONS =
      List.of(Publication.Operation.values());

  private final TokenStream tokens;

  PublicationParser(TokenStream tokens) {
    this.tokens = tokens;
  }

  SchemaStatement parseCreate() {
    String name = tokens.parseIdentifier();
    boolean hasAllTables = tokens.accept("for", "all", "tables");
    List<QualifiedName> tableNames =
        !hasAllTables && tokens.accept("for") ? parseTables() : List.of();
    return new SchemaStatement.CreatePublication(
        name,
        hasAllTables,
        tableNames,
        tokens.accept("with") ? parseOptions().orElse(ALL_OPERATIONS) : ALL_OPERATIONS);
  }

  SchemaStatement parseAlter() {
    String name = tokens.parseIdentifier();
    if (tokens.accept("rename", "to")) {
      return new SchemaStatement.RenamePublication(name, tokens.parseIdentifier());
    }
    if (tokens.accept("owner", "to")) {
      tokens.parseLabel();
      return new SchemaStatement.ChangePublicationOwner(name);
    }
    if (tokens.isAt("set", "(")) {
      tokens.next();
      return new SchemaStatement.AlterPublicationOperations(
          name,
          parseOptions()
              .orElseThrow(
                  () -> SqlException.createUnsupported("ALTER PUBLICATION SET without publish")));
    }
    for (SchemaStatement.TableListChange change : SchemaStatement.TableListChange.values()) {
      if (tokens.accept(Strings.toLowerCase(change.name()))) {
        return new SchemaStatement.AlterPublicationTables(name, change, parseTables());
      }
    }
    throw tokens.createSyntaxError();
  }

  SchemaStatement parseDrop() {
    boolean isIfExists = tokens.accept("if", "exists");
    List<String> names = tokens.parseList(tokens::parseIdentifier);
    tokens.parseCascade();
    return new SchemaStatement.DropPublications(names, isIfExists);
  }

  private List<QualifiedName> parseTables() {
    if (!tokens.isAtAny("table", "tables")) {
      throw tokens.createSyntaxError();
    }
    return tokens.parseList(this::parseTable).stream().distinct().toList();
  }

  private QualifiedName parseTable() {
    tokens.refuse("a publication of", "tables in schema");
    tokens.accept("table");
    QualifiedName name = tokens.parseTableName();
    if (tokens.isAtAny("(", "where")) {
      throw SqlException.createUnsupported(
          tokens.isAt("(") ? "a publication's column list" : "a publication's row filter");
    }
    return name;
  }

  /** Returns the value of {@code publish}. */
  private Optional<List<Publication.Operation>> parseOptions() {
    List<List<Publication.Operation>> values =
        tokens.parseParenthesizedList(this::parseOption).stream()
            .flatMap(Optional::stream)
            .toList();
    if (values.size() > 1) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
    }
    return values.stream().findFirst();
  }

  private Optional<List<Publication.Operation>> parseOption() {
    String name = tokens.parseLabel();
    String value = tokens.accept("=") ? tokens.next().text() : "true";
    return switch (name) {
      case "publish" -> Optional.of(parseOperations(value));
      case "publish_via_partition_root" -> {
        // No table is a partition, so either value has the same effect.
        var _ = SqlType.BOOL.parseText(value, SqlTimeZone.UTC);
        yield Optional.empty();
      }
      default ->
          throw new SqlException(
              SqlState.SYNTAX_ERROR, "unrecognized publication parameter: \"" + name + "\"");
    };
  }

  private static List<Publication.Operation> parseOperations(String list) {
    return list.isBlank()
        ? List.of()
        : Stream.of(list.split(",", -1))
            .map(word -> parseOperation(word.strip()))
            .distinct()
            .sorted()
            .toList();
  }

  private static Publication.Operation parseOperation(String word) {
    return ALL_OPERATIONS.stream()
        .filter(
            operation -> Strings.toLowerCase(operation.name()).equals(Strings.toLowerCase(word)))
        .findAny()
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.SYNTAX_ERROR,
                    "unrecognized value for publication option \"publish\": \"" + word + "\""));
  }
}
