package io.turnstile.consensus.driver;

import io.turnstile.consensus.Consensus.NotLeaderException;
import io.turnstile.consensus.Consensus.RefusedException;
import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.FenceResponse;
import io.turnstile.consensus.core.ConsensusProtocol.PollResponse;
import io.turnstile.consensus.core.ConsensusProtocol.RecoverRequest;
import io.turnstile.consensus.core.ConsensusProtocol.Request;
import io.turnstile.consensus.core.ConsensusProtocol.TermResponse;
import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.consensus.core.RaftNode;
import io.turnstile.consensus.recovery.DiskConfirmation;
import io.turnstile.consensus.recovery.ForcedRecovery;
import io.turnstile.consensus.recovery.InDoubtProtocol;
import io.turnstile.consensus.recovery.LogVerifier;
import io.turnstile.consensus.recovery.MarkVerifier;
import io.turnstile.consensus.recovery.RecoveryClaims;
import io.turnstile.consensus.recovery.StopDeposit;
import io.turnstile.consensus.recovery.SuffixFetcher;
import io.turnstile.consensus.recovery.SuffixReader;
import io.turnstile.log.ConsensusLog;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Membership;
import io.turnstile.replication.MembershipView;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.RpcMethod.Empty;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Serves the peers' requests to one {@link RaftNode}, and holds back each response until the vote
 * on which it depends is on disk.
 */
final class PeerHandlers {
  private final Environment environment;
  private final Network network;
  private final EventLoop loop;
  private final MembershipView membershipView;
  private final RaftNode node;
  private final RecoveryClaims recoveryClaims;
  private final ConsensusLog log;

  PeerHandlers(
      Environment environment,
      Network network,
      EventLoop loop,
      MembershipView membershipView,
      RaftNode node,
      RecoveryClaims recoveryClaims) {
    this.environment = environment;
    this.network = network;
    this.loop = loop;
    this.membershipView = membershipView;
    this.node = node;
    this.recoveryClaims = recoveryClaims;
    log = node.getLog();
  }

  void registerHandlers() {
    registerRaftHandlers();
    registerEvidenceHandlers();
  }

  private void registerRaftHandlers() {
    var publisher = new AcknowledgmentPublisher();
    registerHandler(
        ConsensusProtocol.AWAIT_ACKNOWLEDGMENT, poll -> publisher.handlePoll(poll.originNodeId()));
    registerHandler(
        ConsensusProtocol.APPEND,
        request -> {
          var response = new CompletableFuture<ConsensusProtocol.AppendResponse>();
          node.handleAppend(request, response::complete);
          publisher.publishWhenAcknowledged(
              request, response.thenCompose(this::delayUntilVoteIsSaved));
          return response;
        });
    // Answered on the socket's thread, so that a read waits for no append.
    network.register(
        ConsensusProtocol.GET_TERM,
        Runnable::run,
        request ->
            CompletableFuture.completedFuture(
                request.targetNodeId() == node.getNodeId()
                    ? node.reportTerm()
                    : TermResponse.UNKNOWN));
    registerHandler(
        ConsensusProtocol.VOTE,
        request -> CompletableFuture.completedFuture(node.getElection().handleVote(request)));
    registerHandler(
        ConsensusProtocol.PROBE,
        request -> {
          node.getLeader().ifPresent(leader -> leader.recordProbe(request.followerNodeId()));
          return CompletableFuture.completedFuture(
              new ConsensusProtocol.ProbeResponse(node.getLeader().isPresent()));
        });
    registerHandler(
        ConsensusProtocol.FETCH,
        request -> {
          var response = new CompletableFuture<ConsensusProtocol.FetchResponse>();
          SuffixFetcher.handleFetch(node, request, response::complete);
          return response;
        });
    registerHandler(
        ConsensusProtocol.CAMPAIGN,
        request -> {
          node.getElection().handleCampaign(request);
          return CompletableFuture.completedFuture(new Empty());
        });
    registerHandler(
        ConsensusProtocol.POLL,
        request -> {
          // Read first, so that a log that is complete is never behind the view.
          Optional<Membership> view = membershipView.getMembership();
          return CompletableFuture.completedFuture(
              new PollResponse(
                  node.getNodeId(),
                  view.map(Membership::term).orElse(0L),
                  view.map(Membership::position).orElse(LogPosition.ZERO),
                  node.handlePoll(request.minimumTerm()),
                  recoveryClaims.listClaims()));
        });
    registerHandler(
        ConsensusProtocol.FENCE,
        _ ->
            node.getLeader()
                .map(leader -> leader.commitFence().thenApply(FenceResponse::new))
                .orElseGet(() -> CompletableFuture.failedFuture(new NotLeaderException())));
    network.register(
        ConsensusProtocol.VERIFY_LOG, loop, new LogVerifier(environment, network, log)::verifyLog);
    registerHandler(
        InDoubtProtocol.READ_SUFFIX,
        _ -> CompletableFuture.completedFuture(SuffixReader.readSuffix(log)));
    registerHandler(ConsensusProtocol.RECOVER, this::handleRecover);
  }

  private void registerEvidenceHandlers() {
    registerHandler(
        ConsensusProtocol.VERIFY_MARK,
        request ->
            CompletableFuture.completedFuture(
                MarkVerifier.handleRequest(node, membershipView.getMembership(), request)));
    registerHandler(
        ConsensusProtocol.DEPOSIT_TOKEN,
        request -> CompletableFuture.completedFuture(StopDeposit.handleRequest(node, request)));
    registerHandler(
        ConsensusProtocol.CONFIRM_DISK,
        _ -> CompletableFuture.completedFuture(DiskConfirmation.handleRequest(node)));
  }

  /** Registers a handler whose result completes on the event loop. */
  private <RequestT extends Request, ResponseT> void registerHandler(
      RpcMethod<RequestT, ResponseT> method,
      Function<RequestT, CompletableFuture<ResponseT>> handler) {
    network.register(
        method,
        loop,
        request -> {
          if (request.targetNodeId() != node.getNodeId()) {
            return CompletableFuture.failedFuture(
                new RefusedException(
                    "targetNodeId=%d reached nodeId=%d"
                        .formatted(request.targetNodeId(), node.getNodeId())));
          }
          return runHandler(method, () -> handler.apply(request))
              .thenCompose(
                  response ->
                      method.equals(ConsensusProtocol.POLL)
                              || method.equals(ConsensusProtocol.FETCH)
                          ? delayUnlessVoteIsUnwritable(response)
                          : delayUntilVoteIsSaved(response));
        });
  }

  private <T> CompletableFuture<T> runHandler(
      RpcMethod<?, ?> method, Supplier<CompletableFuture<T>> handler) {
    try {
      return handler.get();
    } catch (RefusedException e) {
      return CompletableFuture.failedFuture(e);
    } catch (RuntimeException e) {
      // The network would only report it to the caller, and leave the core half updated.
      environment.halt("consensus failed in method=" + method.name(), e);
      throw e;
    }
  }

  private <T> CompletableFuture<T> delayUntilVoteIsSaved(T response) {
    var result = new CompletableFuture<T>();
    node.getIo()
        .saveVote(node.getVote(), () -> result.complete(response), result::completeExceptionally);
    return result;
  }

  /**
   * A term that is only in memory lasts until a restart, which closes this node's own gate or finds
   * the term in the mark. The node grants no vote and takes no entry meanwhile. See
   * journal/bugs/failing-voter-blocks-gate.md.
   */
  private <T> CompletableFuture<T> delayUnlessVoteIsUnwritable(T response) {
    return node.getDiskMonitor().findVoteProblem().isPresent()
        ? CompletableFuture.completedFuture(response)
        : delayUntilVoteIsSaved(response).exceptionally(_ -> response);
  }

  private CompletableFuture<Empty> handleRecover(RecoverRequest request) {
    return recoveryClaims
        .runExclusively(
            request,
            () ->
                runHandler(
                    ConsensusProtocol.RECOVER,
                    () ->
                        CompletableFuture.completedFuture(
                            ForcedRecovery.becomeOnlyVoter(node, request))))
        .thenCompose(
            end -> {
              var result = new CompletableFuture<Empty>();
              node.getIo().flushLog();
              completeWhenCommitted(end, result);
              return result;
            });
  }

  /** Until its first commit, a restart of the new only voter looks like that of an old image. */
  private void completeWhenCommitted(LogPosition position, CompletableFuture<Empty> result) {
    if (log.getState().syncedPosition().isBefore(position)
        || log.getState().committed().position().isBefore(position)) {
      var _ = loop.schedule(ConsensusTuning.TICK, () -> completeWhenCommitted(position, result));
    } else {
      result.complete(new Empty());
    }
  }
}
