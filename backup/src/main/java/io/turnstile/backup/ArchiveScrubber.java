package io.turnstile.backup;

import io.turnstile.backup.BackupException.Kind;
import io.turnstile.log.ImmutableSegmentChecker;
import io.turnstile.log.SegmentScrubber;
import io.turnstile.runtime.MalformedDataException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Checks the segments of all parts of an archive. Each check throws {@link BackupException} at
 * damage. Not thread-safe.
 */
final class ArchiveScrubber {
  private static final Duration MIN_LISTING_INTERVAL = Duration.ofMinutes(1);

  /** Archiving pauses during a listing, whose duration grows with the archive. */
  private static final int INTERVAL_TO_LISTING_RATIO = 100;

  private final LogArchive archive;

  /** One for each part, oldest first; none in a bucket, whose listings are checked instead. */
  private final List<SegmentScrubber> scrubbers = new ArrayList<>();

  /** The earlier part that {@link #runStep} has checked last. */
  private int scrubberIndex;

  private long nextListingNanos = System.nanoTime();

  ArchiveScrubber(LogArchive archive) {
    this.archive = archive;
  }

  /** Must precede the opening of the last part, which would begin a lost one again. */
  void checkParts() {
    runCheck(archive::checkParts);
  }

  /** Follows the scrubbers of all earlier parts. */
  void addScrubber(SegmentScrubber scrubber) {
    scrubbers.add(scrubber);
  }

  void checkMarkedSegments() {
    runScrubbers(scrubbers, SegmentScrubber::checkMarkedSegments);
    checkBucket();
  }

  void checkModifiedSegments() {
    runScrubbers(scrubbers, SegmentScrubber::checkModifiedSegments);
    checkBucket();
  }

  void runStep() {
    runScrubbers(selectScrubbers(), SegmentScrubber::runStep);
    if (System.nanoTime() - nextListingNanos >= 0) {
      checkBucket();
    }
  }

  private void checkBucket() {
    if (!archive.isInBucket()) {
      return;
    }
    long startNanos = System.nanoTime();
    runCheck(
        () -> {
          archive.clearCache();
          for (Path path : archive.listPartDirectories()) {
            new ImmutableSegmentChecker(archive.disk(), path).checkSegments();
          }
          archive.checkParts();
        });
    long endNanos = System.nanoTime();
    nextListingNanos =
        endNanos
            + Math.max(
                MIN_LISTING_INTERVAL.toNanos(),
                (endNanos - startNanos) * INTERVAL_TO_LISTING_RATIO);
  }

  /** Repeats a failed check, which can have seen a concurrent prune's deletion but no marker. */
  private void runCheck(Runnable check) {
    try {
      check.run();
    } catch (MalformedDataException _) {
      archive.clearCache();
      explainDamage(check);
    }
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
    explainDamage(() -> selectedScrubbers.forEach(check));
  }

  private static void explainDamage(Runnable check) {
    try {
      check.run();
    } catch (MalformedDataException e) {
      throw new BackupException(
          Kind.MISMATCH,
          e.getMessage()
              + ", so no restore can pass it. Put an intact copy at that path, or run 'turnstile log prune' with a later backup, and repeat the command. The archive must already contain that backup's position, unless a whole earlier part is lost. Otherwise archive to a new directory, and then take a backup");
    }
  }
}
