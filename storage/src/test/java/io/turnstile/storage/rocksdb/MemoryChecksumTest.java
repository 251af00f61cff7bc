package io.turnstile.storage.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.runtime.SystemDisk;
import io.turnstile.storage.ShardException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Covers RocksDB's options and the reactions to their errors, without changing its memory. */
final class MemoryChecksumTest {
  @TempDir Path directory;

  @Test
  void shardIsOpenedWithChecksumsForItsMemory() throws IOException {
    try (var factory = new RocksDbEngineFactory(Path.of("target", "native"), 2 << 20, 1 << 20)) {
      factory.createEngine(directory.resolve("shard"), new byte[] {1});
    }
    Path optionsFile =
        new SystemDisk().listDirectory(directory.resolve("shard"), "OPTIONS-\\d+").getLast();
    assertThat(Files.readString(optionsFile))
        .contains("memtable_protection_bytes_per_key=4", "block_protection_bytes_per_key=2");
  }

  @Test
  void changedMemtableReopensTheShardInsteadOfCopyingIt() {
    RocksDBException failure =
        createCorruption("Corrupted memtable entry, per key-value checksum verification failed.");
    assertThat(RocksDbFailures.translate(directory, failure).getKind())
        .isEqualTo(ShardException.Kind.DEVICE_ERROR);
  }

  @Test
  void changedCachedBlockFailsTheReadAndThenHaltsTheNode() {
    var guard = new NativeGuard(directory);
    guard.checkBlockCache();
    assertThatThrownBy(
            () ->
                guard.run(
                    () -> {
                      throw createCorruption(
                          "Corrupted block entry: per key-value checksum verification failed.");
                    }))
        .isInstanceOfSatisfying(
            ShardException.class,
            e -> assertThat(e.getKind()).isEqualTo(ShardException.Kind.TRANSIENT));
    assertThatThrownBy(guard::checkBlockCache).isExactlyInstanceOf(IllegalStateException.class);
  }

  private static RocksDBException createCorruption(String message) {
    return new RocksDBException(
        message, new Status(Status.Code.Corruption, Status.SubCode.None, message));
  }
}
