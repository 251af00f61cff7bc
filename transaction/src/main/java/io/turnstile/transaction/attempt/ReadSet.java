package io.turnstile.transaction.attempt;

import io.turnstile.log.Hashes;
import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.sequencer.protocol.KeyHashes;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.snapshot.Keys;
import io.turnstile.transaction.snapshot.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction read from its snapshot, with digests of the raw keys and values. Absent keys
 * and empty ranges count. Not thread-safe.
 */
public final class ReadSet {
  private static final int READ_OVERHEAD_BYTES = 112;
  private static final int MAX_CACHED_VALUE_BYTES = 256 << 10;
  private static final int MAX_RETAINED_READ_COUNT = 4096;
  private static final int MAX_SEARCHED_READ_COUNT = 256;

  /** One recorded read. */
  sealed interface Read permits KeyRead, RangeRead, NewRowRead {
    byte[] getFirstKey();

    /** Returns the keys on which the result depends, or null if there are none. */
    default @Nullable KeyRange getPassedRange() {
      return new KeyRange(getFirstKey(), KeyLayout.getSuccessor(getFirstKey()));
    }

    /** Returns the key to which a failed comparison is attributed. */
    default byte[] getChangedKey() {
      return getFirstKey();
    }

    Comparison startComparison(Snapshot snapshot);

    void addTo(CommitPlan plan);
  }

  /** The repetition of one read on another snapshot. */
  interface Comparison {
    enum Result {
      UNFINISHED,
      UNCHANGED,
      CHANGED
    }

    /** Reads about {@code maxBytes} at most. */
    Result compareMore(long maxBytes);
  }

  /** A read whose comparison takes one lookup. */
  sealed interface KeyRead extends Read {
    boolean hasSameResult(Snapshot snapshot);

    @Override
    default Comparison startComparison(Snapshot snapshot) {
      return _ -> hasSameResult(snapshot) ? Comparison.Result.UNCHANGED : Comparison.Result.CHANGED;
    }
  }

  /** A finished read of one key, or of all keys with one prefix, which a marker can stand for. */
  public record PrefixRead(Read read) {
    public byte[] prefix() {
      return read.getFirstKey();
    }

    public boolean isRange() {
      return read instanceof RangeRead;
    }

    public boolean hasFoundNothing() {
      return switch (read) {
        case PointRead point -> point.digest() == point.seed();
        case RangeRead scan -> scan.lastKey == null;
        case ExistenceRead _, RevocableRead _, SnapshotRead _, NewRowRead _ -> false;
      };
    }

    public boolean isExistence() {
      return read instanceof ExistenceRead;
    }

    /** Fails with {@code CONFLICT} if a result differs in {@code snapshot}. Runs in short tasks. */
    public static CompletableFuture<Void> checkResults(
        List<PrefixRead> reads, Snapshot snapshot, Executor workers) {
      return new ReadComparison(
              reads.stream().map(PrefixRead::read).toList(), snapshot, workers, () -> {})
          .findChangedRead()
          .thenAccept(
              changedKey -> {
                if (changedKey.isPresent()) {
                  throw TransactionException.createReadConflict(
                      Keys.getRelationId(changedKey.get()));
                }
              });
    }
  }

  /** A read of one key. */
  record PointRead(byte[] key, long keyHash, long seed, long digest, byte @Nullable [] cachedValue)
      implements KeyRead {
    @Override
    public byte[] getFirstKey() {
      return key;
    }

    @Override
    public boolean hasSameResult(Snapshot snapshot) {
      return digestValue(seed, snapshot.get(key)) == digest;
    }

    @Override
    public void addTo(CommitPlan plan) {
      plan.addPointRead(key, keyHash);
    }
  }

  /** A read of one key in {@code source}, which stays open, so that it needs no digest. */
  record SnapshotRead(byte[] key, Snapshot source) implements KeyRead {
    @Override
    public byte[] getFirstKey() {
      return key;
    }

    @Override
    public boolean hasSameResult(Snapshot snapshot) {
      return Arrays.equals(source.get(key), snapshot.get(key));
    }

    @Override
    public void addTo(CommitPlan plan) {
      plan.addPointRead(key);
    }
  }

  /** A read that found a key and ignored its value. */
  record ExistenceRead(byte[] key, long keyHash) implements KeyRead {
    @Override
    public byte[] getFirstKey() {
      return key;
    }

    @Override
    public boolean hasSameResult(Snapshot snapshot) {
      return snapshot.get(key) != null;
    }

    @Override
    public void addTo(CommitPlan plan) {
      plan.addPointRead(key, KeyHashes.toExistenceHash(keyHash));
    }
  }

  /**
   * A read of one key that is validated only until {@link #revokeReadsFrom}. It is never staged.
   */
  private static final class RevocableRead implements KeyRead {
    private final PointRead point;
    private boolean isRevoked;

    RevocableRead(PointRead point) {
      this.point = point;
    }

    @Override
    public byte[] getFirstKey() {
      return point.key();
    }

    @Override
    public @Nullable KeyRange getPassedRange() {
      return isRevoked ? null : point.getPassedRange();
    }

    @Override
    public boolean hasSameResult(Snapshot snapshot) {
      return isRevoked || point.hasSameResult(snapshot);
    }

    @Override
    public void addTo(CommitPlan plan) {
      if (!isRevoked) {
        point.addTo(plan);
      }
    }
  }

  /** The part of a range that an iterator has passed. */
  static final class RangeRead implements Read {
    private final KeyRange range;
    private final boolean isReverse;
    private final long seed;
    private byte @Nullable [] lastKey;
    private boolean isComplete;
    private long digest;

    private RangeRead(KeyRange range, boolean isReverse, long seed) {
      this.range = range;
      this.isReverse = isReverse;
      this.seed = seed;
      digest = seed;
    }

    /** Records the snapshot's next entry. */
    void addEntry(byte[] key, byte[] value) {
      digest = digestEntry(digest, key, value);
      lastKey = key;
    }

    void markComplete() {
      isComplete = true;
    }

    @Override
    public byte[] getFirstKey() {
      return range.start();
    }

    @Override
    public Comparison startComparison(Snapshot snapshot) {
      RangeRead repetition = startRepetition();
      return maxBytes -> {
        if (!repetition.readMore(snapshot, maxBytes)) {
          return Comparison.Result.UNFINISHED;
        }
        return repetition.digest == digest
            ? Comparison.Result.UNCHANGED
            : Comparison.Result.CHANGED;
      };
    }

    /** Returns a new read of the keys that this one has passed. */
    private RangeRead startRepetition() {
      KeyRange passedRange = getPassedRange();
      var repetition = new RangeRead(passedRange == null ? range : passedRange, isReverse, seed);
      repetition.isComplete = passedRange == null;
      return repetition;
    }

    /**
     * Records about {@code maxBytes} of further entries, and returns whether the range has ended.
     */
    private boolean readMore(Snapshot snapshot, long maxBytes) {
      if (isComplete) {
        return true;
      }
      try (KeyValueIterator entries =
          snapshot.scan(
              lastKey == null ? range : range.getRemainder(lastKey, isReverse), isReverse)) {
        for (long sizeBytes = 0; entries.advance(); ) {
          byte[] key = entries.getKey();
          byte[] value = entries.getValue();
          addEntry(key, value);
          sizeBytes += key.length + value.length;
          if (sizeBytes >= maxBytes) {
            return false;
          }
        }
      }
      markComplete();
      return true;
    }

    @Override
    public void addTo(CommitPlan plan) {
      KeyRange passedRange = getPassedRange();
      if (passedRange != null) {
        plan.addRangeRead(passedRange);
      }
    }

    @Override
    public @Nullable KeyRange getPassedRange() {
      if (isComplete) {
        return range;
      }
      if (lastKey == null) {
        return null;
      }
      return isReverse
          ? new KeyRange(lastKey, range.end())
          : new KeyRange(range.start(), KeyLayout.getSuccessor(lastKey));
    }
  }

  /** The reads from {@code firstReadIndex} on belong to the statement. */
  private record StatementStart(long statementId, int firstReadIndex) {}

  private final long seed;
  private final List<StatementStart> statementStarts = new ArrayList<>(2);
  private final List<Read> reads = new ArrayList<>();
  private final Map<Long, PointRead> pointsByHash = new HashMap<>();
  private final Map<Long, ExistenceRead> existencesByHash = new HashMap<>();
  private int statementReadIndex;
  private long truncationCount;
  private long heapBytes;
  private long cachedValueBytes;
  private boolean isIncomplete;
  private OptionalLong retainedRelationId = OptionalLong.empty();

  /** No {@link RevocableRead} from this index on is still validated. */
  private int revocableEndIndex;

  /** Creates an empty set. A secret {@code seed} keeps clients from choosing colliding values. */
  public ReadSet(long seed) {
    this.seed = seed;
  }

  int getReadCount() {
    return reads.size();
  }

  /** Returns a number that changes whenever a read leaves this set. */
  long getTruncationCount() {
    return truncationCount;
  }

  void startStatement(long statementId) {
    statementReadIndex = reads.size();
    while (!statementStarts.isEmpty()
        && statementStarts.getLast().firstReadIndex() >= reads.size()) {
      statementStarts.removeLast();
    }
    if (statementStarts.isEmpty() || statementStarts.getLast().statementId() != statementId) {
      statementStarts.add(new StatementStart(statementId, reads.size()));
    }
  }

  LongStream getStatementIds() {
    return statementStarts.stream().mapToLong(StatementStart::statementId);
  }

  /** Returns the statement that first read {@code key}, if any did. */
  OptionalLong findReadingStatement(byte[] key) {
    for (int i = 0; i < reads.size(); i++) {
      KeyRange range = reads.get(i).getPassedRange();
      if (range != null && range.contains(key) && isValueRead(reads.get(i))) {
        int readIndex = i;
        return statementStarts.reversed().stream()
            .filter(start -> start.firstReadIndex() <= readIndex)
            .mapToLong(StatementStart::statementId)
            .findFirst();
      }
    }
    return OptionalLong.empty();
  }

  /** Returns whether one of the first reads, from before the running statement, has {@code key}. */
  boolean wasReadByEarlierStatement(byte[] key) {
    for (int i = Math.min(statementReadIndex, Math.min(reads.size(), MAX_SEARCHED_READ_COUNT)) - 1;
        i >= 0;
        i--) {
      Read read = reads.get(i);
      KeyRange range = isValueRead(read) ? read.getPassedRange() : null;
      if (range != null && range.contains(key)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isValueRead(Read read) {
    return !(read instanceof ExistenceRead) && !(read instanceof NewRowRead);
  }

  /** Returns the keys whose values the reads from {@code fromIndex} on depend on. */
  List<KeyRange> getPassedRanges(int fromIndex) {
    return getReadsFrom(fromIndex).stream()
        .filter(read -> !(read instanceof ExistenceRead))
        .flatMap(
            read ->
                read instanceof NewRowRead rows
                    ? Stream.of(rows.getPassedRange(), rows.findNewRowRange())
                    : Stream.of(read.getPassedRange()))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns whether reads were dropped for lack of memory, so that they cannot be validated. */
  boolean isIncomplete() {
    return isIncomplete;
  }

  void markIncomplete() {
    isIncomplete = true;
    truncate(0);
  }

  long estimateHeapBytes() {
    return heapBytes + Math.min(cachedValueBytes, MAX_CACHED_VALUE_BYTES);
  }

  /** Reads {@code key} from {@code snapshot}, and records it. */
  public byte @Nullable [] read(Snapshot snapshot, byte[] key) {
    long keyHash = KeyHashes.hashKey(key);
    PointRead earlier = pointsByHash.get(keyHash);
    if (earlier != null && Arrays.equals(earlier.key(), key)) {
      return earlier.cachedValue() != null || earlier.digest() == digestValue(seed, null)
          ? earlier.cachedValue()
          : snapshot.get(key);
    }
    byte[] value = snapshot.get(key);
    cachedValueBytes += value == null ? 0 : value.length;
    byte[] cachedValue = cachedValueBytes <= MAX_CACHED_VALUE_BYTES ? value : null;
    var read = new PointRead(key, keyHash, seed, digestValue(seed, value), cachedValue);
    pointsByHash.put(keyHash, read);
    addRead(read);
    return value;
  }

  /** Like {@link #read}, but shares its record with no other read of {@code key}. */
  byte @Nullable [] readRevocably(Snapshot snapshot, byte[] key) {
    byte[] value = snapshot.get(key);
    addRead(
        new RevocableRead(
            new PointRead(key, KeyHashes.hashKey(key), seed, digestValue(seed, value), null)));
    revocableEndIndex = reads.size();
    return value;
  }

  /** Ends the validation of the {@link #readRevocably} calls from {@code fromIndex} on. */
  void revokeReadsFrom(int fromIndex) {
    for (int i = fromIndex; i < Math.min(revocableEndIndex, reads.size()); i++) {
      if (reads.get(i) instanceof RevocableRead read) {
        read.isRevoked = true;
      }
    }
    revocableEndIndex = Math.min(revocableEndIndex, fromIndex);
  }

  /** Returns whether {@code snapshot} has {@code key}, and records only that. */
  boolean readExistence(Snapshot snapshot, byte[] key) {
    long keyHash = KeyHashes.hashKey(key);
    ExistenceRead earlier = existencesByHash.get(keyHash);
    if (earlier != null && Arrays.equals(earlier.key(), key)) {
      return true;
    }
    if (pointsByHash.containsKey(keyHash) || snapshot.get(key) == null) {
      return read(snapshot, key) != null;
    }
    var read = new ExistenceRead(key, keyHash);
    existencesByHash.put(keyHash, read);
    addRead(read);
    return true;
  }

  Stream<byte[]> getFirstKeys() {
    return reads.stream().map(Read::getFirstKey);
  }

  RangeRead startRangeRead(KeyRange range, boolean isReverse) {
    var read = new RangeRead(range, isReverse, seed);
    addRead(read);
    return read;
  }

  /** Returns whether a point read of that key returned something other than {@code value}. */
  boolean hasReadOtherValue(long keyHash, byte[] value) {
    PointRead read = pointsByHash.get(keyHash);
    return read != null && read.digest() != digestValue(seed, value);
  }

  /** Discards all but the first {@code readCount} reads. */
  void truncate(int readCount) {
    truncationCount += reads.size() > readCount ? 1 : 0;
    while (reads.size() > readCount) {
      Read read = reads.removeLast();
      heapBytes -= estimateHeapBytes(read);
      if (read instanceof PointRead point) {
        pointsByHash.remove(point.keyHash());
      } else if (read instanceof ExistenceRead existence) {
        existencesByHash.remove(existence.keyHash());
      }
    }
  }

  /** Makes {@link #removePrefixReads} keep the first point reads of {@code relationId}. */
  void retainPointReads(long relationId) {
    retainedRelationId = OptionalLong.of(relationId);
  }

  OptionalLong findRetainedRelationId() {
    return retainedRelationId;
  }

  private boolean isRetainable(Read read) {
    return read instanceof PointRead point
        && retainedRelationId.isPresent()
        && Keys.getRelationId(point.key()) == retainedRelationId.getAsLong();
  }

  /** Removes and returns the reads from {@code fromIndex} on that markers can stand for. */
  List<PrefixRead> removePrefixReads(int fromIndex) {
    List<Read> candidates = List.copyOf(getReadsFrom(fromIndex));
    truncate(fromIndex);
    cachedValueBytes = 0;
    List<PrefixRead> removed = new ArrayList<>();
    long retainedCount = reads.stream().filter(this::isRetainable).count();
    for (Read read : candidates) {
      if (read instanceof PointRead point
          && isRetainable(point)
          && retainedCount < MAX_RETAINED_READ_COUNT) {
        var uncached = new PointRead(point.key(), point.keyHash(), seed, point.digest(), null);
        pointsByHash.put(point.keyHash(), uncached);
        addRead(uncached);
        retainedCount++;
      } else if (read instanceof RevocableRead
          || read instanceof NewRowRead
          || (read instanceof RangeRead scan
              && !(scan.isComplete && Keys.isPrefixRange(scan.range)))) {
        addRead(read);
      } else {
        removed.add(new PrefixRead(read));
      }
    }
    return removed;
  }

  List<Read> listFirstReads(int readCount) {
    return List.copyOf(reads.subList(0, Math.min(readCount, reads.size())));
  }

  /** Returns the reads from {@code fromIndex} on, and all reads of {@code relationId}. */
  List<Read> listReads(int fromIndex, long relationId) {
    return IntStream.range(0, reads.size())
        .filter(i -> i >= fromIndex || Keys.getRelationId(reads.get(i).getFirstKey()) == relationId)
        .mapToObj(reads::get)
        .toList();
  }

  void addTo(CommitPlan plan) {
    reads.forEach(read -> read.addTo(plan));
  }

  private List<Read> getReadsFrom(int index) {
    return reads.subList(Math.min(index, reads.size()), reads.size());
  }

  void addRead(Read read) {
    reads.add(read);
    heapBytes += estimateHeapBytes(read);
  }

  private static long estimateHeapBytes(Read read) {
    return READ_OVERHEAD_BYTES
        + (read instanceof KeyRead ? 1L : 3L) * read.getFirstKey().length
        + (read instanceof NewRowRead rows ? rows.estimateExemptKeyBytes() : 0);
  }

  private static long digestValue(long seed, byte @Nullable [] value) {
    return value == null ? seed : Hashes.hashBytes(value, seed);
  }

  private static long digestEntry(long digest, byte[] key, byte[] value) {
    return Hashes.hashBytes(value, Hashes.hashBytes(key, digest));
  }
}
