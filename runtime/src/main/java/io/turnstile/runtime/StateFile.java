package io.turnstile.runtime;

import java.io.Serial;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.zip.CRC32C;

/** A small file that is replaced atomically: format version, encoded value, CRC32C of both. */
public record StateFile<T>(Disk disk, Path path, int formatVersion, Codec<T> codec) {
  /** The file is intact but was written by a release with another format. */
  public static final class UnsupportedVersionException extends RuntimeException {
    @Serial private static final long serialVersionUID = 1;

    public UnsupportedVersionException(Path path, int actualVersion, int expectedVersion) {
      super(
          "path="
              + path
              + " has formatVersion="
              + actualVersion
              + "; this release reads formatVersion="
              + expectedVersion);
    }
  }

  /**
   * Returns the value if the file exists; throws {@link MalformedDataException} if it is damaged.
   */
  public Optional<T> read() {
    return readAnyVersion(Function.identity(), Map.of());
  }

  /**
   * Like {@link #read}, but also accepts the format versions that are keys of {@code
   * earlierReaders}. A value of the current version passes through {@code convertCurrent}.
   */
  public <R> Optional<R> readAnyVersion(
      Function<T, R> convertCurrent, Map<Integer, Function<BinaryReader, R>> earlierReaders) {
    if (!disk.exists(path)) {
      return Optional.empty();
    }
    byte[] bytes = disk.readAllBytes(path);
    int length = bytes.length - Integer.BYTES;
    if (length < Integer.BYTES
        || ByteBuffer.wrap(bytes).getInt(length) != computeChecksum(bytes, length)) {
      throw new MalformedDataException("path=" + path + " fails its checksum");
    }
    var reader = new BinaryReader(bytes);
    int actualVersion = reader.readInt();
    Function<BinaryReader, R> readValue =
        actualVersion == formatVersion
            ? convertCurrent.compose(codec::read)
            : earlierReaders.get(actualVersion);
    if (readValue == null) {
      throw new UnsupportedVersionException(path, actualVersion, formatVersion);
    }
    return Optional.of(readValue.apply(reader));
  }

  public void write(T value) {
    disk.writeAtomically(path, encodeContents(value));
  }

  /** Writes an existing file in place. That needs no free space, but a crash can damage it. */
  public void overwrite(T value) {
    byte[] contents = encodeContents(value);
    try (DiskFile file = disk.openForWriting(path)) {
      file.writeFully(ByteBuffer.wrap(contents), 0);
      file.truncate(contents.length);
      file.sync();
    }
  }

  private byte[] encodeContents(T value) {
    var writer = new BinaryWriter(256);
    writer.writeInt(formatVersion);
    codec.write(value, writer);
    writer.writeInt(computeChecksum(writer.toByteArray(), writer.getSizeBytes()));
    return writer.toByteArray();
  }

  private static int computeChecksum(byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
