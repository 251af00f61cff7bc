package io.turnstile.log;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * A claim on the log after {@code cursor}, which nodes keep while their disks allow. Slots are part
 * of the {@link Membership} view, so their changes have the order of the log and survive a
 * failover.
 *
 * @param name unique in the view
 * @param ownerEpoch identifies the one process that may advance the slot. It is random, because two
 *     clones of an owner would count to the same number.
 * @param holderNodeIds the nodes that keep the log; empty for all
 * @param confirmedPosition for a {@link Kind#FEED}: its consumer has every transaction through
 *     here. The chunks of all later ones follow {@code cursor}. Otherwise zero.
 */
public record RetentionSlot(
    String name,
    Kind kind,
    UUID ownerEpoch,
    SlotCursor cursor,
    List<Integer> holderNodeIds,
    LogPosition confirmedPosition) {
  /** Who reads the log. The order is part of the log format. */
  public enum Kind {
    /** A log archive. The slot lasts until an operator drops it. */
    ARCHIVE,
    /** A member that is copying shards. The slot ends with its join. */
    JOINER,
    /** A voter that lags or is down. The slot ends when it has caught up or lost its vote. */
    VOTER,
    /** A logical replication slot. It lasts until a user drops it. */
    FEED
  }

  /** Bounds a view's size. The members bound the number of their own slots. */
  public static final int MAX_CONSUMER_SLOT_COUNT = 256;

  /** The epoch of a member's slot, and of an imported one that no process has acquired. */
  public static final UUID NO_OWNER = new UUID(0, 0);

  private static final String ARCHIVE_PREFIX = "archive-";

  /** Stands for the archives of a node's damaged file, until one acquires a slot. */
  public static final UUID UNKNOWN_ARCHIVE_ID = new UUID(0, 0);

  public static final String UNKNOWN_ARCHIVE_NAME = getArchiveSlotName(UNKNOWN_ARCHIVE_ID);

  public RetentionSlot(
      String name, Kind kind, UUID ownerEpoch, SlotCursor cursor, List<Integer> holderNodeIds) {
    this(name, kind, ownerEpoch, cursor, holderNodeIds, LogPosition.ZERO);
  }

  /** Creates a slot for which every node keeps the log. */
  public RetentionSlot(String name, Kind kind, UUID ownerEpoch, SlotCursor cursor) {
    this(name, kind, ownerEpoch, cursor, List.of());
  }

  public static String getArchiveSlotName(UUID archiveId) {
    return ARCHIVE_PREFIX + archiveId;
  }

  public static boolean isArchiveSlotName(String name) {
    return name.startsWith(ARCHIVE_PREFIX);
  }

  public static String getMemberSlotName(Kind kind, int nodeId) {
    return kind.name().toLowerCase(Locale.ROOT) + "-" + nodeId;
  }

  /** Returns the names of the slots that {@code members} can have in their present roles. */
  public static Set<String> listMemberSlotNames(Collection<Member> members) {
    Set<String> names = new HashSet<>();
    for (Member member : members) {
      if (member.hasUnfinishedJoin()) {
        names.add(getMemberSlotName(Kind.JOINER, member.nodeId()));
      }
      if (member.isVoter()) {
        names.add(getMemberSlotName(Kind.VOTER, member.nodeId()));
      }
    }
    return names;
  }

  public static Optional<RetentionSlot> findSlot(List<RetentionSlot> slots, String name) {
    return slots.stream().filter(slot -> slot.name.equals(name)).findFirst();
  }

  /** Requires a slot of {@link Kind#ARCHIVE}. */
  public UUID getArchiveId() {
    return UUID.fromString(name.substring(ARCHIVE_PREFIX.length()));
  }

  public boolean isForMember() {
    return kind == Kind.JOINER || kind == Kind.VOTER;
  }

  public RetentionSlot withCursor(SlotCursor value) {
    return new RetentionSlot(name, kind, ownerEpoch, value, holderNodeIds, confirmedPosition);
  }

  public RetentionSlot withOwnerEpoch(UUID value) {
    return new RetentionSlot(name, kind, value, cursor, holderNodeIds, confirmedPosition);
  }

  public RetentionSlot withConfirmedPosition(LogPosition value) {
    return new RetentionSlot(name, kind, ownerEpoch, cursor, holderNodeIds, value);
  }

  /**
   * Returns whether this is a feed that can never continue: its log is purged, or a forced recovery
   * may have discarded commits that its consumer has received, confirmed or not.
   */
  public boolean isLostFeed(Membership view) {
    return kind == Kind.FEED && cursor.recoveryCount() != Terms.getRecoveryCount(view.term());
  }

  public boolean isHeldBy(int nodeId) {
    return holderNodeIds.isEmpty() || holderNodeIds.contains(nodeId);
  }
}
