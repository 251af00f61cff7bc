package io.turnstile.storage;

import io.turnstile.log.Cursor;
import io.turnstile.log.Hashes;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * What a shard stores atomically with its data.
 *
 * @param digest the chained hash of all mutations applied to the shard, through {@code cursor}
 */
record ShardState(int shardIndex, int shardCount, Cursor cursor, long digest) {
  static final int FORMAT_VERSION = ShardEngine.FORMAT_VERSION;

  /** Throws {@link ShardException} if {@code bytes}, read from {@code directory}, are malformed. */
  static ShardState decode(byte[] bytes, Path directory) {
    try {
      var reader = new BinaryReader(bytes);
      int version = reader.readInt();
      if (version < 1 || version > FORMAT_VERSION) {
        throw new StateFile.UnsupportedVersionException(directory, version, FORMAT_VERSION);
      }
      return new ShardState(
          reader.readInt(), reader.readInt(), Cursor.CODEC.read(reader), reader.readLong());
    } catch (MalformedDataException e) {
      throw new ShardException(
          ShardException.Kind.DAMAGED, "directory=" + directory + " has a malformed state", e);
    }
  }

  byte[] encode() {
    var writer = new BinaryWriter(52);
    writer.writeInt(FORMAT_VERSION);
    writer.writeInt(shardIndex);
    writer.writeInt(shardCount);
    Cursor.CODEC.write(cursor, writer);
    writer.writeLong(digest);
    return writer.toByteArray();
  }

  /** Chains one mutation at a time, so the digest is independent of how batches are grouped. */
  ShardState advance(List<Mutation> mutations, Cursor endCursor) {
    long nextDigest = digest;
    if (mutations instanceof InterleavedMutations) {
      // One at a time, because a copy of the shared range deletions can exceed the heap.
      for (Mutation mutation : mutations) {
        byte[] key = mutation.key();
        nextDigest = Hashes.hashBytes(key, 0, key.length, nextDigest + mutation.kind().ordinal());
        nextDigest = Hashes.hashBytes(mutation.value(), 0, mutation.value().length, nextDigest);
      }
      return new ShardState(shardIndex, shardCount, endCursor, nextDigest);
    }
    EncodedMutations encoded = EncodedMutations.of(mutations);
    for (int i = 0; i < encoded.size(); i++) {
      byte[] bytes = encoded.getArray(i);
      nextDigest =
          Hashes.hashBytes(
              bytes,
              encoded.getKeyStart(i),
              encoded.getKeyLength(i),
              nextDigest + encoded.getKind(i).ordinal());
      nextDigest =
          Hashes.hashBytes(bytes, encoded.getValueStart(i), encoded.getValueLength(i), nextDigest);
    }
    return new ShardState(shardIndex, shardCount, endCursor, nextDigest);
  }

  /** Throws {@link ShardException} unless this is the given shard of the given cluster. */
  void checkIdentity(int expectedIndex, int expectedCount, UUID expectedClusterId) {
    if (shardIndex != expectedIndex
        || shardCount != expectedCount
        || !cursor.clusterId().equals(expectedClusterId)) {
      throw new ShardException(
          ShardException.Kind.DAMAGED,
          "files hold shardIndex=%d of shardCount=%d in clusterId=%s; expected %d of %d in %s"
              .formatted(
                  shardIndex,
                  shardCount,
                  cursor.clusterId(),
                  expectedIndex,
                  expectedCount,
                  expectedClusterId));
    }
  }
}
