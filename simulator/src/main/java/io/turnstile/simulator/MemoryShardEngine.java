package io.turnstile.simulator;

import io.turnstile.log.Cursor;
import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ShardEngine;
import io.turnstile.storage.ShardException;
import io.turnstile.storage.buffer.BaseEngine;
import io.turnstile.storage.buffer.NodeBuffers;
import io.turnstile.storage.buffer.SortedRecords;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.snapshot.Snapshot;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A shard in a sorted map. As in RocksDB, a flush adds an immutable, checksummed table file, a
 * compaction merges the newest ones, a manifest names the live ones, and a checkpoint links them.
 */
final class MemoryShardEngine implements BaseEngine {
  /** A put, or a delete if {@code value} is empty. */
  private record Entry(byte[] key, Optional<byte[]> value) {}

  private record Table(List<Entry> entries) {}

  /** The tables are in the order from oldest to newest. */
  private record Manifest(byte[] state, List<String> tableNames, int nextFileNumber) {}

  /**
   * Creates the engines of one process.
   *
   * @param intactTables by path, the tables of the engines whose compaction has failed. They stand
   *     for the intact blocks of a damaged file, which RocksDB still reads.
   */
  record EngineFactory(
      Simulation simulation,
      Disk disk,
      NodeBuffers buffers,
      LongSupplier diskBytes,
      Map<Path, Table> intactTables)
      implements ShardEngine.Factory {
    /** The write buffers hold about 1 to 16 KiB, so that most of them are drained often. */
    EngineFactory(Simulation simulation, Environment process, LongSupplier diskBytes) {
      this(
          simulation,
          process.getDisk(),
          new NodeBuffers(
              (32L << 10) << process.getRandom().nextInt(5),
              () -> 1,
              process.createWorkerPool("shard-flush", 2),
              process.getRandom().nextLong()),
          diskBytes,
          new HashMap<>());
    }

    @Override
    public void createEngine(Path directory, byte[] state) {
      writeManifest(disk, directory, new Manifest(state, List.of(), 1));
    }

    @Override
    public ShardEngine openEngine(Path directory) {
      return buffers.createEngine(
          new MemoryShardEngine(this, directory, /* isCompactionEnabled= */ true));
    }

    @Override
    public ShardEngine openEngineWithoutCompaction(Path directory) {
      return buffers.createEngine(
          new MemoryShardEngine(this, directory, /* isCompactionEnabled= */ false));
    }

    @Override
    public byte[] readCheckpointState(Path directory) {
      return readManifest(disk, directory).state();
    }

    @Override
    public boolean isTableFile(String name) {
      return name.endsWith(TABLE_SUFFIX);
    }

    @Override
    public void verifyTableFiles(List<Path> paths) {
      paths.forEach(path -> readFile(disk, path, Table.class));
    }
  }

  private static final String TABLE_SUFFIX = ".table";
  private static final double BACKGROUND_FLUSH_PROBABILITY = 0.3;
  private static final int MAX_TABLE_COUNT = 4;

  private final Simulation simulation;
  private final Disk disk;
  private final Path directory;
  private final Map<Path, Table> intactTables;
  private final boolean isCompactionEnabled;

  /** The live tables, as they were read or written. */
  private final Map<Path, Table> liveTables = new HashMap<>();

  private boolean hasCompactionFailed;

  /** Replaced, never modified, so that snapshots can share it. */
  private NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);

  private final NavigableMap<byte[], Entry> unflushedEntries =
      new TreeMap<>(Arrays::compareUnsigned);
  private byte[] state;
  private final LongSupplier diskBytes;
  private Manifest manifest;
  private int nextFileNumber;
  private boolean isClosed;

  private MemoryShardEngine(EngineFactory factory, Path directory, boolean isCompactionEnabled) {
    simulation = factory.simulation();
    disk = factory.disk();
    diskBytes = factory.diskBytes();
    intactTables = factory.intactTables();
    this.directory = directory;
    this.isCompactionEnabled = isCompactionEnabled;
    manifest = readManifest(disk, directory);
    for (Entry entry : readEntries(manifest.tableNames()).values()) {
      entry.value().ifPresent(value -> entries.put(entry.key(), value));
    }
    state = manifest.state();
    nextFileNumber = manifest.nextFileNumber();
  }

  /** Returns the cursor from which the shard in {@code directory} would continue after a crash. */
  static Cursor readDurableCursor(Disk disk, Path directory) {
    var reader = new BinaryReader(readManifest(disk, directory).state());
    // The format version, the shard index and the shard count precede the cursor.
    for (int i = 0; i < 3; i++) {
      var _ = reader.readInt();
    }
    return Cursor.CODEC.read(reader);
  }

  /** Applies {@code mutation} to {@code entries}. */
  static void applyMutation(Mutation mutation, NavigableMap<byte[], byte[]> entries) {
    switch (mutation.kind()) {
      case PUT -> entries.put(mutation.key(), mutation.value());
      case DELETE -> entries.remove(mutation.key());
      case DELETE_RANGE -> entries.subMap(mutation.key(), mutation.value()).clear();
    }
  }

  @Override
  public void write(List<Mutation> mutations, byte[] newState) {
    checkOpen();
    if (simulation.drawChance(BACKGROUND_FLUSH_PROBABILITY)) {
      flush();
    }
    if (!mutations.isEmpty()) {
      entries = new TreeMap<>(entries);
    }
    for (Mutation mutation : mutations) {
      List<byte[]> keys =
          mutation.kind() == Mutation.Kind.DELETE_RANGE
              ? List.copyOf(entries.subMap(mutation.key(), mutation.value()).keySet())
              : List.of(mutation.key());
      applyMutation(mutation, entries);
      keys.forEach(
          key -> unflushedEntries.put(key, new Entry(key, Optional.ofNullable(entries.get(key)))));
    }
    state = newState;
  }

  @Override
  public void writeSorted(SortedRecords records, byte[] newState) {
    write(records.toMutations(), newState);
  }

  /** The flush is left to chance, as any background flush is. */
  @Override
  public void startFlush() {
    checkOpen();
  }

  @Override
  public Snapshot createSnapshot() {
    checkOpen();
    NavigableMap<byte[], byte[]> frozen = entries;
    return new Snapshot() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        checkOpen();
        return frozen.get(key);
      }

      @Override
      public KeyValueIterator scan(KeyRange range, boolean isReverse) {
        checkOpen();
        NavigableMap<byte[], byte[]> selected =
            frozen.subMap(range.start(), true, range.end(), false);
        return createIterator(
            (isReverse ? selected.descendingMap() : selected).entrySet().iterator());
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void flush() {
    checkOpen();
    List<String> names = manifest.tableNames();
    int keptCount =
        names.size() < MAX_TABLE_COUNT || unflushedEntries.isEmpty() || !isCompactionEnabled
            ? names.size()
            : simulation.getRandom().nextInt(names.size());
    List<String> mergedNames = names.subList(keptCount, names.size());
    NavigableMap<byte[], Entry> merged = readForCompaction(mergedNames);
    merged.putAll(unflushedEntries);
    List<String> nextNames = new ArrayList<>(names.subList(0, keptCount));
    if (!merged.isEmpty()) {
      nextNames.add("%06d%s".formatted(nextFileNumber++, TABLE_SUFFIX));
      Path path = directory.resolve(nextNames.getLast());
      var table = new Table(List.copyOf(merged.values()));
      writeFile(disk, path, Table.class, table);
      liveTables.put(path, table);
    }
    var nextManifest = new Manifest(state, nextNames, nextFileNumber);
    writeManifest(disk, directory, nextManifest);
    manifest = nextManifest;
    unflushedEntries.clear();
    mergedNames.forEach(name -> liveTables.remove(directory.resolve(name)));
    runOnDisk(
        directory,
        () -> mergedNames.forEach(name -> disk.deleteRecursively(directory.resolve(name))));
  }

  @Override
  public byte[] getDurableState() {
    checkOpen();
    return manifest.state();
  }

  @Override
  public byte[] createCheckpoint(Path target) {
    flush();
    writeManifest(disk, target, manifest);
    for (String name : manifest.tableNames()) {
      Path table = directory.resolve(name);
      runOnDisk(table, () -> disk.createHardLink(target.resolve(name), table));
    }
    return state;
  }

  @Override
  public List<String> listTableFiles() {
    checkOpen();
    return manifest.tableNames();
  }

  @Override
  public void setServing(boolean isServing) {}

  @Override
  public long getDiskBytes() {
    return diskBytes.getAsLong();
  }

  @Override
  public long estimateDiskBytes(KeyRange range) {
    throw new UnsupportedOperationException("the simulator has no sizes of key ranges");
  }

  @Override
  public void close() {
    isClosed = true;
  }

  @Override
  public void checkOpen() {
    if (isClosed) {
      throw new ShardException(ShardException.Kind.CLOSED, "directory=" + directory + " is closed");
    }
  }

  @Override
  public boolean hasBackgroundError() {
    return hasCompactionFailed;
  }

  private NavigableMap<byte[], Entry> readForCompaction(List<String> tableNames) {
    try {
      return readEntries(tableNames);
    } catch (ShardException e) {
      if (e.getKind() == ShardException.Kind.DAMAGED) {
        hasCompactionFailed = true;
        intactTables.putAll(liveTables);
      }
      throw e;
    }
  }

  /** Returns the newest entry of each key. */
  private NavigableMap<byte[], Entry> readEntries(List<String> tableNames) {
    NavigableMap<byte[], Entry> result = new TreeMap<>(Arrays::compareUnsigned);
    for (String name : tableNames) {
      Path path = directory.resolve(name);
      Table table =
          Optional.ofNullable(isCompactionEnabled ? null : intactTables.get(path))
              .orElseGet(() -> readFile(disk, path, Table.class));
      liveTables.put(path, table);
      table.entries().forEach(entry -> result.put(entry.key(), entry));
    }
    return result;
  }

  private static KeyValueIterator createIterator(Iterator<Map.Entry<byte[], byte[]>> remaining) {
    return new KeyValueIterator() {
      private Map.@Nullable Entry<byte[], byte[]> current;

      @Override
      public boolean advance() {
        current = remaining.hasNext() ? remaining.next() : null;
        return current != null;
      }

      @Override
      public byte[] getKey() {
        return Objects.requireNonNull(current).getKey();
      }

      @Override
      public byte[] getValue() {
        return Objects.requireNonNull(current).getValue();
      }

      @Override
      public void close() {}
    };
  }

  private static void writeManifest(Disk disk, Path directory, Manifest manifest) {
    runOnDisk(
        directory,
        () -> {
          disk.createDirectories(directory);
          disk.openForWriting(directory.resolve("empty")).close();
        });
    writeFile(disk, directory.resolve("manifest"), Manifest.class, manifest);
  }

  private static Manifest readManifest(Disk disk, Path directory) {
    return readFile(disk, directory.resolve("manifest"), Manifest.class);
  }

  private static <T> void writeFile(Disk disk, Path path, Class<T> type, T contents) {
    runOnDisk(path, () -> new StateFile<>(disk, path, 1, Codec.derive(type)).write(contents));
  }

  private static <T> T readFile(Disk disk, Path path, Class<T> type) {
    try {
      return new StateFile<>(disk, path, 1, Codec.derive(type)).read().orElseThrow();
    } catch (MalformedDataException | NoSuchElementException e) {
      throw new ShardException(ShardException.Kind.DAMAGED, "cannot read path=" + path, e);
    } catch (UncheckedIOException e) {
      throw ShardException.translate(path, e);
    }
  }

  private static void runOnDisk(Path path, Runnable operation) {
    try {
      operation.run();
    } catch (UncheckedIOException e) {
      throw ShardException.translate(path, e);
    }
  }
}
