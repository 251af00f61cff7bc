package io.turnstile.log;

import io.turnstile.runtime.BinaryWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Encodes records as they arrive, in the format of {@link Batch}, and reuses its buffers for the
 * next batch. Not thread-safe.
 */
public final class BatchBuilder {
  /** The index of {@link LogRecord.Commit} among the subtypes of {@link LogRecord}. */
  static final int COMMIT_TAG = 0;

  private static final int MAX_RETAINED_BYTES = 1 << 20;

  private BinaryWriter body = new BinaryWriter(1024);
  private byte[] output = new byte[0];
  private int recordCount;
  private int flags;

  public int getRecordCount() {
    return recordCount;
  }

  public void addRecord(LogRecord record) {
    Batch.RECORD_CODEC.write(record, body);
    flags |= record instanceof LogRecord.Commit ? 0 : Batch.FLAG_CONTROL_RECORDS;
    flags |= record instanceof LogRecord.VoterChange ? Batch.FLAG_VOTER_CHANGE : 0;
    recordCount++;
  }

  /** Adds a {@link LogRecord.Commit} whose mutations {@link Mutation#CODEC} has encoded. */
  public void addCommit(
      LogKey logKey,
      String userName,
      int mutationCount,
      byte[] encodedMutations,
      byte[] rowChanges) {
    body.writeByte(COMMIT_TAG);
    LogKey.CODEC.write(logKey, body);
    body.writeString(userName);
    body.writeVarLong(mutationCount);
    body.writeRaw(encodedMutations, 0, encodedMutations.length);
    body.writeBytes(rowChanges);
    recordCount++;
  }

  /** Returns the added records, at least one, as the batch after {@code previousCursor}. */
  public Batch buildAndClear(long term, Cursor previousCursor, long epochMicros) {
    int bodyBytes = body.getSizeBytes();
    var header = new BinaryWriter(Batch.HEADER_BYTES);
    header.writeByte(Batch.FORMAT_VERSION);
    header.writeByte(flags);
    header.writeLong(term);
    Cursor.CODEC.write(previousCursor, header);
    header.writeInt(recordCount);
    header.writeInt(bodyBytes);
    header.writeLong(epochMicros);

    var compressor = Batch.LZ4.fastCompressor();
    int maxBytes = Batch.HEADER_BYTES + compressor.maxCompressedLength(bodyBytes);
    if (output.length < maxBytes) {
      output = new byte[maxBytes];
    }
    header.asByteBuffer().get(output, 0, Batch.HEADER_BYTES);
    int hashOffset =
        Batch.HEADER_BYTES
            + compressor.compress(
                body.asByteBuffer().array(), 0, bodyBytes, output, Batch.HEADER_BYTES);
    byte[] bytes = Arrays.copyOf(output, hashOffset + Long.BYTES);
    ByteBuffer.wrap(bytes).putLong(hashOffset, Batch.computeHash(bytes));

    recordCount = 0;
    flags = 0;
    body.clear();
    if (bodyBytes > MAX_RETAINED_BYTES) {
      body = new BinaryWriter(1024);
      output = new byte[0];
    }
    return new Batch(bytes);
  }
}
