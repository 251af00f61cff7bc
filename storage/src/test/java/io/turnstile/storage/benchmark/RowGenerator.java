package io.turnstile.storage.benchmark;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.BinaryWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;

/** Seeded transactions with the keys and values of a ticket sale. Used by one thread. */
final class RowGenerator {
  /** The pattern of keys. */
  enum Workload {
    /** A Zipf-distributed seat and three rows with random keys: the worst case for compaction. */
    RANDOM,
    /** Two adjacent seats, and an order and an audit row that each of 768 writers appends. */
    SALE,
    /** A bulk load of wide rows, in interleaved ascending ranges as parallel COPY writes them. */
    HISTORY
  }

  static final int EVENT_COUNT = 100;
  static final int SEATS_PER_EVENT = 10_000;
  private static final int WRITER_COUNT = 768;
  private static final List<String> DOMAINS = List.of("example.com", "mail.example", "example.org");

  private final SplittableRandom random;
  private final Workload workload;
  private final boolean shardsByWholeKey;
  private final List<String> words;
  private final int[] attemptCounts = new int[WRITER_COUNT];
  private long rowIndex;

  /** With {@code shardsByWholeKey}, event and seat are one key component, which is hashed whole. */
  RowGenerator(long seed, Workload workload, boolean shardsByWholeKey) {
    random = new SplittableRandom(seed);
    this.workload = workload;
    this.shardsByWholeKey = shardsByWholeKey;
    words = Stream.generate(() -> createText(4 + random.nextInt(5))).limit(2000).toList();
  }

  List<Mutation> createTransaction() {
    int event = chooseEvent();
    int seat = random.nextInt(SEATS_PER_EVENT - 1);
    return switch (workload) {
      case RANDOM ->
          List.of(
              createSeat(event, seat),
              createPut(createRandomKey(2), createOrderValue()),
              createPut(createRandomKey(3), createOrderValue()),
              createPut(createRandomKey(4), createAuditValue()));
      case SALE -> createSale(event, seat);
      case HISTORY -> Stream.generate(this::createHistoryRow).limit(4).toList();
    };
  }

  Mutation createSeat(int event, int seat) {
    var value = new BinaryWriter(32);
    writeText(value, random.nextBoolean() ? "available" : "held");
    value.writeVarLong(random.nextInt(WRITER_COUNT));
    value.writeVarLong(random.nextInt(100_000));
    value.writeVarLong(2500 + 500 * random.nextInt(20));
    value.writeVarLong(random.nextInt(50));
    return createPut(createSeatKey(event, seat), value.toByteArray());
  }

  byte[] chooseSeatKey() {
    return createSeatKey(chooseEvent(), random.nextInt(SEATS_PER_EVENT));
  }

  KeyRange chooseSeatRange(int seatCount) {
    int event = chooseEvent();
    int seat = random.nextInt(SEATS_PER_EVENT - seatCount);
    return new KeyRange(createSeatKey(event, seat), createSeatKey(event, seat + seatCount));
  }

  /** Returns a key that an insert would check. */
  byte[] chooseAbsentKey() {
    return workload == Workload.SALE
        ? createKey(3, random.nextInt(WRITER_COUNT), random.nextInt(1 << 29, 1 << 30))
        : createRandomKey(2);
  }

  byte[] chooseHistoryKey(long rowCount) {
    return createKey(5, random.nextLong(rowCount));
  }

  private List<Mutation> createSale(int event, int seat) {
    int writer = random.nextInt(WRITER_COUNT);
    int attempt = attemptCounts[writer]++;
    byte[] orderKey = createKey(2, writer, attempt / 2);
    boolean isRelease = attempt % 2 == 1 && random.nextBoolean();
    return List.of(
        createSeat(event, seat),
        createSeat(event, seat + 1),
        isRelease
            ? new Mutation(Mutation.Kind.DELETE, orderKey, new byte[0])
            : createPut(orderKey, createOrderValue()),
        createPut(createKey(3, writer, attempt), createAuditValue()));
  }

  /** Eight streams each write a range of 4,096 rows, and then take the next eight ranges. */
  static byte[] createHistoryKey(long index) {
    return createKey(
        5, (index & ~32767L) + (index / 512 % 8) * 4096 + index / 4096 % 8 * 512 + index % 512);
  }

  private Mutation createHistoryRow() {
    var value = new BinaryWriter(512);
    value.writeBytes(createOrderValue());
    writeText(value, chooseWord() + " " + chooseWord());
    writeText(value, random.nextInt(999) + " " + chooseWord() + " Street, " + chooseWord());
    writeText(
        value,
        "Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 Chrome/" + random.nextInt(100, 140));
    writeText(value, "tok_" + createText(48));
    for (int i = random.nextInt(1, 5); i > 0; i--) {
      writeText(value, "{\"seat\":" + random.nextInt(9999) + ",\"code\":\"" + createText(24));
    }
    return createPut(createHistoryKey(rowIndex++), value.toByteArray());
  }

  byte[] createOrderValue() {
    var value = new BinaryWriter(128);
    value.writeRaw(createAuditValue(), 0, 32);
    writeText(value, "held");
    value.writeVarLong(2500L * random.nextInt(1, 12));
    writeText(
        value,
        chooseWord()
            + "."
            + chooseWord()
            + random.nextInt(99)
            + "@"
            + DOMAINS.get(random.nextInt(3)));
    value.writeLong(800_000_000_000_000L + random.nextInt());
    return value.toByteArray();
  }

  byte[] createAuditValue() {
    var value = new BinaryWriter(48);
    value.writeLong(random.nextLong());
    value.writeLong(random.nextLong());
    value.writeLong(800_000_000_000_000L + random.nextInt(1 << 24));
    value.writeInt(random.nextInt(EVENT_COUNT));
    value.writeInt(random.nextInt(SEATS_PER_EVENT));
    writeText(value, random.nextBoolean() ? "hold" : "release");
    return value.toByteArray();
  }

  /** A logarithmically uniform rank, which approximates Zipf with exponent 1. */
  private int chooseEvent() {
    return (int) Math.pow(EVENT_COUNT + 1, random.nextDouble()) - 1;
  }

  private String chooseWord() {
    return words.get(random.nextInt(words.size()));
  }

  private String createText(int length) {
    byte[] text = new byte[length];
    random.nextBytes(text);
    for (int i = 0; i < length; i++) {
      text[i] = (byte) ('a' + (text[i] & 0xFF) * 26 / 256);
    }
    return new String(text, StandardCharsets.US_ASCII);
  }

  private byte[] createSeatKey(int event, int seat) {
    return shardsByWholeKey ? createKey(1, (long) event << 16 | seat) : createKey(1, event, seat);
  }

  private byte[] createRandomKey(int relationId) {
    BinaryWriter key = KeyLayout.startKey(relationId);
    KeyLayout.writeUuid(key, new UUID(random.nextLong(), random.nextLong()));
    return key.toByteArray();
  }

  static byte[] createKey(int relationId, long... components) {
    BinaryWriter key = KeyLayout.startKey(relationId);
    for (long component : components) {
      KeyLayout.writeInteger(key, component);
    }
    return key.toByteArray();
  }

  static Mutation createPut(byte[] key, byte[] value) {
    return new Mutation(Mutation.Kind.PUT, key, value);
  }

  private static void writeText(BinaryWriter value, String text) {
    value.writeBytes(text.getBytes(StandardCharsets.UTF_8));
  }
}
