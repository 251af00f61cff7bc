package io.turnstile.membership.identity;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.transport.Address;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;

/**
 * What a {@link Machine} keeps of a node's cluster outside the data directory, as evidence that an
 * empty or restored directory is not the whole cluster.
 *
 * @param addresses the peer addresses of other members, voters first
 * @param viewPosition of the view in which those members, or the roles of any of them, last changed
 */
public record PeerList(UUID clusterId, List<Address> addresses, LogPosition viewPosition) {
  /** Includes every voter. Further replicas do not change the list, so a join causes no write. */
  private static final int MAX_ADDRESS_COUNT = 6;

  static List<Member> selectPeers(Membership view, Address ownAddress) {
    return view.members().stream()
        .filter(member -> !member.isDisplaced() && !member.getPeerAddress().equals(ownAddress))
        .sorted(Comparator.comparing(member -> !member.isVoter()))
        .limit(MAX_ADDRESS_COUNT)
        .toList();
  }
}
