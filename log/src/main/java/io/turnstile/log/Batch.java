package io.turnstile.log;

import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.message.OpaqueEncoding;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * Consecutive records that commit together: the unit of consensus, storage, transfer and apply.
 * Immutable and thread-safe. The sequencer encodes it once; all other nodes pass the same bytes on.
 *
 * <p>Format: version (1 byte), flags (1), term (8), previous cursor (32), record count (4),
 * uncompressed size (4), time (8; not in version 1), the records as one LZ4 block, and the XXH64 of
 * all preceding bytes (8). That hash covers the previous cursor, so it is also the chained hash of
 * the log.
 */
public final class Batch {
  /** Receives the records of a batch in order, without a copy of each key and value. */
  public interface Visitor {
    /** Precedes the commit's mutations. */
    default void visitCommit(LogKey logKey) {}

    /** The key and the value are parts of {@code bytes}, which may be kept but not modified. */
    void visitMutation(
        Mutation.Kind kind,
        byte[] bytes,
        int keyStart,
        int keyLength,
        int valueStart,
        int valueLength);

    /** Follows the mutations of a commit that has {@link RowChanges}. */
    default void visitRowChanges(byte[] bytes, int start, int length) {}

    /** Receives each record that is not a {@link LogRecord.Commit}. */
    void visitControlRecord(LogRecord record);
  }

  record Version1Commit(LogKey logKey, List<Mutation> mutations) {}

  record Version2Commit(LogKey logKey, String userName, List<Mutation> mutations) {}

  public static final int FORMAT_VERSION = 3;
  public static final int MAX_UNCOMPRESSED_BYTES = 128 << 20;

  /** Exceeds the header and the worst-case LZ4 expansion of {@link #MAX_UNCOMPRESSED_BYTES}. */
  public static final int MAX_ENCODED_BYTES = MAX_UNCOMPRESSED_BYTES + (1 << 20);

  public static final OpaqueEncoding<Batch> OPAQUE_ENCODING =
      new OpaqueEncoding<>(
          batch -> ByteBuffer.wrap(batch.bytes),
          reader -> parse(reader.readRaw(reader.getRemainingBytes())));

  static final int HEADER_BYTES = 58;
  static final int FLAG_CONTROL_RECORDS = 1;
  static final int FLAG_VOTER_CHANGE = 2;
  static final Codec<LogRecord> RECORD_CODEC = Codec.derive(LogRecord.class);
  private static final Codec<Version1Commit> VERSION_1_COMMIT_CODEC =
      Codec.derive(Version1Commit.class);
  private static final Codec<Version2Commit> VERSION_2_COMMIT_CODEC =
      Codec.derive(Version2Commit.class);
  static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

  private final byte[] bytes;
  private final int flags;
  private final long term;
  private final Cursor previousCursor;
  private final Cursor endCursor;
  private final int recordCount;
  private final int uncompressedBytes;
  private final long epochMicros;

  Batch(byte[] bytes) {
    var reader = new BinaryReader(bytes);
    int version = reader.readUnsignedByte();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new MalformedDataException(
          "batch has formatVersion=" + version + "; expected 1 to " + FORMAT_VERSION);
    }
    this.bytes = bytes;
    flags = reader.readUnsignedByte();
    term = reader.readLong();
    previousCursor = Cursor.CODEC.read(reader);
    recordCount = reader.readInt();
    uncompressedBytes = reader.readInt();
    epochMicros = isVersion1() ? 0 : reader.readLong();
    if (recordCount < 1
        || uncompressedBytes < recordCount
        || uncompressedBytes > MAX_UNCOMPRESSED_BYTES) {
      throw new MalformedDataException(
          "batch has recordCount=" + recordCount + " and uncompressedBytes=" + uncompressedBytes);
    }
    reader.skipBytes(reader.getRemainingBytes() - Long.BYTES);
    endCursor =
        new Cursor(
            previousCursor.clusterId(),
            previousCursor.position().plus(recordCount),
            reader.readLong());
  }

  /** Encodes at least one record as the batch that follows {@code previousCursor}. */
  public static Batch create(long term, Cursor previousCursor, List<? extends LogRecord> records) {
    var builder = new BatchBuilder();
    records.forEach(builder::addRecord);
    return builder.buildAndClear(term, previousCursor, 0);
  }

  /**
   * Takes ownership of {@code bytes}; throws {@link MalformedDataException} if they are damaged.
   */
  public static Batch parse(byte[] bytes) {
    var batch = new Batch(bytes);
    if (batch.endCursor.hash() != computeHash(bytes)) {
      throw new MalformedDataException(
          "batch after position=" + batch.previousCursor.position() + " fails its hash");
    }
    return batch;
  }

  /** Decodes the records anew. Record {@code i} has position {@code previous position + 1 + i}. */
  public List<LogRecord> decodeRecords() {
    byte[] body = decompressRecords();
    var reader = new BinaryReader(body);
    List<LogRecord> records = new ArrayList<>(recordCount);
    for (int i = 0; i < recordCount; i++) {
      if (isVersion1() && skipCommitTag(reader, body)) {
        Version1Commit commit = VERSION_1_COMMIT_CODEC.read(reader);
        records.add(new LogRecord.Commit(commit.logKey(), commit.mutations()));
      } else if (!canHaveRowChanges() && skipCommitTag(reader, body)) {
        Version2Commit commit = VERSION_2_COMMIT_CODEC.read(reader);
        records.add(new LogRecord.Commit(commit.logKey(), commit.userName(), commit.mutations()));
      } else {
        records.add(RECORD_CODEC.read(reader));
      }
    }
    return records;
  }

  /** Like {@link #decodeRecords}, for apply, which reads every mutation on every node. */
  public void visitRecords(Visitor visitor) {
    byte[] body = decompressRecords();
    var reader = new BinaryReader(body);
    for (int i = 0; i < recordCount; i++) {
      if (!skipCommitTag(reader, body)) {
        visitor.visitControlRecord(RECORD_CODEC.read(reader));
        continue;
      }
      visitor.visitCommit(LogKey.CODEC.read(reader));
      int userNameLength = isVersion1() ? 0 : reader.readLength();
      reader.skipBytes(userNameLength);
      for (int remainingCount = reader.readLength(); remainingCount > 0; remainingCount--) {
        Mutation.Kind kind = Mutation.readKind(reader);
        int keyLength = reader.readLength();
        int keyStart = body.length - reader.getRemainingBytes();
        reader.skipBytes(keyLength);
        int valueLength = reader.readLength();
        int valueStart = body.length - reader.getRemainingBytes();
        reader.skipBytes(valueLength);
        visitor.visitMutation(kind, body, keyStart, keyLength, valueStart, valueLength);
      }
      int changesLength = canHaveRowChanges() ? reader.readLength() : 0;
      if (changesLength > 0) {
        visitor.visitRowChanges(body, body.length - reader.getRemainingBytes(), changesLength);
        reader.skipBytes(changesLength);
      }
    }
  }

  /** Returns the last view in this batch. Decodes only a batch that has control records. */
  public Optional<Membership> findLastMembership() {
    return findLastRecord(FLAG_CONTROL_RECORDS, LogRecord.MembershipChange.class)
        .map(LogRecord.MembershipChange::membership);
  }

  /**
   * Returns the voters of the last voter change in this batch. Decodes only a batch that has one.
   */
  public Optional<List<Voter>> findLastVoters() {
    return findLastRecord(FLAG_VOTER_CHANGE, LogRecord.VoterChange.class)
        .map(LogRecord.VoterChange::voters);
  }

  /** Returns the encoded batch, which the caller must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  /** Returns whether any record is not a {@link LogRecord.Commit}, without decoding. */
  public boolean hasControlRecords() {
    return (flags & FLAG_CONTROL_RECORDS) != 0;
  }

  public long getTerm() {
    return term;
  }

  public Cursor getPreviousCursor() {
    return previousCursor;
  }

  public Cursor getEndCursor() {
    return endCursor;
  }

  public int getUncompressedBytes() {
    return uncompressedBytes;
  }

  /**
   * Returns the sequencer's clock when it proposed the batch, or 0 for a batch that consensus
   * created or that has version 1. It can decrease along the log.
   */
  public long getEpochMicros() {
    return epochMicros;
  }

  /** Returns whether the format has {@link RowChanges}, so that a commit without any has none. */
  public boolean canHaveRowChanges() {
    return bytes[0] >= 3;
  }

  private boolean isVersion1() {
    return bytes[0] == 1;
  }

  private static boolean skipCommitTag(BinaryReader reader, byte[] body) {
    int offset = body.length - reader.getRemainingBytes();
    boolean isCommit = offset < body.length && body[offset] == BatchBuilder.COMMIT_TAG;
    reader.skipBytes(isCommit ? 1 : 0);
    return isCommit;
  }

  private <T> Optional<T> findLastRecord(int requiredFlag, Class<T> type) {
    return (flags & requiredFlag) == 0
        ? Optional.empty()
        : decodeRecords().reversed().stream().filter(type::isInstance).map(type::cast).findFirst();
  }

  private byte[] decompressRecords() {
    byte[] body = new byte[uncompressedBytes];
    int headerBytes = isVersion1() ? HEADER_BYTES - Long.BYTES : HEADER_BYTES;
    try {
      LZ4.safeDecompressor()
          .decompress(bytes, headerBytes, bytes.length - headerBytes - Long.BYTES, body, 0);
    } catch (LZ4Exception e) {
      throw new MalformedDataException(
          "batch at position=" + endCursor.position() + " is not valid LZ4", e);
    }
    return body;
  }

  static long computeHash(byte[] bytes) {
    return Hashes.hashBytes(bytes, 0, bytes.length - Long.BYTES, 0);
  }
}
