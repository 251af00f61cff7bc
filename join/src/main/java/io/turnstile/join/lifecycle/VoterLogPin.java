package io.turnstile.join.lifecycle;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the whole log while this node is a voter and lacks a shard. A voter's acknowledgment counts
 * as a copy of the commit. For a missing shard that copy is the log alone, and an absent voter
 * needs it if the leader's disk is lost. A shard copy pins only the log after its own snapshot,
 * which may never be installed. Confined to the lifecycle's event loop.
 */
final class VoterLogPin {
  private final ChangeLog changeLog;
  private ChangeLog.@Nullable Pin pin;

  VoterLogPin(ChangeLog changeLog) {
    this.changeLog = changeLog;
  }

  boolean isHeld() {
    return pin != null;
  }

  void setHeld(boolean shouldHold) {
    if (shouldHold && pin == null) {
      pin = changeLog.createPin(LogPosition.ZERO);
    } else if (!shouldHold && pin != null) {
      pin.cancel();
      pin = null;
    }
  }
}
