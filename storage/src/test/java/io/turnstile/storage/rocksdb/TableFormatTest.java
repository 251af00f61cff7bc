package io.turnstile.storage.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.Mutation;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.storage.ShardEngine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Table files travel to nodes of the previous release, which must be able to read them. */
final class TableFormatTest {
  private static final int FOOTER_BYTES = 53;
  private static final long BLOCK_BASED_TABLE_MAGIC = 0x88e241b785f4cff7L;
  private static final byte XXH3_CHECKSUM_TYPE = 4;

  @TempDir Path directory;

  @Test
  void tableFilesHaveFormatVersion7AndXxh3Checksums() throws IOException {
    Path shard = directory.resolve("shard");
    byte[] state = {1};
    try (var factory = new RocksDbEngineFactory(Path.of("target", "native"), 2 << 20, 1 << 20)) {
      factory.createEngine(shard, state);
      ShardEngine engine = factory.openEngine(shard);
      engine.setServing(true);
      engine.runMaintenance();
      engine.write(List.of(new Mutation(Mutation.Kind.PUT, new byte[] {1}, new byte[9])), state);
      engine.flush();
    }
    List<Path> paths = new SystemDisk().listDirectory(shard, ".*\\.sst");
    assertThat(paths).hasSize(2);
    for (Path path : paths) {
      byte[] bytes = Files.readAllBytes(path);
      ByteBuffer footer =
          ByteBuffer.wrap(bytes)
              .slice(bytes.length - FOOTER_BYTES, FOOTER_BYTES)
              .order(ByteOrder.LITTLE_ENDIAN);
      assertThat(footer.get(0)).isEqualTo(XXH3_CHECKSUM_TYPE);
      assertThat(footer.getInt(FOOTER_BYTES - Long.BYTES - Integer.BYTES)).isEqualTo(7);
      assertThat(footer.getLong(FOOTER_BYTES - Long.BYTES)).isEqualTo(BLOCK_BASED_TABLE_MAGIC);
    }
  }
}
