package io.turnstile.consensus.core;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Writes a node's {@link VoterMark} whenever it changes. Owned by the core's thread. */
final class MarkRecorder {
  private final VoterMarkStore store;

  /** Equals the store's exact mark. Null until the gate first opens, if the start found none. */
  private @Nullable VoterMark mark;

  MarkRecorder(VoterMarkStore store, Optional<VoterMark> exactMark) {
    this.store = store;
    mark = exactMark.orElse(null);
  }

  /** Also applies behind a closed gate, where the answer to a poll promises a term. */
  void recordVote(Vote vote) {
    if (mark != null) {
      recordMark(new VoterMark(vote, mark.floor(), mark.syncedEntry(), mark.stop()));
    }
  }

  void recordMark(VoterMark next) {
    if (!next.equals(mark)) {
      store.writeMark(next);
      mark = next;
    }
  }
}
