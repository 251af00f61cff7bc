package io.turnstile.sql.function;

import io.turnstile.sql.type.Collation;
import io.turnstile.sql.type.UnicodeData;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The named classes of regular expressions, as PostgreSQL and the GNU C library define them. */
final class CharacterClasses {
  private record CacheKey(String name, Collation collation) {}

  private static final Map<CacheKey, BitSet> CACHE = new ConcurrentHashMap<>();

  private CharacterClasses() {}

  /** Returns a new set of the code points in {@code [[:name:]]}. */
  static BitSet getMembers(String name, Collation collation) {
    return (BitSet)
        CACHE
            .computeIfAbsent(new CacheKey(name, collation), CharacterClasses::computeMembers)
            .clone();
  }

  private static BitSet computeMembers(CacheKey key) {
    var members = new BitSet();
    // PostgreSQL's control characters do not depend on the collation.
    int maxCodePoint = key.name.equals("cntrl") ? 0xFF : key.collation.getMaxCodePoint();
    IntStream.rangeClosed(0, maxCodePoint).filter(getPredicate(key.name)).forEach(members::set);

    return members;
  }

  private static IntPredicate getPredicate(String name) {
    return switch (name) {
      case "ascii" -> codePoint -> codePoint <= 0x7F;
      case "digit" -> codePoint -> codePoint >= '0' && codePoint <= '9';
      case "xdigit" -> getPredicate("ascii").and(codePoint -> Character.digit(codePoint, 16) >= 0);
      case "alnum", "upper", "lower", "space", "print" ->
          codePoint -> UnicodeData.isInClass(name, codePoint);
      case "alpha" -> getPredicate("alnum").and(getPredicate("digit").negate());
      case "word" -> getPredicate("alnum").or(codePoint -> codePoint == '_');
      case "blank" -> codePoint -> codePoint == ' ' || codePoint == '\t';
      case "cntrl" -> Character::isISOControl;
      case "graph" -> getPredicate("print").and(getPredicate("space").negate());
      case "punct" -> getPredicate("graph").and(getPredicate("alnum").negate());
      default -> throw RegexTranslator.createSyntaxError("invalid character class");
    };
  }
}
