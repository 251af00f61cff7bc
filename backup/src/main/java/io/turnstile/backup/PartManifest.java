package io.turnstile.backup;

import io.turnstile.log.LogInspector;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The parts that the archive in {@code directory} has had, so that a lost one is told from one that
 * never existed. A part is added once it has a durable batch, and before the slot passes that.
 * Release 0.4.0 ignores the file, so the listing can have further parts. Methods block, and throw
 * {@link MalformedDataException} at a loss.
 */
record PartManifest(Disk disk, Path directory) {
  /** The first segment of the part {@code name} began after {@code start} when it was added. */
  record Part(String name, LogPosition start) {}

  /** In the order of their creation. */
  record Contents(List<Part> parts) {}

  List<Part> listParts() {
    try {
      return getFile().read().map(Contents::parts).orElse(List.of());
    } catch (MalformedDataException e) {
      throw new MalformedDataException(
          e.getMessage() + "; delete that file if the archive has lost no log-NUMBER directory", e);
    }
  }

  /** Adds those of {@code partDirectories} that have a segment, and drops only pruned parts. */
  void addParts(List<Path> partDirectories) {
    List<Part> storedParts = listParts();
    Map<String, Part> partsByName = new TreeMap<>();
    for (Path path : partDirectories) {
      String name = String.valueOf(path.getFileName());
      new LogInspector(disk, path)
          .findFirstSegmentStart()
          .ifPresent(start -> partsByName.put(name, new Part(name, start)));
    }
    storedParts.forEach(part -> partsByName.put(part.name, part));
    List<Part> parts =
        partsByName.values().stream()
            .filter(part -> inspectPart(part).findPrunedPosition().isBefore(LogPosition.MAX))
            .toList();
    if (!parts.equals(storedParts)) {
      getFile().write(new Contents(parts));
    }
  }

  /** Fails if a part or its oldest segments are missing, although they were not pruned. */
  void checkParts() {
    listParts().forEach(part -> inspectPart(part).checkSegmentsReach(part.start));
  }

  /**
   * Fails if the last part is lost, without which the earlier ones end in a discarded history. The
   * loss of any other part breaks the chain of batches.
   */
  void checkLastPart() {
    List<Part> parts = listParts();
    if (parts.isEmpty()) {
      return;
    }
    Path lastPath = directory.resolve(parts.getLast().name);
    if (disk.listDirectory(directory, LogArchive.PART_NAME_PATTERN).stream()
        .filter(path -> path.compareTo(lastPath) >= 0)
        .allMatch(path -> new LogInspector(disk, path).findFirstSegmentStart().isEmpty())) {
      throw new MalformedDataException(
          "the segments in directory=%s are missing, and with them the history after position=%s. An earlier part, if any, has a history that 'turnstile recover' has discarded; give its directory as --archive to read that"
              .formatted(lastPath, parts.getLast().start));
    }
  }

  boolean hasLostPart() {
    return listParts().stream()
        .map(this::inspectPart)
        .anyMatch(
            part ->
                part.findFirstSegmentStart().isEmpty()
                    && part.findPrunedPosition().isBefore(LogPosition.MAX));
  }

  /** Records that the parts which have vanished before {@code position} are given up. */
  void markLostPartsPruned(LogPosition position) {
    for (Part part : listParts()) {
      if (part.start.isBefore(position) && inspectPart(part).findFirstSegmentStart().isEmpty()) {
        inspectPart(part).tryMarkPruned();
      }
    }
  }

  private LogInspector inspectPart(Part part) {
    return new LogInspector(disk, directory.resolve(part.name));
  }

  private StateFile<Contents> getFile() {
    return new StateFile<>(
        disk, directory.resolve("archive-parts"), 1, Codec.derive(Contents.class));
  }
}
