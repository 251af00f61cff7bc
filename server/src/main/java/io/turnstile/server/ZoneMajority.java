package io.turnstile.server;

import io.turnstile.server.NodeStatus.MemberStatus;
import java.util.List;
import java.util.Optional;

/** A zone without which the other voters are no majority. */
public record ZoneMajority(String zone, long voterCount) {
  /**
   * Returns empty for a cluster that is not meant to survive the loss of a zone: it has fewer than
   * three voters, or all members that may vote are in one zone.
   */
  public static Optional<ZoneMajority> find(List<MemberStatus> members) {
    List<MemberStatus> voters = members.stream().filter(MemberStatus::voter).toList();
    List<String> zones =
        members.stream()
            .filter(member -> member.voter() || member.voteRestriction().isEmpty())
            .map(MemberStatus::zone)
            .distinct()
            .toList();
    if (voters.size() < 3 || zones.size() < 2) {
      return Optional.empty();
    }
    return zones.stream()
        .map(
            zone ->
                new ZoneMajority(
                    zone, voters.stream().filter(voter -> voter.zone().equals(zone)).count()))
        .filter(candidate -> 2 * candidate.voterCount() >= voters.size())
        .findFirst();
  }
}
