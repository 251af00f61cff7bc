package io.turnstile.sql.session;

import io.turnstile.sql.SqlEngine;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.SqlStatement;
import io.turnstile.sql.copy.CopyOptions;
import io.turnstile.sql.parser.Identifiers;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.parser.SettingParser;
import io.turnstile.sql.parser.Token;
import io.turnstile.sql.parser.TokenStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Parses {@code COPY}, with parenthesized options or the older keywords. */
final class CopyParser {
  private final SqlEngine engine;
  private final TokenStream stream;
  private final Map<String, List<String>> options = new HashMap<>();

  CopyParser(SqlEngine engine, TokenStream stream) {
    this.engine = engine;
    this.stream = stream;
  }

  /** Parses what follows the keyword {@code COPY}. */
  Command parseCopy() {
    stream.refuse("COPY", "binary");
    if (stream.accept("(")) {
      String query = stream.captureText(this::skipToClosingParenthesis);
      stream.expect(")", "to");
      return createCopyTo(Optional.empty(), List.of(), query);
    }
    QualifiedName tableName = stream.parseQualifiedName();
    List<String> columnNames = stream.parseOptionalNames();
    if (stream.accept("from")) {
      return new Command.CopyFrom(tableName, columnNames, parseOptions(true));
    }
    stream.expect("to");
    return createCopyTo(Optional.of(tableName), columnNames, formatQuery(tableName, columnNames));
  }

  static String formatQuery(QualifiedName tableName, List<String> columnNames) {
    String selectList =
        columnNames.isEmpty()
            ? "*"
            : columnNames.stream().map(Identifiers::quote).collect(Collectors.joining(", "));
    return "SELECT " + selectList + " FROM " + tableName.format();
  }

  private Command createCopyTo(
      Optional<QualifiedName> tableName, List<String> columnNames, String queryText) {
    CopyOptions copyOptions = parseOptions(false);
    SqlStatement query = engine.prepare(queryText, List.of());
    if (!query.returnsRows()) {
      throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "COPY query must return rows");
    }
    if (query.getParameterCount() > 0) {
      throw new SqlException(SqlState.UNDEFINED_PARAMETER, "COPY query must not have parameters");
    }
    return new Command.CopyTo(tableName, columnNames, query, copyOptions);
  }

  private void skipToClosingParenthesis() {
    int depth = 0;
    do {
      if (stream.peek().kind() == Token.Kind.END || (depth == 0 && stream.isAt(")"))) {
        throw stream.createSyntaxError();
      }
      Token token = stream.next();
      depth += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
    } while (depth > 0 || !stream.isAt(")"));
  }

  private CopyOptions parseOptions(boolean isInput) {
    if (stream.peek().kind() == Token.Kind.STRING || stream.isAt("program")) {
      throw SqlException.createUnsupported("COPY with a server-side file or program")
          .withHint("Use STDIN or STDOUT, or psql's \\copy.");
    }
    if (!stream.accept("stdin")) {
      stream.expect("stdout");
    }
    stream.accept("with");
    if (stream.isAt("(")) {
      stream.parseParenthesizedList(this::parseOption);
    }
    while (stream.peek().kind() == Token.Kind.WORD) {
      parseKeywordOption();
    }
    return CopyOptions.create(options, isInput);
  }

  private String parseOption() {
    String name = stream.parseLabel();
    if (stream.isAtAny(",", ")")) {
      addOption(name, List.of("true"));
    } else if (stream.accept("*")) {
      addOption(name, List.of());
    } else {
      addOption(
          name,
          stream.isAt("(")
              ? stream.parseOptionalNames()
              : List.of(SettingParser.parseOptionValue(stream)));
    }
    return name;
  }

  private void parseKeywordOption() {
    stream.refuse("COPY with", "where");
    if (stream.isAtAny("csv", "binary")) {
      addOption("format", List.of(stream.next().text()));
    } else if (stream.isAtAny("header", "freeze")) {
      addOption(stream.next().text(), List.of("true"));
    } else if (stream.isAtAny("delimiter", "null", "quote", "escape", "encoding")) {
      String name = stream.next().text();
      stream.accept("as");
      addOption(name, List.of(SettingParser.parseOptionValue(stream)));
    } else {
      stream.expect("force");
      String name = "force_" + (stream.accept("not") ? "not_" : "") + stream.parseLabel();
      addOption(name, stream.accept("*") ? List.of() : stream.parseList(stream::parseIdentifier));
    }
  }

  private void addOption(String name, List<String> values) {
    if (options.put(name, values) != null) {
      throw stream.createSyntaxError("conflicting or redundant options");
    }
  }
}
