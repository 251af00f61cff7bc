package io.turnstile.join;

import io.turnstile.join.JoinStatus.Phase;
import io.turnstile.join.JoinStatus.State;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Clock;
import io.turnstile.snapshot.CopyContext;
import io.turnstile.snapshot.CopyProgress;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The counters behind {@link JoinStatus}. Thread-safe. */
public final class JoinProgress implements CopyContext.LocalNode {
  private static final Logger logger = LoggerFactory.getLogger(JoinProgress.class);

  private final Clock clock;
  private final long startNanos;
  private final CopyProgress copyProgress;
  private final Map<Phase, Long> phaseMillis = new EnumMap<>(Phase.class);
  private Phase phase = Phase.REGISTERING;
  private State state = State.RECOVERING;
  private int nodeId;
  private int shardCount;
  private int installedShardCount;
  private long barrierPosition;
  private long restartCount;
  private String lastRestartReason = "";

  public JoinProgress(Clock clock) {
    this.clock = clock;
    startNanos = clock.getMonotonicNanos();
    copyProgress = new CopyProgress(clock);
  }

  public CopyProgress getCopyProgress() {
    return copyProgress;
  }

  public synchronized void setNodeId(int newNodeId) {
    nodeId = newNodeId;
  }

  @Override
  public synchronized int getNodeId() {
    return nodeId;
  }

  @Override
  public synchronized boolean isServing() {
    return phase == Phase.SERVING;
  }

  public synchronized void setPhase(Phase newPhase, boolean isCopying) {
    if (phase == Phase.SERVING && newPhase != Phase.SERVING) {
      copyProgress.clearShards();
    }
    phase = newPhase;
    state = phase == Phase.SERVING ? State.SERVING : isCopying ? State.JOINING : State.RECOVERING;
    phaseMillis.put(phase, TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos() - startNanos));
  }

  public synchronized void setShardCounts(int newShardCount, int newInstalledShardCount) {
    shardCount = newShardCount;
    installedShardCount = newInstalledShardCount;
    copyProgress.setShardCount(newShardCount);
  }

  public synchronized void setBarrier(LogPosition position) {
    barrierPosition = position.value();
  }

  /** Counts and logs that data is copied again. */
  public synchronized void recordRestart(String reason) {
    logger.warn("Copying again {}", reason);
    restartCount++;
    lastRestartReason = reason;
  }

  public synchronized JoinStatus getStatus() {
    CopyProgress.Summary copy = copyProgress.getSummary();
    return new JoinStatus(
        nodeId,
        state,
        phase,
        installedShardCount,
        shardCount,
        copy.copiedBytes(),
        copy.reusedBytes(),
        copy.totalBytes(),
        copy.unsyncedBytes(),
        copy.bytesPerSecond(),
        copy.limit(),
        copy.waitReason(),
        copy.sourceNodeIds(),
        barrierPosition,
        copy.sentBytes(),
        copy.receivedBytes(),
        restartCount,
        lastRestartReason,
        new EnumMap<>(phaseMillis));
  }
}
