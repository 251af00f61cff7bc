package io.turnstile.sequencer;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.RetentionSlot;
import io.turnstile.log.SlotCursor;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;

/** The retention slots of the sequencer's next view. Owned by the sequencer's event loop. */
final class SlotTable {

  private final NavigableMap<String, RetentionSlot> slotsByName = new TreeMap<>();

  SlotTable(List<RetentionSlot> slots) {
    slots.forEach(this::putSlot);
  }

  /** Returns the slots in name order. */
  List<RetentionSlot> listSlots() {
    return List.copyOf(slotsByName.values());
  }

  /**
   * Applies {@code change}, and returns whether that modified a slot.
   *
   * @param view supplies the history
   * @param idlePosition every later record is a view. A slot there does not advance, because its
   *     owner would read the record of each advance and request another.
   */
  boolean applyChange(SlotChange change, Membership view, LogPosition idlePosition) {
    return switch (change) {
      case SlotChange.Acquire acquire -> acquireSlot(acquire, idlePosition);
      case SlotChange.Advance(String name, UUID ownerEpoch, SlotCursor cursor) -> {
        RetentionSlot slot = slotsByName.get(name);
        yield slot != null
            && slot.ownerEpoch().equals(ownerEpoch)
            && cursor.isAfter(slot.cursor())
            && !slot.cursor().isInDoubt(view)
            && !cursor.isInDoubt(view)
            && moveSlot(slot, slot.withCursor(cursor), idlePosition);
      }
      case SlotChange.Drop(String name, UUID ownerEpoch) -> {
        RetentionSlot slot = slotsByName.get(name);
        yield slot != null
            && slot.ownerEpoch().equals(ownerEpoch)
            && slotsByName.remove(name, slot);
      }
      case SlotChange.ImportArchive archive -> importArchive(archive);
      case SlotChange.TakeOver(String name, UUID previousOwnerEpoch, UUID ownerEpoch) -> {
        RetentionSlot slot = slotsByName.get(name);
        yield slot != null
            && slot.ownerEpoch().equals(previousOwnerEpoch)
            && putSlot(slot.withOwnerEpoch(ownerEpoch));
      }
      case SlotChange.Confirm confirm -> confirmFeed(confirm, view, idlePosition);
      case SlotChange.MarkPurged(RetentionSlot slot) ->
          slot.equals(slotsByName.get(slot.name())) && putSlot(slot.withCursor(SlotCursor.UNKNOWN));
    };
  }

  /** Deletes the slots of the members that have finished their join, lost their vote or left. */
  void retainMemberSlots(Collection<Member> members) {
    Set<String> names = RetentionSlot.listMemberSlotNames(members);
    slotsByName.values().removeIf(slot -> slot.isForMember() && !names.contains(slot.name()));
  }

  private boolean acquireSlot(SlotChange.Acquire acquire, LogPosition idlePosition) {
    RetentionSlot slot = acquire.slot();
    RetentionSlot previous = slotsByName.get(slot.name());
    if (previous != null && previous.ownerEpoch().equals(slot.ownerEpoch())) {
      return moveSlot(previous, slot, idlePosition);
    }
    boolean isAllowed =
        previous == null
            ? slot.isForMember()
                || countSlots(other -> !other.isForMember()) < RetentionSlot.MAX_CONSUMER_SLOT_COUNT
            : previous.ownerEpoch().equals(RetentionSlot.NO_OWNER)
                || acquire.previousOwnerEpochs().contains(previous.ownerEpoch());
    if (isAllowed && slot.kind() == RetentionSlot.Kind.ARCHIVE) {
      slotsByName.remove(RetentionSlot.UNKNOWN_ARCHIVE_NAME);
    }
    return isAllowed && putSlot(slot);
  }

  private boolean confirmFeed(
      SlotChange.Confirm confirm, Membership view, LogPosition idlePosition) {
    RetentionSlot slot = slotsByName.get(confirm.name());
    return slot != null
        && slot.ownerEpoch().equals(confirm.ownerEpoch())
        && !slot.isLostFeed(view)
        && confirm.confirmedPosition().isAfter(slot.confirmedPosition())
        && slot.confirmedPosition().isBefore(idlePosition)
        && putSlot(
            slot.withConfirmedPosition(confirm.confirmedPosition())
                .withCursor(
                    confirm.cursor().isAfter(slot.cursor()) ? confirm.cursor() : slot.cursor()));
  }

  private boolean importArchive(SlotChange.ImportArchive archive) {
    RetentionSlot previous = slotsByName.get(archive.name());
    boolean isNeeded =
        archive.name().equals(RetentionSlot.UNKNOWN_ARCHIVE_NAME)
            ? countSlots(
                    slot ->
                        slot.kind() == RetentionSlot.Kind.ARCHIVE
                            && !slot.ownerEpoch().equals(RetentionSlot.NO_OWNER))
                == 0
            : previous == null
                || (previous.ownerEpoch().equals(RetentionSlot.NO_OWNER)
                    && previous.cursor().isAfter(archive.cursor()));
    return isNeeded
        && putSlot(
            new RetentionSlot(
                archive.name(),
                RetentionSlot.Kind.ARCHIVE,
                RetentionSlot.NO_OWNER,
                archive.cursor()));
  }

  private boolean moveSlot(RetentionSlot previous, RetentionSlot next, LogPosition idlePosition) {
    SlotCursor cursor = previous.cursor();
    boolean passesOnlyViews =
        next.withCursor(cursor).equals(previous)
            && next.cursor().recoveryCount() == cursor.recoveryCount()
            && next.cursor().isAfter(cursor)
            && !cursor.position().isBefore(idlePosition);
    return !passesOnlyViews && putSlot(next);
  }

  private long countSlots(Predicate<RetentionSlot> condition) {
    return slotsByName.values().stream().filter(condition).count();
  }

  private boolean putSlot(RetentionSlot slot) {
    return !slot.equals(slotsByName.put(slot.name(), slot));
  }
}
