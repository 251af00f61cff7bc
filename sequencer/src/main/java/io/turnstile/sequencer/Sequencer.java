package io.turnstile.sequencer;

import io.turnstile.consensus.Consensus;
import io.turnstile.log.Batch;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Membership;
import io.turnstile.log.TermHistory;
import io.turnstile.replication.MembershipView;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.sequencer.lock.LockUse;
import io.turnstile.sequencer.protocol.CommitProtocol;
import io.turnstile.sequencer.protocol.CommitProtocol.OpenResponse;
import io.turnstile.sequencer.protocol.CommitProtocol.Replies;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's sequencer role, which is active while consensus makes the node the leader. It needs only
 * the change log and the membership view, so it also works while the node's shards recover.
 *
 * <p>It shares its event loop with consensus. That loop owns all state.
 */
public final class Sequencer implements Consensus.Listener {
  private static final Logger logger = LoggerFactory.getLogger(Sequencer.class);

  private final MembershipView membershipView;
  private final EventLoop eventLoop;
  private final RandomGenerator random;
  private final LeaderTerm.Dependencies dependencies;
  private volatile int nodeId;
  private volatile @Nullable LeaderTerm leaderTerm;

  public Sequencer(
      Environment environment,
      Network network,
      EventLoop eventLoop,
      MembershipView membershipView,
      Consensus consensus,
      SequencerConfiguration configuration) {
    this.membershipView = membershipView;
    this.eventLoop = eventLoop;
    random = environment.getRandom();
    dependencies =
        new LeaderTerm.Dependencies(
            consensus,
            eventLoop,
            environment.getClock(),
            environment.getVersionGate(),
            configuration,
            new SequencerStatistics());
    registerHandler(
        network,
        CommitProtocol.OPEN_SESSION,
        LeaderTerm::openSession,
        OpenResponse.Unavailable::new);
    registerHandler(
        network, CommitProtocol.EXCHANGE, LeaderTerm::exchange, () -> Replies.SESSION_CLOSED);
    registerHandler(
        network,
        ControlProtocol.EXECUTE,
        LeaderTerm::executeCommand,
        () -> new ControlProtocol.Response.Retry(membershipView.getMembership()));
  }

  /** Sets this node's ID, before consensus starts. */
  public void start(int nodeId) {
    this.nodeId = nodeId;
  }

  public boolean isLeading() {
    return leaderTerm != null;
  }

  /** Lists the transactions of all nodes that hold or await row locks, if this node leads. */
  public CompletableFuture<List<LockUse>> listLocks() {
    return CompletableFuture.supplyAsync(
        () -> findTerm().map(LeaderTerm::listLocks).orElse(List.of()), eventLoop);
  }

  public SequencerStatistics getStatistics() {
    return dependencies.statistics();
  }

  @Override
  public void onLeadershipAcquired(long term, Cursor endCursor) {
    Membership membership = membershipView.getCommittedMembership().orElse(null);
    // Otherwise a later term has committed a view, and consensus is about to report the loss.
    if (membership != null && !membership.position().isAfter(endCursor.position())) {
      logger.info("Sequencing term={} after position={}", term, endCursor.position());
      var entry = new TermHistory.Entry(term, endCursor.position(), random.nextLong());
      var newTerm =
          new LeaderTerm(
              dependencies,
              term,
              nodeId,
              endCursor,
              membership.withHistory(membership.history().withTerm(entry)));
      leaderTerm = newTerm;
      checkSessionsRepeatedly(newTerm);
    }
  }

  @Override
  public boolean onSynced(LogPosition position) {
    LeaderTerm term = leaderTerm;
    return term != null && term.handleSynced(position);
  }

  @Override
  public void onCommitted(Batch batch) {
    findTerm().ifPresent(term -> term.handleCommitted(batch));
  }

  @Override
  public void onLeadershipLost(long term) {
    logger.info("Stopped sequencing term={}", term);
    Optional<LeaderTerm> lostTerm = findTerm();
    leaderTerm = null;
    lostTerm.ifPresent(LeaderTerm::close);
  }

  @Override
  public void onVotersChanged(List<Integer> voterNodeIds) {
    findTerm().ifPresent(term -> term.setVoters(voterNodeIds));
  }

  @Override
  public void appendRecord(LogRecord.VoterChange record) {
    findTerm().ifPresent(term -> term.appendVoterChange(record));
  }

  @Override
  public boolean isProposalScheduled() {
    LeaderTerm term = leaderTerm;
    return term != null && term.getGroupCommit().isProposalScheduled();
  }

  private Optional<LeaderTerm> findTerm() {
    return Optional.ofNullable(leaderTerm);
  }

  private <RequestT, ResponseT> void registerHandler(
      Network network,
      RpcMethod<RequestT, ResponseT> method,
      BiFunction<LeaderTerm, RequestT, CompletableFuture<ResponseT>> handler,
      Supplier<ResponseT> followerResponse) {
    network.register(
        method,
        eventLoop,
        request -> {
          LeaderTerm term = leaderTerm;
          return term == null
              ? CompletableFuture.completedFuture(followerResponse.get())
              : handler.apply(term, request);
        });
  }

  private void checkSessionsRepeatedly(LeaderTerm term) {
    if (term.equals(leaderTerm)) {
      term.checkSessions();
      var _ = eventLoop.schedule(term.getCheckInterval(), () -> checkSessionsRepeatedly(term));
    }
  }
}
