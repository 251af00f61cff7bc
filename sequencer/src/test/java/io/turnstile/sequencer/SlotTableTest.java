package io.turnstile.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Membership;
import io.turnstile.log.RetentionSlot;
import io.turnstile.log.RetentionSlot.Kind;
import io.turnstile.log.SlotCursor;
import io.turnstile.log.TermHistory;
import io.turnstile.log.Terms;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SlotTableTest {
  private static final String NAME = RetentionSlot.getArchiveSlotName(new UUID(5, 6));
  private static final UUID FIRST_EPOCH = new UUID(1, 1);
  private static final UUID SECOND_EPOCH = new UUID(1, 2);
  private static final UUID CLONE_EPOCH = new UUID(1, 3);

  private final SlotTable table = new SlotTable(List.of());
  private Membership view = createView(1);
  private LogPosition idlePosition = LogPosition.MAX;

  @Test
  void anAcquisitionFencesThePreviousOwnerAndItsOtherSuccessor() {
    assertThat(acquireSlot(FIRST_EPOCH, 10)).isTrue();
    assertThat(acquireSlot(SECOND_EPOCH, 8, FIRST_EPOCH)).isTrue();
    assertThat(acquireSlot(SECOND_EPOCH, 8, FIRST_EPOCH)).isFalse();
    assertThat(acquireSlot(CLONE_EPOCH, 20, FIRST_EPOCH)).isFalse();
    assertThat(advanceSlot(FIRST_EPOCH, 0, 20)).isFalse();
    assertThat(applyChange(new SlotChange.Drop(NAME, FIRST_EPOCH))).isFalse();
    assertThat(table.listSlots())
        .containsExactly(new RetentionSlot(NAME, Kind.ARCHIVE, SECOND_EPOCH, createCursor(0, 8)));
  }

  @Test
  void aDelayedAdvanceUndoesNeitherALaterOneNorADrop() {
    assertThat(acquireSlot(FIRST_EPOCH, 10)).isTrue();
    assertThat(advanceSlot(FIRST_EPOCH, 0, 30)).isTrue();
    assertThat(advanceSlot(FIRST_EPOCH, 0, 20)).isFalse();
    assertThat(applyChange(new SlotChange.Drop(NAME, FIRST_EPOCH))).isTrue();
    assertThat(advanceSlot(FIRST_EPOCH, 0, 40)).isFalse();
    assertThat(table.listSlots()).isEmpty();
  }

  @Test
  void feedMovesOnlyForwardAndOnlyForItsOwner() {
    var slot =
        new RetentionSlot(
            "feed-s", Kind.FEED, FIRST_EPOCH, createCursor(0, 10), List.of(), new LogPosition(12));
    assertThat(applyChange(new SlotChange.Acquire(slot, List.of()))).isTrue();
    assertThat(confirmFeed(FIRST_EPOCH, 20, 30)).isTrue();
    assertThat(applyChange(new SlotChange.TakeOver("feed-s", FIRST_EPOCH, SECOND_EPOCH))).isTrue();
    assertThat(applyChange(new SlotChange.TakeOver("feed-s", FIRST_EPOCH, CLONE_EPOCH))).isFalse();
    assertThat(applyChange(new SlotChange.MarkPurged(slot))).isFalse();
    assertThat(confirmFeed(FIRST_EPOCH, 40, 40)).isFalse();
    assertThat(confirmFeed(SECOND_EPOCH, 25, 25)).isFalse();
    assertThat(confirmFeed(SECOND_EPOCH, 15, 35)).isTrue();
    idlePosition = new LogPosition(35);
    assertThat(confirmFeed(SECOND_EPOCH, 36, 36)).as("over views alone").isFalse();
    idlePosition = LogPosition.MAX;
    view = createView(Terms.RECOVERY_GAP);
    assertThat(confirmFeed(SECOND_EPOCH, 50, 50)).as("after a recovery").isFalse();
    assertThat(table.listSlots())
        .containsExactly(
            new RetentionSlot(
                "feed-s",
                Kind.FEED,
                SECOND_EPOCH,
                createCursor(0, 20),
                List.of(),
                new LogPosition(35)));
  }

  @Test
  void doesNotAdvanceOverViewsAlone() {
    idlePosition = new LogPosition(20);
    assertThat(acquireSlot(FIRST_EPOCH, 19)).isTrue();
    assertThat(advanceSlot(FIRST_EPOCH, 0, 20)).isTrue();
    assertThat(advanceSlot(FIRST_EPOCH, 0, 21)).isFalse();
    assertThat(acquireSlot(FIRST_EPOCH, 21)).isFalse();
    assertThat(acquireSlot(FIRST_EPOCH, 5)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {15, 20, 21})
  void advancesAcrossARecoveryOnlyFromAKeptPosition(long position) {
    assertThat(acquireSlot(FIRST_EPOCH, position)).isTrue();
    var recovery = new TermHistory.Entry(7 * Terms.RECOVERY_GAP, new LogPosition(20), 0);
    view = createView(recovery.term() + 1).withHistory(new TermHistory(List.of(recovery)));
    assertThat(advanceSlot(FIRST_EPOCH, 0, 25)).as("to a discarded position").isFalse();
    assertThat(advanceSlot(FIRST_EPOCH, 7, 25)).isEqualTo(position <= 20);
  }

  @Test
  void aRecoveryWithoutAHistoryEntryLeavesEveryEarlierCursorInDoubt() {
    assertThat(createCursor(0, 1).isInDoubt(createView(Terms.RECOVERY_GAP))).isTrue();
    assertThat(createCursor(1, 1).isInDoubt(createView(Terms.RECOVERY_GAP))).isFalse();
    assertThat(createCursor(2, 1).isInDoubt(createView(Terms.RECOVERY_GAP))).isTrue();
  }

  @Test
  void importsTheEarliestPositionUntilTheArchiveAcquiresItsSlot() {
    assertThat(importArchive(NAME, 20)).isTrue();
    assertThat(importArchive(NAME, 30)).isFalse();
    assertThat(importArchive(NAME, 10)).isTrue();
    assertThat(importArchive(RetentionSlot.UNKNOWN_ARCHIVE_NAME, 0)).isTrue();
    assertThat(acquireSlot(FIRST_EPOCH, 30)).isTrue();
    assertThat(importArchive(NAME, 5)).isFalse();
    assertThat(importArchive(RetentionSlot.UNKNOWN_ARCHIVE_NAME, 0)).isFalse();
    assertThat(table.listSlots())
        .extracting(RetentionSlot::cursor)
        .containsExactly(createCursor(0, 30));
  }

  @Test
  void boundsTheNumberOfArchives() {
    for (int index = 0; index < RetentionSlot.MAX_CONSUMER_SLOT_COUNT; index++) {
      assertThat(importArchive(RetentionSlot.getArchiveSlotName(new UUID(9, index)), 1)).isTrue();
    }
    assertThat(acquireSlot(FIRST_EPOCH, 1)).isFalse();
    var joiner =
        new RetentionSlot("joiner-9", Kind.JOINER, RetentionSlot.NO_OWNER, createCursor(0, 1));
    assertThat(applyChange(new SlotChange.Acquire(joiner, List.of()))).isTrue();
    table.retainMemberSlots(List.of());
    assertThat(table.listSlots())
        .hasSize(RetentionSlot.MAX_CONSUMER_SLOT_COUNT)
        .doesNotContain(joiner);
  }

  private boolean acquireSlot(UUID ownerEpoch, long position, UUID... previousEpochs) {
    return applyChange(
        new SlotChange.Acquire(
            new RetentionSlot(NAME, Kind.ARCHIVE, ownerEpoch, createCursor(0, position)),
            List.of(previousEpochs)));
  }

  private boolean advanceSlot(UUID ownerEpoch, long recoveryCount, long position) {
    return applyChange(
        new SlotChange.Advance(NAME, ownerEpoch, createCursor(recoveryCount, position)));
  }

  private boolean confirmFeed(UUID ownerEpoch, long restartPosition, long confirmedPosition) {
    return applyChange(
        new SlotChange.Confirm(
            "feed-s",
            ownerEpoch,
            createCursor(0, restartPosition),
            new LogPosition(confirmedPosition)));
  }

  private boolean importArchive(String name, long position) {
    return applyChange(new SlotChange.ImportArchive(name, createCursor(0, position)));
  }

  private boolean applyChange(SlotChange change) {
    return table.applyChange(change, view, idlePosition);
  }

  private static SlotCursor createCursor(long recoveryCount, long position) {
    return new SlotCursor(recoveryCount, new LogPosition(position), Optional.empty());
  }

  private static Membership createView(long term) {
    return new Membership(new UUID(1, 2), LogPosition.ZERO, 1, term, 1, 2, List.of());
  }
}
