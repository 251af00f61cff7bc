package io.turnstile.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.EntryId;
import io.turnstile.consensus.core.Vote;
import io.turnstile.consensus.core.VoterMark;
import io.turnstile.log.LogState;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class VoterMarkTest {
  @Test
  void shorterLogLacksTheMarkedEntryUnlessItEndsInALaterTerm() {
    LogState log = new TestCluster(1, 1).getNode(1).log.getState();
    EntryId lastEntry = EntryId.getLast(log);
    var sameTermEntry = new EntryId(lastEntry.term(), lastEntry.position().plus(3));
    var replacedEntry = new EntryId(lastEntry.term() - 1, sameTermEntry.position());

    assertThat(createMark(sameTermEntry).findMissingPosition(log))
        .contains(sameTermEntry.position());
    assertThat(createMark(replacedEntry).findMissingPosition(log)).isEmpty();
  }

  private static VoterMark createMark(EntryId syncedEntry) {
    return new VoterMark(Vote.NONE, syncedEntry, syncedEntry, Optional.empty());
  }
}
