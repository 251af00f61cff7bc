package io.turnstile.sql.subscription;

import io.turnstile.sql.catalog.ObjectName;
import java.util.List;

/**
 * A table of a subscription. Both sides are identified by ID, so either can be renamed. Declaration
 * order is the format.
 *
 * @param keyColumnNames the key in whose order the table is copied; empty if the two sides share
 *     none, so that an interrupted copy starts again
 * @param copiedRowCount 0 before {@link State#READY}, while the {@link CopyPart}s have the counts
 */
public record SubscribedTable(
    Source source,
    long targetId,
    State state,
    List<String> keyColumnNames,
    long sourceBytes,
    long estimatedRowCount,
    long copiedRowCount) {
  /** A table of the source, with the name that it had when it was subscribed. */
  public record Source(long oid, String schemaName, String name) {
    ObjectName getFullName() {
      return new ObjectName(schemaName, name);
    }

    @Override
    public String toString() {
      return schemaName + "." + name;
    }
  }

  /** How the table relates to the source's at the {@link SourcePosition}. */
  public enum State {
    /** It is empty, and its changes are discarded. */
    PENDING,
    /** It has a subset of the source's rows: at least those that its parts have passed. */
    COPYING,
    /** It has a subset of the source's rows, and needs new parts. */
    INCOMPLETE,
    READY
  }

  public SubscribedTable withState(State newState, long newCopiedRowCount) {
    return new SubscribedTable(
        source,
        targetId,
        newState,
        keyColumnNames,
        sourceBytes,
        estimatedRowCount,
        newCopiedRowCount);
  }
}
