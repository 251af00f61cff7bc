package io.turnstile.simulator;

import static io.turnstile.simulator.StoredPositions.LOG_DIRECTORY;
import static io.turnstile.simulator.StoredPositions.SEGMENT_NAME_PATTERN;
import static io.turnstile.simulator.StoredPositions.SHARDS_DIRECTORY;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.membership.identity.OfflineIdentity;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.testing.SimulatedDisk;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that no step of a process that deletes or renames a log segment or a shard lowers its
 * node's recoverable position. That is the committed end of the log, if every shard is on disk and
 * verified, and the segment files reach back to the shards' durable cursors. Otherwise there is
 * none, which is lower than any. Commits that a forced recovery has discarded are not protected.
 */
final class DeletionChecker {
  private record Removal(Path path, Optional<Cursor> recoverableEnd) {}

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final ChangeLog changeLog;
  private final Disk disk;
  private final StoredPositions storedPositions;

  /** The committed end of the log after the last step in which it had one. */
  private @Nullable Cursor logEnd;

  /** The first removal of the present step, with the state before it. */
  private @Nullable Removal firstRemoval;

  DeletionChecker(SimulatedCluster cluster, SimulatedNode node, ChangeLog changeLog) {
    this.cluster = cluster;
    this.node = node;
    this.changeLog = changeLog;
    SimulatedDisk nodeDisk = node.getDisk();
    disk = nodeDisk.createInspectionView();
    storedPositions = new StoredPositions(disk);
    nodeDisk.setRemovalListener(this::recordRemoval);
  }

  /** Follows each step. */
  void checkStep() {
    logEnd = changeLog.getBounds().map(ChangeLog.Bounds::end).orElse(logEnd);
    Removal removal = firstRemoval;
    firstRemoval = null;
    if (removal == null || removal.recoverableEnd().isEmpty()) {
      return;
    }
    LogPosition previous = removal.recoverableEnd().get().position();
    Optional<LogPosition> current = findRecoverableEnd().map(Cursor::position);
    cluster.getSimulation().countEvent("checkedDeletions");
    cluster
        .getSimulation()
        .checkInvariant(
            current.filter(position -> !position.isBefore(previous)).isPresent(),
            () ->
                "recoverable position: %s could recover through position=%s before it removed path=%s, and through position=%s afterward"
                    .formatted(
                        node,
                        previous,
                        removal.path(),
                        current.map(String::valueOf).orElse("none")));
  }

  private void recordRemoval(Path path) {
    String name = String.valueOf(path.getFileName());
    boolean isData =
        (LOG_DIRECTORY.equals(path.getParent()) && name.matches(SEGMENT_NAME_PATTERN))
            || (SHARDS_DIRECTORY.equals(path.getParent()) && name.startsWith("shard-"));
    if (isData && firstRemoval == null && cluster.isDeletionCheckEnabled()) {
      firstRemoval = new Removal(path, findProtectedEnd());
    }
  }

  private Optional<Cursor> findProtectedEnd() {
    ReferenceModel model = cluster.getModel();
    return findRecoverableEnd()
        .filter(model::isCommitted)
        .filter(_ -> readShardCursors().stream().allMatch(model::isCommitted));
  }

  private Optional<Cursor> findRecoverableEnd() {
    List<Cursor> shardCursors = readShardCursors();
    Cursor end = logEnd;
    if (end == null || shardCursors.size() < cluster.getScenario().shardCount() || !isVerified()) {
      return Optional.empty();
    }
    LogPosition logStart =
        storedPositions.listSegmentStarts(LOG_DIRECTORY).findFirst().orElse(end.position());
    return Optional.of(end)
        .filter(_ -> shardCursors.stream().noneMatch(shard -> shard.position().isBefore(logStart)));
  }

  private boolean isVerified() {
    try {
      return OfflineIdentity.hasVerifiedShards(disk, SimulatedNode.DATA_DIRECTORY);
    } catch (MalformedDataException e) {
      return false;
    }
  }

  /** Omits a shard that is absent or unreadable. A start restores a replaced one if necessary. */
  private List<Cursor> readShardCursors() {
    return Stream.iterate(0, index -> index + 1)
        .limit(cluster.getScenario().shardCount())
        .flatMap(
            index ->
                Stream.of("shard-" + index, "shard-" + index + ".old")
                    .map(SHARDS_DIRECTORY::resolve)
                    .filter(disk::exists)
                    .limit(1))
        .flatMap(directory -> storedPositions.readShardCursor(directory).stream())
        .toList();
  }
}
