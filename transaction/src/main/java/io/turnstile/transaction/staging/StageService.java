package io.turnstile.transaction.staging;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.Registration;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.OriginContext;
import io.turnstile.transaction.attempt.CommitPlan;
import io.turnstile.transaction.snapshot.Keys;
import io.turnstile.transaction.snapshot.SnapshotProvider;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part in staging: it opens stages for local transactions, moves the published ones into
 * their relations, deletes the others, and takes over those of dead owners. The event loop runs one
 * maintenance step at a time; the other methods are thread-safe.
 */
public final class StageService {
  private static final Logger logger = LoggerFactory.getLogger(StageService.class);
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(500);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(5);
  static final Duration MIN_TAKEOVER_TIMEOUT = Duration.ofSeconds(30);

  /** Each published stage costs the relation's readers a lookup, so loaders wait for the mover. */
  private static final int MAX_PUBLISHED_STAGES = 3;

  /** Counted in retry intervals: 20 s, because the mover's node may be dead. */
  private static final int MAX_WAIT_COUNT = 400;

  private static final Duration OPEN_RETRY_INTERVAL = Duration.ofMillis(50);

  /** Each deletion rewrites the directory, which can have thousands of stages. */
  private static final int MAX_STAGES_PER_STEP = 16;

  /**
   * @param connectedNanos how long this node has had a sequencer between its first observation of
   *     {@code activity} and {@code observedNanos}
   */
  private record Observation(Activity activity, long observedNanos, long connectedNanos) {}

  /** Changes while a stage has a live owner. A stage of an earlier release has no heartbeat. */
  private record Activity(long takeoverCount, Optional<ByteBuffer> heartbeat) {}

  private final OriginContext context;
  private final SnapshotProvider snapshots;
  private final SystemCommits commits;
  private final RandomGenerator random;
  private final Stage.Owner owner;
  private final Supplier<Duration> connectedDuration;
  private final long takeoverTimeoutNanos;
  private final Set<Long> liveStageIds = ConcurrentHashMap.newKeySet();

  // Used by one maintenance step at a time.
  private final Map<Long, Observation> observations = new HashMap<>();
  private final Map<Long, byte[]> moveCursors = new HashMap<>();
  private long maintainedPosition;
  private long lastHeartbeatNanos;
  private @Nullable Registration idleTimer;

  public StageService(
      OriginContext context,
      SnapshotProvider snapshots,
      SystemCommits commits,
      RandomGenerator random,
      Stage.Owner owner,
      Supplier<Duration> connectedDuration) {
    this.context = context;
    this.snapshots = snapshots;
    this.commits = commits;
    this.random = random;
    this.owner = owner;
    this.connectedDuration = connectedDuration;
    takeoverTimeoutNanos =
        MIN_TAKEOVER_TIMEOUT.toNanos() + random.nextLong(MIN_TAKEOVER_TIMEOUT.toNanos());
    lastHeartbeatNanos = context.getNowNanos();
  }

  public void start() {
    context.eventLoop().execute(this::scheduleNextStep);
  }

  /** Returns a new stage, which is kept until {@link #releaseStage}. */
  Stage createStage(long relationId) {
    var stage = new Stage(Stage.createId(random), relationId, Stage.State.OPEN, owner, 0);
    liveStageIds.add(stage.stageId());
    return stage;
  }

  /** Lets maintenance delete the stage, unless it was published. */
  void releaseStage(Stage stage) {
    liveStageIds.remove(stage.stageId());
    context.eventLoop().execute(this::startStepIfIdle);
  }

  /** Returns whether this node owns the stage, and none of its transactions uses it. */
  public boolean isReleased(Stage stage) {
    return stage.owner().equals(owner) && !liveStageIds.contains(stage.stageId());
  }

  /** Adds {@code stages} to the directory, and returns a position that includes them. */
  CompletableFuture<Long> openStages(List<Stage> stages, long minimumPosition) {
    return openStages(stages, minimumPosition, 0);
  }

  private CompletableFuture<Long> openStages(
      List<Stage> stages, long minimumPosition, int waitCount) {
    var waitsForMover = new AtomicBoolean();
    return commits
        .commit(
            minimumPosition,
            plan -> {
              waitsForMover.set(
                  waitCount < MAX_WAIT_COUNT && isMoverBehind(plan.readDirectory(), stages));
              if (waitsForMover.get() || stages.isEmpty()) {
                return;
              }
              for (Stage stage : stages) {
                if (waitCount == MAX_WAIT_COUNT) {
                  takeOverPublishedStages(plan, stage.relationId());
                }
                plan.invalidateWriters(stage.relationId());
                writeHeartbeat(plan, stage);
              }
              plan.updateDirectory(current -> current.withLast(stages));
            })
        .thenCompose(
            position ->
                waitsForMover.get()
                    ? createDelay().thenCompose(_ -> openStages(stages, position, waitCount + 1))
                    : CompletableFuture.completedFuture(position));
  }

  /** A slow mover keeps renewing its stages, and would otherwise make every later load wait. */
  private void takeOverPublishedStages(CommitPlan plan, long relationId) {
    takeOverStages(plan, plan.readDirectory().findPublishedStages(relationId));
  }

  private void takeOverStages(CommitPlan plan, List<Stage> stages) {
    if (!stages.isEmpty()) {
      plan.updateDirectory(
          current ->
              current.withReplaced(stages.stream().map(stage -> stage.withOwner(owner)).toList()));
    }
  }

  /** The read of the directory keeps the key from being written after its stage's deletion. */
  static void writeHeartbeat(CommitPlan plan, Stage stage) {
    plan.addPointRead(StageDirectory.KEY);
    byte[] value =
        ByteBuffer.allocate(Long.BYTES).putLong(plan.getSnapshot().getPosition()).array();
    plan.addStoredWrite(new Mutation(Mutation.Kind.PUT, stage.getHeartbeatKey(), value));
  }

  private static boolean isMoverBehind(StageDirectory directory, List<Stage> stages) {
    return stages.stream()
        .anyMatch(
            stage ->
                directory.findPublishedStages(stage.relationId()).size() >= MAX_PUBLISHED_STAGES);
  }

  private CompletableFuture<Void> createDelay() {
    var delay = new CompletableFuture<Void>();
    var _ = context.eventLoop().schedule(OPEN_RETRY_INTERVAL, () -> delay.complete(null));
    return delay;
  }

  private void scheduleNextStep() {
    idleTimer = context.eventLoop().schedule(IDLE_INTERVAL, this::startStepIfIdle);
  }

  private void startStepIfIdle() {
    if (idleTimer != null) {
      idleTimer.cancel();
      idleTimer = null;
      runMaintenanceStep();
    }
  }

  private void runMaintenanceStep() {
    if (snapshots.isEnded()) {
      return;
    }
    if (!snapshots.isServing()) {
      scheduleNextStep();
      return;
    }
    var step = new Step();
    context
        .eventLoop()
        .onCompletion(
            commits.commit(maintainedPosition, step::plan),
            position -> {
              maintainedPosition = position;
              step.afterCommit.run();
            },
            failure -> {
              logger.info("Stage maintenance will be retried: {}", failure.toString());
              scheduleNextStep();
            });
  }

  /** One maintenance transaction. */
  private final class Step {
    private final List<Runnable> commitActions = new ArrayList<>();
    private Runnable afterCommit = StageService.this::scheduleNextStep;
    private long movedBytes;

    void plan(CommitPlan plan) {
      afterCommit = StageService.this::scheduleNextStep;
      StageDirectory directory = plan.getSnapshot().getDirectory();
      movedBytes = 0;
      commitActions.clear();
      Set<Long> stageIds = StageDirectory.indexById(directory.stages()).keySet();
      observations.keySet().retainAll(stageIds);
      moveCursors.keySet().retainAll(stageIds);
      long nowNanos = context.getNowNanos();
      boolean isHeartbeatDue = nowNanos - lastHeartbeatNanos > HEARTBEAT_INTERVAL.toNanos();
      List<Stage> renewedStages =
          directory.stages().stream()
              .filter(
                  stage -> stage.owner().equals(owner) ? isHeartbeatDue : isAbandoned(plan, stage))
              .toList();
      if (!renewedStages.isEmpty()) {
        List<Stage> abandonedStages =
            renewedStages.stream().filter(stage -> !stage.owner().equals(owner)).toList();
        // A heartbeat that this snapshot lacks prevents the takeover.
        abandonedStages.forEach(stage -> plan.addPointRead(stage.getHeartbeatKey()));
        takeOverStages(plan, abandonedStages);
        renewedStages.forEach(stage -> writeHeartbeat(plan, stage));
        continueAfterCommit(() -> lastHeartbeatNanos = nowNanos);
        return;
      }
      List<Stage> readyStages =
          directory.stages().stream()
              .filter(stage -> isReadyForMaintenance(stage, directory))
              // A released stage aborts the loads of other nodes until it is deleted.
              .sorted(Comparator.comparing(stage -> stage.state() != Stage.State.OPEN))
              .limit(MAX_STAGES_PER_STEP)
              .toList();
      for (Stage stage : readyStages) {
        if (movedBytes >= getMaxMovedBytes()) {
          return;
        }
        if (stage.state() != Stage.State.PUBLISHED || !moveEntries(plan, stage)) {
          deleteStage(plan, stage);
        }
      }
    }

    private long getMaxMovedBytes() {
      return 2L * context.limits().chunkBytes();
    }

    private boolean isReadyForMaintenance(Stage stage, StageDirectory directory) {
      return stage.owner().equals(owner)
          && switch (stage.state()) {
            case OPEN -> !liveStageIds.contains(stage.stageId());
            case PUBLISHED ->
                directory.findPublishedStages(stage.relationId()).getFirst().equals(stage);
            case DISCARDED -> true;
          };
    }

    private boolean isAbandoned(CommitPlan plan, Stage stage) {
      if (stage.owner().nodeId() == owner.nodeId()
          && stage.owner().incarnation().isBefore(owner.incarnation())) {
        return true;
      }
      byte[] heartbeat = plan.getSnapshot().getStoredView().get(stage.getHeartbeatKey());
      var activity =
          new Activity(stage.takeoverCount(), Optional.ofNullable(heartbeat).map(ByteBuffer::wrap));
      Observation observation = observations.get(stage.stageId());
      long nowNanos = context.getNowNanos();
      long connectedNanos = 0;
      if (observation != null && observation.activity().equals(activity)) {
        // No owner can commit a heartbeat during an outage.
        connectedNanos =
            observation.connectedNanos()
                + Math.min(
                    nowNanos - observation.observedNanos(), connectedDuration.get().toNanos());
      }
      observations.put(stage.stageId(), new Observation(activity, nowNanos, connectedNanos));
      return connectedNanos > takeoverTimeoutNanos;
    }

    /**
     * Copies the next entries into the relation, and returns false if none is left. The entries
     * stay, which is harmless: a later write to a key deletes its entry.
     */
    private boolean moveEntries(CommitPlan plan, Stage stage) {
      KeyRange allEntries = Keys.getRelationRange(stage.stageId());
      byte[] start = moveCursors.getOrDefault(stage.stageId(), allEntries.start());
      byte[] lastKey = null;
      try (KeyValueIterator entries =
          plan.getSnapshot().getStoredView().scan(new KeyRange(start, allEntries.end()), false)) {
        while ((lastKey == null || movedBytes < getMaxMovedBytes()) && entries.advance()) {
          lastKey = entries.getKey();
          byte[] key = Keys.replaceRelationId(lastKey, stage.relationId());
          byte[] value = Stage.decodeEntry(entries.getValue());
          plan.addStoredWrite(
              value == null
                  ? new Mutation(Mutation.Kind.DELETE, key, Keys.EMPTY_VALUE)
                  : new Mutation(Mutation.Kind.PUT, key, value));
          movedBytes += key.length + (value == null ? 0 : value.length);
        }
      }
      if (lastKey == null) {
        return false;
      }
      byte[] end = KeyLayout.getSuccessor(lastKey);
      plan.addRangeRead(new KeyRange(start, end));
      continueAfterCommit(() -> moveCursors.put(stage.stageId(), end));
      return true;
    }

    private void deleteStage(CommitPlan plan, Stage stage) {
      plan.updateDirectory(directory -> directory.without(stage.stageId()));
      plan.addStoredWrite(
          new Mutation(Mutation.Kind.DELETE, stage.getHeartbeatKey(), Keys.EMPTY_VALUE));
      plan.addStoredWrite(Keys.createRangeDeletion(Keys.getRelationRange(stage.stageId())));
      plan.addStoredWrite(
          Keys.createRangeDeletion(Keys.getRelationRange(stage.getMarkerRelationId())));
      continueAfterCommit(() -> {});
    }

    private void continueAfterCommit(Runnable action) {
      commitActions.add(action);
      afterCommit =
          () -> {
            commitActions.forEach(Runnable::run);
            runMaintenanceStep();
          };
    }
  }
}
