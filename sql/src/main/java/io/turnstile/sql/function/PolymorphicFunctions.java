package io.turnstile.sql.function;

import static io.turnstile.sql.function.Volatility.IMMUTABLE;
import static io.turnstile.sql.function.Volatility.STABLE;
import static io.turnstile.sql.type.SqlType.CHAR;
import static io.turnstile.sql.type.SqlType.INT4;
import static io.turnstile.sql.type.SqlType.JSON;
import static io.turnstile.sql.type.SqlType.JSONB;
import static io.turnstile.sql.type.SqlType.REGTYPE;
import static io.turnstile.sql.type.SqlType.TEXT;
import static io.turnstile.sql.type.SqlType.TEXT_ARRAY;
import static io.turnstile.sql.type.SqlType.TIMESTAMPTZ;
import static io.turnstile.sql.type.SqlType.UNKNOWN;

import io.turnstile.sql.type.Cast;
import io.turnstile.sql.type.CastContext;
import io.turnstile.sql.type.Casts;
import io.turnstile.sql.type.Limits;
import io.turnstile.sql.type.ObjectReference;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.Strings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Functions that accept arguments of any type, instantiated for each call. */
final class PolymorphicFunctions {
  private static final Pattern PATH_EXTRACTION = Pattern.compile("(jsonb?)_extract_path(_text)?");

  private PolymorphicFunctions() {}

  /** Finds {@code ||} between a string and a value that is cast to text. */
  static Optional<ScalarFunction> findConcatenation(SqlType left, SqlType right) {
    boolean isLeftText = Casts.isImplicit(left, TEXT);
    if (isLeftText == Casts.isImplicit(right, TEXT) || left.isArray() || right.isArray()) {
      return Optional.empty();
    }
    SqlType otherType = isLeftText ? right : left;
    Cast cast = Casts.find(otherType, TEXT, CastContext.EXPLICIT).orElseThrow();
    return Optional.of(
        new ScalarFunction(
            "||",
            isLeftText ? List.of(TEXT, right) : List.of(left, TEXT),
            TEXT,
            otherType == TIMESTAMPTZ ? STABLE : IMMUTABLE,
            true,
            (context, arguments) -> {
              String text = FunctionRegistry.getArgument(arguments, isLeftText ? 0 : 1);
              Object other = FunctionRegistry.getArgument(arguments, isLeftText ? 1 : 0);
              String otherText = (String) cast.apply(other, context.getOutputStyle());
              return isLeftText
                  ? StringFunctions.concatenate(text, otherText)
                  : StringFunctions.concatenate(otherText, text);
            }));
  }

  static Optional<ScalarFunction> find(String name, List<SqlType> argumentTypes) {
    List<SqlType> types =
        argumentTypes.stream().map(type -> type == UNKNOWN ? TEXT : type).toList();
    if (JsonConversions.acceptsRecords(name)) {
      return JsonConversions.findFunction(name, types);
    }
    if ((name.equals("quote_literal") || name.equals("quote_nullable"))
        && types.size() == 1
        && !Casts.isImplicit(types.getFirst(), TEXT)) {
      return Casts.find(types.getFirst(), TEXT, CastContext.EXPLICIT)
          .map(
              cast ->
                  new ScalarFunction(
                      name,
                      types,
                      TEXT,
                      STABLE,
                      name.equals("quote_literal"),
                      (context, arguments) ->
                          QuotingFunctions.quoteLiteral(
                              arguments[0] != null
                                  ? (String)
                                      cast.apply(
                                          FunctionRegistry.getArgument(arguments, 0),
                                          context.getOutputStyle())
                                  : null)));
    }
    Matcher extraction = PATH_EXTRACTION.matcher(name);
    if (extraction.matches()) {
      SqlType documentType = extraction.group(1).equals("json") ? JSON : JSONB;
      return findPathExtraction(name, documentType, extraction.group(2) != null, argumentTypes);
    }
    if ((name.equals("num_nulls") || name.equals("num_nonnulls")) && !types.isEmpty()) {
      boolean isNullCounted = name.equals("num_nulls");
      return Optional.of(
          new ScalarFunction(
              name,
              types,
              INT4,
              IMMUTABLE,
              false,
              (_, arguments) ->
                  Arrays.stream(arguments)
                      .filter(value -> (value == null) == isNullCounted)
                      .count()));
    }
    int count = types.size();
    ScalarFunction.Body body =
        switch (name) {
          case "concat" ->
              count < 1
                  ? null
                  : (context, arguments) -> joinValues(types, arguments, 0, "", context);
          case "concat_ws" ->
              count < 2 || !Casts.isImplicit(types.getFirst(), TEXT)
                  ? null
                  : (context, arguments) ->
                      arguments[0] instanceof String separator
                          ? joinValues(
                              types,
                              arguments,
                              1,
                              types.getFirst() == CHAR
                                  ? Strings.stripPadding(separator)
                                  : separator,
                              context)
                          : null;
          case "format" ->
              count < 1 || !Casts.isImplicit(types.getFirst(), TEXT)
                  ? null
                  : (context, arguments) ->
                      arguments[0] instanceof String template
                          ? QuotingFunctions.formatTemplate(
                              template, formatValues(types, arguments, context))
                          : null;
          case "pg_typeof" ->
              count != 1
                  ? null
                  : (_, _) ->
                      new ObjectReference(
                          argumentTypes.getFirst().getOid(),
                          argumentTypes.getFirst().getDisplayName());
          default -> null;
        };
    return body == null
        ? Optional.empty()
        : Optional.of(
            new ScalarFunction(
                name, types, name.equals("pg_typeof") ? REGTYPE : TEXT, STABLE, false, body));
  }

  /** Finds a function that is {@code #>} or {@code #>>} with the path as separate arguments. */
  private static Optional<ScalarFunction> findPathExtraction(
      String name, SqlType documentType, boolean isText, List<SqlType> types) {
    if (types.size() < 2
        || !Casts.isImplicit(types.getFirst(), documentType)
        || !types.stream().skip(1).allMatch(type -> Casts.isImplicit(type, TEXT))) {
      return Optional.empty();
    }
    ScalarFunction operator =
        Functions.resolveOperator(isText ? "#>>" : "#>", List.of(documentType, TEXT_ARRAY));
    List<SqlType> parameterTypes = new ArrayList<>(Collections.nCopies(types.size(), TEXT));
    parameterTypes.set(0, documentType);
    return Optional.of(
        new ScalarFunction(
            name,
            parameterTypes,
            operator.resultType(),
            IMMUTABLE,
            true,
            (context, arguments) -> {
              Object path = Arrays.asList(arguments).subList(1, arguments.length);
              return operator.body().apply(context, new @Nullable Object[] {arguments[0], path});
            }));
  }

  private static String joinValues(
      List<SqlType> types,
      @Nullable Object[] arguments,
      int firstIndex,
      String separator,
      FunctionContext context) {
    var result = new java.util.StringJoiner(separator);
    for (int index = firstIndex; index < arguments.length; index++) {
      Object value = arguments[index];
      if (value != null) {
        Limits.checkValueLength(
            result.add(types.get(index).formatText(value, context.getOutputStyle())).length());
      }
    }
    return result.toString();
  }

  /** Returns the text of each argument after the first. */
  private static List<@Nullable String> formatValues(
      List<SqlType> types, @Nullable Object[] arguments, FunctionContext context) {
    List<@Nullable String> texts = new ArrayList<>();
    for (int index = 1; index < arguments.length; index++) {
      Object value = arguments[index];
      texts.add(
          value == null ? null : types.get(index).formatText(value, context.getOutputStyle()));
    }
    return texts;
  }
}
