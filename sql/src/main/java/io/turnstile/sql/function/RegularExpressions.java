package io.turnstile.sql.function;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.expression.PoolAccount;
import io.turnstile.sql.type.Collation;
import io.turnstile.sql.type.Limits;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** Matches PostgreSQL's regular expressions with RE2, and refuses those whose meaning differs. */
final class RegularExpressions {
  private record CacheKey(
      String expression, Collation collation, boolean isCaseInsensitive, boolean isLongestMatch) {}

  private record CompiledPattern(Pattern pattern, long sizeBytes) {}

  private static final long MAX_CACHED_BYTES = 8 << 20;

  /** An instruction, and the state of a matcher for it. */
  private static final long BYTES_PER_INSTRUCTION = 200;

  /** A smaller pattern is not charged to the query memory. */
  private static final long ALLOWANCE_BYTES = 32 << 10;

  private static final int STEPS_PER_CANCELLATION_CHECK = 20_000;

  /** Syntax whose meaning differs between PostgreSQL and RE2. */
  private static final Pattern DIVERGENT_SYNTAX =
      Pattern.compile(
          "\\\\[0-9a-ceg-mo-qux-zBCE-RTUVX-Z]|\\(\\?[^:]|^\\*\\*\\*|\\[\\[(?:[.=]|:[<>])");

  /** In PostgreSQL one of these can make the whole expression prefer the shortest match. */
  private static final Pattern NON_GREEDY_QUANTIFIER = Pattern.compile("[*+?}]\\?");

  private static final Map<CacheKey, CompiledPattern> CACHE = new ConcurrentHashMap<>();
  private static final AtomicLong cachedBytes = new AtomicLong();

  private RegularExpressions() {}

  static boolean hasMatch(
      String text,
      String expression,
      boolean isCaseInsensitive,
      Collation collation,
      FunctionContext context) {
    return runMatcher(
        text,
        new CacheKey(expression, collation, isCaseInsensitive, false),
        context,
        Matcher::find);
  }

  /** Implements {@code regexp_replace} with the flags {@code g} and {@code i}. */
  static String replaceMatches(
      String text,
      String expression,
      String replacement,
      String flags,
      Collation collation,
      FunctionContext context) {
    // The two engines divide an ambiguous match among its groups differently.
    if (replacement.contains("\\") || !flags.chars().allMatch(flag -> flag == 'g' || flag == 'i')) {
      throw SqlException.createUnsupported(
          "regexp_replace with a backslash in the replacement, or a flag other than g and i,");
    }
    return runMatcher(
        text,
        new CacheKey(expression, collation, flags.contains("i"), true),
        context,
        matcher -> replaceMatches(matcher, text, replacement, flags.contains("g")));
  }

  private static String replaceMatches(
      Matcher matcher, String text, String replacement, boolean isGlobal) {
    var result = new StringBuilder();
    int copiedIndex = 0;
    int searchIndex = 0;
    while (searchIndex <= text.length() && matcher.find(searchIndex)) {

      Limits.checkValueLength(
          result.append(text, copiedIndex, matcher.start()).append(replacement).length());
      copiedIndex = matcher.end();
      if (!isGlobal) {
        break;
      }
      int characterLength =
          copiedIndex < text.length() ? Character.charCount(text.codePointAt(copiedIndex)) : 1;
      searchIndex = copiedIndex + (matcher.start() == copiedIndex ? characterLength : 0);
    }
    Limits.checkValueLength(result.append(text, copiedIndex, text.length()).length());
    return result.toString();
  }

  private static <T> T runMatcher(
      String text, CacheKey key, FunctionContext context, Function<Matcher, T> action) {
    CompiledPattern compiled = getPattern(key);
    var input = new CancellableText(text, compiled.pattern.programSize(), context);
    try (var memory = new PoolAccount(context.getMemoryPool(), ALLOWANCE_BYTES)) {
      memory.reserve(compiled.sizeBytes);
      context.checkCancellation();
      return action.apply(compiled.pattern.matcher(input));
    } finally {
      if (input.hasCheckedCancellation) {
        // A pattern pools the state of its concurrent matches, and any number can pause in a check.
        compiled.pattern.reset();
      }
    }
  }

  private static CompiledPattern getPattern(CacheKey key) {
    CompiledPattern compiled = CACHE.get(key);
    if (compiled == null) {
      compiled = compilePattern(key);
      if (cachedBytes.addAndGet(compiled.sizeBytes) > MAX_CACHED_BYTES) {
        cachedBytes.set(compiled.sizeBytes);
        CACHE.clear();
      }
      CACHE.put(key, compiled);
    }
    return compiled;
  }

  private static CompiledPattern compilePattern(CacheKey key) {
    var translator = new RegexTranslator(key.expression, key.collation, key.isCaseInsensitive);
    if (DIVERGENT_SYNTAX.matcher(key.expression.replace("\\\\", "")).find()
        || (key.isLongestMatch && NON_GREEDY_QUANTIFIER.matcher(key.expression).find())) {
      throw SqlException.createUnsupported("the regular expression \"" + key.expression + "\"");
    }
    String translation = translator.translateExpression();
    try {
      var pattern =
          Pattern.compile(
              translation, Pattern.DOTALL | (key.isLongestMatch ? Pattern.LONGEST_MATCH : 0));
      return new CompiledPattern(
          pattern,
          BYTES_PER_INSTRUCTION * pattern.programSize()
              + 2L * (translation.length() + key.expression.length()));
    } catch (PatternSyntaxException exception) {
      throw RegexTranslator.createSyntaxError(exception.getDescription());
    }
  }

  /** The input of a match. RE2 has no other way to interrupt one. */
  private static final class CancellableText implements CharSequence {
    private final String text;
    private final int stepsPerCharacter;
    private final FunctionContext context;
    private int stepCount;
    private boolean hasCheckedCancellation;

    CancellableText(String text, int stepsPerCharacter, FunctionContext context) {
      this.text = text;
      this.stepsPerCharacter = stepsPerCharacter;
      this.context = context;
    }

    @Override
    public char charAt(int index) {
      stepCount += stepsPerCharacter;
      if (stepCount >= STEPS_PER_CANCELLATION_CHECK) {
        stepCount = 0;
        hasCheckedCancellation = true;
        context.checkCancellation();
      }
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
