package io.turnstile.sql.function;

import static io.turnstile.sql.function.Volatility.IMMUTABLE;
import static io.turnstile.sql.type.SqlType.TEXT;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.parser.Identifiers;
import io.turnstile.sql.type.Limits;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** {@code format} and the functions that quote text for use in SQL. */
final class QuotingFunctions {
  private static final Pattern SPECIFIER =
      Pattern.compile("%(?:%|(?:([0-9]{1,9})\\$)?(-?[0-9*$]*)(?:([sIL])|.?))", Pattern.DOTALL);

  private QuotingFunctions() {}

  static void register(FunctionRegistry registry) {
    registry.add("quote_ident", TEXT, TEXT, Identifiers::quoteIfNeeded);
    registry.add("quote_literal", TEXT, TEXT, QuotingFunctions::quoteLiteral);
    registry.addNonStrict(
        "quote_nullable",
        List.of(TEXT),
        TEXT,
        IMMUTABLE,
        (_, arguments) -> quoteLiteral((String) arguments[0]));
  }

  static String quoteLiteral(@Nullable String text) {
    return text == null
        ? "NULL"
        : (text.contains("\\") ? "E" : "") + Identifiers.quoteLiteral(text.replace("\\", "\\\\"));
  }

  /** Substitutes {@code values}, which are in their text format, into {@code template}. */
  static String formatTemplate(String template, List<@Nullable String> values) {
    var result = new StringBuilder();
    Matcher match = SPECIFIER.matcher(template);
    int valueIndex = -1;
    while (match.find()) {
      match.appendReplacement(result, "");
      if (match.group().equals("%%")) {
        result.append('%');
        continue;
      }
      if (!match.group(2).isEmpty()) {
        throw SqlException.createUnsupported("a width in format()");
      }
      valueIndex = match.group(1) == null ? valueIndex + 1 : Integer.parseInt(match.group(1)) - 1;
      if (match.group(3) == null || valueIndex < 0 || valueIndex >= values.size()) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "format() has the invalid specifier \""
                + match.group()
                + "\", or too few arguments for it");
      }
      Limits.checkValueLength(
          result.append(formatValue(match.group(3), values.get(valueIndex))).length());
    }
    return match.appendTail(result).toString();
  }

  private static String formatValue(String conversion, @Nullable String value) {
    if (conversion.equals("L")) {
      return quoteLiteral(value);
    }
    if (conversion.equals("s")) {
      return Objects.requireNonNullElse(value, "");
    }
    if (value == null) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "null values cannot be formatted as an SQL identifier");
    }
    return Identifiers.quoteIfNeeded(value);
  }
}
