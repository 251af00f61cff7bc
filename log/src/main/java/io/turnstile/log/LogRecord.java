package io.turnstile.log;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One log position. The order of the subtypes is part of the log format. */
public sealed interface LogRecord {
  /**
   * A transaction that passed the conflict check, as final row images and index entries.
   *
   * @param userName empty for an internal transaction, and in a batch of version 1
   * @param rowChanges a block of {@link RowChanges}; empty unless it changes a published table
   */
  record Commit(LogKey logKey, String userName, List<Mutation> mutations, byte[] rowChanges)
      implements LogRecord {
    public Commit(LogKey logKey, String userName, List<Mutation> mutations) {
      this(logKey, userName, mutations, RowChanges.NONE);
    }

    public Commit(LogKey logKey, List<Mutation> mutations) {
      this(logKey, "", mutations);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Commit commit
          && logKey.equals(commit.logKey)
          && userName.equals(commit.userName)
          && mutations.equals(commit.mutations)
          && Arrays.equals(rowChanges, commit.rowChanges);
    }

    @Override
    public int hashCode() {
      return logKey.hashCode();
    }
  }

  /**
   * Makes the end of its batch a barrier, at which every node records its shard digests.
   *
   * @param retainsSnapshot whether nodes also keep a snapshot there for a limited time
   */
  record Barrier(int nodeId, boolean retainsSnapshot) implements LogRecord {}

  /** The first record of a term. No submission to an earlier term can commit after it. */
  record TermStart(long term, int sequencerNodeId) implements LogRecord {}

  /** No submission from an earlier connection epoch of that origin can commit after this record. */
  record EpochStart(int nodeId, LogPosition incarnation, long epoch) implements LogRecord {}

  /** Replaces the membership view. */
  record MembershipChange(Membership membership) implements LogRecord {}

  /**
   * Replaces the Raft configuration, on each node as soon as its log has the record. Consensus also
   * repeats the current voters whenever it needs a new entry of its own. Except in a term's first
   * batch, the record implies that all earlier ones are committed.
   *
   * @param voters in node ID order
   */
  record VoterChange(List<Voter> voters) implements LogRecord {}
}
