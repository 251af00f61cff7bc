package io.turnstile.workload.sale;

import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** Generates customers and past orders whose compressibility resembles that of real ones. */
final class CustomerData {
  private static final String BASE64_DIGITS =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
  private static final List<String> SYLLABLES =
      List.of(
          "an", "bel", "car", "da", "el", "fer", "gon", "ha", "is", "jo", "ka", "lin", "mar", "no",
          "ol", "pe", "qui", "ro", "san", "ta", "ul", "vi", "wen", "xa", "yo", "zel", "son", "ri",
          "chen", "mi", "berg", "ton");
  private static final List<String> DOMAINS =
      List.of("example.com", "example.org", "example.net", "mail.example", "post.example");
  private static final List<String> STREET_TYPES = List.of("Street", "Road", "Avenue", "Lane");
  private static final List<String> COUNTRIES = List.of("US", "GB", "DE", "BR", "JP", "AU", "CA");
  private static final List<String> PLATFORMS =
      List.of(
          "Windows NT 10.0; Win64; x64",
          "Macintosh; Intel Mac OS X 10_15_7",
          "Linux; Android 15; K",
          "iPhone; CPU iPhone OS 18_5 like Mac OS X");
  private static final Instant HISTORY_START = Instant.parse("2020-01-01T00:00:00Z");

  private CustomerData() {}

  /** Generates a version 4 UUID without the cost of a secure generator. */
  static UUID generateUuid(RandomGenerator random) {
    return new UUID(
        (random.nextLong() & ~0xF000L) | 0x4000L, (random.nextLong() >>> 2) | Long.MIN_VALUE);
  }

  static String generateEmail(RandomGenerator random) {
    return formatEmail(generateWord(random), generateWord(random), random);
  }

  /** Appends one row of {@code order_history}, of about 0.5 to 1 KB. */
  static void addPastOrder(CopyBuffer buffer, long orderId, RandomGenerator random) {
    String givenName = generateWord(random);
    String familyName = generateWord(random);
    int ticketCount = random.nextInt(2, 6);
    int priceCents = choosePriceCents(random);
    buffer
        .addLong(orderId)
        .addUuid(generateUuid(random))
        .addInt(random.nextInt(1, 5000))
        .addInt(ticketCount * priceCents)
        .addTimestamp(getPastOrderTime(orderId).plusMillis(random.nextInt(50)))
        .addText(givenName + " " + familyName)
        .addText(formatEmail(givenName, familyName, random))
        .addText(generateAddress(random))
        .addText(generateUserAgent(random))
        .addText(generatePaymentToken(random))
        .addText(generateTickets(ticketCount, priceCents, random))
        .addInt(0)
        .endRow();
  }

  /** Appends one row of {@code shop_customers}. */
  static void addCustomer(CopyBuffer buffer, long customerId, RandomGenerator random) {
    buffer.addLong(customerId);
    generateCustomerFields(random).forEach(buffer::addText);
    buffer.endRow();
  }

  /** Returns a name, an email address and a postal address. */
  static List<String> generateCustomerFields(RandomGenerator random) {
    String givenName = generateWord(random);
    String familyName = generateWord(random);
    return List.of(
        givenName + " " + familyName,
        formatEmail(givenName, familyName, random),
        generateAddress(random));
  }

  static Instant getPastOrderTime(long orderIndex) {
    return HISTORY_START.plusMillis(orderIndex * 50);
  }

  static int choosePriceCents(RandomGenerator random) {
    return 2500 + 500 * random.nextInt(40);
  }

  static String generatePaymentToken(RandomGenerator random) {
    return appendToken(new StringBuilder("tok_"), 60, random).toString();
  }

  private static String formatEmail(String givenName, String familyName, RandomGenerator random) {
    return givenName + "." + familyName + random.nextInt(1000) + "@" + choose(DOMAINS, random);
  }

  private static String generateAddress(RandomGenerator random) {
    return random.nextInt(1, 2000)
        + " "
        + generateWord(random)
        + " "
        + choose(STREET_TYPES, random)
        + ", "
        + generateWord(random)
        + " "
        + random.nextInt(10_000, 100_000)
        + ", "
        + choose(COUNTRIES, random);
  }

  static String generateUserAgent(RandomGenerator random) {
    return "Mozilla/5.0 ("
        + choose(PLATFORMS, random)
        + ") AppleWebKit/537.36 (KHTML, like Gecko) Chrome/"
        + random.nextInt(100, 140)
        + ".0."
        + random.nextInt(7000)
        + ".0 Safari/537.36";
  }

  static CharSequence generateTickets(int count, int priceCents, RandomGenerator random) {
    var json = new StringBuilder(160 * count);
    int firstSeatId = random.nextInt(1, 40_000);
    for (int index = 0; index < count; index++) {
      json.append(index == 0 ? "[" : ",").append("{\"seat\":").append(firstSeatId + index);
      json.append(",\"price\":").append(priceCents);
      json.append(",\"id\":\"").append(generateUuid(random)).append("\",\"barcode\":\"");
      appendToken(json, 50, random).append("\"}");
    }
    return json.append(']');
  }

  private static StringBuilder appendToken(StringBuilder text, int length, RandomGenerator random) {
    long bits = 0;
    for (int index = 0; index < length; index++) {
      bits = index % 10 == 0 ? random.nextLong() : bits >>> 6;
      text.append(BASE64_DIGITS.charAt((int) (bits & 63)));
    }
    return text;
  }

  private static String generateWord(RandomGenerator random) {
    String word = choose(SYLLABLES, random) + choose(SYLLABLES, random);
    return random.nextBoolean() ? word : word + choose(SYLLABLES, random);
  }

  private static String choose(List<String> values, RandomGenerator random) {
    return values.get(random.nextInt(values.size()));
  }
}
