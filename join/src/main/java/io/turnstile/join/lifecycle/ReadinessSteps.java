package io.turnstile.join.lifecycle;

import io.turnstile.join.StepRunner;
import io.turnstile.join.StepRunner.Step;
import io.turnstile.join.copy.ShardVerification;
import io.turnstile.membership.identity.Identity;
import io.turnstile.membership.identity.IdentityStore;
import io.turnstile.storage.Store;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The work of the three states between the last installation and {@link State.Serving}. It ends
 * when the lifecycle cancels {@code steps}. Confined to the lifecycle's event loop.
 */
record ReadinessSteps(
    StepRunner steps,
    ReadyBarrier readyBarrier,
    DigestComparison digestComparison,
    Store store,
    IdentityStore identityStore,
    ShardVerification verification,
    Observer observer) {
  /** Receives the outcome of each state's work. */
  interface Observer {
    void onEvent(Event event);

    /** The shards are already marked as unverified. */
    void onDigestMismatch(List<Integer> shardIndexes);

    /** The log has commits that a forced recovery has discarded. */
    void onLogDiverged();
  }

  private static final Duration MAX_READY_LAG = Duration.ofMillis(500);

  void catchUp() {
    waitUntilLagIsLow(() -> observer.onEvent(new Event.CaughtUp()));
  }

  void checkDigests() {
    Supplier<CompletableFuture<List<Integer>>> comparison =
        digestComparison.createStep(getNodeId());
    steps.runStep(
        "compare digests",
        () -> readyBarrier.failAtRecovery(comparison.get()),
        mismatchedShardIndexes -> {
          verification.markUnverified(mismatchedShardIndexes);
          if (mismatchedShardIndexes.isEmpty()) {
            verification.markAllVerified();
            observer.onEvent(new Event.DigestsMatched());
          } else {
            observer.onDigestMismatch(mismatchedShardIndexes);
          }
        });
  }

  void announceServing(ServiceAnnouncer announcer) {
    Step announcement = new Step("announce serving", announcer::announceServing);
    Identity verifiedIdentity = identityStore.get().withUnverifiedShards(false);
    steps.runSteps(
        () ->
            waitUntilLagIsLow(
                () -> steps.runSteps(() -> observer.onEvent(new Event.Announced()), announcement)),
        new Step("enable reads", () -> store.setServing(true)),
        new Step("write the identity", () -> identityStore.write(verifiedIdentity)));
  }

  private void waitUntilLagIsLow(Runnable onDone) {
    steps.runStep(
        "apply through a barrier",
        () -> readyBarrier.failAtRecovery(readyBarrier.applyThroughNewBarrier(getNodeId())),
        lag -> {
          if (lag.isEmpty()) {
            observer.onLogDiverged();
          } else if (lag.get().compareTo(MAX_READY_LAG) <= 0) {
            onDone.run();
          } else {
            waitUntilLagIsLow(onDone);
          }
        });
  }

  private int getNodeId() {
    return identityStore.get().nodeId();
  }
}
