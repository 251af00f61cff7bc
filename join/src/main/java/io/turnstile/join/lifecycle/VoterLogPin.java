package io.turnstile.join.lifecycle;

import io.turnstile.join.JoinProgress;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.membership.JoinDependencies;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the whole log while this node is a voter and lacks a shard. A voter's acknowledgment counts
 * as a copy of the commit. For a missing shard that copy is the log alone, and an absent voter
 * needs it if the leader's disk is lost. A shard copy pins only the log after its own snapshot,
 * which may never be installed. Confined to the lifecycle's event loop.
 */
final class VoterLogPin {
  private final JoinDependencies node;
  private final JoinProgress progress;
  private final StateMachine machine;
  private ChangeLog.@Nullable Pin pin;

  VoterLogPin(JoinDependencies node, JoinProgress progress, StateMachine machine) {
    this.node = node;
    this.progress = progress;
    this.machine = machine;
  }

  boolean isHeld() {
    return pin != null;
  }

  /** Must follow each change of the missing shards or of the membership. */
  void updatePin() {
    boolean shouldHold =
        !machine.listMissingShardIndexes().isEmpty()
            && node.membershipView()
                .getMembership()
                .flatMap(view -> view.findMember(progress.getNodeId()))
                .filter(Member::isVoter)
                .isPresent();
    if (shouldHold && pin == null) {
      pin = node.changeLog().createPin(LogPosition.ZERO);
    } else if (!shouldHold && pin != null) {
      pin.cancel();
      pin = null;
    }
  }
}
