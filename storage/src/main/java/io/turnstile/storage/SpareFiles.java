package io.turnstile.storage;

import io.turnstile.runtime.Disk;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The table files of old shards and abandoned downloads, which a copy links instead of fetching.
 * Only an equal {@link ContentHash} makes a file reusable. Methods block; calls for one shard are
 * serial.
 */
final class SpareFiles {
  private static final Logger logger = LoggerFactory.getLogger(SpareFiles.class);

  private record SpareFile(FileInventory inventory, String name, Disk.FileStatus status) {
    Path getPath() {
      return inventory.getDirectory().resolve(name);
    }

    Optional<ContentHash> findTrustedHash() {
      return inventory.findTrustedHash(name, status);
    }

    FileSample.SampledFile describeFile() {
      return new FileSample.SampledFile(
          name, status.sizeBytes(), inventory.findEntry(name).map(entry -> entry.digest().hash()));
    }
  }

  private final FileContext context;
  private final ShardDirectories directories;

  SpareFiles(FileContext context, ShardDirectories directories) {
    this.context = context;
    this.directories = directories;
  }

  /** See {@link Store#sampleReusableFiles}. */
  FileSample sampleFiles(int shardIndex, Optional<FileInventory> openInventory) {
    List<FileInventory> inventories = loadInventories(shardIndex);
    Path shardDirectory = directories.getDirectory(shardIndex);
    List<FileSample.SampledFile> files = new ArrayList<>();
    openInventory
        .or(() -> loadInventory(shardDirectory))
        .ifPresentOrElse(
            inventories::add, () -> files.addAll(describeFilesWithoutHashes(shardDirectory)));
    listFiles(inventories).stream().map(SpareFile::describeFile).distinct().forEach(files::add);
    return FileSample.selectFrom(files);
  }

  /** The table files in {@code directory} take disk space even if its inventory is unreadable. */
  private List<FileSample.SampledFile> describeFilesWithoutHashes(Path directory) {
    List<FileSample.SampledFile> files = new ArrayList<>();
    for (String name : tryOperation(() -> context.listTableFiles(directory)).orElse(List.of())) {
      tryOperation(() -> context.disk().getStatus(directory.resolve(name)))
          .map(status -> new FileSample.SampledFile(name, status.sizeBytes(), Optional.empty()))
          .ifPresent(files::add);
    }
    return files;
  }

  /** See {@link Store#linkReusableFiles}. */
  Set<String> linkFiles(
      int shardIndex,
      Optional<Shard> openShard,
      List<CheckpointFile> neededFiles,
      Path targetDirectory) {
    Map<ContentHash, CheckpointFile> missingByHash = new HashMap<>();
    Map<Long, Integer> missingCountBySize = new HashMap<>();
    for (CheckpointFile file : neededFiles) {
      if (file.digest().isPresent() && context.engineFactory().isTableFile(file.name())) {
        missingByHash.put(file.digest().get().hash(), file);
        missingCountBySize.merge(file.sizeBytes(), 1, Integer::sum);
      }
    }
    List<FileInventory> inventories = loadInventories(shardIndex);
    List<SpareFile> files = listFiles(inventories);
    Path shardDirectory = directories.getDirectory(shardIndex);
    if (openShard.isPresent()) {
      // The directory of an open shard also has files that are still being written.
      files.addAll(
          listFiles(openShard.get().getInventory(), openShard.get().getEngine()::listTableFiles));
    } else {
      List<FileInventory> shardInventories = loadInventory(shardDirectory).stream().toList();
      files.addAll(listFiles(shardInventories));
      inventories.addAll(shardInventories);
    }
    // The trusted files come first, so that fewer of the others need to be read.
    files.sort(Comparator.comparing(file -> file.findTrustedHash().isEmpty()));
    Set<String> linkedNames = new TreeSet<>();
    List<Path> unusedPaths = new ArrayList<>();
    for (SpareFile file : files) {
      CheckpointFile needed =
          file.findTrustedHash()
              .or(
                  () ->
                      missingCountBySize.getOrDefault(file.status().sizeBytes(), 0) > 0
                          ? readHash(file)
                          : Optional.empty())
              .map(missingByHash::get)
              .orElse(null);
      if (needed != null && tryLink(targetDirectory.resolve(needed.name()), file.getPath())) {
        missingByHash.remove(needed.digest().orElseThrow().hash());
        missingCountBySize.merge(needed.sizeBytes(), -1, Integer::sum);
        linkedNames.add(needed.name());
      } else if (!file.inventory().getDirectory().equals(shardDirectory)) {
        unusedPaths.add(file.getPath());
      }
    }
    directories.deleteInBackground(unusedPaths);
    // A shard's damaged inventory stays on disk, so that its reopening verifies every file.
    inventories.stream()
        .filter(
            inventory ->
                !inventory.wasDamaged() || !inventory.getDirectory().equals(shardDirectory))
        .forEach(FileInventory::trySave);
    return linkedNames;
  }

  /** See {@link Store#retainFiles}. */
  void retainFiles(int shardIndex, Path directory, List<CheckpointFile> completeFiles) {
    Path spareDirectory = directories.allocateSpareDirectory(shardIndex);
    context.disk().createDirectories(spareDirectory);
    List<CheckpointFile> retainedFiles = new ArrayList<>();
    for (CheckpointFile file : completeFiles) {
      Path link = spareDirectory.resolve(file.name());
      if (context.engineFactory().isTableFile(file.name())
          && tryLink(link, directory.resolve(file.name()))) {
        try {
          context.syncFile(link);
          retainedFiles.add(file);
        } catch (UncheckedIOException e) {
          // The page cache would hide a lost write from a later verification.
          context.disk().deleteRecursively(link);
        }
      }
    }
    var inventory = new FileInventory(context, spareDirectory);
    inventory.addFiles(retainedFiles, FileInventory.State.VERIFIED);
    inventory.save();
  }

  /** Makes the next copy read each of a shard's old files before it reuses the file. */
  void suspectFiles(int shardIndex, Optional<FileInventory> openInventory) {
    List<FileInventory> inventories = loadInventories(shardIndex);
    openInventory
        .or(
            () ->
                loadInventory(directories.getDirectory(shardIndex))
                    .filter(inventory -> !inventory.wasDamaged()))
        .ifPresent(inventories::add);
    for (FileInventory inventory : inventories) {
      inventory.suspectFiles(_ -> true);
      inventory.save();
    }
  }

  private List<FileInventory> loadInventories(int shardIndex) {
    List<FileInventory> inventories = new ArrayList<>();
    for (Path directory : directories.listSpareDirectories(shardIndex)) {
      loadInventory(directory).ifPresent(inventories::add);
    }
    return inventories;
  }

  private Optional<FileInventory> loadInventory(Path directory) {
    return tryOperation(() -> new FileInventory(context, directory));
  }

  private List<SpareFile> listFiles(List<FileInventory> inventories) {
    List<SpareFile> files = new ArrayList<>();
    for (FileInventory inventory : inventories) {
      files.addAll(listFiles(inventory, () -> context.listTableFiles(inventory.getDirectory())));
    }
    return files;
  }

  private static List<SpareFile> listFiles(
      FileInventory inventory, Supplier<List<String>> listNames) {
    List<SpareFile> files = new ArrayList<>();
    for (String name : tryOperation(listNames).orElse(List.of())) {
      tryOperation(() -> new SpareFile(inventory, name, inventory.readStatus(name)))
          .ifPresent(files::add);
    }
    return files;
  }

  private static Optional<ContentHash> readHash(SpareFile file) {
    return tryOperation(() -> file.inventory().verifyFile(file.name()).digest().hash());
  }

  private boolean tryLink(Path link, Path existingFile) {
    return tryOperation(
            () -> {
              context.disk().deleteRecursively(link);
              context.disk().createHardLink(link, existingFile);
              return link;
            })
        .isPresent();
  }

  /** Returns empty after any I/O error: an old file is optional, so the copy fetches it instead. */
  private static <T> Optional<T> tryOperation(Supplier<T> operation) {
    try {
      return Optional.of(operation.get());
    } catch (ShardException | UncheckedIOException e) {
      logger.info("An old file is not reused: {}", e.getMessage());
      return Optional.empty();
    }
  }
}
