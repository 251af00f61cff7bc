package io.turnstile.join.lifecycle;

import io.turnstile.join.StepRunner;
import io.turnstile.membership.JoinDependencies;
import io.turnstile.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Leaves the cluster once the view asks for it. Confined to the lifecycle's event loop. */
final class NodeDeparture {
  private static final Logger logger = LoggerFactory.getLogger(NodeDeparture.class);

  private final JoinDependencies node;
  private final EventLoop loop;
  private final int nodeId;
  private final Supplier<CompletableFuture<Void>> drainClients;
  private boolean isLeaving;

  NodeDeparture(
      JoinDependencies node,
      EventLoop loop,
      int nodeId,
      Supplier<CompletableFuture<Void>> drainClients) {
    this.node = node;
    this.loop = loop;
    this.nodeId = nodeId;
    this.drainClients = drainClients;
  }

  void start() {
    var _ = node.membershipView().addListener(_ -> loop.execute(this::leaveIfRequested));
    leaveIfRequested();
  }

  /** Drains only after the demotion, so that a removal that cannot proceed costs no capacity. */
  private void leaveIfRequested() {
    if (!isLeaving
        && node.membershipView()
            .getMembership()
            .flatMap(view -> view.findMember(nodeId))
            .filter(member -> member.isLeaving() && !member.isVoter())
            .isPresent()) {
      isLeaving = true;
      logger.info("nodeId={} is being removed; draining its clients", nodeId);
      CompletableFuture<Void> drained = drainClients.get();
      // A rejection means that the cluster still needs this node's vote or data.
      new StepRunner(loop, _ -> false)
          .runStep(
              "leave the cluster",
              () -> drained.thenCompose(_ -> node.sequencerClient().leaveCluster(nodeId)),
              _ -> {});
    }
  }
}
