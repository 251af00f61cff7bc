package io.turnstile.sql.parser;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.parser.Token.Kind;
import io.turnstile.sql.type.Strings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** Splits a statement into tokens by PostgreSQL's rules, with standard-conforming strings. */
public final class Lexer {
  /** The estimated heap size of a token alone, or of its share of a syntax tree or a plan. */
  public static final long RETAINED_BYTES_PER_TOKEN = 96;

  private static final int MAX_TOKEN_COUNT = 1_000_000;

  /** The estimated heap size of a token, with its share of the syntax tree and the plan. */
  private static final long BYTES_PER_TOKEN = 256;

  private static final int TOKENS_PER_RESERVATION = 1024;

  private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";

  private final String text;
  private final List<Token> tokens = new ArrayList<>(64);
  private int offset;
  private int tokenStart;
  private int literalCount;

  private Lexer(String text) {
    this.text = text;
  }

  /** Returns the tokens of {@code text}; the last one is {@link Kind#END}. */
  public static List<Token> tokenize(String text) {
    return tokenize(text, _ -> {});
  }

  /** Also reports the memory that a long statement needs, as it grows, to {@code memoryAccount}. */
  public static List<Token> tokenize(String text, LongConsumer memoryAccount) {
    var lexer = new Lexer(text);
    while (lexer.skipWhitespace()) {
      if (lexer.tokens.size() == MAX_TOKEN_COUNT) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED, "statement exceeds " + MAX_TOKEN_COUNT + " tokens");
      }
      lexer.readToken();
      if (lexer.tokens.size() % TOKENS_PER_RESERVATION == 0) {
        memoryAccount.accept(TOKENS_PER_RESERVATION * BYTES_PER_TOKEN);
      }
    }
    lexer.addToken(Kind.END, "");
    return lexer.tokens;
  }

  private char peekCharacter(int distance) {
    return offset + distance < text.length() ? text.charAt(offset + distance) : 0;
  }

  private boolean skipWhitespace() {
    while (true) {
      tokenStart = offset;
      char next = peekCharacter(0);
      if (isWhitespace(next)) {
        offset++;
      } else if (next == '-' && peekCharacter(1) == '-') {
        while (offset < text.length() && peekCharacter(0) != '\n' && peekCharacter(0) != '\r') {
          offset++;
        }
      } else if (next == '/' && peekCharacter(1) == '*') {
        skipBlockComment();
      } else {
        return offset < text.length();
      }
    }
  }

  private void skipBlockComment() {
    int depth = 0;
    do {
      if (offset >= text.length()) {
        throw createError("unterminated /* comment");
      }
      int change = text.startsWith("/*", offset) ? 1 : text.startsWith("*/", offset) ? -1 : 0;
      depth += change;
      offset += change == 0 ? 1 : 2;
    } while (depth > 0);
  }

  private void readToken() {
    char next = peekCharacter(0);
    if (next == '\'') {
      addLiteral(Kind.STRING, readString(false));
    } else if ((next == 'e' || next == 'E') && peekCharacter(1) == '\'') {
      offset++;
      addLiteral(Kind.STRING, StringEscapes.decode(readString(true)));
    } else if (isIdentifierStart(next)) {
      readWord();
    } else if (isDigit(next) || (next == '.' && isDigit(peekCharacter(1)))) {
      readNumber();
    } else if (next == '"') {
      String name = readQuoted('"', false);
      if (name.isEmpty()) {
        throw createError("zero-length delimited identifier");
      }
      addToken(Kind.QUOTED_IDENTIFIER, Strings.truncateName(name));
    } else if (next == '$') {
      readDollarToken();
    } else if (OPERATOR_CHARACTERS.indexOf(next) >= 0) {
      readOperator();
    } else {
      offset += next == ':' && (peekCharacter(1) == ':' || peekCharacter(1) == '=') ? 2 : 1;
      addToken(Kind.PUNCTUATION, text.substring(tokenStart, offset));
    }
  }

  private void readWord() {
    while (isIdentifierPart(peekCharacter(0)) || peekCharacter(0) == '$') {
      offset++;
    }
    String word = Identifiers.foldCase(text.substring(tokenStart, offset));
    if ((word.equals("b") || word.equals("x")) && peekCharacter(0) == '\'') {
      throw SqlException.createUnsupported("a bit string literal");
    }
    if (word.equals("n") && peekCharacter(0) == '\'') {
      throw SqlException.createUnsupported("a national string literal");
    }
    if (word.equals("u") && (text.startsWith("&'", offset) || text.startsWith("&\"", offset))) {
      throw SqlException.createUnsupported("U& quoting");
    }
    addToken(Kind.WORD, Strings.truncateName(word));
  }

  /** Reads a string and its continuations, which follow after whitespace with a line break. */
  private String readString(boolean hasEscapes) {
    String first = readQuoted('\'', hasEscapes);
    if (!skipToContinuation()) {
      return first;
    }
    var value = new StringBuilder(first);
    do {
      value.append(readQuoted('\'', hasEscapes));
    } while (skipToContinuation());
    return value.toString();
  }

  private boolean skipToContinuation() {
    int distance = 0;
    boolean hasLineBreak = false;
    while (isWhitespace(peekCharacter(distance))) {
      hasLineBreak |= peekCharacter(distance++) == '\n';
    }
    boolean isContinued = hasLineBreak && peekCharacter(distance) == '\'';
    offset += isContinued ? distance : 0;
    return isContinued;
  }

  private String readQuoted(char quote, boolean hasEscapes) {
    var value = new StringBuilder();
    offset++;
    while (offset < text.length()) {
      char next = text.charAt(offset++);
      if (next == quote && peekCharacter(0) != quote) {
        return value.toString();
      }
      value.append(next);
      if (next == quote) {
        offset++;
      } else if (hasEscapes && next == '\\') {
        value.append(peekCharacter(0));
        offset++;
      }
    }
    throw createError("unterminated quoted " + (quote == '"' ? "identifier" : "string"));
  }

  private void readDollarToken() {
    offset++;
    if (isDigit(peekCharacter(0))) {
      skipDigits();
      addToken(Kind.PARAMETER, text.substring(tokenStart + 1, offset));
      return;
    }
    while (isIdentifierPart(peekCharacter(0))) {
      offset++;
    }
    if (peekCharacter(0) != '$') {
      throw createError("syntax error at or near \"$\"");
    }
    String delimiter = text.substring(tokenStart, ++offset);
    int end = text.indexOf(delimiter, offset);
    if (end < 0) {
      throw createError("unterminated dollar-quoted string");
    }
    String value = text.substring(offset, end);
    offset = end + delimiter.length();
    addLiteral(Kind.STRING, value);
  }

  private void readNumber() {
    skipDigits();
    int integerEnd = offset;
    if (peekCharacter(0) == '.') {
      offset++;
      skipDigits();
    }
    if (peekCharacter(0) == 'e' || peekCharacter(0) == 'E') {
      int prefixLength = peekCharacter(1) == '+' || peekCharacter(1) == '-' ? 2 : 1;
      if (isDigit(peekCharacter(prefixLength))) {
        offset += prefixLength;
        skipDigits();
      }
    }
    if (isIdentifierStart(peekCharacter(0))) {
      throw createError("trailing junk after numeric literal");
    }
    String number = text.substring(tokenStart, offset);
    if (offset != integerEnd) {
      addLiteral(Kind.NUMERIC, number);
      return;
    }
    int zeroCount = 0;
    while (zeroCount < number.length() - 1 && number.charAt(zeroCount) == '0') {
      zeroCount++;
    }
    number = number.substring(zeroCount);
    int int4Order = compareDigits(number, "2147483648");
    int int8Order = compareDigits(number, "9223372036854775808");
    Kind kind = int4Order < 0 ? Kind.INT4 : int8Order < 0 ? Kind.INT8 : Kind.NUMERIC;
    if (int4Order == 0 || int8Order == 0) {
      // The type of these two depends on a preceding minus sign, so they stay in the cache key.
      addToken(kind, number);
    } else {
      addLiteral(kind, number);
    }
  }

  private static int compareDigits(String left, String right) {
    int lengthDifference = left.length() - right.length();
    return lengthDifference != 0 ? lengthDifference : left.compareTo(right);
  }

  private void readOperator() {
    boolean canEndWithSign = false;
    while (OPERATOR_CHARACTERS.indexOf(peekCharacter(0)) >= 0
        && !text.startsWith("--", offset)
        && !text.startsWith("/*", offset)) {
      canEndWithSign |= "~!@#%^&|`?".indexOf(peekCharacter(0)) >= 0;
      if (++offset - tokenStart > Strings.MAX_NAME_BYTES) {
        throw createError("operator too long");
      }
    }
    while (!canEndWithSign && offset - tokenStart > 1 && "+-".indexOf(peekCharacter(-1)) >= 0) {
      offset--;
    }
    String operator = text.substring(tokenStart, offset);
    addToken(Kind.OPERATOR, operator.equals("!=") ? "<>" : operator);
  }

  private void skipDigits() {
    while (isDigit(peekCharacter(0))) {
      offset++;
    }
  }

  private void addToken(Kind kind, String value) {
    tokens.add(new Token(kind, value, tokenStart, offset, -1));
  }

  private void addLiteral(Kind kind, String value) {
    tokens.add(new Token(kind, value, tokenStart, offset, literalCount++));
  }

  private SqlException createError(String message) {
    return new SqlException(SqlState.SYNTAX_ERROR, message)
        .withPosition(text.codePointCount(0, tokenStart) + 1);
  }

  private static boolean isWhitespace(char character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isIdentifierStart(char character) {
    return (character >= 'a' && character <= 'z')
        || (character >= 'A' && character <= 'Z')
        || character == '_'
        || character >= 0x80;
  }

  private static boolean isIdentifierPart(char character) {
    return isIdentifierStart(character) || isDigit(character);
  }
}
