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
 * <p>A lost shard leads to {@code Copying}; earlier states act on it when they end. A node that has
 * a log opens its store during {@code Registering}. Once the store is open, {@code
 * ReplacingGeneration} interrupts any state, and is followed by the first one that has work left.
 */
final class StateMachine {
  private final Set<Integer> missingShardIndexes = new TreeSet<>();

  private State state = new State.ResolvingIdentity();
  private boolean hasLog;
  private boolean hasStartedLog;
  private boolean isRegistered;
  private boolean isReplacementRequired;

  /** Set from the first copy until the digests match, or a successor is installed. */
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
            isRegistered = true;
            yield planIfChanged();
          }
          case Event.LogStarted _ -> {
            checkState(State.StartingLog.class, event);
            hasLog = true;
            hasStartedLog = true;
            yield planIfChanged();
          }
          case Event.StoreOpened opened -> {
            shardCount = opened.shardCount();
            missingShardIndexes.addAll(opened.absentShardIndexes());
            yield planIfChanged();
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
            yield state instanceof State.Copying ? Optional.of(planRepair()) : planIfChanged();
          }
          case Event.ReplacementRequired _ -> {
            isReplacementRequired = true;
            yield planIfChanged();
          }
          case Event.ReplacementCanceled _ -> {
            isReplacementRequired = false;
            yield planIfChanged();
          }
          case Event.GenerationInstalled(List<Integer> closedShardIndexes) -> {
            checkState(State.ReplacingGeneration.class, event);
            isReplacementRequired = false;
            hasUnverifiedShards = false;
            missingShardIndexes.clear();
            missingShardIndexes.addAll(closedShardIndexes);
            yield planIfChanged();
          }
        };
    state = next.orElse(state);
    return next;
  }

  State getState() {
    return state;
  }

  /** Returns whether this process has started the log, which then begins near its start record. */
  boolean hasStartedLog() {
    return hasStartedLog;
  }

  /** Returns whether the store is open, and the live log is being continued. */
  boolean isFollowingLog() {
    return shardCount > 0 && !isReplacementRequired;
  }

  /** Returns whether the node needs more than the tail before it serves. */
  boolean isJoining() {
    return !hasLog
        || isReplacementRequired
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

  private Optional<State> planIfChanged() {
    return Optional.of(planRepair()).filter(next -> !next.equals(state));
  }

  /** Returns the state that provides the first thing missing. */
  private State planRepair() {
    if (isReplacementRequired && shardCount > 0) {
      return new State.ReplacingGeneration();
    }
    if (!isRegistered) {
      return new State.Registering();
    }
    if (!hasLog) {
      return new State.StartingLog();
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
