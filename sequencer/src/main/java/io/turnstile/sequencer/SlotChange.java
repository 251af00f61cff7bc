package io.turnstile.sequencer;

import io.turnstile.log.LogPosition;
import io.turnstile.log.RetentionSlot;
import io.turnstile.log.SlotCursor;
import java.util.List;
import java.util.UUID;

/**
 * A conditional change of one {@link RetentionSlot}. It has no effect if its condition fails, and
 * none when it is repeated, so the caller reads the outcome from the resulting slots.
 */
public sealed interface SlotChange {
  /**
   * Creates {@code slot}, or replaces the one of its name if that has the same owner, none, or one
   * of {@code previousOwnerEpochs}. The cursor can move in either direction.
   */
  record Acquire(RetentionSlot slot, List<UUID> previousOwnerEpochs) implements SlotChange {}

  /**
   * Moves the owner's slot forward, unless its cursor or {@code cursor} is in doubt: the owner must
   * then acquire it at a cursor of the present history.
   */
  record Advance(String name, UUID ownerEpoch, SlotCursor cursor) implements SlotChange {}

  /** Deletes the slot if it still has {@code ownerEpoch}. */
  record Drop(String name, UUID ownerEpoch) implements SlotChange {}

  /**
   * Records one node's position of an archive whose slot may be absent. Until the archive acquires
   * the slot, that has the earliest such position.
   */
  record ImportArchive(String name, SlotCursor cursor) implements SlotChange {}

  /** Changes only the owner of a slot that still has {@code previousOwnerEpoch}. */
  record TakeOver(String name, UUID previousOwnerEpoch, UUID ownerEpoch) implements SlotChange {}

  /** Moves the owner's feed forward, unless it is lost. Neither position ever decreases. */
  record Confirm(String name, UUID ownerEpoch, SlotCursor cursor, LogPosition confirmedPosition)
      implements SlotChange {}

  /** Gives {@code slot}, if it is unchanged, the cursor {@link SlotCursor#UNKNOWN}. */
  record MarkPurged(RetentionSlot slot) implements SlotChange {}
}
