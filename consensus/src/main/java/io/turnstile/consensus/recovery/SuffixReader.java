package io.turnstile.consensus.recovery;

import io.turnstile.consensus.Consensus.RefusedException;
import io.turnstile.consensus.core.EntryId;
import io.turnstile.consensus.recovery.InDoubtProtocol.Configuration;
import io.turnstile.consensus.recovery.InDoubtProtocol.Suffix;
import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog.ReadResult;
import io.turnstile.log.ConsensusLog;
import io.turnstile.log.LogRecord;
import io.turnstile.log.LogState;
import io.turnstile.log.Mutation;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Describes a log's uncommitted suffix, for {@link InDoubtProtocol#READ_SUFFIX}. */
public final class SuffixReader {
  /** Later changes are only counted, so that the suffix of a bulk load fits into one response. */
  private static final int MAX_TEXT_LENGTH = 4 << 20;

  private static final int MAX_LISTED_CHANGE_COUNT = 100;
  private static final int MAX_LISTED_BYTES = 1024;

  private int textLength;

  private SuffixReader() {}

  public static Suffix readSuffix(ConsensusLog log) {
    LogState state = log.getState();
    var reader = new SuffixReader();
    var configurations = new ArrayList<>(List.of(new Configuration(state.committedVoters())));
    List<SuffixTransaction> transactions = new ArrayList<>();
    for (Batch batch : readBatches(log, state)) {
      long previousBatchEnd = batch.getPreviousCursor().position().value();
      long position = previousBatchEnd;
      for (LogRecord record : batch.decodeRecords()) {
        position++;
        if (record instanceof LogRecord.VoterChange change) {
          configurations.add(new Configuration(change.voters()));
        } else if (record instanceof LogRecord.Commit commit) {
          transactions.add(
              new SuffixTransaction(
                  position,
                  previousBatchEnd,
                  batch.getEpochMicros(),
                  commit.logKey().nodeId(),
                  commit.logKey().incarnation().value(),
                  commit.userName(),
                  commit.mutations().size(),
                  reader.describeChanges(commit.mutations())));
        }
      }
    }
    return new Suffix(EntryId.getLast(state), configurations, transactions);
  }

  /** Returns the batches from {@code state.committed()} through {@code state.last()}. */
  static List<Batch> readBatches(ConsensusLog log, LogState state) {
    if (state.last().equals(state.committed())) {
      return List.of();
    }
    if (log.readCachedWithSuffix(state.committed(), Integer.MAX_VALUE).orElse(null)
            instanceof ReadResult.Batches(List<Batch> batches)
        && !batches.isEmpty()
        && batches.getLast().getEndCursor().equals(state.last())) {
      return batches;
    }
    throw new RefusedException(
        "the log has changed after position=%s; repeat the command"
            .formatted(state.committed().position()));
  }

  private List<String> describeChanges(List<Mutation> mutations) {
    List<String> changes = new ArrayList<>();
    for (Mutation mutation : mutations) {
      if (changes.size() == MAX_LISTED_CHANGE_COUNT || textLength >= MAX_TEXT_LENGTH) {
        break;
      }
      changes.add(
          "%s key=%s value=%s"
              .formatted(
                  mutation.kind(), escapeBytes(mutation.key()), escapeBytes(mutation.value())));
      textLength += changes.getLast().length();
    }
    return changes;
  }

  /** Percent-encodes all but printable ASCII, so that text columns can be searched for. */
  private static String escapeBytes(byte[] bytes) {
    var text = new StringBuilder();
    for (int i = 0; i < Math.min(bytes.length, MAX_LISTED_BYTES); i++) {
      if (bytes[i] >= ' ' && bytes[i] <= '~' && bytes[i] != '%') {
        text.append((char) bytes[i]);
      } else {
        text.append('%').append(HexFormat.of().toHexDigits(bytes[i]));
      }
    }
    return bytes.length > MAX_LISTED_BYTES ? text + "..." : text.toString();
  }
}
