package io.turnstile.join.generation;

import io.turnstile.join.JoinProgress;
import io.turnstile.join.JoinStatus.Phase;
import io.turnstile.join.StepRunner;
import io.turnstile.join.copy.PeerShards;
import io.turnstile.join.copy.ShardTransfers;
import io.turnstile.log.CommitPoint;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.Terms;
import io.turnstile.membership.JoinDependencies;
import io.turnstile.membership.identity.RefusalFile;
import io.turnstile.replication.Tail;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.StateFile;
import io.turnstile.snapshot.CopyLimit;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the live tail, and replaces the live generation when it cannot catch up: no node continues
 * its log fast enough, or its shards need an entry that no node can repair. The entry point of this
 * package; confined to the lifecycle's event loop.
 *
 * <p>Until the installation, the live generation is open and unchanged. It votes, answers polls and
 * is a candidate for a forced recovery, and acknowledges only what continues its own log. If it
 * catches up after all, the successor is deleted.
 */
public final class GenerationReplacer {
  /** The node's lifecycle. Called on its event loop. */
  public interface Observer {
    /** The node must stop serving and copying, and then call {@link #startReplacement}. */
    void onReplacementRequired();

    void onPhaseChanged(Phase phase);

    /** Completes with whether the live log is the only one that continues an archive. */
    CompletableFuture<Boolean> hasUnarchivedLog();

    /** Completes when every live shard that exists counts as verified, also after a restart. */
    CompletableFuture<?> discardUnverifiedShards();

    void onReplacementEnded(boolean isInstalled);

    /** Returns whether {@code cause} ends the process, so that its step is not repeated. */
    boolean handleFatalFailure(Throwable cause);
  }

  /**
   * Why the live log does not continue.
   *
   * @param lastPosition the end of the live log at the loss, including uncommitted entries
   * @param recoveryCount the view's at the loss
   * @param hadSilentPeer whether a member that was down may continue the log
   */
  private record LostTail(
      Tail.Loss loss, LogPosition lastPosition, long recoveryCount, boolean hadSilentPeer) {}

  private static final Logger logger = LoggerFactory.getLogger(GenerationReplacer.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  private static final Duration SILENT_PEER_INTERVAL = Duration.ofSeconds(5);

  /** Outlasts an election. */
  private static final Duration COMMIT_PROBE_TIMEOUT = Duration.ofSeconds(10);

  /** After this many checks in which the build has not advanced, it counts as stalled. */
  private static final int MAX_STALLED_CHECK_COUNT = 10;

  private final JoinDependencies node;
  private final GenerationHost host;
  private final EventLoop loop;
  private final Executor worker;
  private final JoinProgress progress;
  private final ShardTransfers transfers;
  private final Observer observer;
  private final StepRunner steps;
  private final RefusalFile refusalFile;
  private final LeaderCommitQuery leaderQuery;
  private final SuccessorInstaller installer;
  private final SuccessorBuilder.Services builderServices;

  /** The end of the live log when this process began, including uncommitted entries. */
  private final LogPosition initialLogEnd;

  /** A replacement is required exactly while this or {@link #damageEnd} is set. */
  private @Nullable LostTail lostTail;

  /** Some open live shard is before this position, and cannot pass the damage that ends there. */
  private @Nullable LogPosition damageEnd;

  /** Exists from the first replacement on, and is reused by later ones. */
  private @Nullable SuccessorBuilder builder;

  /** The last creation or deletion of the successor; each waits for the one before. */
  private CompletableFuture<?> lastOperation = CompletableFuture.allOf();

  /** Whether a successor can be on disk. False implies that none is. */
  private boolean mayHaveSuccessor;

  /** While set, the replacement cannot be canceled. */
  private boolean isInstalling;

  private boolean isTailRunning;

  /** The latest known commit at the previous check, if the lost log had grown by then. */
  private @Nullable LogPosition catchUpTarget;

  private CompletableFuture<?> archiveCheck = CompletableFuture.allOf();
  private long lastProgressCounter;
  private int stalledCheckCount;

  /** Blocks on the disk. */
  public GenerationReplacer(
      JoinDependencies node,
      GenerationHost host,
      RefusalFile refusalFile,
      EventLoop loop,
      JoinProgress progress,
      PeerShards peerShards,
      ShardTransfers transfers,
      Observer observer) {
    this.node = node;
    this.host = host;
    this.refusalFile = refusalFile;
    this.loop = loop;
    this.progress = progress;
    this.transfers = transfers;
    this.observer = observer;
    worker = node.environment().createWorkerPool("join-generation", 1);
    steps = new StepRunner(loop, observer::handleFatalFailure);
    leaderQuery = new LeaderCommitQuery(node, host);
    installer =
        new SuccessorInstaller(node, host, new DiscardCheck(node.changeLog(), refusalFile), worker);
    builderServices =
        new SuccessorBuilder.Services(
            node,
            loop,
            worker,
            progress,
            peerShards,
            this::fetchLeaderPoint,
            observer::onPhaseChanged,
            this::installUnlessLogIsNeeded);
    mayHaveSuccessor = host.getFiles().hasSuccessor();
    initialLogEnd = node.changeLog().getState().last().position();
    loop.scheduleRepeatedly(CHECK_INTERVAL, this::checkLiveGeneration);
  }

  public void startTail() {
    isTailRunning = true;
    node.tail().start(progress.getNodeId(), loss -> loop.execute(() -> handleTailLost(loss)));
  }

  /** Also for a log that a node could continue, but more slowly than a copy. */
  public void handleTailLost(Tail.Loss loss) {
    var _ = stopTail();
    catchUpTarget = null;
    boolean wasRequired = isReplacementRequired();
    lostTail =
        new LostTail(
            loss,
            node.changeLog().getState().last().position(),
            getRecoveryCount(),
            hasSilentPeer());
    if (!wasRequired) {
      requireReplacement(loss.reason());
    }
  }

  /** Replaces the shards if one of them needs the damaged entries before {@code end}. */
  public void handleUnrepairableDamage(LogPosition end) {
    if (!isReplacementRequired() && hasShardBefore(end)) {
      damageEnd = end;
      requireReplacement("no node can repair the change log before position=" + end);
    }
  }

  /** Builds and installs the successor. A directory that must not be replaced is refused first. */
  public void startReplacement() {
    steps.runStep(
        "open the successor generation",
        () -> fetchLeaderPoint().thenComposeAsync(_ -> openBuilder(), loop),
        SuccessorBuilder::start);
  }

  public boolean isInstalling() {
    return isInstalling;
  }

  /** Returns whether the downloads on disk can belong to a successor that will be resumed. */
  public boolean mayHaveSuccessor() {
    return mayHaveSuccessor;
  }

  /**
   * Completes when the live shards have applied a batch that no earlier process had. The log then
   * continues, and no damage in it stops them.
   */
  public CompletableFuture<?> waitUntilLiveGenerationAdvances() {
    return node.store().waitUntilApplied(initialLogEnd.plus(1));
  }

  /** Deletes the successor of an earlier process, because the live log continues. */
  public void deleteSuccessor() {
    if (!mayHaveSuccessor || isReplacementRequired()) {
      return;
    }
    mayHaveSuccessor = false;
    SuccessorBuilder current = builder;
    lastOperation =
        (current == null
                ? lastOperation
                    .handle((_, _) -> true)
                    .thenComposeAsync(_ -> deleteSuccessorFiles(), loop)
                : current.deleteSuccessor(host.getFiles()))
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure != null) {
                    logger.warn("Cannot delete the successor generation: {}", failure.toString());
                    mayHaveSuccessor = true;
                  }
                },
                loop);
  }

  /** The log has continued to a barrier of the sequencer, so an earlier refusal is obsolete. */
  public void deleteRefusal() {
    var _ = CompletableFuture.runAsync(refusalFile::delete, worker);
  }

  /** The creation of the builder can have been in progress. */
  private CompletableFuture<Void> deleteSuccessorFiles() {
    return builder == null
        ? CompletableFuture.runAsync(host.getFiles()::deleteSuccessor, worker)
        : CompletableFuture.allOf(builder.deleteSuccessor(host.getFiles()));
  }

  private CompletableFuture<Void> stopTail() {
    isTailRunning = false;
    return node.tail().stop();
  }

  private boolean isReplacementRequired() {
    return lostTail != null || damageEnd != null;
  }

  private void requireReplacement(String reason) {
    stalledCheckCount = 0;
    progress.recordRestart("every shard: " + reason);
    observer.onReplacementRequired();
  }

  private CompletableFuture<CommitPoint> fetchLeaderPoint() {
    boolean isContradicted = findLoss().filter(Tail.Loss::hasDiverged).isPresent();
    return leaderQuery
        .fetchCommitPoint(findSuccessorEnd())
        .thenApplyAsync(
            point -> {
              installer.checkReplaceable(point, isContradicted);
              Membership view = point.membership().orElseThrow();
              // An offer that cannot be admitted is ignored, but the new log starts after this
              // view.
              node.environment().getVersionGate().admitVersion(view.clusterVersion());
              node.membershipView().offer(view);
              return point;
            },
            worker);
  }

  private Optional<Cursor> findSuccessorEnd() {
    return Optional.ofNullable(builder).flatMap(SuccessorBuilder::findLatestCursor);
  }

  private CompletableFuture<SuccessorBuilder> openBuilder() {
    mayHaveSuccessor = true;
    CompletableFuture<SuccessorBuilder> result =
        lastOperation
            .handle((_, _) -> true)
            .thenComposeAsync(
                _ ->
                    builder != null
                        ? CompletableFuture.completedFuture(builder)
                        : CompletableFuture.supplyAsync(this::createSuccessor, worker)
                            .thenApplyAsync(this::createBuilder, loop),
                loop);
    lastOperation = result;
    return result;
  }

  /** A successor is never the only copy, so one that does not open is built again. */
  private Generation createSuccessor() {
    try {
      return host.createSuccessor();
    } catch (UncheckedIOException | StateFile.UnsupportedVersionException e) {
      logger.warn("Deleting the successor generation, which does not open: {}", e.getMessage());
      host.getFiles().deleteSuccessor();
      return host.createSuccessor();
    }
  }

  private SuccessorBuilder createBuilder(Generation successor) {
    builder =
        new SuccessorBuilder(
            builderServices,
            new StepRunner(loop, observer::handleFatalFailure),
            successor,
            transfers);
    return builder;
  }

  /**
   * Keeps the only log that continues an archive or a feed, until every member has answered that it
   * cannot continue that log. A diverged log is kept until the archiver has read it. A voter does
   * not wait if the cluster cannot commit without it.
   */
  private void installUnlessLogIsNeeded() {
    boolean hasDiverged = findLoss().filter(Tail.Loss::hasDiverged).isPresent();
    boolean hasDownPeer = lostTail != null && (lostTail.hadSilentPeer() || hasSilentPeer());
    if (lostTail == null
        || !(hasDiverged || hasDownPeer || lostTail.loss().hasSilentPeer())
        || (isVoter() && !haveOtherVotersQuorum())) {
      installSuccessor();
      return;
    }
    // Without a majority nobody is marked down, so a silent peer can be a voter that counts as
    // live.
    boolean needsCommitProbe = isVoter() && !hasDiverged && !hasDownPeer;
    steps.runStep(
        "check whether an archive or a feed needs the log",
        () ->
            observer
                .hasUnarchivedLog()
                .thenComposeAsync(
                    hasUnarchivedLog ->
                        hasUnarchivedLog && needsCommitProbe
                            ? probeCommit()
                            : CompletableFuture.completedFuture(hasUnarchivedLog),
                    loop),
        shouldKeepLog -> {
          if (!shouldKeepLog) {
            installSuccessor();
            return;
          }
          if (hasDiverged) {
            logger.warn(
                "Keeping the log, whose end a forced recovery has discarded, because no voter has its earlier part, which an archive has not read. Run 'turnstile log archive', or give up that log with 'turnstile log release'");
          } else {
            logger.warn(
                "Keeping the log, which an archive or a feed has not read, because a member that does not answer may continue it. Start that member, run the slot's reader, or drop the slot");
            if (!isTailRunning) {
              startTail();
            }
          }
          steps.runStepAfter(
              SILENT_PEER_INTERVAL, Optional.ofNullable(builder).orElseThrow()::start);
        });
  }

  /** Completes with whether the cluster commits within {@link #COMMIT_PROBE_TIMEOUT}. */
  private CompletableFuture<Boolean> probeCommit() {
    CompletableFuture<Boolean> result =
        node.sequencerClient().appendBarrier(progress.getNodeId(), false).thenApply(_ -> true);
    loop.schedule(COMMIT_PROBE_TIMEOUT, () -> result.complete(false));
    return result;
  }

  private boolean isVoter() {
    return node.membershipView()
        .getMembership()
        .flatMap(view -> view.findMember(progress.getNodeId()))
        .filter(Member::isVoter)
        .isPresent();
  }

  private Stream<Member> listPeers() {
    return node.membershipView().getMembership().stream()
        .flatMap(view -> view.members().stream())
        .filter(member -> member.nodeId() != progress.getNodeId());
  }

  private boolean hasSilentPeer() {
    return listPeers().anyMatch(member -> member.liveness() == Member.Liveness.DOWN);
  }

  private boolean haveOtherVotersQuorum() {
    long voterCount =
        node.membershipView().getMembership().orElseThrow().members().stream()
            .filter(Member::isVoter)
            .count();
    return 2 * listPeers().filter(member -> member.isVoter() && member.isLive()).count()
        > voterCount;
  }

  private void installSuccessor() {
    SuccessorBuilder completed = Optional.ofNullable(builder).orElseThrow();
    Generation successor = completed.getSuccessor();
    steps.runStep(
        "compare the generations",
        () ->
            observer
                .discardUnverifiedShards()
                .thenComposeAsync(_ -> abandonPausedLog(), loop)
                .thenComposeAsync(
                    _ -> lostTail != null ? stopTail() : CompletableFuture.allOf(), loop)
                .thenComposeAsync(_ -> installer.createPlan(successor, findLoss()), loop),
        plan -> {
          isInstalling = true;
          loop.onCompletion(
              installer.executePlan(successor, plan),
              isInstalled -> {
                isInstalling = false;
                if (isInstalled) {
                  mayHaveSuccessor = false;
                  endReplacement(/* isInstalled= */ true);
                } else {
                  steps.runStepAfter(CHECK_INTERVAL, completed::start);
                }
              },
              failure -> node.environment().halt("cannot open the installed shards", failure));
        });
  }

  /**
   * The live shards pin the log after its damage. Once that has paused it, it never reaches the
   * successor's end, so it is replaced too, unless an archive needs it.
   */
  private CompletableFuture<Void> abandonPausedLog() {
    if (!isLiveLogPaused()) {
      return CompletableFuture.allOf();
    }
    return observer
        .hasUnarchivedLog()
        .thenAcceptAsync(
            hasUnarchivedLog -> {
              if (!hasUnarchivedLog && isLiveLogPaused()) {
                handleTailLost(new Tail.Loss("its log lacks disk space", /* hasDiverged= */ false));
              }
            },
            loop);
  }

  /** Returns whether the successor is to continue the live log, which lacks the space for that. */
  private boolean isLiveLogPaused() {
    return damageEnd != null && lostTail == null && node.changeLog().findAppendPause().isPresent();
  }

  private void endReplacement(boolean isInstalled) {
    steps.cancelSteps();
    lostTail = null;
    damageEnd = null;
    progress.getCopyProgress().clearWaitReason(CopyLimit.DISK_SPACE);
    deleteSuccessor();
    startTail();
    observer.onReplacementEnded(isInstalled);
  }

  private void checkLiveGeneration() {
    if (!isReplacementRequired()) {
      replaceIfOutpaced();
      return;
    }
    if (isInstalling) {
      return;
    }
    if (lostTail != null ? checkLogRecovery(lostTail) : !hasShardBefore(damageEnd)) {
      logger.info("Keeping the log and the shards, because they can catch up");
      endReplacement(/* isInstalled= */ false);
      return;
    }
    if (builder != null) {
      builder.restartIfOutpaced();
    }
    long progressCounter = builder == null ? 0 : builder.getProgressCounter();
    stalledCheckCount = progressCounter == lastProgressCounter ? stalledCheckCount + 1 : 0;
    lastProgressCounter = progressCounter;
    if (stalledCheckCount < MAX_STALLED_CHECK_COUNT) {
      return;
    }
    stalledCheckCount = 0;
    Phase phase = progress.getStatus().phase();
    if (phase != Phase.COPYING) {
      transfers.reportLowDiskSpace(phase == Phase.CHECKING_DIGESTS && isLiveLogPaused());
    }
    // The request tells a new leader how far the successor is committed.
    var _ = leaderQuery.fetchCommitPoint(findSuccessorEnd());
    // A node that has returned can have the only log that continues the live one.
    if (!isTailRunning && findLoss().filter(loss -> !loss.hasDiverged()).isPresent()) {
      startTail();
    }
  }

  private void replaceIfOutpaced() {
    if (archiveCheck.isDone() && SlowTail.findLoss(node.tail(), node.store()).isPresent()) {
      archiveCheck =
          observer
              .hasUnarchivedLog()
              .thenAcceptAsync(
                  hasUnarchivedLog ->
                      SlowTail.findLoss(node.tail(), node.store())
                          .filter(_ -> !hasUnarchivedLog && !isReplacementRequired())
                          .ifPresent(this::handleTailLost),
                  loop);
    }
  }

  /**
   * Returns whether the live log has recovered from its loss. A forced recovery can continue it; if
   * it does not, the tail is lost again. A slow node can extend it without ever bringing it up to
   * date, so it must catch up before the successor is deleted, unless that lacks disk space.
   */
  private boolean checkLogRecovery(LostTail lost) {
    if (getRecoveryCount() > lost.recoveryCount()) {
      return true;
    }
    LogPosition committed = node.changeLog().getState().committed().position();
    if (lost.loss().hasDiverged() || !committed.isAfter(lost.lastPosition())) {
      return false;
    }
    if (progress.getStatus().copyLimit() == CopyLimit.DISK_SPACE
        || (catchUpTarget != null && !committed.isBefore(catchUpTarget))) {
      return true;
    }
    catchUpTarget =
        Collections.max(
            List.of(
                node.tail().getKnownCommittedPosition(),
                findSuccessorEnd().map(Cursor::position).orElse(committed)));
    return false;
  }

  private boolean hasShardBefore(@Nullable LogPosition position) {
    return position != null
        && node.store().getShardDigests().values().stream()
            .anyMatch(shard -> shard.cursor().position().isBefore(position));
  }

  private Optional<Tail.Loss> findLoss() {
    return Optional.ofNullable(lostTail).map(LostTail::loss);
  }

  private long getRecoveryCount() {
    return Terms.getRecoveryCount(node.membershipView().getMembership().orElseThrow().term());
  }
}
