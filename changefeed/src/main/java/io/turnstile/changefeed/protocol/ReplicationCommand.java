package io.turnstile.changefeed.protocol;

import java.util.Set;

/** A command of the replication protocol. */
sealed interface ReplicationCommand {
  /** What happens to the snapshot of a new slot. */
  enum SnapshotAction {
    EXPORT,
    USE,
    NOTHING
  }

  record IdentifySystem() implements ReplicationCommand {}

  record CreateSlot(String name, boolean isTemporary, String pluginName, SnapshotAction snapshot)
      implements ReplicationCommand {}

  record DropSlot(String name, boolean shouldWait) implements ReplicationCommand {}

  record StartReplication(
      String slotName, long startLsn, Set<String> publicationNames, boolean isBinary)
      implements ReplicationCommand {}
}
