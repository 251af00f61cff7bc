package io.turnstile.sequencer;

import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Membership;
import io.turnstile.log.NodeDescriptor;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** The messages between {@link RemoteSequencerClient} and {@link MembershipEditor}. */
final class ControlProtocol {
  sealed interface Command {
    record StartNode(NodeDescriptor descriptor, Optional<Integer> expectedNodeId)
        implements Command {}

    record AppendBarrier(int nodeId, boolean retainsSnapshot) implements Command {}

    record SetServing(int nodeId, LogPosition incarnation, boolean isServing) implements Command {}

    /** {@code isDrained} is true only if the node itself sends the command. */
    record RemoveNode(int nodeId, boolean isDrained) implements Command {}

    record SetLiveness(long term, int nodeId, LogPosition incarnation, boolean isLive)
        implements Command {}

    /** Like {@link SetServing} with false, but demotes a voter only if that is possible now. */
    record StartRepair(int nodeId, LogPosition incarnation) implements Command {}

    record ChangeSlots(List<SlotChange> changes) implements Command {}

    record FinalizeUpgrade(ClusterVersion version) implements Command {}
  }

  /**
   * One attempt of a command.
   *
   * @param viewPosition the position of the sender's membership view. A change to a member is
   *     refused if that member may have changed since, so a delayed duplicate has no effect.
   */
  record Request(LogPosition viewPosition, Command command) {}

  /** A request, with an ID that all attempts of its command share. */
  record Attempt(UUID callId, Request request) {}

  sealed interface Response {
    /** The command is committed in the batch that ends at {@code cursor}. */
    record Committed(Cursor cursor, Optional<Membership> membership) implements Response {}

    /** The receiver does not lead, or the sender's view is too old. */
    record Retry(Optional<Membership> membership) implements Response {}

    record Rejected(String reason, Optional<Membership> membership) implements Response {}
  }

  static final RpcMethod<Attempt, Response> EXECUTE =
      RpcMethod.of("sequencer.control.v1", TrafficClass.CONTROL, Attempt.class, Response.class);

  private ControlProtocol() {}
}
