package io.turnstile.sql.sort;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.runtime.SystemDisk;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockFileTest {
  private static final int SMALL_BLOCK_BYTES = 100;
  private static final int LARGE_BLOCK_BYTES = 600_000;

  @TempDir private Path directory;

  @Test
  void sharesFilesBeyondTheDescriptorLimit() {
    var files = new TemporaryFiles(new SystemDisk(), directory, 0);
    List<BlockFile> blockFiles = Stream.generate(() -> new BlockFile(files)).limit(1100).toList();
    for (int i = 0; i < blockFiles.size(); i++) {
      blockFiles.get(i).appendBlock(createBlock(i, SMALL_BLOCK_BYTES));
    }
    // These three share a file. The extents of the first two interleave, and reuse the third's.
    List<BlockFile> sharers = List.of(blockFiles.get(0), blockFiles.get(1024), blockFiles.get(512));
    sharers.getLast().close();
    long firstOffset = sharers.getFirst().getSizeBytes();
    for (int i = 0; i < 6; i++) {
      sharers.get(i % 2).appendBlock(createBlock(i, LARGE_BLOCK_BYTES));
    }
    for (int i = 0; i < 6; i++) {
      long offset = firstOffset + (long) (i / 2) * (BlockFile.HEADER_BYTES + LARGE_BLOCK_BYTES);
      assertThat(sharers.get(i % 2).readBlock(offset, LARGE_BLOCK_BYTES))
          .isEqualTo(createBlock(i, LARGE_BLOCK_BYTES));
    }

    for (int i = blockFiles.size() - 1; i >= 0; i--) {
      if (i != 512) {
        assertThat(blockFiles.get(i).readBlock(0, SMALL_BLOCK_BYTES))
            .isEqualTo(createBlock(i, SMALL_BLOCK_BYTES));
        blockFiles.get(i).close();
      }
    }
    assertThat(files.getUsedBytes()).isZero();
  }

  private static ByteBuffer createBlock(int seed, int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    new Random(seed).nextBytes(bytes);
    return ByteBuffer.wrap(bytes);
  }
}
