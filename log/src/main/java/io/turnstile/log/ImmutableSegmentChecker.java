package io.turnstile.log;

import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the lost segments in a log of {@link ImmutableSegmentWriter} from its listing, whose sizes
 * must add up to the manifest's extent. The size of pruned segments is unknown, so each check
 * stores some segments' offsets in the extent. The next one reads only the segments that precede
 * the first remaining offset. Only the log's writer may run it. Methods block.
 */
public record ImmutableSegmentChecker(Disk disk, Path directory) {
  /** The segment that begins after {@code position} follows {@code offset} bytes of the extent. */
  record SegmentOffset(LogPosition position, long offset) {}

  /** The offsets are valid only in an extent that begins after {@code extentStart}. */
  record StoredOffsets(LogPosition extentStart, List<SegmentOffset> offsets) {}

  static final int SEGMENTS_PER_OFFSET = 64;

  private static final Logger logger = LoggerFactory.getLogger(ImmutableSegmentChecker.class);

  /** Throws {@link MalformedDataException} if a segment is missing or has another size. */
  public void checkSegments() {
    // The manifest is read first, so that it describes no segment that the listing lacks.
    Segment extent =
        LogManifest.read(disk, directory)
            .flatMap(stored -> stored.manifest().segments().stream().findFirst())
            .orElse(null);
    List<Path> files = SegmentFile.listFiles(disk, directory);
    var inspector = new LogInspector(disk, directory);
    if (extent == null || files.isEmpty()) {
      return;
    }
    LogPosition extentStart = extent.start().position();
    LogPosition end = extent.end().position();
    LogPosition start = LogPosition.max(extentStart, inspector.findPrunedPosition());
    if (!start.isBefore(end)) {
      return;
    }
    // Counted back from the end, so an offset is right exactly if no later byte is lost.
    NavigableMap<LogPosition, Long> listedOffsets = new TreeMap<>(Map.of(end, extent.sizeBytes()));
    long offset = extent.sizeBytes();
    for (Path file : files.reversed()) {
      LogPosition position = SegmentFile.getStart(file);
      if (!position.isBefore(start) && position.isBefore(end)) {
        offset -= disk.getStatus(file).sizeBytes();
        listedOffsets.put(position, offset);
      }
    }
    Optional<StoredOffsets> stored =
        readOffsets().filter(found -> found.extentStart.equals(extentStart));
    NavigableMap<LogPosition, Long> knownOffsets = new TreeMap<>();
    stored.ifPresent(
        found -> found.offsets.forEach(known -> knownOffsets.put(known.position, known.offset)));
    knownOffsets.putAll(Map.of(extentStart, 0L, end, extent.sizeBytes()));
    LogPosition laterPosition = end;
    for (var known : knownOffsets.subMap(start, true, end, false).descendingMap().entrySet()) {
      if (!known.getValue().equals(listedOffsets.get(known.getKey()))) {
        throw createLossError(known.getKey(), laterPosition);
      }
      laterPosition = known.getKey();
    }
    if (!listedOffsets.containsKey(start)) {
      throw createLossError(start, listedOffsets.firstKey());
    }
    if (listedOffsets.headMap(laterPosition).size() > 2 * SEGMENTS_PER_OFFSET) {
      logger.warn(
          "The segments in directory={} through position={} were pruned before their sizes were recorded, and count as complete; 'turnstile log dump' checks them",
          directory,
          laterPosition);
    } else if (start.isBefore(laterPosition)) {
      var _ = inspector.visitIntactBatches(start.plus(1), laterPosition, _ -> true);
    }
    var current = new StoredOffsets(extentStart, selectOffsets(listedOffsets.headMap(end)));
    if (!stored.equals(Optional.of(current))) {
      getOffsetsFile().write(current);
    }
  }

  private static List<SegmentOffset> selectOffsets(Map<LogPosition, Long> offsetsByPosition) {
    List<SegmentOffset> selected = new ArrayList<>();
    int index = 0;
    for (var entry : offsetsByPosition.entrySet()) {
      if (index++ % SEGMENTS_PER_OFFSET == 0) {
        selected.add(new SegmentOffset(entry.getKey(), entry.getValue()));
      }
    }
    return selected;
  }

  private Optional<StoredOffsets> readOffsets() {
    try {
      return getOffsetsFile().read();
    } catch (MalformedDataException e) {
      logger.warn("Computing the segments' offsets again: {}", e.getMessage());
      return Optional.empty();
    }
  }

  private StateFile<StoredOffsets> getOffsetsFile() {
    return new StateFile<>(
        disk, directory.resolve("segment-offsets"), 1, Codec.derive(StoredOffsets.class));
  }

  private MalformedDataException createLossError(LogPosition start, LogPosition end) {
    return new MalformedDataException(
        "a segment in directory=%s between position=%s and position=%s is missing or has another size"
            .formatted(directory, start, end));
  }
}
