package io.turnstile.join.lifecycle;

import io.turnstile.join.JoinProgress;
import io.turnstile.join.copy.PeerShards;

/** Gives {@link PeerShards} the lifecycle's state. Confined to the lifecycle's event loop. */
record LocalShardStates(JoinProgress progress, StateMachine machine)
    implements PeerShards.LocalShards {
  @Override
  public int getNodeId() {
    return progress.getNodeId();
  }

  @Override
  public boolean isServing() {
    return progress.isServing();
  }

  @Override
  public boolean isFollowingLog() {
    return machine.isFollowingLog();
  }

  @Override
  public boolean isMissing(int shardIndex) {
    return machine.listMissingShardIndexes().contains(shardIndex);
  }
}
