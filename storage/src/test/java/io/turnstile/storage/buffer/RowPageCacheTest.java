package io.turnstile.storage.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.storage.EncodedMutations;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ShardEngine;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The row pages over a sorted map that counts its reads. */
final class RowPageCacheTest {
  private static final long BUDGET_BYTES = 64 << 10;
  private static final int KEY_COUNT = 400;
  private static final HexFormat HEX = HexFormat.of();

  private final class MapSnapshot implements ShardEngine.Snapshot {
    private final NavigableMap<byte[], byte[]> contents = new TreeMap<>(rows);

    @Override
    public byte @Nullable [] get(byte[] key) {
      baseReadCount++;
      return contents.get(key);
    }

    @Override
    public KeyValueIterator scan(KeyRange range, boolean isReverse) {
      baseReadCount++;
      Iterator<Map.Entry<byte[], byte[]>> entries =
          contents.subMap(range.start(), range.end()).entrySet().iterator();
      return new KeyValueIterator() {
        private Map.@Nullable Entry<byte[], byte[]> entry;

        @Override
        public boolean advance() {
          entry = entries.hasNext() ? entries.next() : null;
          return entry != null;
        }

        @Override
        public byte[] getKey() {
          return Objects.requireNonNull(entry).getKey();
        }

        @Override
        public byte[] getValue() {
          return Objects.requireNonNull(entry).getValue();
        }

        @Override
        public void close() {}
      };
    }

    @Override
    public void close() {}
  }

  private record Version(CachedSnapshot cached, ShardEngine.Snapshot expected) {}

  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private final AtomicLong usedBytes = new AtomicLong();
  private int shardCount = 16;
  private final RowPageCache cache =
      new RowPageCache(new RowPageCache.Budget(BUDGET_BYTES, usedBytes), () -> shardCount);
  private final ArrayPool pool = new ArrayPool(8 << 20, () -> 1, 7);
  private int baseReadCount;

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void everySnapshotReadsItsOwnRows(long seed) {
    var random = new Random(seed);
    List<Version> versions = new ArrayList<>();
    for (int step = 0; step < 400; step++) {
      List<Mutation> mutations = new ArrayList<>();
      for (int i = random.nextInt(1, 12); i > 0; i--) {
        byte[] value = new byte[random.nextInt(40) == 0 ? 3000 : random.nextInt(30)];
        random.nextBytes(value);
        byte[] key = createKey(random.nextInt(KEY_COUNT));
        mutations.add(
            random.nextInt(4) == 0
                ? new Mutation(Mutation.Kind.DELETE, key, new byte[0])
                : new Mutation(Mutation.Kind.PUT, key, value));
      }
      drainWrites(mutations);
      versions.add(new Version(createSnapshot(), new MapSnapshot()));
      for (int i = 0; i < 100; i++) {
        int age = random.nextInt(3) == 0 ? random.nextInt(Math.min(8, versions.size())) : 0;
        compareRandomRead(versions.get(versions.size() - 1 - age), random);
      }
      if (random.nextInt(20) == 0) {
        removeUnusedPagesOfFullCache();
      }
    }
    assertThat(usedBytes).hasPositiveValue();
    cache.removeAllPages();
    assertThat(usedBytes).hasValue(0);
  }

  @Test
  void servesAUsedRangeAcrossDrains() {
    putRows(0, 100, 1);
    readRepeatedly(createSnapshot(), createRange(10, 60));
    baseReadCount = 0;

    for (int value = 2; value < 5; value++) {
      putRows(20, 22, value);
      assertThat(createSnapshot().get(createKey(20))).containsExactly(value);
      assertThat(readRows(createSnapshot(), createRange(15, 60), KEY_COUNT, true)).hasSize(45);
    }

    assertThat(baseReadCount).isZero();
  }

  @ParameterizedTest(name = "shardCount={0}")
  @ValueSource(ints = {1, 4, 16})
  void groupOfOneComponentKeysCoversTheShardsShare(int count) {
    shardCount = count;
    for (int id = 256; id < 512; id += count) {
      BinaryWriter key = KeyLayout.startKey(100);
      KeyLayout.writeInteger(key, id);
      rows.put(key.toByteArray(), new byte[150]);
    }
    ShardEngine.Snapshot snapshot = createSnapshot();

    rows.forEach((key, value) -> assertThat(snapshot.get(key)).isEqualTo(value));

    // Five lookups and one scan for each page of at most 32 rows.
    assertThat(baseReadCount).isEqualTo(6 * Math.ceilDiv(rows.size(), 32));
  }

  @Test
  void countsTheLookupsOfAGroupOnlySinceTheLastDrain() {
    for (int value = 0; value < 10; value++) {
      putRows(0, 10, value);
      ShardEngine.Snapshot snapshot = createSnapshot();
      for (int index = 0; index < 4; index++) {
        assertThat(snapshot.get(createKey(index))).containsExactly(value);
      }
    }

    assertThat(baseReadCount).isEqualTo(10 * 4);
    assertThat(usedBytes).hasValue(0);
  }

  @Test
  void scanThatSpansADrainAddsNoPage() {
    putRows(0, 10, 1);
    ShardEngine.Snapshot snapshot = createSnapshot();
    // The second miss admits the range.
    assertThat(readRows(snapshot, createRange(0, 10), KEY_COUNT, true)).hasSize(10);
    try (KeyValueIterator entries = snapshot.scan(createRange(0, 10), false)) {
      assertThat(entries.advance()).isTrue();
      putRows(0, 10, 2);
      while (entries.advance()) {
        assertThat(entries.getValue()).containsExactly(1);
      }
    }

    assertThat(createSnapshot().get(createKey(5))).containsExactly(2);
  }

  @Test
  void servesTheNeighborsOfOftenReadKeys() {
    putRows(0, 100, 1);
    ShardEngine.Snapshot snapshot = createSnapshot();
    for (int index = 32; index < 64; index++) {
      assertThat(snapshot.get(createKey(index))).containsExactly(1);
    }

    assertThat(baseReadCount).isEqualTo(6);
  }

  @Test
  void loadsTheRestOfAPartitionInOneScan() {
    putRows(0, 2000, 1);
    readRepeatedly(createSnapshot(), createRange(600, 650));
    baseReadCount = 0;

    createSnapshot().warmCache(List.of(createKey(900), createKey(10)), /* shouldLoadRows= */ true);

    assertThat(readRows(createSnapshot(), createRange(10, 3000), 3000, true)).hasSize(1990);
    assertThat(baseReadCount).as("one lookup and one scan").isEqualTo(2);
  }

  @Test
  void loadsNoRowsForAnInsertedKeyOrIntoANearlyFullCache() {
    putRows(1, 100, 1);
    createSnapshot().warmCache(List.of(createKey(0)), /* shouldLoadRows= */ true);
    assertThat(usedBytes).hasValue(0);

    usedBytes.set(BUDGET_BYTES - 1);
    createSnapshot().warmCache(List.of(createKey(1)), /* shouldLoadRows= */ true);
    assertThat(usedBytes).hasValue(BUDGET_BYTES - 1);
  }

  @Test
  void dropsPagesThatAreWrittenOrExpireInAFullCache() {
    putRows(0, 100, 1);
    readRepeatedly(createSnapshot(), createRange(10, 60));
    putRows(20, 21, 2);
    putRows(20, 21, 3);
    assertThat(usedBytes).hasValue(0);

    readRepeatedly(createSnapshot(), createRange(10, 60));
    cache.removeUnusedPages();
    cache.removeUnusedPages();
    removeUnusedPagesOfFullCache();
    assertThat(usedBytes).hasPositiveValue();
    removeUnusedPagesOfFullCache();
    assertThat(usedBytes).hasValue(0);
  }

  @Test
  void addsNoPageBeyondTheBudget() {
    putRows(0, 100, 1);
    usedBytes.set(BUDGET_BYTES - 1);
    readRepeatedly(createSnapshot(), createRange(0, 10));
    long usedBytesAfterFirstPage = usedBytes.get();

    readRepeatedly(createSnapshot(), createRange(50, 60));

    assertThat(usedBytesAfterFirstPage).isGreaterThan(BUDGET_BYTES);
    assertThat(usedBytes).hasValue(usedBytesAfterFirstPage);
  }

  @Test
  void neitherServesNorUpdatesAPageWithAFlippedBit() throws ReflectiveOperationException {
    putRows(0, 10, 1);
    readRepeatedly(createSnapshot(), createRange(0, 10));
    Field field = RowPage.class.getDeclaredField("records");
    field.setAccessible(true);
    byte[] records = (byte[]) field.get(cache.findPage(createKey(9), cache.getVersion()));
    records[records.length - 1] ^= 2;

    assertThat(createSnapshot().get(createKey(9))).containsExactly(1);
    putRows(0, 1, 2);
    assertThat(createSnapshot().get(createKey(9))).containsExactly(1);
  }

  private static void compareRandomRead(Version version, Random random) {
    int start = random.nextInt(KEY_COUNT / 10) * (random.nextInt(4) == 0 ? 9 : 10);
    if (random.nextInt(50) == 0) {
      version.cached().warmCache(List.of(createKey(start)), /* shouldLoadRows= */ true);
    }
    if (random.nextBoolean()) {
      byte[] key = createKey(start + random.nextInt(10));
      assertThat(version.cached().get(key)).isEqualTo(version.expected().get(key));
      return;
    }
    KeyRange range = createRange(start, start + random.nextInt(1, 120));
    int rowLimit = random.nextBoolean() ? KEY_COUNT : random.nextInt(10);
    boolean hasValues = random.nextInt(4) != 0;
    assertThat(readRows(version.cached(), range, rowLimit, hasValues))
        .isEqualTo(readRows(version.expected(), range, rowLimit, hasValues));
  }

  private static void readRepeatedly(ShardEngine.Snapshot snapshot, KeyRange range) {
    for (int i = 0; i < 2; i++) {
      assertThat(readRows(snapshot, range, KEY_COUNT, true)).isNotEmpty();
    }
  }

  private static List<String> readRows(
      ShardEngine.Snapshot snapshot, KeyRange range, int rowLimit, boolean hasValues) {
    List<String> result = new ArrayList<>();
    try (KeyValueIterator entries = snapshot.scan(range, false)) {
      while (result.size() < rowLimit && entries.advance()) {
        result.add(
            HEX.formatHex(entries.getKey())
                + (hasValues ? "=" + HEX.formatHex(entries.getValue()) : ""));
      }
    }
    return result;
  }

  private void removeUnusedPagesOfFullCache() {
    usedBytes.addAndGet(BUDGET_BYTES);
    cache.removeUnusedPages();
    usedBytes.addAndGet(-BUDGET_BYTES);
  }

  private CachedSnapshot createSnapshot() {
    return new CachedSnapshot(new MapSnapshot(), cache);
  }

  private void putRows(int startIndex, int endIndex, int value) {
    List<Mutation> mutations = new ArrayList<>();
    for (int index = startIndex; index < endIndex; index++) {
      mutations.add(new Mutation(Mutation.Kind.PUT, createKey(index), new byte[] {(byte) value}));
    }
    drainWrites(mutations);
  }

  private void drainWrites(List<Mutation> mutations) {
    for (Mutation mutation : mutations) {
      if (mutation.kind() == Mutation.Kind.PUT) {
        rows.put(mutation.key(), mutation.value());
      } else {
        rows.remove(mutation.key());
      }
    }
    RecordBuffer buffer = pool.acquireBuffer(pool.getBufferBytes());
    int endOffset = buffer.append(EncodedMutations.of(mutations));
    cache.applyWrites(new BufferVersion(buffer, endOffset, 1, new byte[0]).sortRecordsFrom(0));
    pool.releaseBuffer(buffer);
  }

  private static KeyRange createRange(int startIndex, int endIndex) {
    return new KeyRange(createKey(startIndex), createKey(endIndex));
  }

  private static byte[] createKey(int index) {
    return new byte[] {0x15, 16, 0x15, 1, 0x16, (byte) (index >> 8), (byte) index};
  }
}
