package io.turnstile.log;

import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.StateFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The sync mark: the segments as far as they are both durable and committed, and the {@link
 * CommitPoint} there. An entry inside these extents that fails its checksum is damage; one beyond
 * them is a torn write. Valid entries beyond them are the uncommitted suffix.
 *
 * @param segments contiguous and oldest first; none while a reset is in progress
 */
record LogManifest(
    List<Segment> segments,
    Optional<Membership> membership,
    long term,
    List<Voter> voters,
    Optional<InitialVoters> initialVoters) {
  static final LogManifest EMPTY =
      new LogManifest(List.of(), Optional.empty(), 0, List.of(), Optional.empty());

  /** The manifest of a log that held only committed batches, also beyond the sync mark. */
  record Version1(List<Segment> segments, Optional<Membership> membership) {}

  /** A manifest as read from its file. */
  record Stored(LogManifest manifest, int version) {
    boolean isVersion1() {
      return version == 1;
    }
  }

  /**
   * Has the fields of versions 2 and 3. It keeps out the releases before cluster versions, which
   * cut the log at the first batch that they cannot read.
   */
  static final int FORMAT_VERSION = 4;

  /** Matches the manifest and its copy. */
  static final String NAME_PATTERN = "manifest(\\.spare)?";

  static LogManifest create(List<Segment> segments, CommitPoint point) {
    return new LogManifest(
        segments, point.membership(), point.term(), point.voters(), point.initialVoters());
  }

  static Optional<Stored> read(Disk disk, Path directory) {
    return read(getFile(disk, directory));
  }

  static Optional<LogManifest> readCopy(Disk disk, Path directory) {
    return read(getCopyFile(disk, directory)).map(Stored::manifest);
  }

  private static Optional<Stored> read(StateFile<LogManifest> file) {
    return file.readAnyVersion(
        manifest -> new Stored(manifest, FORMAT_VERSION),
        Map.of(
            1,
            reader -> upgrade(Codec.derive(Version1.class).read(reader)),
            2,
            reader -> new Stored(file.codec().read(reader), 2),
            3,
            reader -> new Stored(file.codec().read(reader), 3)));
  }

  /** Returns the file of a recent manifest, which replaces a damaged one. */
  static StateFile<LogManifest> getCopyFile(Disk disk, Path directory) {
    return new StateFile<>(
        disk, directory.resolve("manifest.spare"), FORMAT_VERSION, Codec.derive(LogManifest.class));
  }

  static StateFile<LogManifest> getFile(Disk disk, Path directory) {
    return new StateFile<>(
        disk, directory.resolve("manifest"), FORMAT_VERSION, Codec.derive(LogManifest.class));
  }

  CommitPoint getCommitPoint() {
    Cursor end = segments.isEmpty() ? LogState.NO_CURSOR : segments.getLast().end();
    return new CommitPoint(end, term, voters, membership, initialVoters);
  }

  /** The first batch of each term held a view, so the newest view has the last batch's term. */
  private static Stored upgrade(Version1 old) {
    long term = old.membership().map(Membership::term).orElse(0L);
    return new Stored(
        new LogManifest(old.segments(), old.membership(), term, List.of(), Optional.empty()), 1);
  }
}
