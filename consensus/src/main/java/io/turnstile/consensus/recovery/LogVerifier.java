package io.turnstile.consensus.recovery;

import io.turnstile.consensus.core.ConsensusProtocol.CursorCheck;
import io.turnstile.consensus.core.ConsensusProtocol.VerifyLogRequest;
import io.turnstile.consensus.core.ConsensusProtocol.VerifyLogResponse;
import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog.ReadResult;
import io.turnstile.log.ConsensusLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Voter;
import io.turnstile.replication.LogReader;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.Environment;
import io.turnstile.transport.Network;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Reads this node's log as its shards, or a peer's tail, would after a forced recovery. It repairs
 * damage from the peers. All state belongs to one worker thread.
 */
public final class LogVerifier {
  private static final int READ_BYTES = 4 << 20;
  private static final int REPAIR_BYTES = 256 << 10;
  private static final Duration REPAIR_TIMEOUT = Duration.ofSeconds(10);

  /**
   * A result that took this long is reused once, so that no backlog makes every request time out.
   */
  private static final Duration MIN_REUSED_DURATION = ReplayCheck.TIMEOUT.dividedBy(2);

  private static final Duration MAX_REUSED_AGE = Duration.ofMinutes(10);

  private record CachedResult(VerifyLogResponse response, Cursor end, long endNanos) {}

  private final Network network;
  private final ConsensusLog log;
  private final Clock clock;
  private final Executor worker;
  private final Map<VerifyLogRequest, CachedResult> cachedResults = new HashMap<>();

  public LogVerifier(Environment environment, Network network, ConsensusLog log) {
    this.network = network;
    this.log = log;
    clock = environment.getClock();
    worker = environment.createWorkerPool("consensus-log-verifier", 1);
  }

  /** Callable on any thread. */
  public CompletableFuture<VerifyLogResponse> verifyLog(VerifyLogRequest request) {
    var verification = new Verification(request);
    verification.executeStep(verification::start);
    return verification.result;
  }

  private final class Verification {
    private final VerifyLogRequest request;
    private final CompletableFuture<VerifyLogResponse> result = new CompletableFuture<>();
    private final Cursor end = log.getState().committed();
    private final Map<Cursor, CursorCheck> checks = new HashMap<>();
    private final Map<Cursor, Integer> attemptCountsByDamage = new HashMap<>();

    /** In descending order, so that each read ends at the previous cursor. */
    private final List<Cursor> cursors;

    /** The log is readable from here to {@link #end}. */
    private LogPosition verifiedPosition = end.position();

    private long startNanos;

    Verification(VerifyLogRequest request) {
      this.request = request;
      cursors =
          request.cursors().stream()
              .distinct()
              .sorted(Comparator.comparing(Cursor::position).reversed())
              .toList();
    }

    private void executeStep(Runnable step) {
      worker.execute(
          () -> {
            try {
              step.run();
            } catch (RuntimeException e) {
              result.completeExceptionally(e);
            }
          });
    }

    private void start() {
      startNanos = clock.getMonotonicNanos();
      cachedResults
          .values()
          .removeIf(
              cached ->
                  !cached.end().equals(end)
                      || startNanos - cached.endNanos() > MAX_REUSED_AGE.toNanos());
      CachedResult cached = cachedResults.remove(request);
      if (cached == null) {
        verifyNextCursor();
      } else {
        result.complete(cached.response());
      }
    }

    private void verifyNextCursor() {
      if (checks.size() == cursors.size()) {
        completeResult();
        return;
      }
      Cursor cursor = cursors.get(checks.size());
      if (!cursor.position().isAfter(end.position())) {
        readFrom(cursor);
      } else if (!request.isSource() || log.contains(cursor)) {
        recordCheck(new CursorCheck.Passed(end));
      } else {
        recordCheck(createFailure("has another hash at", cursor));
      }
    }

    private void completeResult() {
      var response =
          new VerifyLogResponse(
              request.cursors().stream()
                  .map(cursor -> Objects.requireNonNull(checks.get(cursor)))
                  .toList());
      long nowNanos = clock.getMonotonicNanos();
      if (nowNanos - startNanos >= MIN_REUSED_DURATION.toNanos()) {
        cachedResults.put(request, new CachedResult(response, end, nowNanos));
      }
      result.complete(response);
    }

    private void readFrom(Cursor start) {
      Cursor cursor = start;
      ReadResult read = log.read(cursor, READ_BYTES);
      while (read instanceof ReadResult.Batches(List<Batch> batches)
          && !batches.isEmpty()
          && batches.getLast().getEndCursor().position().isBefore(verifiedPosition)) {
        cursor = batches.getLast().getEndCursor();
        read = log.read(cursor, READ_BYTES);
      }
      switch (read) {
        case ReadResult.Batches _ -> {
          verifiedPosition = cursors.get(checks.size()).position();
          recordCheck(new CursorCheck.Passed(end));
        }
        case ReadResult.Purged _ -> recordCheck(createFailure("starts after", cursor));
        case ReadResult.Diverged _ -> recordCheck(createFailure("has another hash at", cursor));
        case ReadResult.Damaged _ -> repairAndReadFrom(cursor);
      }
    }

    /** Asks each peer at most once for each damaged batch. */
    private void repairAndReadFrom(Cursor cursor) {
      Cursor damage = log.getRepair().findDamage().orElse(cursor);
      int peerIndex = attemptCountsByDamage.merge(damage, 1, Integer::sum) - 1;
      if (peerIndex >= request.peers().size()) {
        // Apply starts at the lowest cursor, so the damage also blocks the shards after it.
        CursorCheck failure =
            createFailure("has damage that no reachable node repairs, after", damage);
        cursors.forEach(blocked -> checks.put(blocked, failure));
        completeResult();
        return;
      }
      Voter peer = request.peers().get(peerIndex);
      var _ =
          network
              .call(
                  peer.peerAddress(),
                  LogReader.READ_FOR_REPAIR,
                  log.getRepair().createRepairRequest(damage, REPAIR_BYTES),
                  REPAIR_TIMEOUT)
              .whenComplete(
                  (response, _) ->
                      executeStep(
                          () -> {
                            if (response != null
                                && response.result()
                                    instanceof ReadResult.Batches(List<Batch> batches)) {
                              log.getRepair().repair(batches, response.sharedCursors());
                            }
                            readFrom(cursor);
                          }));
    }

    private CursorCheck createFailure(String reason, Cursor cursor) {
      return new CursorCheck.Failed(
          "the log of nodeId=%d %s position=%s"
              .formatted(request.targetNodeId(), reason, cursor.position()));
    }

    private void recordCheck(CursorCheck check) {
      checks.put(cursors.get(checks.size()), check);
      verifyNextCursor();
    }
  }
}
