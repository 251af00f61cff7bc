package io.turnstile.sql.parser;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.parser.ExpressionSyntax.TypeName;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses type names. */
public final class TypeNameParser {
  private static final int MAX_FLOAT4_PRECISION = 24;
  private static final int MAX_FLOAT8_PRECISION = 53;

  private static final Map<String, SqlType> SERIAL_TYPES =
      Map.of(
          "smallserial", SqlType.INT2,
          "serial2", SqlType.INT2,
          "serial", SqlType.INT4,
          "serial4", SqlType.INT4,
          "bigserial", SqlType.INT8,
          "serial8", SqlType.INT8);

  private static final Set<String> UNSUPPORTED_TYPES =
      Set.of(
          """
          timetz jsonpath xml money macaddr macaddr8 bit varbit point line lseg box path
          polygon circle tsvector tsquery record int4range int8range numrange tsrange tstzrange
          daterange xid cid tid aclitem refcursor regoper regoperator regconfig
          regdictionary regcollation national nchar
          """
              .split("\\s+"));

  private TypeNameParser() {}

  /** Returns whether a constant of the form {@code type 'text'} follows. */
  static boolean isAtTypedLiteral(TokenStream tokens) {
    int distance = 1;
    if (tokens.isAt("double", "precision") || tokens.isAt("character", "varying")) {
      distance++;
    }
    if (tokens.isAtAny(
            "time",
            "timestamp",
            "timestamptz",
            "numeric",
            "decimal",
            "varchar",
            "char",
            "character")
        && tokens.peek(distance).matches("(")) {
      distance += tokens.peek(distance + 2).matches(",") ? 5 : 3;
    }
    if (tokens.peek(distance + 1).matches("time") && tokens.peek(distance + 2).matches("zone")) {
      distance += tokens.peek(distance).matches("at") ? 0 : 3;
    }
    return tokens.isAtIdentifier() && tokens.peek(distance).kind() == Token.Kind.STRING;
  }

  public static TypeName parseTypeName(TokenStream tokens) {
    return parseTypeName(tokens, false);
  }

  static TypeName parseTypeName(TokenStream tokens, boolean isTypedLiteral) {
    int start = tokens.peek().start();
    boolean isBuiltIn = tokens.acceptQualifier(QualifiedName.CATALOG_SCHEMA);
    String schemaName = !isBuiltIn && tokens.peek(1).matches(".") ? tokens.parseQualifier() : null;
    if (QualifiedName.INFORMATION_SCHEMA.equals(schemaName)) {
      throw SqlException.createUnsupported("a type of schema \"" + schemaName + "\"");
    }
    boolean isUserDefined = schemaName != null;
    boolean isKeyword = !isBuiltIn && tokens.peek().kind() == Token.Kind.WORD;
    String name = isUserDefined ? tokens.parseLabel() : tokens.parseIdentifier();
    SqlType serialType = SERIAL_TYPES.get(name);
    if (serialType != null && !isUserDefined) {
      return new TypeName(serialType.getCatalogName(), serialType, false, TypeModifiers.NONE, true);
    }
    TypeName builtIn =
        isUserDefined ? null : parseBuiltInType(tokens, name, isKeyword, isTypedLiteral);
    if (builtIn != null) {
      return builtIn;
    }
    if (isBuiltIn) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "type \"pg_catalog." + name + "\" does not exist");
    }
    tokens.addNameUse(NameUse.Kind.TYPE, () -> new QualifiedName(schemaName, name), start);
    return new TypeName(
        schemaName == null && tokens.hasStoredText() ? ObjectName.PUBLIC_SCHEMA : schemaName,
        name,
        null,
        parseArrayBounds(tokens),
        TypeModifiers.NONE,
        false,
        null);
  }

  /** Returns null, and reads nothing, if {@code firstWord} does not begin a built-in type. */
  private static @Nullable TypeName parseBuiltInType(
      TokenStream tokens, String firstWord, boolean isKeyword, boolean isTypedLiteral) {
    String name = firstWord;
    boolean isCharacter = isKeyword && (name.equals("char") || name.equals("character"));
    if (name.equals("double") && tokens.accept("precision")) {
      name = "float8";
    } else if (isCharacter && tokens.accept("varying")) {
      name = "varchar";
      isCharacter = false;
    }
    if (UNSUPPORTED_TYPES.contains(name)) {
      throw SqlException.createUnsupported("type " + name);
    }
    SqlType type =
        !isKeyword && name.equals("char")
            ? SqlType.CHAR_CODE
            : SqlType.findByName(name).orElse(null);
    if (type == null || type == SqlType.UNKNOWN) {
      return null;
    }
    List<Integer> arguments =
        tokens.isAt("(")
            ? tokens.parseParenthesizedList(
                () -> Math.clamp(tokens.parseSignedInteger(), Integer.MIN_VALUE, Integer.MAX_VALUE))
            : isCharacter && !isTypedLiteral ? List.of(1) : List.of();
    if (name.equals("float") && arguments.size() == 1) {
      type = chooseFloatType(arguments.getFirst());
      arguments = List.of();
    } else if (name.equals("timestamp") && tokens.accept("with", "time", "zone")) {
      type = SqlType.TIMESTAMPTZ;
    } else if (name.equals("timestamp") || name.equals("time")) {
      tokens.refuse("type time", "with time zone");
      tokens.accept("without", "time", "zone");
    }
    refuseIntervalFields(tokens, type);
    int modifier = TypeModifiers.encode(type, arguments);
    return new TypeName(type.getCatalogName(), type, parseArrayBounds(tokens), modifier, false);
  }

  private static SqlType chooseFloatType(int precisionBits) {
    if (precisionBits < 1 || precisionBits > MAX_FLOAT8_PRECISION) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "precision for type float must be between 1 and 53 bits");
    }
    return precisionBits <= MAX_FLOAT4_PRECISION ? SqlType.FLOAT4 : SqlType.FLOAT8;
  }

  /** Returns whether the type is an array. As in PostgreSQL, the declared sizes have no effect. */
  private static boolean parseArrayBounds(TokenStream tokens) {
    boolean isArray = tokens.accept("array");
    while (tokens.accept("[")) {
      isArray = true;
      if (!tokens.isAt("]")) {
        tokens.parseSignedInteger();
      }
      tokens.expect("]");
    }
    return isArray;
  }

  static void refuseIntervalFields(TokenStream tokens, @Nullable SqlType type) {
    if (type == SqlType.INTERVAL) {
      tokens.refuse("the interval field", "year", "month", "day", "hour", "minute", "second");
    }
  }
}
