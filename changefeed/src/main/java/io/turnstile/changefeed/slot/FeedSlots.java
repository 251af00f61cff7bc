package io.turnstile.changefeed.slot;

import io.turnstile.log.Cursor;
import io.turnstile.log.Membership;
import io.turnstile.log.RetentionSlot;
import io.turnstile.log.SlotCursor;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** How replication slots appear among the retention slots of a view. */
final class FeedSlots {
  private static final String PREFIX = "feed-";
  private static final Pattern VALID_NAME = Pattern.compile("[a-z0-9_]{1,63}");

  private FeedSlots() {}

  static String toRetentionName(String name) {
    if (!VALID_NAME.matcher(name).matches()) {
      throw new SqlException(
              SqlState.INVALID_NAME, "replication slot name \"" + name + "\" is invalid")
          .withHint("Use 1 to 63 lower case letters, digits and underscores.");
    }
    return PREFIX + name;
  }

  static String getName(RetentionSlot slot) {
    return slot.name().substring(PREFIX.length());
  }

  static List<RetentionSlot> listSlots(Membership view) {
    return view.slots().stream().filter(slot -> slot.kind() == RetentionSlot.Kind.FEED).toList();
  }

  static RetentionSlot getSlot(Membership view, String name) {
    return RetentionSlot.findSlot(view.slots(), toRetentionName(name))
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_OBJECT, "replication slot \"" + name + "\" does not exist"));
  }

  static SlotCursor toSlotCursor(Cursor cursor, long recoveryCount) {
    return new SlotCursor(recoveryCount, cursor.position(), Optional.of(cursor.hash()));
  }

  /** Fails if {@link RetentionSlot#isLostFeed}. */
  static void requireContinuable(RetentionSlot slot, Membership view) {
    if (slot.isLostFeed(view)) {
      throw slot.cursor().equals(SlotCursor.UNKNOWN)
          ? createPurgedError(getName(slot))
          : createLostError(
              getName(slot),
              "a forced recovery may have discarded commits that its consumer has received");
    }
  }

  static SqlException createPurgedError(String name) {
    return createLostError(name, "every node has purged the log that it needs");
  }

  static SqlException createLostError(String name, String reason) {
    return new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "can no longer get changes from replication slot \"" + name + "\": " + reason)
        .withHint("Drop the slot, create it again, and repeat the consumer's initial copy.");
  }
}
