package io.turnstile.consensus.driver;

import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.PauseGuard;
import io.turnstile.consensus.core.RaftIo;
import io.turnstile.consensus.core.Vote;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ConsensusLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.Voter;
import io.turnstile.replication.MembershipView;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Performs the core's effects. One thread writes and syncs the log, and takes all batches that
 * arrived during its previous fsync at once. Two others write votes and read old batches. Owned by
 * the event loop.
 */
final class EventLoopIo implements RaftIo {
  private static final Logger logger = LoggerFactory.getLogger(EventLoopIo.class);

  private record VoteWaiter(Runnable onDurable, Consumer<Throwable> onFailure) {}

  private final Environment environment;
  private final Network network;
  private final EventLoop loop;
  private final ConsensusLog log;
  private final MembershipView membershipView;
  private final VoteFile voteFile;
  private final PauseGuard pauseGuard;
  private final Runnable onLogFlushed;
  private final Executor logWriter;
  private final Executor voteWriter;
  private final Executor logReader;
  private final AtomicBoolean isFlushQueued = new AtomicBoolean();
  private volatile long lastFlushNanos;
  private Vote durableVote = Vote.NONE;
  private Vote requestedVote = Vote.NONE;

  /** Those that wait for {@code requestedVote}, whose write has not begun. */
  private List<VoteWaiter> queuedWaiters = new ArrayList<>();

  /** Those that wait for {@code writingVote}; none unless a write is in progress. */
  private List<VoteWaiter> writingWaiters = new ArrayList<>();

  private Vote writingVote = Vote.NONE;
  private long voteWriteCount;
  private Optional<String> voteWriteFailure = Optional.empty();

  EventLoopIo(
      Environment environment,
      Network network,
      EventLoop loop,
      ConsensusLog log,
      MembershipView membershipView,
      Path directory,
      PauseGuard pauseGuard,
      Runnable onLogFlushed) {
    this.environment = environment;
    this.network = network;
    this.loop = loop;
    this.log = log;
    this.membershipView = membershipView;
    voteFile = new VoteFile(environment.getDisk(), directory);
    this.pauseGuard = pauseGuard;
    this.onLogFlushed = onLogFlushed;
    logWriter = environment.createWorkerPool("consensus-log-writer", 1);
    voteWriter = environment.createWorkerPool("consensus-vote-writer", 1);
    logReader = environment.createWorkerPool("consensus-log-reader", 1);
  }

  /** Calls {@code peer} at its address in the membership view, or else at its promotion. */
  <RequestT, ResponseT> CompletableFuture<ResponseT> call(
      Voter peer, RpcMethod<RequestT, ResponseT> method, RequestT request, Duration timeout) {
    return network.call(
        findPeer(peer.nodeId()).orElse(peer).peerAddress(), method, request, timeout);
  }

  @Override
  public Optional<Voter> findPeer(int nodeId) {
    return membershipView
        .getMembership()
        .flatMap(membership -> membership.findMember(nodeId))
        .map(Voter::of)
        .or(
            () ->
                log.getState().voters().stream()
                    .filter(voter -> voter.nodeId() == nodeId)
                    .findFirst());
  }

  @Override
  public <RequestT extends ConsensusProtocol.Request, ResponseT> void send(
      Voter peer,
      RpcMethod<RequestT, ResponseT> method,
      RequestT request,
      Duration timeout,
      Consumer<ResponseT> onResponse,
      Consumer<Throwable> onFailure) {
    loop.onCompletion(call(peer, method, request, timeout), onResponse, onFailure);
  }

  /** The vote read at a start is written again, because it may not have been synced. */
  @Override
  public void saveVote(Vote vote, Runnable onDurable, Consumer<Throwable> onFailure) {
    if (vote.equals(durableVote)) {
      onDurable.run();
    } else if (vote.equals(writingVote) && !writingWaiters.isEmpty()) {
      writingWaiters.add(new VoteWaiter(onDurable, onFailure));
    } else {
      requestedVote = vote;
      queuedWaiters.add(new VoteWaiter(onDurable, onFailure));
      writeRequestedVote();
    }
  }

  /** Returns how long the last flush of the log took, with its wait for the previous one. */
  long getLastFlushNanos() {
    return lastFlushNanos;
  }

  @Override
  public boolean isSavingVote() {
    return !writingWaiters.isEmpty();
  }

  @Override
  public Optional<String> findVoteWriteFailure() {
    return voteWriteFailure;
  }

  @Override
  public long getVoteWriteCount() {
    return voteWriteCount;
  }

  @Override
  public PauseGuard getPauseGuard() {
    return pauseGuard;
  }

  @Override
  public void flushLog() {
    if (isFlushQueued.compareAndSet(false, true)) {
      long startNanos = environment.getClock().getMonotonicNanos();
      logWriter.execute(
          () -> {
            isFlushQueued.set(false);
            log.flush();
            lastFlushNanos = environment.getClock().getMonotonicNanos() - startNanos;
            loop.execute(onLogFlushed);
          });
    }
  }

  @Override
  public void readLog(Cursor cursor, int maxBytes, Consumer<ChangeLog.ReadResult> onResult) {
    logReader.execute(
        () -> {
          ChangeLog.ReadResult result = log.read(cursor, maxBytes);
          loop.execute(() -> onResult.accept(result));
        });
  }

  @Override
  public void defer(Runnable task) {
    loop.execute(task);
  }

  @Override
  public long getRandomLong(long bound) {
    return environment.getRandom().nextLong(bound);
  }

  private void writeRequestedVote() {
    if (!writingWaiters.isEmpty() || queuedWaiters.isEmpty()) {
      return;
    }
    Vote vote = requestedVote;
    writingVote = vote;
    writingWaiters = queuedWaiters;
    queuedWaiters = new ArrayList<>();
    loop.onCompletion(
        CompletableFuture.runAsync(() -> voteFile.write(vote), voteWriter),
        _ -> {
          durableVote = vote;
          voteWriteFailure = Optional.empty();
          finishVoteWrite(waiter -> waiter.onDurable().run());
        },
        failure -> {
          if (voteWriteFailure.isEmpty()) {
            logger.error("Cannot store term={}", vote.term(), failure);
          }
          voteWriteFailure = Optional.of(String.valueOf(failure.getMessage()));
          finishVoteWrite(waiter -> waiter.onFailure().accept(failure));
        });
  }

  private void finishVoteWrite(Consumer<VoteWaiter> notifyWaiter) {
    voteWriteCount++;
    List<VoteWaiter> waiters = writingWaiters;
    writingWaiters = new ArrayList<>();
    writeRequestedVote();
    waiters.forEach(notifyWaiter);
  }
}
