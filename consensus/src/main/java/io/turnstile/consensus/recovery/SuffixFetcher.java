package io.turnstile.consensus.recovery;

import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.FetchRequest;
import io.turnstile.consensus.core.ConsensusProtocol.FetchResponse;
import io.turnstile.consensus.core.EntryId;
import io.turnstile.consensus.core.RaftNode;
import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog.ReadResult;
import io.turnstile.log.Cursor;
import io.turnstile.log.Voter;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Copies the end of a more advanced voter's log, committed or not, while there is no leader. The
 * only voter whose log reaches the gates' floor may be unable to stand. See
 * journal/faulty-minority.md for why this is safe.
 */
public final class SuffixFetcher {
  /** Allows for the largest batch. */
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(10);

  private SuffixFetcher() {}

  /** Calls {@code respond} once. */
  public static void handleFetch(
      RaftNode node, FetchRequest request, Consumer<FetchResponse> respond) {
    EntryId lastEntry = EntryId.getLast(node.checkLog());
    Cursor start =
        node.getLog().contains(request.cursor()) ? request.cursor() : request.committed();
    int maxBytes = node.getTuning().maxRequestBytes();
    Consumer<ReadResult> respondWith =
        result ->
            respond.accept(
                new FetchResponse(
                    lastEntry,
                    result instanceof ReadResult.Batches(List<Batch> batches)
                        ? batches
                        : List.of()));
    node.getLog()
        .readCachedWithSuffix(start, maxBytes)
        .ifPresentOrElse(
            respondWith, () -> node.getDiskMonitor().readLog(start, maxBytes, respondWith));
  }

  /** Runs {@code onEnd} when {@code holder} has nothing more to add, and after any failure. */
  static void fetchSuffix(RaftNode node, Voter holder, Cursor cursor, Runnable onEnd) {
    node.getIo()
        .send(
            holder,
            ConsensusProtocol.FETCH,
            new FetchRequest(holder.nodeId(), cursor, node.checkLog().committed()),
            FETCH_TIMEOUT,
            response -> {
              List<Batch> batches = response.batches();
              if (!batches.isEmpty()
                  && !batches.getLast().getEndCursor().equals(cursor)
                  && node.appendFetched(response.lastEntry(), batches)) {
                fetchSuffix(node, holder, batches.getLast().getEndCursor(), onEnd);
              } else {
                onEnd.run();
              }
            },
            _ -> onEnd.run());
  }
}
