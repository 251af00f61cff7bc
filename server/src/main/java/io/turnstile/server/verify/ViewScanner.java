package io.turnstile.server.verify;

import io.turnstile.log.Hashes;
import io.turnstile.log.KeyRange;
import io.turnstile.server.verify.VerifyProtocol.HashedEntry;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ReadView;
import io.turnstile.transaction.dispute.KeyRangeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/** Reads the keys in {@code scope} of one node's shards. Thread-safe; all methods block. */
record ViewScanner(ReadView view, KeyRangeSet scope, BooleanSupplier isCancelled) {
  /** No shared key starts with 0x00 or 0xFF. */
  static final KeyRange ALL_KEYS = new KeyRange(new byte[] {1}, new byte[] {(byte) 0xFF});

  private static final int MAX_SHOWN_VALUE_BYTES = 256 << 10;

  private static final class Summarizer {
    private long entryCount;
    private long logicalBytes;
    private long hash;

    void addEntry(byte[] key, byte[] value) {
      hash = Hashes.hashBytes(value, Hashes.hashBytes(key, hash));
      entryCount++;
      logicalBytes += key.length + value.length;
    }
  }

  static long hashValue(byte[] value) {
    return Hashes.hashBytes(value, 0);
  }

  RangeSummary summarizeRange(int shardIndex, KeyRange range) {
    var summarizer = new Summarizer();
    visitEntries(shardIndex, range, summarizer::addEntry);
    return new RangeSummary(summarizer.entryCount, summarizer.logicalBytes, summarizer.hash);
  }

  /** Returns consecutive parts that cover {@code range}. Only the last can have fewer entries. */
  List<KeyRange> splitRange(int shardIndex, KeyRange range, long entryCountPerPart) {
    List<KeyRange> parts = new ArrayList<>(List.of(range));
    long[] entryCount = {0};
    visitEntries(
        shardIndex,
        range,
        (key, _) -> {
          if (entryCount[0]++ == entryCountPerPart) {
            entryCount[0] = 1;
            parts.add(new KeyRange(parts.removeLast().start(), key));
            parts.add(new KeyRange(key, range.end()));
          }
        });
    return parts;
  }

  List<HashedEntry> listEntries(int shardIndex, KeyRange range) {
    List<HashedEntry> entries = new ArrayList<>();
    visitEntries(
        shardIndex, range, (key, value) -> entries.add(new HashedEntry(key, hashValue(value))));
    return entries;
  }

  Optional<byte[]> readFirstValue(int shardIndex, KeyRange range) {
    try (KeyValueIterator entries = view.scanShard(shardIndex, range)) {
      return Optional.ofNullable(entries.advance() ? entries.getValue() : null)
          .filter(value -> value.length <= MAX_SHOWN_VALUE_BYTES);
    }
  }

  private void visitEntries(int shardIndex, KeyRange range, BiConsumer<byte[], byte[]> visitor) {
    for (KeyRange part : scope.intersect(range)) {
      try (KeyValueIterator entries = view.scanShard(shardIndex, part)) {
        for (long entryCount = 0; entries.advance(); entryCount++) {
          if (entryCount % 4096 == 0 && isCancelled.getAsBoolean()) {
            throw new CancellationException("the coordinator has ended the scan");
          }
          visitor.accept(entries.getKey(), entries.getValue());
        }
      }
    }
  }
}
