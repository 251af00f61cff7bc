package io.turnstile.consensus.core;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.Voter;
import io.turnstile.transport.RpcMethod;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The effects that the core requests. No method blocks, and each callback runs later, on the core's
 * thread, unless stated otherwise.
 */
public interface RaftIo {
  <RequestT extends ConsensusProtocol.Request, ResponseT> void send(
      Voter peer,
      RpcMethod<RequestT, ResponseT> method,
      RequestT request,
      Duration timeout,
      Consumer<ResponseT> onResponse,
      Consumer<Throwable> onFailure);

  /** Like {@link #send}, but completes on the core's thread, and with empty after a failure. */
  default <RequestT extends ConsensusProtocol.Request, ResponseT>
      CompletableFuture<Optional<ResponseT>> callOptionally(
          Voter peer, RpcMethod<RequestT, ResponseT> method, RequestT request, Duration timeout) {
    var result = new CompletableFuture<Optional<ResponseT>>();
    send(
        peer,
        method,
        request,
        timeout,
        response -> result.complete(Optional.of(response)),
        _ -> result.complete(Optional.empty()));
    return result;
  }

  /** Returns the node as the membership view, or else the log's configuration, describes it. */
  Optional<Voter> findPeer(int nodeId);

  /**
   * Runs {@code onDurable} once {@code vote} or a later one is on disk, which can be at once, or
   * {@code onFailure} if it cannot be written.
   */
  void saveVote(Vote vote, Runnable onDurable, Consumer<Throwable> onFailure);

  boolean isSavingVote();

  PauseGuard getPauseGuard();

  /** Returns how many writes of the vote have ended. */
  long getVoteWriteCount();

  /** Returns the error of the last write of the vote, until a later one succeeds. */
  Optional<String> findVoteWriteFailure();

  /** Writes and syncs the log, and then calls {@link RaftNode#onLogFlushed}. */
  void flushLog();

  /** Reads committed batches that are no longer in memory. See {@link DiskMonitor#readLog}. */
  void readLog(Cursor cursor, int maxBytes, Consumer<ChangeLog.ReadResult> onResult);

  /** Runs {@code task} after the events that are already waiting. */
  void defer(Runnable task);

  /** Returns a random number from 0 to {@code bound}, exclusive. */
  long getRandomLong(long bound);
}
