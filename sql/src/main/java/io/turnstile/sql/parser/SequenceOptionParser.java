package io.turnstile.sql.parser;

import io.turnstile.sql.parser.SchemaStatement.SequenceOption;
import io.turnstile.sql.parser.SchemaStatement.SequenceOptions;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;

/** Parses the options of a sequence or an identity column. */
final class SequenceOptionParser {
  private SequenceOptionParser() {}

  static SequenceOptions parseOptions(TokenStream tokens) {
    ExpressionSyntax.TypeName type = null;
    Map<SequenceOption, OptionalLong> values = new EnumMap<>(SequenceOption.class);
    Boolean isOrdered = null;
    List<SchemaStatement.ColumnName> owner = null;
    QualifiedName name = null;
    while (true) {
      tokens.refuse("the sequence option", "cycle", "unlogged");
      if (tokens.accept("as")) {
        type = TypeNameParser.parseTypeName(tokens);
      } else if (tokens.accept("order")) {
        isOrdered = true;
      } else if (tokens.accept("no", "order")) {
        isOrdered = false;
      } else if (tokens.accept("owned", "by")) {
        owner = tokens.accept("none") ? List.of() : List.of(tokens.parseColumnName());
      } else if (tokens.accept("sequence", "name")) {
        name = tokens.parseQualifiedName();
      } else if (!tokens.accept("no", "cycle") && !parseNumericOption(tokens, values)) {
        return new SequenceOptions(type, values, isOrdered, owner, name);
      }
    }
  }

  /** Returns whether an option followed. */
  private static boolean parseNumericOption(
      TokenStream tokens, Map<SequenceOption, OptionalLong> values) {
    boolean isReset =
        (tokens.isAt("no", "minvalue") || tokens.isAt("no", "maxvalue")) && tokens.accept("no");
    for (SequenceOption option : SequenceOption.values()) {
      if (tokens.accept(option.name().toLowerCase(Locale.ROOT))) {
        boolean hasKeyword = tokens.accept(option == SequenceOption.INCREMENT ? "by" : "with");
        boolean isBare =
            option == SequenceOption.RESTART
                && !hasKeyword
                && tokens.peek().literalIndex() < 0
                && !tokens.isAtAny("-", "+");
        if (values.put(
                option,
                isReset || isBare
                    ? OptionalLong.empty()
                    : OptionalLong.of(tokens.parseSignedInteger()))
            != null) {
          throw tokens.createSyntaxError("conflicting or redundant options");
        }
        return true;
      }
    }
    return false;
  }
}
