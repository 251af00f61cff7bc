package io.turnstile.sql.encoding;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Stores the UUIDs and the random hexadecimal and Base64 tokens of a text as bits. ZSTD has one
 * code table for all literals of a block, and so spends about 7 bits on each of their characters,
 * whether it holds 4 or 6. See journal/stored-bytes.md.
 *
 * <p>A packed text is {@link #PACKED_TAG}, the text with a tag and a length in place of each token,
 * and the tokens' bits, those of the last token first. No tag is a byte of valid UTF-8. The
 * remaining text is contiguous, so that the block compression finds long matches in it.
 *
 * <p>The format is fixed, but the choice of tokens may change between releases.
 */
final class TokenPacker {
  /** A shorter token would not repay its tag, its length and the matches that it interrupts. */
  private static final int MIN_TOKEN_LENGTH = 16;

  /** Fits in the length byte, and is a whole number of bytes in every alphabet. */
  private static final int MAX_TOKEN_LENGTH = 252;

  /** A longer text has a block, and so a code table, of its own. */
  private static final int MAX_TEXT_BYTES = 16 << 10;

  private static final int UUID_LENGTH = 36;
  private static final byte PACKED_TAG = (byte) 0xFF;
  private static final int FIRST_TOKEN_TAG = 0xF8;

  /** A token's tag is {@link #FIRST_TOKEN_TAG} plus the ordinal. */
  private enum Alphabet {
    LOWER_HEX("0123456789abcdef"),
    UPPER_HEX("0123456789ABCDEF"),
    BASE64("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"),
    BASE64_URL("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"),
    LOWER_UUID("0123456789abcdef"),
    UPPER_UUID("0123456789ABCDEF");

    @SuppressWarnings("ImmutableEnumChecker") // Never modified.
    private final byte[] characters;

    /** The digit of each byte, or -1. */
    @SuppressWarnings("ImmutableEnumChecker") // Never modified after the constructor.
    private final byte[] digits = new byte[256];

    private final int bitsPerDigit;

    Alphabet(String text) {
      characters = text.getBytes(StandardCharsets.US_ASCII);
      bitsPerDigit = Integer.numberOfTrailingZeros(characters.length);
      Arrays.fill(digits, (byte) -1);
      for (int digit = 0; digit < characters.length; digit++) {
        digits[characters[digit]] = (byte) digit;
      }
    }

    boolean contains(byte character) {
      return digits[character & 0xFF] >= 0;
    }

    boolean isUuid() {
      return this == LOWER_UUID || this == UPPER_UUID;
    }

    int getPackedBytes(int tokenLength) {
      return isUuid() ? 16 : (tokenLength * bitsPerDigit + 7) >> 3;
    }
  }

  private static final Alphabet[] ALPHABETS = Alphabet.values();

  /** Bit {@code i} is set if character {@code i} of a UUID is a hyphen. */
  private static final long UUID_HYPHEN_MASK = 1L << 8 | 1L << 13 | 1L << 18 | 1L << 23;

  /** The shifts of four 15-bit counters, whose sum describes a word without a branch. */
  private static final int DIGIT_SHIFT = 0;

  private static final int LOWER_SHIFT = 15;
  private static final int UPPER_SHIFT = 30;
  private static final int SYMBOL_SHIFT = 45;
  private static final long[] CHARACTER_COUNTS = createCharacterCounts();

  private final byte[] text;
  private final byte[] output;
  private int copiedLength;
  private int textEnd = 1;
  private int bitsStart;

  private TokenPacker(byte[] text) {
    this.text = text;
    output = new byte[text.length];
    output[0] = PACKED_TAG;
    bitsStart = output.length;
  }

  /** Returns the stored form of the valid UTF-8 {@code text}, which is itself without a token. */
  static byte[] packText(byte[] text) {
    if (text.length > MAX_TEXT_BYTES) {
      return text;
    }
    TokenPacker packer = null;
    // Each word of MIN_TOKEN_LENGTH characters contains one of the probed positions.
    for (int end = MIN_TOKEN_LENGTH - 1; end < text.length; end += MIN_TOKEN_LENGTH) {
      if (getCounts(text[end]) == 0) {
        continue;
      }
      long counts = 0;
      int start = end;
      while (start > 0 && getCounts(text[start - 1]) != 0) {
        counts += getCounts(text[--start]);
      }
      while (end < text.length && getCounts(text[end]) != 0) {
        counts += getCounts(text[end++]);
      }
      if (end - start >= MIN_TOKEN_LENGTH) {
        packer = packer == null ? new TokenPacker(text) : packer;
        packer.packWord(start, end, counts);
      }
    }
    return packer == null || packer.copiedLength == 0 ? text : packer.finishOutput();
  }

  static String unpackText(byte[] stored) {
    if (stored.length == 0 || stored[0] != PACKED_TAG) {
      return new String(stored, StandardCharsets.UTF_8);
    }
    // A UUID expands most: from 18 bytes to 36.
    byte[] text = new byte[2 * stored.length];
    int length = 0;
    int bitsEnd = stored.length;
    for (int index = 1; index < bitsEnd; index++) {
      int alphabetIndex = (stored[index] & 0xFF) - FIRST_TOKEN_TAG;
      if (alphabetIndex < 0) {
        text[length++] = stored[index];
      } else {
        Alphabet alphabet = ALPHABETS[alphabetIndex];
        int tokenLength = stored[++index] & 0xFF;
        bitsEnd -= alphabet.getPackedBytes(tokenLength);
        unpackToken(alphabet, stored, bitsEnd, text, length, tokenLength);
        length += tokenLength;
      }
    }
    return new String(text, 0, length, StandardCharsets.UTF_8);
  }

  private static void unpackToken(
      Alphabet alphabet, byte[] stored, int bitsIndex, byte[] text, int start, int tokenLength) {
    long hyphenMask = alphabet.isUuid() ? UUID_HYPHEN_MASK : 0;
    int bits = 0;
    int bitCount = 0;
    for (int index = 0; index < tokenLength; index++) {
      if ((hyphenMask >>> index & 1) != 0) {
        text[start + index] = '-';
        continue;
      }
      if (bitCount < alphabet.bitsPerDigit) {
        bits = bits << 8 | (stored[bitsIndex++] & 0xFF);
        bitCount += 8;
      }
      bitCount -= alphabet.bitsPerDigit;
      text[start + index] =
          alphabet.characters[bits >>> bitCount & (alphabet.characters.length - 1)];
    }
  }

  /** A word is a maximal run of letters, digits and {@code +/-_}. */
  private void packWord(int start, int end, long counts) {
    if (getCount(counts, DIGIT_SHIFT) == 0) {
      // Most such words are names or paths, which compress well as they are.
      return;
    }
    // Random Base64 has 41% of each case. Names in camel case have fewer capitals.
    int minCaseCount = (end - start + 4) / 5;
    boolean isBase64 =
        getCount(counts, LOWER_SHIFT) >= minCaseCount
            && getCount(counts, UPPER_SHIFT) >= minCaseCount;
    if (isBase64) {
      // A prefix such as "sha512-" can be of the other alphabet.
      int urlStart = findSuffixStart(Alphabet.BASE64_URL, start, end);
      int standardStart = urlStart == start ? end : findSuffixStart(Alphabet.BASE64, start, end);
      int tokenStart = Math.min(urlStart, standardStart);
      if (end - tokenStart >= MIN_TOKEN_LENGTH) {
        packHexTokens(start, tokenStart);
        packToken(tokenStart == urlStart ? Alphabet.BASE64_URL : Alphabet.BASE64, tokenStart, end);
        return;
      }
    }
    packHexTokens(start, end);
  }

  private void packHexTokens(int start, int end) {
    for (int index = start; end - index >= MIN_TOKEN_LENGTH; ) {
      if (isUuid(Alphabet.LOWER_UUID, index, end)) {
        packToken(Alphabet.LOWER_UUID, index, index + UUID_LENGTH);
        index += UUID_LENGTH;
      } else if (isUuid(Alphabet.UPPER_UUID, index, end)) {
        packToken(Alphabet.UPPER_UUID, index, index + UUID_LENGTH);
        index += UUID_LENGTH;
      } else {
        int lowerEnd = findPrefixEnd(Alphabet.LOWER_HEX, index, end);
        int tokenEnd = Math.max(lowerEnd, findPrefixEnd(Alphabet.UPPER_HEX, index, end));
        if (tokenEnd - index >= MIN_TOKEN_LENGTH && isRandomHex(index, tokenEnd)) {
          packToken(
              tokenEnd == lowerEnd ? Alphabet.LOWER_HEX : Alphabet.UPPER_HEX, index, tokenEnd);
        }
        index = Math.max(tokenEnd, index + 1);
      }
    }
  }

  private boolean isUuid(Alphabet alphabet, int start, int end) {
    if (end - start < UUID_LENGTH || text[start + 8] != '-') {
      return false;
    }
    for (int index = 0; index < UUID_LENGTH; index++) {
      byte character = text[start + index];
      if ((UUID_HYPHEN_MASK >>> index & 1) != 0
          ? character != '-'
          : !alphabet.contains(character)) {
        return false;
      }
    }
    return true;
  }

  /** Decimal numbers and padding compress well as they are. */
  private boolean isRandomHex(int start, int end) {
    long counts = 0;
    for (int index = start; index < end; index++) {
      counts += getCounts(text[index]);
    }
    int digitCount = getCount(counts, DIGIT_SHIFT);
    return 8 * Math.min(digitCount, end - start - digitCount) >= end - start;
  }

  private int findSuffixStart(Alphabet alphabet, int start, int end) {
    int index = end;
    while (index > start && alphabet.contains(text[index - 1])) {
      index--;
    }
    return index;
  }

  private int findPrefixEnd(Alphabet alphabet, int start, int end) {
    int index = start;
    while (index < end && alphabet.contains(text[index])) {
      index++;
    }
    return index;
  }

  /** The last part of a long token stays text if it is too short, so the output never grows. */
  private void packToken(Alphabet alphabet, int start, int end) {
    for (int partStart = start; end - partStart >= MIN_TOKEN_LENGTH; partStart = copiedLength) {
      int partLength = Math.min(end - partStart, MAX_TOKEN_LENGTH);
      copyText(partStart);
      output[textEnd++] = (byte) (FIRST_TOKEN_TAG + alphabet.ordinal());
      output[textEnd++] = (byte) partLength;
      bitsStart -= alphabet.getPackedBytes(partLength);
      writeBits(alphabet, partStart, partStart + partLength);
      copiedLength = partStart + partLength;
    }
  }

  private void writeBits(Alphabet alphabet, int start, int end) {
    int outputIndex = bitsStart;
    int bits = 0;
    int bitCount = 0;
    for (int index = start; index < end; index++) {
      int digit = alphabet.digits[text[index] & 0xFF];
      // Only the hyphens of a UUID have no digit.
      if (digit >= 0) {
        bits = bits << alphabet.bitsPerDigit | digit;
        bitCount += alphabet.bitsPerDigit;
        if (bitCount >= 8) {
          bitCount -= 8;
          output[outputIndex++] = (byte) (bits >>> bitCount);
        }
      }
    }
    if (bitCount > 0) {
      output[outputIndex] = (byte) (bits << (8 - bitCount));
    }
  }

  private void copyText(int end) {
    System.arraycopy(text, copiedLength, output, textEnd, end - copiedLength);
    textEnd += end - copiedLength;
  }

  private byte[] finishOutput() {
    copyText(text.length);
    int bitsLength = output.length - bitsStart;
    byte[] stored = Arrays.copyOf(output, textEnd + bitsLength);
    System.arraycopy(output, bitsStart, stored, textEnd, bitsLength);
    return stored;
  }

  private static long getCounts(byte character) {
    return CHARACTER_COUNTS[character & 0xFF];
  }

  private static int getCount(long counts, int shift) {
    return (int) (counts >>> shift) & 0x7FFF;
  }

  private static long[] createCharacterCounts() {
    long[] counts = new long[256];
    Arrays.fill(counts, '0', '9' + 1, 1L << DIGIT_SHIFT);
    Arrays.fill(counts, 'a', 'z' + 1, 1L << LOWER_SHIFT);
    Arrays.fill(counts, 'A', 'Z' + 1, 1L << UPPER_SHIFT);
    "+/-_".chars().forEach(symbol -> counts[symbol] = 1L << SYMBOL_SHIFT);
    return counts;
  }
}
