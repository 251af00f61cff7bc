package io.turnstile.sql.type;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.net.Inet6Address;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An {@code inet} or {@code cidr} value. Its SQL value is {@link #toValue}, whose byte order is
 * PostgreSQL's order.
 *
 * @param address 4 or 16 bytes
 */
@SuppressWarnings("ArrayRecordComponent")
public record NetworkAddress(byte[] address, int maskLength) {
  private static final int IPV4_BYTES = 4;
  private static final int IPV6_BYTES = 16;
  private static final int IPV4_WIRE_FAMILY = 2;
  private static final int IPV6_WIRE_FAMILY = 3;
  private static final Pattern TEXT =
      Pattern.compile(
          "(?:([0-9]{1,3}(?:\\.[0-9]{1,3}){0,3})|([0-9a-fA-F.]*:[0-9a-fA-F:.]+))(?:/([0-9]{1,3}))?");

  public static NetworkAddress fromValue(byte[] value) {
    int length = value.length / 2 - 1;
    return new NetworkAddress(
        Arrays.copyOfRange(value, length + 2, value.length), value[length + 1] & 0xFF);
  }

  /** Returns the family, the network, the mask's length and the address. */
  public byte[] toValue() {
    return ByteBuffer.allocate(2 * address.length + 2)
        .put((byte) getFamily())
        .put(toNetwork().address)
        .put((byte) maskLength)
        .put(address)
        .array();
  }

  public int getFamily() {
    return address.length == IPV4_BYTES ? 4 : 6;
  }

  public int getBitCount() {
    return Byte.SIZE * address.length;
  }

  public NetworkAddress toNetwork() {
    return withHostBits(false);
  }

  public NetworkAddress withHostBits(boolean areSet) {
    byte[] result = address.clone();
    for (int i = 0; i < result.length; i++) {
      int hostMask = 0xFF >> Math.clamp(maskLength - (long) Byte.SIZE * i, 0, Byte.SIZE);
      result[i] = (byte) (areSet ? result[i] | hostMask : result[i] & ~hostMask);
    }
    return new NetworkAddress(result, maskLength);
  }

  /** Returns whether the network of {@code other} equals this one's, or is a part of it. */
  public boolean contains(NetworkAddress other) {
    return maskLength <= other.maskLength
        && Arrays.equals(
            toNetwork().address, new NetworkAddress(other.address, maskLength).toNetwork().address);
  }

  static NetworkAddress parse(SqlType type, String text) {
    Matcher matcher = TEXT.matcher(text);
    NetworkAddress result = null;
    if (matcher.matches()) {
      OptionalInt maskLength =
          matcher.group(3) == null
              ? OptionalInt.empty()
              : OptionalInt.of(Integer.parseInt(matcher.group(3)));
      result =
          matcher.group(1) != null
              ? parseIpv4(type, matcher.group(1), maskLength)
              : parseIpv6(matcher.group(2), maskLength);
    }
    if (result == null || result.maskLength > result.getBitCount()) {
      throw TextFormat.createInvalidSyntax(type, text);
    }
    if (!result.suitsType(type)) {
      throw new SqlException(
              SqlState.INVALID_TEXT_REPRESENTATION, "invalid cidr value: \"" + text + "\"")
          .withDetail("Value has bits set to right of mask.");
    }
    return result;
  }

  private boolean suitsType(SqlType type) {
    return type != SqlType.CIDR || Arrays.equals(address, toNetwork().address);
  }

  /** Trailing octets can be omitted. A {@code cidr} without a mask then has that of its class. */
  private static @Nullable NetworkAddress parseIpv4(
      SqlType type, String text, OptionalInt maskLength) {
    int[] octets = Arrays.stream(text.split("\\.", -1)).mapToInt(Integer::parseInt).toArray();
    byte[] address = new byte[IPV4_BYTES];
    for (int i = 0; i < octets.length; i++) {
      if (octets[i] > 0xFF) {
        return null;
      }
      address[i] = (byte) octets[i];
    }
    if (type == SqlType.INET) {
      int length = maskLength.orElse(Integer.SIZE);
      return length / Byte.SIZE > octets.length ? null : new NetworkAddress(address, length);
    }
    int classLength =
        octets[0] >= 240
            ? 32
            : octets[0] >= 224 ? 8 : octets[0] >= 192 ? 24 : octets[0] >= 128 ? 16 : 8;
    int defaultLength =
        octets.length == 1 && octets[0] == 224
            ? 4
            : Math.max(classLength, Byte.SIZE * octets.length);
    return new NetworkAddress(address, maskLength.orElse(defaultLength));
  }

  private static @Nullable NetworkAddress parseIpv6(String text, OptionalInt maskLength) {
    byte[] address;
    try {
      address = Inet6Address.ofLiteral(text).getAddress();
    } catch (IllegalArgumentException _) {
      return null;
    }
    if (address.length == IPV4_BYTES) {
      // The JDK has converted a mapped address.
      address = ByteBuffer.allocate(IPV6_BYTES).putLong(0).putInt(0xFFFF).put(address).array();
    }
    return new NetworkAddress(address, maskLength.orElse(Byte.SIZE * IPV6_BYTES));
  }

  /** Returns the text with the mask's length, which {@code canOmitMask} drops for a single host. */
  public String format(boolean canOmitMask) {
    return formatHost() + (canOmitMask && maskLength == getBitCount() ? "" : "/" + maskLength);
  }

  public String formatHost() {
    if (address.length == IPV4_BYTES) {
      return formatIpv4(0);
    }
    CharBuffer groups = ByteBuffer.wrap(address).asCharBuffer();
    int zeroStart = 0;
    int zeroCount = 0;
    for (int i = 0, runLength = 0; i < groups.length(); i++) {
      runLength = groups.get(i) == 0 ? runLength + 1 : 0;
      if (runLength > zeroCount) {
        zeroCount = runLength;
        zeroStart = i + 1 - runLength;
      }
    }
    if (zeroStart == 0 && (zeroCount == 6 || (zeroCount == 5 && groups.get(5) == 0xFFFF))) {
      return (zeroCount == 6 ? "::" : "::ffff:") + formatIpv4(IPV6_BYTES - IPV4_BYTES);
    }
    return zeroCount < 2
        ? formatGroups(groups)
        : formatGroups(groups.subSequence(0, zeroStart))
            + "::"
            + formatGroups(groups.subSequence(zeroStart + zeroCount, groups.length()));
  }

  private String formatIpv4(int offset) {
    return IntStream.range(offset, offset + IPV4_BYTES)
        .mapToObj(i -> Integer.toString(address[i] & 0xFF))
        .collect(Collectors.joining("."));
  }

  private static String formatGroups(CharBuffer groups) {
    return groups.chars().mapToObj(Integer::toHexString).collect(Collectors.joining(":"));
  }

  byte[] encodeBinary(SqlType type) {
    return ByteBuffer.allocate(4 + address.length)
        .put((byte) (address.length == IPV4_BYTES ? IPV4_WIRE_FAMILY : IPV6_WIRE_FAMILY))
        .put((byte) maskLength)
        .put((byte) (type == SqlType.CIDR ? 1 : 0))
        .put((byte) address.length)
        .put(address)
        .array();
  }

  /** Returns empty if {@code input} is invalid. */
  static Optional<NetworkAddress> decodeBinary(SqlType type, ByteBuffer input) {
    int family = input.get();
    int maskLength = input.get() & 0xFF;
    var _ = input.get();
    byte[] address = new byte[input.get() & 0xFF];
    input.get(address);
    boolean isValid =
        family == IPV4_WIRE_FAMILY
            ? address.length == IPV4_BYTES
            : family == IPV6_WIRE_FAMILY && address.length == IPV6_BYTES;
    return Optional.of(new NetworkAddress(address, maskLength))
        .filter(result -> isValid && maskLength <= result.getBitCount() && result.suitsType(type));
  }
}
