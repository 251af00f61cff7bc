package io.turnstile.sequencer;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Membership;
import io.turnstile.log.RetentionSlot;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.time.Duration;
import java.util.List;

/**
 * Tells the sequencer that a joiner or a voter has the log through {@code position}. The sequencer
 * commits the slots of all members together, so a report needs no commit and no answer.
 *
 * @param holderNodeIds see {@link RetentionSlot#holderNodeIds}
 */
public record MemberProgress(
    RetentionSlot.Kind kind, int nodeId, LogPosition position, List<Integer> holderNodeIds) {
  public static final RpcMethod<MemberProgress, RpcMethod.Empty> REPORT =
      RpcMethod.of(
          "slots.reportMember", TrafficClass.CONTROL, MemberProgress.class, RpcMethod.Empty.class);

  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(3);

  public void sendToSequencer(Network network, Membership view) {
    view.findMember(view.sequencerNodeId())
        .ifPresent(
            sequencer -> {
              var _ = network.call(sequencer.getPeerAddress(), REPORT, this, REPORT_TIMEOUT);
            });
  }
}
