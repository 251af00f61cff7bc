package io.turnstile.backup;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.snapshot.CopyProgress;
import io.turnstile.storage.Store;
import io.turnstile.transport.Address;
import io.turnstile.transport.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Takes a backup the way a node joins, without becoming a member: it follows the log from a start
 * barrier, copies and installs one shard at a time, and stops all shards at an end barrier. The
 * source therefore keeps one checkpoint and no extra log. Runs on the calling thread.
 *
 * <p>Once few file descriptors are free, it closes each copied shard, keeps the log itself, and
 * replays it for one group of shards at a time.
 */
public final class BackupWriter {
  /** Receives a backup's progress, on the thread that writes it. */
  public interface Listener {
    void onShardCopied(int copiedCount, int shardCount, CopyProgress.Summary progress);

    /** From now on, the output directory also holds the log until the backup ends. */
    void onDescriptorShortage();
  }

  /** RocksDB holds six descriptors, and up to ten table files even at its lowest limit. */
  private static final int DESCRIPTORS_PER_SHARD = 16;

  /** For the table files that an open shard adds while the next shard is copied. */
  private static final int SPARE_DESCRIPTORS_PER_SHARD = 4;

  /** For connections, downloads, log segments and compactions. */
  private static final int RESERVED_DESCRIPTOR_COUNT = 128;

  /** Holds an unfinished backup, which the next attempt continues. */
  static final String WORK_DIRECTORY_NAME = "incomplete";

  /** Where a backup comes from, in order of preference, and how fast. */
  record Source(
      Network network, List<Address> addresses, int shardCount, OptionalLong maxBytesPerSecond) {}

  private final Disk disk;
  private final Source source;
  private final OfflineStore offline;
  private final BackupSession session;
  private final ShardFetcher fetcher;

  private BackupWriter(
      Environment environment,
      Source source,
      BackupSources sources,
      OfflineStore offline,
      Path workDirectory) {
    this.source = source;
    this.offline = offline;
    disk = environment.getDisk();
    fetcher =
        new ShardFetcher(
            environment,
            sources,
            source.maxBytesPerSecond,
            offline.getStore(),
            workDirectory.resolve("incoming"));
    var log = new LogCopier(offline.getChangeLog());
    session = new BackupSession(sources, log.getEnd(), log::appendBatch, this::checkOutput);
  }

  /**
   * Writes a backup into {@code outputDirectory}, which is empty or holds an interrupted one.
   *
   * @param baseDirectory an earlier backup, whose unchanged files are linked instead of fetched
   */
  public static BackupManifest writeBackup(
      ClusterEndpoints endpoints,
      Path outputDirectory,
      Optional<Path> baseDirectory,
      OptionalLong maxBytesPerSecond,
      Listener listener)
      throws IOException {
    if (baseDirectory.isPresent()) {
      checkBase(baseDirectory.get(), outputDirectory);
    }
    try (var cluster = ClusterConnection.open(endpoints)) {
      var source =
          new Source(
              cluster.network(),
              cluster.listSourceAddresses(),
              cluster.status().shardCount(),
              maxBytesPerSecond);
      return OutputDirectory.fillOrResume(
          "--output",
          outputDirectory,
          environment -> copyShards(environment, source, outputDirectory, baseDirectory, listener));
    }
  }

  private static void checkBase(Path directory, Path outputDirectory) throws IOException {
    if (!BackupManifest.exists(new SystemDisk(), directory)) {
      throw BackupException.createInvalidValueError(
          "--base", directory + " is not a complete backup");
    }
    Path outputAncestor = outputDirectory.toAbsolutePath();
    while (!new SystemDisk().exists(outputAncestor)) {
      outputAncestor = Objects.requireNonNull(outputAncestor.getParent());
    }
    if (!Files.getFileStore(directory).equals(Files.getFileStore(outputAncestor))) {
      throw BackupException.createInvalidValueError(
          "--base",
          directory + " is not on the file system of --output, so its files cannot be linked");
    }
  }

  private static BackupManifest copyShards(
      Environment environment,
      Source source,
      Path outputDirectory,
      Optional<Path> baseDirectory,
      Listener listener) {
    Disk disk = environment.getDisk();
    Path workDirectory = outputDirectory.resolve(WORK_DIRECTORY_NAME);
    var sources =
        new BackupSources(
            source.network, environment.createEventLoop("backup-sources"), source.addresses);
    Cursor start = BackupSession.appendStartBarrier(sources);
    BackupManifest manifest;
    try (var offline = new OfflineStore(environment, workDirectory, source.shardCount, start)) {
      var writer = new BackupWriter(environment, source, sources, offline, workDirectory);
      writer.retainOldFiles(outputDirectory, baseDirectory);
      ChangeLog.Pin pin = offline.getChangeLog().createPin(start.position());
      int groupSize = writer.chooseGroupSize(workDirectory);
      boolean keepsShardsOpen = true;
      List<Store.Checkpoint> checkpoints = new ArrayList<>();
      for (int shardIndex = 0; shardIndex < source.shardCount; shardIndex++) {
        LogPosition position = writer.session.getEnd().position();
        if (keepsShardsOpen) {
          pin.moveTo(position);
        }
        writer.session.await(writer.fetcher.fetchShard(shardIndex, position));
        if (keepsShardsOpen
            && groupSize < source.shardCount
            && !writer.hasSpareDescriptors(shardIndex + 1)) {
          keepsShardsOpen = false;
          listener.onDescriptorShortage();
        }
        while (!keepsShardsOpen && checkpoints.size() <= shardIndex) {
          checkpoints.add(
              writer.replaceWithCheckpoint(checkpoints.size(), position, outputDirectory));
        }
        listener.onShardCopied(
            shardIndex + 1, source.shardCount, writer.fetcher.getDownloader().getProgress());
      }
      Store.Digests expected = writer.session.appendEndBarrier();
      ClusterVersion version = writer.session.fetchClusterVersion(expected.cursor());
      if (keepsShardsOpen) {
        writer.exportOpenShards(expected, outputDirectory);
      } else {
        writer.exportInGroups(checkpoints, groupSize, expected, outputDirectory);
      }
      manifest = writer.describeShards(expected.cursor(), version, outputDirectory);
    }
    manifest.replaceWorkDirectory(disk, workDirectory);
    return manifest;
  }

  private void checkOutput() {
    offline.checkNoShardIsLost();
    fetcher.getDownloader().checkDisk();
  }

  private void retainOldFiles(Path outputDirectory, Optional<Path> baseDirectory) {
    fetcher.retainInterruptedDownloads();
    for (int shardIndex = 0; shardIndex < source.shardCount; shardIndex++) {
      Path exportedDirectory = BackupManifest.getShardDirectory(outputDirectory, shardIndex);
      fetcher.retainFiles(shardIndex, exportedDirectory);
      disk.deleteRecursively(exportedDirectory);
      if (baseDirectory.isPresent()) {
        fetcher.retainFiles(
            shardIndex, BackupManifest.getShardDirectory(baseDirectory.get(), shardIndex));
      }
    }
    offline.deleteSpareInventories();
  }

  private boolean hasSpareDescriptors(int openShardCount) {
    return disk.getFreeDescriptorCount()
        >= RESERVED_DESCRIPTOR_COUNT + (long) SPARE_DESCRIPTORS_PER_SHARD * openShardCount;
  }

  /** Returns how many shards of any size may be open at once. Only a checkpoint can close one. */
  private int chooseGroupSize(Path workDirectory) {
    long descriptorCount = disk.getFreeDescriptorCount() - RESERVED_DESCRIPTOR_COUNT;
    int groupSize = Math.clamp(descriptorCount / DESCRIPTORS_PER_SHARD, 1, source.shardCount);
    // The engine gives fewer shards more table files each, up to half of all descriptors.
    return groupSize < source.shardCount && canCreateHardLinks(workDirectory)
        ? Math.ceilDiv(groupSize, 2)
        : source.shardCount;
  }

  /** A checkpoint needs hard links. */
  private boolean canCreateHardLinks(Path workDirectory) {
    Path directory = workDirectory.resolve("link-test");
    disk.deleteRecursively(directory);
    disk.createDirectories(directory);
    disk.openForWriting(directory.resolve("file")).close();
    try {
      disk.createHardLink(directory.resolve("link"), directory.resolve("file"));
      return true;
    } catch (UncheckedIOException _) {
      return false;
    }
  }

  /** Closes a shard at or after {@code position}, and leaves its files in the output directory. */
  private Store.Checkpoint replaceWithCheckpoint(
      int shardIndex, LogPosition position, Path outputDirectory) {
    Path directory = BackupManifest.getShardDirectory(outputDirectory, shardIndex);
    Store.Checkpoint checkpoint =
        session.await(offline.getStore().createCheckpoint(shardIndex, position, directory));
    session.await(offline.getStore().deleteShard(shardIndex));
    return checkpoint;
  }

  /** Brings every shard to the barrier, and checks its digest against the source's. */
  private void exportOpenShards(Store.Digests expected, Path outputDirectory) {
    Cursor barrier = expected.cursor();
    Optional<Store.Digests> actual =
        session.await(offline.getStore().getDigests(barrier.position()));
    if (!actual.equals(Optional.of(expected))) {
      throw new MalformedDataException(
          "the backup has digests=" + actual + "; the source has " + expected);
    }
    for (int shardIndex = 0; shardIndex < source.shardCount; shardIndex++) {
      offline.exportShard(
          shardIndex, barrier, BackupManifest.getShardDirectory(outputDirectory, shardIndex));
    }
  }

  /** Like {@link #exportOpenShards}, for the closed shards in {@code checkpoints}. */
  private void exportInGroups(
      List<Store.Checkpoint> checkpoints,
      int groupSize,
      Store.Digests expected,
      Path outputDirectory) {
    Store store = offline.getStore();
    Cursor barrier = expected.cursor();
    for (int startIndex = 0; startIndex < source.shardCount; startIndex += groupSize) {
      int endIndex = Math.min(startIndex + groupSize, source.shardCount);
      for (int shardIndex = startIndex; shardIndex < endIndex; shardIndex++) {
        session.await(store.installShard(shardIndex, checkpoints.get(shardIndex)));
      }
      for (int shardIndex = startIndex; shardIndex < endIndex; shardIndex++) {
        Optional<Long> digest = session.await(store.getShardDigest(shardIndex, barrier));
        Cursor cursor =
            replaceWithCheckpoint(shardIndex, barrier.position(), outputDirectory).cursor();
        if (!digest.equals(Optional.of(expected.shardDigests().get(shardIndex)))
            || !cursor.equals(barrier)) {
          throw new MalformedDataException(
              "shardIndex=%d of the backup has digest=%s and cursor=%s; the source has %s"
                  .formatted(shardIndex, digest, cursor, expected));
        }
      }
    }
  }

  private BackupManifest describeShards(
      Cursor barrier, ClusterVersion version, Path outputDirectory) {
    List<List<BackupManifest.StoredFile>> shards = new ArrayList<>();
    for (int shardIndex = 0; shardIndex < source.shardCount; shardIndex++) {
      Path directory = BackupManifest.getShardDirectory(outputDirectory, shardIndex);
      List<Path> paths = disk.listDirectory(directory);
      for (Path path : paths) {
        try (DiskFile file = disk.openForWriting(path)) {
          file.sync();
        }
      }
      disk.syncDirectory(directory);
      shards.add(paths.stream().map(path -> FileCopier.describeFile(disk, path)).toList());
      // After the checksums, so that they cannot describe damage that this check missed.
      offline.verifyTableFiles(paths);
    }
    return BackupManifest.create(barrier, version, shards);
  }
}
