package io.turnstile.changefeed.slot;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.replication.MembershipView;
import io.turnstile.runtime.Environment;
import io.turnstile.sequencer.SequencerClient;
import io.turnstile.storage.Store;
import io.turnstile.transaction.Origin;
import io.turnstile.transport.Network;
import java.util.List;
import java.util.function.IntSupplier;

/** The parts of a node that slots use. */
public record FeedContext(
    Environment environment,
    Network network,
    ChangeLog changeLog,
    Store store,
    MembershipView membershipView,
    SequencerClient sequencerClient,
    Origin origin,
    IntSupplier ownNodeId) {
  /** Requires a node that has served. */
  Membership getMembership() {
    return membershipView.getMembership().orElseThrow();
  }

  long getNowNanos() {
    return environment.getClock().getMonotonicNanos();
  }

  /**
   * Returns the members that can have log which this node lacks. A restarted one keeps its log
   * while it catches up.
   */
  List<Member> listOtherMembers() {
    int nodeId = ownNodeId.getAsInt();
    return getMembership().members().stream().filter(member -> member.nodeId() != nodeId).toList();
  }
}
