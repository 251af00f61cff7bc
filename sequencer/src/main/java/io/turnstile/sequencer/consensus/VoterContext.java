package io.turnstile.sequencer.consensus;

import io.turnstile.runtime.EventLoop;
import io.turnstile.transport.RpcMethod;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * What the parts of one running voter share.
 *
 * @param loop the consensus loop, which drops tasks once the voter has stopped and restarts the
 *     voter when a task throws
 */
record VoterContext(
    ConsensusContext consensus, RaftNode node, EventLoop loop, StallMonitor stallMonitor) {
  int getNodeId() {
    return consensus.nodeId();
  }

  long getTick() {
    return stallMonitor.getTickCount();
  }

  /** Calls {@code peer}, and runs one of the two callbacks on {@link #loop}. */
  <RequestT, ResponseT> void callPeer(
      VoterSet.Peer peer,
      RpcMethod<RequestT, ResponseT> method,
      RequestT request,
      Duration timeout,
      Consumer<ResponseT> onResponse,
      Consumer<Throwable> onFailure) {
    loop.onCompletion(consensus.call(peer, method, request, timeout), onResponse, onFailure);
  }

  boolean hasElapsed(long startTick, Duration duration) {
    return getTick() - startTick >= ConsensusTimeouts.toTicks(duration);
  }
}
