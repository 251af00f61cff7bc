package io.turnstile.sequencer.protocol;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.MalformedDataException;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;

/**
 * A commit's mutations as the sequencer receives them: already in the encoding of the log, with the
 * hashes that the conflict check needs. All commits pass the sequencer's one thread, so the origins
 * do that work, and the sequencer copies {@link #getLogBytes} into the batch. {@link #get} decodes
 * a copy, for the rare paths that need one. Immutable.
 *
 * <p>Wire format: the mutation count; for each mutation its encoded size, key hash (8 bytes),
 * partition hash (4) and relation hash (4); then the mutations.
 */
public final class EncodedWrites extends AbstractList<Mutation> implements RandomAccess {
  private static final int FIELDS_PER_WRITE = 5;
  private static final int START_OFFSET = 0;
  private static final int KEY_OFFSET = 1;
  private static final int KEY_LENGTH = 2;
  private static final int PARTITION_HASH = 3;
  private static final int RELATION_HASH = 4;

  private final long[] keyHashes;
  private final int[] fields;
  private final byte[] logBytes;
  private final long sizeBytes;

  private EncodedWrites(BinaryReader reader) {
    keyHashes = new long[reader.readLength()];
    fields = new int[Math.multiplyExact(FIELDS_PER_WRITE, keyHashes.length)];
    int endOffset = 0;
    for (int i = 0; i < keyHashes.length; i++) {
      fields[i * FIELDS_PER_WRITE + START_OFFSET] = endOffset;
      endOffset = Math.addExact(endOffset, reader.readLength());
      keyHashes[i] = reader.readLong();
      fields[i * FIELDS_PER_WRITE + PARTITION_HASH] = reader.readInt();
      fields[i * FIELDS_PER_WRITE + RELATION_HASH] = reader.readInt();
    }
    logBytes = reader.readRaw(endOffset);
    sizeBytes = indexMutations();
  }

  /** Returns {@code mutations} itself if it was received from an origin. */
  public static EncodedWrites of(List<Mutation> mutations) {
    if (mutations instanceof EncodedWrites encoded) {
      return encoded;
    }
    var writer = new BinaryWriter(256);
    write(mutations, writer);
    return read(new BinaryReader(writer.asByteBuffer()));
  }

  static void write(List<Mutation> mutations, BinaryWriter writer) {
    writer.writeVarLong(mutations.size());
    for (Mutation mutation : mutations) {
      writer.writeVarLong(mutation.getEncodedSizeBytes());
      writer.writeLong(KeyHashes.hashKey(mutation.key()));
      writer.writeInt((int) KeyLayout.hashPartition(mutation.key()));
      writer.writeInt((int) KeyHashes.hashRelation(mutation.key()));
    }
    for (Mutation mutation : mutations) {
      Mutation.CODEC.write(mutation, writer);
    }
  }

  static EncodedWrites read(BinaryReader reader) {
    return new EncodedWrites(reader);
  }

  @Override
  public int size() {
    return keyHashes.length;
  }

  @Override
  public Mutation get(int index) {
    var reader = new BinaryReader(logBytes);
    reader.skipBytes(getField(index, START_OFFSET));
    return Mutation.CODEC.read(reader);
  }

  /** Returns the concatenated mutations, which the caller must not modify. */
  public byte[] getLogBytes() {
    return logBytes;
  }

  /** Returns the total size of the keys and values. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns each key's {@link KeyHashes#hashKey}, which the caller must not modify. */
  public long[] getKeyHashes() {
    return keyHashes;
  }

  public boolean isDeletion(int index) {
    return logBytes[getField(index, START_OFFSET)] == Mutation.Kind.DELETE.ordinal();
  }

  public boolean isRangeDeletion(int index) {
    return logBytes[getField(index, START_OFFSET)] == Mutation.Kind.DELETE_RANGE.ordinal();
  }

  /** Returns a copy of the key, without decoding the value. */
  public byte[] getKey(int index) {
    return Arrays.copyOfRange(
        logBytes, getKeyOffset(index), getKeyOffset(index) + getKeyLength(index));
  }

  /** Returns the offset of the key in {@link #getLogBytes}. */
  public int getKeyOffset(int index) {
    return getField(index, KEY_OFFSET);
  }

  public int getKeyLength(int index) {
    return getField(index, KEY_LENGTH);
  }

  /** Returns the low 32 bits of {@link KeyLayout#hashPartition}. */
  public int getPartitionHash(int index) {
    return getField(index, PARTITION_HASH);
  }

  /** Returns the low 32 bits of {@link KeyHashes#hashRelation}. */
  public int getRelationHash(int index) {
    return getField(index, RELATION_HASH);
  }

  private int getField(int index, int field) {
    return fields[index * FIELDS_PER_WRITE + field];
  }

  /**
   * Finds the keys, and returns the size of all keys and values. It rejects whatever {@link
   * Mutation#CODEC} would, because no node could apply the log beyond a malformed record.
   */
  private long indexMutations() {
    var reader = new BinaryReader(logBytes);
    long totalBytes = 0;
    for (int i = 0; i < keyHashes.length; i++) {
      if (logBytes.length - reader.getRemainingBytes() != getField(i, START_OFFSET)) {
        throw new MalformedDataException("mutationIndex=" + i + " does not start at its offset");
      }
      var _ = Mutation.readKind(reader);
      int keyLength = reader.readLength();
      fields[i * FIELDS_PER_WRITE + KEY_OFFSET] = logBytes.length - reader.getRemainingBytes();
      fields[i * FIELDS_PER_WRITE + KEY_LENGTH] = keyLength;
      reader.skipBytes(keyLength);
      int valueLength = reader.readLength();
      reader.skipBytes(valueLength);
      totalBytes += (long) keyLength + valueLength;
    }
    if (reader.getRemainingBytes() > 0) {
      throw new MalformedDataException(
          "remainingBytes=" + reader.getRemainingBytes() + " follow the last mutation");
    }
    return totalBytes;
  }
}
