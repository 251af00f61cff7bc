package io.turnstile.snapshot.fetch;

import io.turnstile.runtime.Registration;
import io.turnstile.snapshot.SnapshotProtocol;
import io.turnstile.snapshot.TransferContext;
import io.turnstile.transport.Address;
import io.turnstile.transport.BulkData;
import io.turnstile.transport.BulkMethod;
import io.turnstile.transport.RpcException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One chunk request, until its bytes are written. When it becomes overdue the chunk can be granted
 * from another node, and whichever copy arrives first is used.
 */
final class ChunkFetch {
  private static final Logger logger = LoggerFactory.getLogger(ChunkFetch.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final Duration SOURCE_SUSPENSION = Duration.ofMillis(200);

  private static final Duration CORRUPTION_SUSPENSION = Duration.ofSeconds(5);

  private final TransferContext context;
  private final RequestWindow window;
  private final SourceSession session;
  private final Link link;
  private final int chunkIndex;
  private final boolean isRelayed;
  private final Runnable onCapacityFreed;
  private final long startNanos;
  private final int connectionIndex;
  private boolean isOverdue;

  ChunkFetch(
      TransferContext context,
      RequestWindow window,
      SourceSession session,
      Link link,
      int chunkIndex,
      boolean isRelayed,
      Runnable onCapacityFreed) {
    this.context = context;
    this.window = window;
    this.session = session;
    this.link = link;
    this.chunkIndex = chunkIndex;
    this.isRelayed = isRelayed;
    this.onCapacityFreed = onCapacityFreed;
    startNanos = context.getNowNanos();
    connectionIndex = link.startRequest(window.getMaxConnectionCount());
  }

  void start(Address address) {
    window.startRequest();
    Registration overdueTimer =
        context.loop().schedule(Duration.ofNanos(window.getOverdueNanos()), this::markOverdue);
    var request =
        new SnapshotProtocol.ChunkRequest(
            session.getDownload().getManifest().snapshotId(), chunkIndex);
    BulkMethod<SnapshotProtocol.ChunkRequest> method =
        isRelayed ? SnapshotProtocol.FETCH_RELAYED_CHUNK : SnapshotProtocol.FETCH_SOURCE_CHUNK;
    context
        .loop()
        .onCompletion(
            context.network().fetch(address, connectionIndex, method, request, TIMEOUT),
            data -> {
              overdueTimer.cancel();
              handleData(data, address);
            },
            failure -> {
              overdueTimer.cancel();
              link.endRequest(connectionIndex, isOverdue);
              if (!isRelayed
                  && failure instanceof RpcException rpcFailure
                  && rpcFailure.getReason() == RpcException.Reason.HANDLER_FAILED) {
                session.reportSuspectChunk(chunkIndex);
                link.recordSourceFailure(context.getNowNanos());
              } else if (!isRelayed) {
                link.recordLostRequest(context.getNowNanos());
              }
              if (isRelayed) {
                link.suspendAfterRelayFailure(context.getNowNanos());
              } else {
                suspendLink(SOURCE_SUSPENSION.toNanos());
              }
              finish();
            });
  }

  private void markOverdue() {
    isOverdue = true;
    window.markRequestOverdue();
    link.markRequestOverdue();
    session.releaseChunk(chunkIndex);
    onCapacityFreed.run();
  }

  private void handleData(BulkData data, Address address) {
    long latencyNanos = context.getNowNanos() - startNanos;
    window.recordLatency(latencyNanos);
    link.recordSuccess();
    link.endRequest(connectionIndex, isOverdue);
    if (isRelayed && latencyNanos > window.getOverdueNanos()) {
      link.suspendRelayUntil(context.getNowNanos() + 2 * latencyNanos);
    }
    // The request stays in the window until the write ends, so a slow disk bounds the memory used.
    session
        .getDownload()
        .writeChunk(
            chunkIndex,
            data,
            /* shouldCache= */ session.isAwaitedByOthers(chunkIndex),
            result -> {
              if (result == Download.WriteResult.CORRUPT) {
                handleCorruption(address);
              } else {
                link.clearSourceFailures();
              }
              finish();
            });
  }

  private void handleCorruption(Address address) {
    logger.warn(
        "chunkIndex={} of shardIndex={} from address={} fails its checksum",
        chunkIndex,
        session.getDownload().getManifest().shardIndex(),
        address);
    if (!isRelayed) {
      session.reportSuspectChunk(chunkIndex);
      link.recordSourceFailure(context.getNowNanos());
    }
    suspendLink((isRelayed ? CORRUPTION_SUSPENSION : SOURCE_SUSPENSION).toNanos());
  }

  private void suspendLink(long durationNanos) {
    link.suspendUntil(context.getNowNanos() + durationNanos);
  }

  private void finish() {
    window.endRequest(isOverdue);
    if (isOverdue) {
      session.reportChunk(chunkIndex);
    } else {
      session.releaseChunk(chunkIndex);
    }
    onCapacityFreed.run();
  }
}
