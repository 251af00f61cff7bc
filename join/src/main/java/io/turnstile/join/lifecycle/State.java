package io.turnstile.join.lifecycle;

import io.turnstile.join.JoinStatus.Phase;

/** What a node is doing. No state is persisted: after a crash, its files determine what remains. */
sealed interface State {
  /** Finds out which cluster and node ID the data directory may use. */
  record ResolvingIdentity() implements State {}

  /** Commits a start record. */
  record Registering() implements State {}

  /** Starts the change log of a node that has none. */
  record StartingLog() implements State {}

  record OpeningStore() implements State {}

  /** Builds and installs a successor of the log and the shards. It needs no registration. */
  record ReplacingGeneration() implements State {}

  /** Copies and installs every missing shard. */
  record Copying() implements State {}

  /** Applies the log until it reaches a fresh barrier quickly. */
  record CatchingUp() implements State {}

  /** Compares each shard's digest at a fresh barrier with a serving node's. */
  record CheckingDigests() implements State {}

  /** Enables reads, and publishes that the node serves. It is the end of {@code phase}. */
  record Announcing(Phase phase) implements State {}

  /** The read gate is open in this state only. */
  record Serving() implements State {}

  default Phase getPhase() {
    return switch (this) {
      case ResolvingIdentity _, Registering _ -> Phase.REGISTERING;
      case StartingLog _, OpeningStore _, ReplacingGeneration _ -> Phase.STARTING_TAIL;
      case Copying _ -> Phase.COPYING;
      case CatchingUp _ -> Phase.CATCHING_UP;
      case CheckingDigests _ -> Phase.CHECKING_DIGESTS;
      case Announcing(Phase phase) -> phase;
      case Serving _ -> Phase.SERVING;
    };
  }
}
