package io.turnstile.log;

import io.turnstile.runtime.Clock;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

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

  /** Whose log a pin keeps. A lack of disk space revokes all but {@link #LOCAL}. */
  enum PinKind {
    LOCAL,
    PEER,
    /** An archive or a feed. */
    CONSUMER,
    /** Also revoked once the log exceeds the data, and never delays the discard of damage. */
    VOTER
  }

  private final class PositionPin implements ChangeLog.Pin {
    private final PinKind kind;
    private volatile LogPosition position;

    PositionPin(LogPosition position, PinKind kind) {
      this.position = position;
      this.kind = kind;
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

  synchronized ChangeLog.Pin createPin(LogPosition position, PinKind kind) {
    if (kind == PinKind.LOCAL && purgeStartNanos.isEmpty()) {
      purgeStartNanos = OptionalLong.of(clock.getMonotonicNanos() + PIN_CREATION_TIMEOUT.toNanos());
    }
    var pin = new PositionPin(position, kind);
    pins.add(pin);
    return pin;
  }

  LogPosition getConsumerPinPosition() {
    return pins.stream()
        .filter(pin -> pin.kind == PinKind.CONSUMER)
        .map(pin -> pin.position)
        .reduce(LogPosition.MAX, LogPosition::min);
  }

  /**
   * Returns the position of the oldest irrevocable pin, or the highest position if there is none.
   */
  LogPosition getPinnedPosition() {
    return pins.stream()
        .filter(pin -> pin.kind == PinKind.LOCAL)
        .map(pin -> pin.position)
        .reduce(LogPosition.MAX, LogPosition::min);
  }

  /** A reset log holds nothing that a pin from before the start protected. */
  synchronized void enablePurging() {
    purgeStartNanos = OptionalLong.of(clock.getMonotonicNanos());
  }

  /** Returns whether any pin but a voter's keeps a batch at or before {@code position}. */
  boolean hasPinBefore(LogPosition position) {
    return pins.stream()
        .anyMatch(pin -> pin.kind != PinKind.VOTER && pin.position.isBefore(position));
  }

  boolean hasRevocablePinBefore(LogPosition position) {
    return pins.stream()
        .anyMatch(
            pin ->
                (pin.kind == PinKind.PEER || pin.kind == PinKind.CONSUMER)
                    && pin.position.isBefore(position));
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
    Predicate<PositionPin> isInEffect =
        pin ->
            switch (pin.kind) {
              case LOCAL -> true;
              case PEER, CONSUMER -> !arePinsRevoked;
              case VOTER -> !arePinsRevoked && remainingBytes < usage.dataBytes;
            };
    if (!end.isBefore(durablePosition)
        || pins.stream().anyMatch(pin -> pin.position.isBefore(end) && isInEffect.test(pin))) {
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
