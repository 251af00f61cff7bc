package io.turnstile.sql.sort;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import io.turnstile.runtime.MemoryBudget;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.sql.encoding.IndexCodec.Entry;
import io.turnstile.sql.expression.MemoryPool;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class EntrySorterTest {
  private final MemoryBudget budget = new MemoryBudget(2 << 20);
  private final List<DiskFile> openedFiles = new ArrayList<>();
  private final List<Entry> entries = createEntries();
  @TempDir private Path directory;

  /** Returns 5 MB, with some entries that exceed a block. */
  private static List<Entry> createEntries() {
    var random = new Random(1);
    List<Entry> entries = new ArrayList<>();
    for (int i = 0; i < 100_000; i++) {
      var entry = new Entry(new byte[8 + random.nextInt(20)], new byte[i % 9999 == 0 ? 20_000 : 9]);
      random.nextBytes(entry.key());
      random.nextBytes(entry.value());
      entries.add(entry);
    }
    return entries;
  }

  private EntrySorter createSorter(long freeBytes) {
    return new EntrySorter(new MemoryPool(budget), createFiles(freeBytes, 0), 2);
  }

  private TemporaryFiles createFiles(long freeBytes, long minFreeBytes) {
    var systemDisk = new SystemDisk();
    var disk =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, arguments) -> {
                  Object result = method.invoke(systemDisk, arguments);
                  if (result instanceof DiskFile file) {
                    openedFiles.add(file);
                  }
                  return method.getName().equals("getFreeBytes") ? freeBytes : result;
                });
    return new TemporaryFiles(disk, directory, minFreeBytes);
  }

  private void addEntries(EntrySorter sorter) {
    try (EntrySorter.Writer first = sorter.openWriter();
        EntrySorter.Writer second = sorter.openWriter()) {
      for (int i = 0; i < entries.size(); i++) {
        (i % 3 == 0 ? first : second).addEntry(entries.get(i));
      }
    }
  }

  private static List<Entry> readEntries(EntrySorter sorter) {
    List<Entry> sorted = new ArrayList<>();
    sorter.sortEntries(Runnable::run, () -> {}).forEachRemaining(sorted::add);
    return sorted;
  }

  @Test
  void sortsMoreThanItsMemoryInAFileWithoutAName() {
    try (EntrySorter sorter = createSorter(Long.MAX_VALUE)) {
      addEntries(sorter);
      assertThat(directory).isEmptyDirectory();
      List<Entry> sorted = readEntries(sorter);
      entries.sort(Comparator.comparing(Entry::key, Arrays::compareUnsigned));
      assertThat(sorted).hasSameSizeAs(entries);
      for (int i = 0; i < sorted.size(); i++) {
        assertThat(sorted.get(i).hasSameBytes(entries.get(i))).isTrue();
      }
    }
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void detectsADamagedRun() {
    try (EntrySorter sorter = createSorter(Long.MAX_VALUE)) {
      addEntries(sorter);
      openedFiles.getFirst().writeFully(ByteBuffer.allocate(8), 100);
      assertThatThrownBy(() -> readEntries(sorter)).hasMessageContaining("wrong checksum");
    }
  }

  @Test
  void leavesHalfOfTheFreeSpace() {
    try (EntrySorter sorter = createSorter(1 << 20)) {
      assertThatThrownBy(() -> addEntries(sorter)).hasMessageContaining("half of the free space");
    }
  }

  @Test
  void keepsTheOrderOfEqualKeysThroughSeveralMergePasses() {
    TemporaryFiles files = createFiles(Long.MAX_VALUE, 0);
    entries.replaceAll(
        entry -> new Entry(Arrays.copyOf(entry.key(), entry.key().length % 2), entry.value()));
    try (var sorter = new EntrySorter(new MemoryPool(budget), files, 0, 0)) {
      try (EntrySorter.Writer writer = sorter.openWriter()) {
        entries.forEach(writer::addEntry);
      }
      List<Entry> sorted = readEntries(sorter);
      assertThat(openedFiles).hasSizeGreaterThan(1);
      entries.sort(Comparator.comparing(Entry::key, Arrays::compareUnsigned));
      assertThat(sorted).hasSameSizeAs(entries);
      for (int i = 0; i < sorted.size(); i++) {
        assertThat(sorted.get(i).hasSameBytes(entries.get(i))).isTrue();
      }
    }
    assertThat(files.getUsedBytes()).isZero();
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void limitsAllFilesTogetherAndKeepsTheReserve() {
    TemporaryFiles files = createFiles(107 << 20, 100 << 20);
    try (var first = new EntrySorter(new MemoryPool(budget), files, 2);
        var second = new EntrySorter(new MemoryPool(budget), files, 2)) {
      addEntries(first);
      assertThatThrownBy(() -> addEntries(second)).hasMessageContaining("half of the free space");
    }
    assertThat(files.getUsedBytes()).isZero();
  }

  @Test
  void deletesTheFileOfACrashBeforeItsUnlinking() throws IOException {
    Files.createFile(directory.resolve("sort-" + UUID.randomUUID() + ".tmp"));
    Path otherFile = Files.createFile(directory.resolve("sort-order.tmp"));
    createFiles(0, 0).deleteOrphanedFiles();
    assertThat(new SystemDisk().listDirectory(directory)).containsExactly(otherFile);
  }
}
