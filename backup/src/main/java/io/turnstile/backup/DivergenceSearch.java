package io.turnstile.backup;

import io.turnstile.backup.ArchiveSources.Source;
import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Terms;
import io.turnstile.transport.Network;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Finds where an archive continues after a forced recovery: at the last cursor that it shares with
 * a member's log. Methods block.
 */
final class DivergenceSearch {
  /** The outcome of searching one member's log for the start of a new part. */
  sealed interface SearchResult {
    record Found(Cursor start) implements SearchResult {}

    /** The log begins after the divergence. */
    record Missing() implements SearchResult {}

    /** The divergence may be among the unreadable batches after {@code position}. */
    record Unreadable(LogPosition position, ChangeLog.ReadResult result) implements SearchResult {}
  }

  private final Network network;
  private final LogArchive archive;
  private final ArchiveSources sources;
  private final long archivedRecoveryCount;

  DivergenceSearch(
      Network network, LogArchive archive, ArchiveSources sources, long archivedRecoveryCount) {
    this.network = network;
    this.archive = archive;
    this.sources = sources;
    this.archivedRecoveryCount = archivedRecoveryCount;
  }

  SearchResult searchPartStart(Source source) {
    Optional<Cursor> commonStart = findCommonSegmentStart(source);
    if (commonStart.isPresent()) {
      return searchDivergence(source, commonStart.get().position());
    }
    if (archive.listSegmentStarts().stream().anyMatch(source.getStart()::isAfter)) {
      return new SearchResult.Missing();
    }
    // The archive's first cursor is either unreadable on source, or discarded.
    SearchResult result = searchDivergence(source, LogPosition.ZERO);
    return result instanceof SearchResult.Missing ? searchStartBeforeRecovery(source) : result;
  }

  /**
   * Searches from {@code start} for the last batch boundary that the archive shares with {@code
   * source}. Hashes are chained, so a shared boundary also confirms unreadable batches before it.
   */
  private SearchResult searchDivergence(Source source, LogPosition start) {
    var outcome = new AtomicReference<SearchResult>(new SearchResult.Missing());
    Deque<Batch> fetched = new ArrayDeque<>();
    archive.visitBatches(
        start.plus(1),
        LogPosition.MAX,
        batch -> {
          Cursor previous = batch.getPreviousCursor();
          if (fetched.isEmpty()) {
            ChangeLog.ReadResult result = fetchAfter(source, previous);
            if (result instanceof ChangeLog.ReadResult.Batches(List<Batch> batches)) {
              fetched.addAll(batches);
            } else if (!(result instanceof ChangeLog.ReadResult.Diverged)) {
              if (!(outcome.get() instanceof SearchResult.Unreadable)) {
                outcome.set(new SearchResult.Unreadable(previous.position(), result));
              }
              return true;
            }
          }
          Batch next = fetched.poll();
          if (next == null) {
            return false;
          }
          boolean isShared = next.getEndCursor().equals(batch.getEndCursor());
          outcome.set(new SearchResult.Found(isShared ? batch.getEndCursor() : previous));
          return isShared;
        });
    return outcome.get();
  }

  /**
   * An archive whose batches are all discarded continues at the start of the log of {@code source},
   * unless that log begins after the recovery and so lacks commits of the new history.
   */
  private SearchResult searchStartBeforeRecovery(Source source) {
    Cursor start = source.log().bounds().start();
    ChangeLog.ReadResult result = fetchAfter(source, start);
    if (!(result instanceof ChangeLog.ReadResult.Batches(List<Batch> batches))) {
      return new SearchResult.Unreadable(start.position(), result);
    }
    return !batches.isEmpty()
            && Terms.getRecoveryCount(batches.getFirst().getTerm()) <= archivedRecoveryCount
        ? new SearchResult.Found(start)
        : new SearchResult.Missing();
  }

  private Optional<Cursor> findCommonSegmentStart(Source source) {
    for (LogPosition start : archive.listSegmentStarts().reversed()) {
      if (start.isBefore(source.getStart())) {
        break;
      }
      Cursor cursor = archive.findCursor(start).orElse(null);
      if (cursor != null
          && fetchAfter(source, cursor) instanceof ChangeLog.ReadResult.Batches(List<Batch> batches)
          && !batches.isEmpty()) {
        return Optional.of(cursor);
      }
    }
    Cursor oldest = source.log().bounds().start();
    return archive.findCursor(oldest.position()).filter(oldest::equals);
  }

  private ChangeLog.ReadResult fetchAfter(Source source, Cursor cursor) {
    return sources.waitForResponse(source, LogCopier.startFetch(network, source.address(), cursor));
  }
}
