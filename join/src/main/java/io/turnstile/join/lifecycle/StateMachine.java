package io.turnstile.join.lifecycle;

import io.turnstile.join.JoinStatus.Phase;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The transitions of a node's lifecycle, without I/O. A first join and a restart pass through the
 * same states; a restart finds less to do. Not thread-safe.
 *
 * <pre>
 * ResolvingIdentity → Registering → [StartingLog] → OpeningStore → [Copying]
 *     → CatchingUp → [CheckingDigests] → Announcing → Serving
 * </pre>
 *
 * <p>From {@code Copying} on, a lost shard leads to {@code Copying} and a lost tail to {@code
 * StartingLog}. Earlier states cannot be interrupted, and act on a loss when they end.
 */
final class StateMachine {
  private final Set<Integer> missingShardIndexes = new TreeSet<>();

  /** The missing shards that are intact, and count as missing only because the tail is lost. */
  private final Set<Integer> obsoleteShardIndexes = new TreeSet<>();

  private State state = new State.ResolvingIdentity();
  private boolean hasLog;
  private boolean hasStartedLog;
  private boolean isTailLost;
  private boolean hasUnverifiedShards;

  /** Zero until the store is open. */
  private int shardCount;

  /**
   * Returns the state to enter, which ends the work of the current one; or empty if that continues.
   *
   * @throws IllegalStateException if {@code event} cannot occur in the current state
   */
  Optional<State> applyEvent(Event event) {
    Optional<State> next =
        switch (event) {
          case Event.IdentityResolved resolved -> {
            checkState(State.ResolvingIdentity.class, event);
            hasLog = resolved.hasLog();
            hasUnverifiedShards = resolved.hasUnverifiedShards();
            yield Optional.of(new State.Registering());
          }
          case Event.Registered _ -> {
            checkState(State.Registering.class, event);
            yield Optional.of(planRepair());
          }
          case Event.LogStarted _ -> {
            checkState(State.StartingLog.class, event);
            hasLog = true;
            hasStartedLog = true;
            isTailLost = false;
            obsoleteShardIndexes.clear();
            yield Optional.of(planRepair());
          }
          case Event.StoreOpened opened -> {
            checkState(State.OpeningStore.class, event);
            shardCount = opened.shardCount();
            missingShardIndexes.addAll(opened.absentShardIndexes());
            yield Optional.of(planRepair());
          }
          case Event.ShardInstalled(int shardIndex) -> {
            checkState(State.Copying.class, event);
            missingShardIndexes.remove(shardIndex);
            yield missingShardIndexes.isEmpty() ? Optional.of(planRepair()) : Optional.empty();
          }
          case Event.CaughtUp _ -> {
            checkState(State.CatchingUp.class, event);
            yield Optional.of(
                hasUnverifiedShards
                    ? new State.CheckingDigests()
                    : new State.Announcing(Phase.CATCHING_UP));
          }
          case Event.DigestsMatched _ -> {
            checkState(State.CheckingDigests.class, event);
            hasUnverifiedShards = false;
            yield Optional.of(new State.Announcing(Phase.CHECKING_DIGESTS));
          }
          case Event.Announced _ -> {
            checkState(State.Announcing.class, event);
            yield Optional.of(new State.Serving());
          }
          case Event.ShardLost(int shardIndex) -> {
            missingShardIndexes.add(shardIndex);
            obsoleteShardIndexes.remove(shardIndex);
            yield planAfterLoss();
          }
          case Event.TailLost _ -> {
            isTailLost = true;
            yield planAfterLoss();
          }
          case Event.TailLossCanceled _ -> {
            isTailLost = false;
            missingShardIndexes.removeAll(obsoleteShardIndexes);
            obsoleteShardIndexes.clear();
            yield state instanceof State.StartingLog ? Optional.of(planRepair()) : Optional.empty();
          }
        };
    state = next.orElse(state);
    return next;
  }

  State getState() {
    return state;
  }

  boolean isTailLost() {
    return isTailLost;
  }

  /** Returns whether the node needs more than the tail before it serves. */
  boolean isJoining() {
    return !hasLog
        || isTailLost
        || (hasStartedLog && state instanceof State.OpeningStore)
        || hasUnverifiedShards
        || state.getPhase() == Phase.CHECKING_DIGESTS;
  }

  List<Integer> listMissingShardIndexes() {
    return List.copyOf(missingShardIndexes);
  }

  int getShardCount() {
    return shardCount;
  }

  int getInstalledShardCount() {
    return Math.max(0, shardCount - missingShardIndexes.size());
  }

  private Optional<State> planAfterLoss() {
    return state.getPhase().compareTo(Phase.COPYING) < 0
        ? Optional.empty()
        : Optional.of(planRepair());
  }

  /** Returns the state that provides the first thing missing: the log, the store, or shards. */
  private State planRepair() {
    if (!hasLog || isTailLost) {
      for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
        if (missingShardIndexes.add(shardIndex)) {
          obsoleteShardIndexes.add(shardIndex);
        }
      }
      return new State.StartingLog(isTailLost, List.copyOf(missingShardIndexes));
    }
    if (shardCount == 0) {
      return new State.OpeningStore();
    }
    if (missingShardIndexes.isEmpty()) {
      return new State.CatchingUp();
    }
    hasUnverifiedShards = true;
    return new State.Copying();
  }

  private void checkState(Class<? extends State> expectedState, Event event) {
    if (!expectedState.isInstance(state)) {
      throw new IllegalStateException(
          "event="
              + event
              + " occurred in state="
              + state
              + "; expected "
              + expectedState.getSimpleName());
    }
  }
}
