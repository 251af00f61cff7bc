package io.turnstile.sequencer.protocol;

import io.turnstile.log.KeyRange;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.Codec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Encodes a commit by position and without reflection, because the sequencer's one thread decodes
 * one for each transaction. Once released, it changes only as another {@link Operation}.
 */
final class CommitEncoding {
  private static final Codec<Operation.LockPolicy> LOCK_POLICY_CODEC =
      Codec.derive(Operation.LockPolicy.class);
  private static final Codec<Outcome.ForwardedValue> FORWARDED_VALUE_CODEC =
      Codec.derive(Outcome.ForwardedValue.class);
  private static final Codec<LockEpoch> LOCK_EPOCH_CODEC = Codec.derive(LockEpoch.class);
  private static final Codec<StagedWrites> STAGED_WRITES_CODEC = Codec.derive(StagedWrites.class);

  private CommitEncoding() {}

  static ByteBuffer encodeCommit(Operation.Commit commit) {
    var writer = new BinaryWriter(512);
    writer.writeLong(commit.transactionId());
    writer.writeString(commit.userName());
    writeReads(commit.reads(), writer);
    EncodedWrites.write(commit.mutations(), writer);
    LOCK_POLICY_CODEC.write(commit.lockPolicy(), writer);
    writer.writeByte(commit.isResubmission() ? 1 : 0);
    writer.writeVarLong(commit.assumedValues().size());
    commit.assumedValues().forEach(value -> FORWARDED_VALUE_CODEC.write(value, writer));
    KeyHashes.CODEC.write(commit.postponedLocks(), writer);
    writer.writeByte(commit.requiredLockEpoch().isPresent() ? 1 : 0);
    commit.requiredLockEpoch().ifPresent(epoch -> LOCK_EPOCH_CODEC.write(epoch, writer));
    writer.writeByte(commit.stagedWrites().isEmpty() ? 0 : 1);
    if (!commit.stagedWrites().isEmpty()) {
      STAGED_WRITES_CODEC.write(commit.stagedWrites(), writer);
    }
    writer.writeBytes(commit.rowChanges());
    return writer.asByteBuffer();
  }

  static Operation.Commit readCommit(BinaryReader reader) {
    return new Operation.Commit(
        reader.readLong(),
        reader.readString(),
        readReads(reader),
        EncodedWrites.read(reader),
        LOCK_POLICY_CODEC.read(reader),
        reader.readUnsignedByte() != 0,
        readForwardedValues(reader),
        KeyHashes.CODEC.read(reader),
        reader.readUnsignedByte() != 0
            ? Optional.of(LOCK_EPOCH_CODEC.read(reader))
            : Optional.empty(),
        reader.readUnsignedByte() != 0 ? STAGED_WRITES_CODEC.read(reader) : StagedWrites.NONE,
        reader.readBytes());
  }

  private static void writeReads(ReadFootprint reads, BinaryWriter writer) {
    writer.writeVarLong(reads.snapshotPosition());
    KeyHashes.CODEC.write(reads.points(), writer);
    writer.writeVarLong(reads.ranges().size());
    for (KeyRange range : reads.ranges()) {
      writer.writeBytes(range.start());
      writer.writeBytes(range.end());
    }
    writer.writeVarLong(reads.includedPositions().size());
    reads.includedPositions().forEach(writer::writeVarLong);
  }

  private static ReadFootprint readReads(BinaryReader reader) {
    long snapshotPosition = reader.readVarLong();
    KeyHashes points = KeyHashes.CODEC.read(reader);
    List<KeyRange> ranges = new ArrayList<>(0);
    for (int count = reader.readLength(); count > 0; count--) {
      ranges.add(new KeyRange(reader.readBytes(), reader.readBytes()));
    }
    List<Long> includedPositions = new ArrayList<>(0);
    for (int count = reader.readLength(); count > 0; count--) {
      includedPositions.add(reader.readVarLong());
    }
    return new ReadFootprint(snapshotPosition, points, ranges, includedPositions);
  }

  private static List<Outcome.ForwardedValue> readForwardedValues(BinaryReader reader) {
    List<Outcome.ForwardedValue> values = new ArrayList<>(0);
    for (int count = reader.readLength(); count > 0; count--) {
      values.add(FORWARDED_VALUE_CODEC.read(reader));
    }
    return values;
  }
}
