package io.turnstile.log;

import io.turnstile.runtime.Clock;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** Tracks the pins of a change log and decides whether its oldest segment can go. Thread-safe. */
final class RetentionPolicy {
  /** After a start, the owners of pins have this long from the first pin to create the others. */
  private static final Duration PIN_CREATION_TIMEOUT = Duration.ofSeconds(5);

  /**
   * Beyond this share of the data, copying all files is faster than replay; see
   * journal/rejoin-choice.md.
   */
  private static final double MAX_DATA_SHARE = 0.25;

  // Shares of the disk space that would be free without the log.
  private static final double MAX_UNPINNED_SPACE_SHARE = 0.25;
  private static final double MAX_REVOCABLY_PINNED_SPACE_SHARE = 0.75;

  /** The node's disk: its free space, and the size of its shards. */
  record DiskUsage(long freeBytes, long dataBytes) {}

  private final class PositionPin implements ChangeLog.Pin {
    private final boolean isRevocable;
    private final boolean isForArchive;
    private volatile LogPosition position;

    PositionPin(LogPosition position, boolean isRevocable, boolean isForArchive) {
      this.position = position;
      this.isRevocable = isRevocable;
      this.isForArchive = isForArchive;
    }

    @Override
    public void moveTo(LogPosition newPosition) {
      position = newPosition;
    }

    @Override
    public void cancel() {
      pins.remove(this);
    }
  }

  private final Clock clock;
  private final ChangeLogConfiguration configuration;
  private final List<PositionPin> pins = new CopyOnWriteArrayList<>();
  private OptionalLong purgeStartNanos = OptionalLong.empty();

  RetentionPolicy(Clock clock, ChangeLogConfiguration configuration) {
    this.clock = clock;
    this.configuration = configuration;
  }

  synchronized ChangeLog.Pin createPin(LogPosition position, boolean isRevocable) {
    if (!isRevocable && purgeStartNanos.isEmpty()) {
      purgeStartNanos = OptionalLong.of(clock.getMonotonicNanos() + PIN_CREATION_TIMEOUT.toNanos());
    }
    var pin = new PositionPin(position, isRevocable, /* isForArchive= */ false);
    pins.add(pin);
    return pin;
  }

  synchronized ChangeLog.Pin createArchivePin(LogPosition position) {
    var pin = new PositionPin(position, /* isRevocable= */ true, /* isForArchive= */ true);
    pins.add(pin);
    return pin;
  }

  LogPosition getArchivePinPosition() {
    return pins.stream()
        .filter(pin -> pin.isForArchive)
        .map(pin -> pin.position)
        .reduce(LogPosition.MAX, LogPosition::min);
  }

  /**
   * Returns the position of the oldest irrevocable pin, or the highest position if there is none.
   */
  LogPosition getPinnedPosition() {
    return pins.stream()
        .filter(pin -> !pin.isRevocable)
        .map(pin -> pin.position)
        .reduce(new LogPosition(Long.MAX_VALUE), LogPosition::min);
  }

  /** A reset log holds nothing that a pin from before the start protected. */
  synchronized void enablePurging() {
    purgeStartNanos = OptionalLong.of(clock.getMonotonicNanos());
  }

  /** Returns whether any pin, revocable or not, keeps a batch at or before {@code position}. */
  boolean hasPinBefore(LogPosition position) {
    return pins.stream().anyMatch(pin -> pin.position.isBefore(position));
  }

  boolean hasRevocablePinBefore(LogPosition position) {
    return pins.stream().anyMatch(pin -> pin.isRevocable && pin.position.isBefore(position));
  }

  /** Returns false after a start, while the absence of a pin proves nothing. */
  synchronized boolean arePinsCreated() {
    return purgeStartNanos.isPresent()
        && clock.getMonotonicNanos() - purgeStartNanos.getAsLong() >= 0;
  }

  synchronized boolean canPurgeOldest(
      List<Segment> segments, LogPosition durablePosition, DiskUsage usage) {
    if (segments.size() < 2 || !arePinsCreated()) {
      return false;
    }
    Segment oldest = segments.getFirst();
    LogPosition end = oldest.end().position();
    long remainingBytes = segments.stream().skip(1).mapToLong(Segment::sizeBytes).sum();
    double spaceShare = remainingBytes / ((double) remainingBytes + usage.freeBytes);
    boolean isDiskLow = usage.freeBytes < configuration.minFreeBytes();
    boolean arePinsRevoked = isDiskLow || spaceShare > MAX_REVOCABLY_PINNED_SPACE_SHARE;
    if (!end.isBefore(durablePosition)
        || pins.stream()
            .anyMatch(pin -> pin.position.isBefore(end) && !(pin.isRevocable && arePinsRevoked))) {
      return false;
    }
    boolean isTooLarge =
        configuration.isAdaptive()
            ? spaceShare > MAX_UNPINNED_SPACE_SHARE
                || remainingBytes
                    >= Math.max(
                        configuration.retentionBytes(), (long) (usage.dataBytes * MAX_DATA_SHARE))
            : remainingBytes >= configuration.retentionBytes();
    long ageMicros = clock.getEpochMicros() - oldest.lastWriteEpochMicros();
    return isDiskLow
        || isTooLarge
        || ageMicros > TimeUnit.MICROSECONDS.convert(configuration.retentionAge());
  }
}
