package io.turnstile.sql.function;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.type.Collation;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Rewrites one of PostgreSQL's regular expressions for RE2, with explicit ranges for all classes
 * and case variants, which the two define differently. Bounds the size of RE2's program before it
 * is compiled.
 */
final class RegexTranslator {
  private static final int MAX_EXPRESSION_LENGTH = 4096;
  private static final int MAX_INSTRUCTION_COUNT = 20_000;

  /** About 400 classes of the size of {@code \w}. */
  private static final int MAX_RANGE_COUNT = 300_000;

  private static final Map<Character, String> CLASS_NAMES_BY_ESCAPE =
      Map.of('d', "digit", 's', "space", 'w', "word");
  private static final Pattern CLASS_ESCAPE = Pattern.compile("\\\\([dswDSW])");
  private static final Pattern NAMED_CLASS = Pattern.compile("\\[:([^:]*):]");
  private static final Pattern REPETITION = Pattern.compile("\\{(?:[0-9]+,)?([0-9]{1,9}),?}");
  private static final Pattern LEADING_ZEROS = Pattern.compile("(?<![0-9])0+(?=[0-9])");
  private static final Pattern RANGE_HYPHEN = Pattern.compile("-(?=[^]])");

  private final String expression;
  private final Collation collation;
  private final boolean isCaseInsensitive;
  private final Matcher token;
  private final StringBuilder output = new StringBuilder();
  private int index;
  private int rangeCount;

  RegexTranslator(String expression, Collation collation, boolean isCaseInsensitive) {
    requireBelowLimit(expression.length(), MAX_EXPRESSION_LENGTH);
    this.expression = expression;
    this.collation = collation;
    this.isCaseInsensitive = isCaseInsensitive;
    token = REPETITION.matcher(expression);
  }

  static SqlException createSyntaxError(String description) {
    return new SqlException(
        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + description);
  }

  String translateExpression() {
    Deque<Long> groupStarts = new ArrayDeque<>();
    long instructionCount = 0;
    long atomStart = 0;
    while (index < expression.length()) {
      if (acceptToken(REPETITION)) {
        // RE2 copies the atom for each repetition.
        instructionCount +=
            (instructionCount - atomStart + 1) * Math.max(0, Integer.parseInt(token.group(1)) - 1);
        // RE2 would read a count with a leading zero as literal text.
        output.append(LEADING_ZEROS.matcher(token.group()).replaceAll(""));
      } else {
        char next = expression.charAt(index);
        if (next == '(') {
          groupStarts.push(instructionCount);
        }
        atomStart = next == ')' && !groupStarts.isEmpty() ? groupStarts.pop() : instructionCount;
        instructionCount++;
        translateAtom();
      }
      requireBelowLimit(instructionCount, MAX_INSTRUCTION_COUNT);
    }
    return output.toString();
  }

  private void translateAtom() {
    if (acceptToken(CLASS_ESCAPE)) {
      appendSet(getEscapedClass());
    } else if (acceptCharacter('[')) {
      appendSet(readBracketExpression());
    } else if (acceptCharacter('\\')) {
      output.append('\\').appendCodePoint(readCodePoint());
    } else {
      int codePoint = readCodePoint();
      if (isCaseInsensitive
          && collation.toLowerCase(codePoint) != collation.toUpperCase(codePoint)) {
        var variants = new BitSet();
        addCaseVariants(codePoint, variants);
        appendSet(variants);
      } else {
        output.appendCodePoint(codePoint);
      }
    }
  }

  private BitSet readBracketExpression() {
    boolean isNegated = acceptCharacter('^');
    var members = new BitSet();
    do {
      if (acceptToken(CLASS_ESCAPE)) {
        members.or(getEscapedClass());
      } else if (acceptToken(NAMED_CLASS)) {
        // 0.2.0 accepted RE2's [:^name:], so a stored check can contain it.
        boolean isComplement = token.group(1).startsWith("^");
        String name = token.group(1).substring(isComplement ? 1 : 0);
        boolean isAnyCase = isCaseInsensitive && (name.equals("upper") || name.equals("lower"));
        BitSet named = CharacterClasses.getMembers(isAnyCase ? "alpha" : name, collation);
        members.or(isComplement ? complementSet(named) : named);
      } else {
        readRange(members);
      }

    } while (!acceptCharacter(']'));
    return isNegated ? complementSet(members) : members;
  }

  private void readRange(BitSet members) {
    int first = readMember();
    int last = first;
    if (acceptToken(RANGE_HYPHEN)) {
      last = acceptToken(CLASS_ESCAPE) || acceptToken(NAMED_CLASS) ? -1 : readMember();
      if (last < first) {
        throw createSyntaxError("invalid character range");
      }
      members.set(first, last + 1);
    } else if (!isCaseInsensitive) {
      members.set(first);
    }
    if (isCaseInsensitive) {
      addCaseVariants(first, members);
      BitSet cased = CharacterClasses.getMembers("upper", collation);
      cased.or(CharacterClasses.getMembers("lower", collation));
      cased.get(first, last + 1).stream()
          .forEach(offset -> addCaseVariants(first + offset, members));
    }
  }

  private int readMember() {
    boolean isEscaped = acceptCharacter('\\');
    int codePoint = readCodePoint();
    int controlIndex = isEscaped ? "fnrtv".indexOf(codePoint) : -1;
    return controlIndex < 0 ? codePoint : "\f\n\r\t\013".charAt(controlIndex);
  }

  private BitSet getEscapedClass() {
    char letter = token.group(1).charAt(0);
    BitSet members =
        CharacterClasses.getMembers(
            CLASS_NAMES_BY_ESCAPE.getOrDefault(Character.toLowerCase(letter), ""), collation);
    return Character.isUpperCase(letter) ? complementSet(members) : members;
  }

  private static BitSet complementSet(BitSet members) {
    members.flip(0, Character.MAX_CODE_POINT + 1);
    return members;
  }

  private void addCaseVariants(int codePoint, BitSet members) {
    members.set(collation.toLowerCase(codePoint));
    members.set(collation.toUpperCase(codePoint));
  }

  private void appendSet(BitSet members) {
    // No text contains NUL, and RE2 has no syntax for an empty set.
    output.append("[\\x00");
    for (int start = members.nextSetBit(0); start >= 0; ) {
      int end = members.nextClearBit(start);
      output
          .append("\\x{")
          .append(Integer.toHexString(start))
          .append("}-\\x{")
          .append(Integer.toHexString(end - 1))
          .append('}');
      requireBelowLimit(++rangeCount, MAX_RANGE_COUNT);
      start = members.nextSetBit(end);
    }
    output.append(']');
  }

  private int readCodePoint() {
    if (index == expression.length()) {
      throw createSyntaxError("it ends inside brackets or an escape");
    }
    int codePoint = expression.codePointAt(index);
    index += Character.charCount(codePoint);
    return codePoint;
  }

  private boolean acceptCharacter(char expected) {
    boolean isPresent = index < expression.length() && expression.charAt(index) == expected;
    index += isPresent ? 1 : 0;
    return isPresent;
  }

  private boolean acceptToken(Pattern pattern) {
    boolean isPresent = token.usePattern(pattern).region(index, expression.length()).lookingAt();
    index = isPresent ? token.end() : index;
    return isPresent;
  }

  private static void requireBelowLimit(long count, int maxCount) {
    if (count > maxCount) {
      throw new SqlException(
          SqlState.INVALID_REGULAR_EXPRESSION, "regular expression is too complex");
    }
  }
}
