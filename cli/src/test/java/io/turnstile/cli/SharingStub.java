package io.turnstile.cli;

import io.turnstile.runtime.Clock;
import io.turnstile.server.sharing.ProcessorSharing;
import io.turnstile.server.sharing.ProcessorSharing.JoinStage;
import io.turnstile.server.sharing.ProcessorSharing.NodeState;
import io.turnstile.server.sharing.Processors;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * Shares the machine with the real nodes of a cluster, in the state that the test gives it. Its
 * processors are never idle. Not thread-safe.
 */
final class SharingStub implements Processors, Clock {
  private static final Path DIRECTORY =
      Path.of("/dev/shm", "turnstile-" + System.getProperty("user.name"));

  private final Set<String> clusterAddresses;
  private final BitSet allowedSet = new BitSet();
  private Duration clockOffset;
  private final ProcessorSharing sharing;
  private BitSet usableSet = allowedSet;
  private long totalTime;

  SharingStub(LocalNode seed, List<Integer> processorIndexes, Duration clockOffset) {
    clusterAddresses = Set.of(seed.getPeerAddress().toString());
    processorIndexes.forEach(allowedSet::set);
    this.clockOffset = clockOffset;
    sharing = new ProcessorSharing(this, this, DIRECTORY, UUID.randomUUID());
  }

  /** Returns whether a joiner that has started before all others must wait for an admitted one. */
  static boolean isOldestJoinerRefused(LocalNode seed, List<Integer> processorIndexes) {
    var stub = new SharingStub(seed, processorIndexes, Duration.ofHours(-1));
    stub.clockOffset = Duration.ZERO;
    for (JoinStage stage : List.of(JoinStage.AWAITING_ADMISSION, JoinStage.INACTIVE)) {
      stub.sharing.updateState(new NodeState(stub.clusterAddresses, 0, false, true, stage));
    }
    return !stub.sharing.isAdmitted();
  }

  /** Returns the processors that a replica without clients must avoid. */
  List<Integer> readReservedIndexes() {
    sharing.updateState(new NodeState(clusterAddresses, 0, false, true, JoinStage.INACTIVE));
    return allowedSet.stream().filter(index -> !usableSet.get(index)).boxed().toList();
  }

  /** Takes enough updates for the allowance to reach its minimum, or to end. */
  void publishState(boolean isOverloaded, boolean isJoining) {
    JoinStage stage = isJoining ? JoinStage.AWAITING_ADMISSION : JoinStage.INACTIVE;
    for (int update = 0; update < (isOverloaded ? 2 : 50); update++) {
      sharing.updateState(new NodeState(clusterAddresses, 0, isOverloaded, false, stage));
    }
  }

  @Override
  public BitSet getAllowedSet() {
    return allowedSet;
  }

  @Override
  public Optional<Times> readTimes() {
    return Optional.of(new Times(0, ++totalTime));
  }

  @Override
  public void restrictTo(BitSet processorSet) {
    usableSet = processorSet;
  }

  @Override
  public void removeRestriction() {
    usableSet = allowedSet;
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime() + clockOffset.toNanos();
  }

  @Override
  public long getEpochMicros() {
    throw new UnsupportedOperationException();
  }
}
