package io.turnstile.transaction.snapshot;

import io.turnstile.log.Mutation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A client's last commits, which are acknowledged before its node applies them. Its next
 * transaction reads them from here instead of waiting, and the sequencer does not count them as
 * conflicts. See journal/round-trips.md. Thread-safe.
 */
public final class OwnCommits {
  /** One acknowledged commit. */
  public record Commit(long position, List<Mutation> mutations, long sizeBytes) {}

  /**
   * A snapshot at or after {@code requiredPosition}, with {@code commits}, has all the client's
   * writes.
   */
  public record State(long recoveryCount, long requiredPosition, List<Commit> commits) {}

  /** A client that is further ahead of its node waits, so it cannot leave the node behind. */
  private static final int MAX_COMMIT_COUNT = 4;

  private static final int MAX_TOTAL_BYTES = 8 << 10;
  private static final int MUTATION_OVERHEAD_BYTES = 64;

  private State state = new State(0, 0, List.of());

  /** Returns the commits of the history with {@code recoveryCount}. */
  public synchronized State getState(long recoveryCount) {
    return state.recoveryCount() == recoveryCount ? state : new State(recoveryCount, 0, List.of());
  }

  /** Adds the commit at {@code position}, whose record has {@code mutations}, in any order. */
  public synchronized void add(long recoveryCount, long position, List<Mutation> mutations) {
    State previous = getState(recoveryCount);
    long sizeBytes = 0;
    for (Mutation mutation : mutations) {
      sizeBytes += MUTATION_OVERHEAD_BYTES + mutation.key().length + mutation.value().length;
      // A change to stages is validated through its position, which must therefore stay a conflict.
      if (sizeBytes > MAX_TOTAL_BYTES
          || mutation.kind() == Mutation.Kind.DELETE_RANGE
          || Keys.getRelationId(mutation.key()) < 0) {
        long lastPosition =
            previous.commits().stream().mapToLong(Commit::position).reduce(position, Math::max);
        state =
            new State(
                recoveryCount, Math.max(lastPosition, previous.requiredPosition()), List.of());
        return;
      }
    }
    List<Commit> commits = new ArrayList<>(previous.commits());
    commits.add(new Commit(position, mutations, sizeBytes));
    commits.sort(Comparator.comparingLong(Commit::position));
    long totalBytes = 0;
    for (Commit commit : commits) {
      totalBytes += commit.sizeBytes();
    }
    long requiredPosition = previous.requiredPosition();
    while (commits.size() > MAX_COMMIT_COUNT || totalBytes > MAX_TOTAL_BYTES) {
      Commit oldest = commits.removeFirst();
      totalBytes -= oldest.sizeBytes();
      requiredPosition = Math.max(requiredPosition, oldest.position());
    }
    state = new State(recoveryCount, requiredPosition, commits);
  }

  /** Leaves the commits through {@code position} to the snapshot. */
  synchronized void releaseThrough(long recoveryCount, long position) {
    List<Commit> commits = state.commits();
    int count = 0;
    while (count < commits.size() && commits.get(count).position() <= position) {
      count++;
    }
    if (count > 0 && state.recoveryCount() == recoveryCount) {
      state =
          new State(
              recoveryCount,
              Math.max(state.requiredPosition(), commits.get(count - 1).position()),
              List.copyOf(commits.subList(count, commits.size())));
    }
  }
}
