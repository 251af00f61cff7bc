package io.turnstile.backup;

import io.turnstile.backup.BackupException.Kind;
import io.turnstile.log.SegmentScrubber;
import io.turnstile.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Checks the segments of all parts of an archive. Each check throws {@link BackupException} at
 * damage. Not thread-safe.
 */
final class ArchiveScrubber {
  /** One for each part, oldest first; none in a bucket. */
  private final List<SegmentScrubber> scrubbers = new ArrayList<>();

  /** The earlier part that {@link #runStep} has checked last. */
  private int scrubberIndex;

  /** Follows the scrubbers of all earlier parts. */
  void addScrubber(SegmentScrubber scrubber) {
    scrubbers.add(scrubber);
  }

  void checkMarkedSegments() {
    runScrubbers(scrubbers, SegmentScrubber::checkMarkedSegments);
  }

  void checkModifiedSegments() {
    runScrubbers(scrubbers, SegmentScrubber::checkModifiedSegments);
  }

  void runStep() {
    runScrubbers(selectScrubbers(), SegmentScrubber::runStep);
  }

  /** Returns the scrubber of the last part, and those of the earlier parts in turn. */
  private List<SegmentScrubber> selectScrubbers() {
    if (scrubbers.size() <= 1) {
      return scrubbers;
    }
    scrubberIndex = (scrubberIndex + 1) % (scrubbers.size() - 1);
    return List.of(scrubbers.getLast(), scrubbers.get(scrubberIndex));
  }

  private static void runScrubbers(
      List<SegmentScrubber> selectedScrubbers, Consumer<SegmentScrubber> check) {
    try {
      selectedScrubbers.forEach(check);
    } catch (MalformedDataException e) {
      throw new BackupException(
          Kind.MISMATCH,
          e.getMessage()
              + ", so no restore can pass it. Put an intact copy at that path, or run 'turnstile log prune' with a later backup, and repeat the command. Otherwise archive to a new directory, and then take a backup");
    }
  }
}
