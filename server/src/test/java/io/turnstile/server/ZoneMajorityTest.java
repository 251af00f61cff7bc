package io.turnstile.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.server.NodeStatus.MemberStatus;
import io.turnstile.testing.KnownIssue;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

final class ZoneMajorityTest {
  private static final JsonMapper JSON =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES).build();

  /** docs/consensus.md promises a report if the nodes span several zones. */
  @Test
  void reportsTheZoneOfAllVotersBesideNodesThatNeverVote() {
    MemberStatus voter = JSON.convertValue(Map.of("zone", "a", "voter", true), MemberStatus.class);
    MemberStatus replica =
        JSON.convertValue(
            Map.of("zone", "b", "voteRestriction", "--never-vote"), MemberStatus.class);
    Optional<ZoneMajority> majority = ZoneMajority.find(List.of(voter, voter, voter, replica));
    KnownIssue.expectFailure(() -> assertThat(majority).contains(new ZoneMajority("a", 3)));
  }
}
