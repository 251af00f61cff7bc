package io.turnstile.simulator;

import io.turnstile.log.Batch;
import io.turnstile.log.Cursor;
import io.turnstile.log.Hashes;
import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Mutation;
import io.turnstile.log.Terms;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.testing.Simulation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The committed log and the data that it defines, with the checks of P1 and P5 on each commit.
 * Contents are compared by a hash that does not depend on order.
 *
 * <p>A forced recovery discards commits and reuses their positions. The order in real time is
 * therefore checked on versions: positions plus an offset that each such recovery raises.
 */
final class ReferenceModel {
  /** Keys and values, with hashes of all of them and of the observed range. */
  private final class Contents {
    private final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
    private long contentHash;
    private long observedHash;

    void applyMutation(Mutation mutation) {
      adjustHashes(mutation, -1);
      MemoryShardEngine.applyMutation(mutation, entries);
      adjustHashes(mutation, 1);
    }

    long hashRange(KeyRange range) {
      return entries.subMap(range.start(), range.end()).entrySet().stream()
          .mapToLong(entry -> hashEntry(entry.getKey(), entry.getValue()))
          .sum();
    }

    private void adjustHashes(Mutation mutation, int sign) {
      boolean isRange = mutation.kind() == Mutation.Kind.DELETE_RANGE;
      entries
          .subMap(mutation.key(), true, isRange ? mutation.value() : mutation.key(), !isRange)
          .forEach(
              (key, value) -> {
                contentHash += sign * hashEntry(key, value);
                observedHash += observedRange.contains(key) ? sign * hashEntry(key, value) : 0;
              });
    }
  }

  /** A forced recovery kept the log through {@code keptPosition} at {@code version}. */
  private record Discard(LogPosition version, long previousOffset, LogPosition keptPosition) {}

  private final Simulation simulation;
  private final KeyRange observedRange;
  private final LockChecker lockChecker;
  private final List<Batch> batches = new ArrayList<>();
  private final NavigableMap<LogPosition, Integer> batchCounts =
      new TreeMap<>(Map.of(LogPosition.ZERO, 0));
  private final List<Long> contentHashes = new ArrayList<>(List.of(0L));

  /** The accesses of each attempt of a transaction, oldest first. */
  private final Map<LogKey, List<List<Access>>> submittedAccesses = new HashMap<>();

  private final Map<LogKey, LogPosition> commitPositions = new HashMap<>();

  /** The accesses of each proposed batch's transactions. A retry of one submits other accesses. */
  private final Map<Cursor, Map<LogKey, List<Access>>> proposedAccesses = new HashMap<>();

  private final Map<LogKey, LogPosition> commitVersions = new HashMap<>();
  private final List<Discard> discards = new ArrayList<>();
  private long versionOffset;
  private @Nullable LogPosition lowestDiscardPosition;

  private final Set<LogKey> abortedKeys = new HashSet<>();

  /** For each state of the observed range, the last version at which it had that state. */
  private final Map<Long, LogPosition> lastObservedVersions =
      new HashMap<>(Map.of(0L, LogPosition.ZERO));

  /** What the logged mutations define, including stages. Every node must store exactly this. */
  private Contents stored = new Contents();

  /** The result of running the clients' transactions serially, in log order. */
  private Contents logical = new Contents();

  ReferenceModel(Simulation simulation, KeyRange observedRange) {
    this.simulation = simulation;
    this.observedRange = observedRange;
    lockChecker = new LockChecker(simulation);
  }

  LockChecker getLockChecker() {
    return lockChecker;
  }

  static long hashEntries(KeyValueIterator iterator) {
    long hash = 0;
    try (iterator) {
      while (iterator.advance()) {
        hash += hashEntry(iterator.getKey(), iterator.getValue());
      }
    }
    return hash;
  }

  LogPosition getVersion() {
    return getCommittedPosition().plus(versionOffset);
  }

  /** Returns the position of {@code version}, or the part of it that forced recoveries kept. */
  LogPosition findSurvivingPosition(LogPosition version) {
    long offset = versionOffset;
    long limit = Long.MAX_VALUE;
    for (Discard discard : discards.reversed()) {
      if (!version.isAfter(discard.version())) {
        offset = discard.previousOffset();
        limit = Math.min(limit, discard.keptPosition().value());
      }
    }
    return new LogPosition(Math.min(limit, version.value() - offset));
  }

  boolean hasDiscardedCommits() {
    return !discards.isEmpty();
  }

  /** Lets the forced recovery that is about to run discard the commits after {@code position}. */
  void allowDiscardAfter(LogPosition position) {
    lowestDiscardPosition = position;
  }

  LogPosition getCommittedPosition() {
    return batchCounts.lastKey();
  }

  /** Returns the number of batches that end at or before {@code position}. */
  private int countBatchesThrough(LogPosition position) {
    return Objects.requireNonNull(batchCounts.floorEntry(position)).getValue();
  }

  boolean isCommitted(Cursor cursor) {
    int batchCount = countBatchesThrough(cursor.position());
    return batchCount == 0
        ? cursor.position().equals(LogPosition.ZERO)
        : batches.get(batchCount - 1).getEndCursor().equals(cursor);
  }

  long getContentHash(LogPosition position) {
    return contentHashes.get(countBatchesThrough(position));
  }

  /** Returns whether no stage is left, and the stored contents equal the serial execution's. */
  boolean hasOnlyLogicalContents() {
    return stored.contentHash == logical.contentHash;
  }

  /** Returns whether the observed range had the state {@code hash} at or after {@code version}. */
  boolean wasObservableFrom(long hash, LogPosition version) {
    LogPosition lastVersion = lastObservedVersions.get(hash);
    return lastVersion != null && !lastVersion.isBefore(version);
  }

  /** A retry keeps its log key, so a submission ends the effect of an earlier abort. */
  void recordSubmission(LogKey logKey, List<Access> accesses) {
    abortedKeys.remove(logKey);
    submittedAccesses.computeIfAbsent(logKey, _ -> new ArrayList<>()).add(accesses);
  }

  boolean hasCommitted(LogKey logKey) {
    return commitVersions.containsKey(logKey);
  }

  /** Returns whether a proposed batch has the commit of a client's transaction. */
  boolean isProposedIn(Batch batch, LogKey logKey) {
    return proposedAccesses.getOrDefault(batch.getEndCursor(), Map.of()).containsKey(logKey);
  }

  /** Excuses an acknowledgment of {@code term} if a forced recovery has ended that history. */
  void discardIfRecovered(LogKey logKey, long term) {
    if (Terms.getRecoveryCount(term) < Terms.getRecoveryCount(batches.getLast().getTerm())) {
      commitVersions.put(logKey, LogPosition.ZERO);
    }
  }

  /** Returns the version of the acknowledged transaction. */
  LogPosition recordAcknowledgment(LogKey logKey) {
    simulation.checkInvariant(
        commitVersions.containsKey(logKey),
        () -> "P1: acknowledged logKey=" + logKey + " is not committed");
    return commitVersions.getOrDefault(logKey, LogPosition.ZERO);
  }

  void recordAbort(LogKey logKey) {
    simulation.checkInvariant(
        !commitPositions.containsKey(logKey),
        () -> "P7: logKey=" + logKey + " committed but was reported as aborted");
    abortedKeys.add(logKey);
  }

  void recordProposal(Batch batch) {
    Map<LogKey, List<Access>> accesses = new HashMap<>();
    for (LogRecord record : batch.decodeRecords()) {
      if (record instanceof LogRecord.Commit commit
          && submittedAccesses.containsKey(commit.logKey())) {
        accesses.put(commit.logKey(), findAttempt(commit));
      }
    }
    proposedAccesses.put(batch.getEndCursor(), accesses);
  }

  /** Takes a batch that a node has committed, and that is not yet part of this log. */
  void commitBatch(Batch batch) {
    Cursor previous = batch.getPreviousCursor();
    LogPosition position = previous.position();
    boolean isConflict = !position.equals(getCommittedPosition());
    if (!isCommitted(previous)
        || (isConflict
            && (lowestDiscardPosition == null || position.isBefore(lowestDiscardPosition)))) {
      simulation.reportViolation(
          "state machine safety: a batch of term=%d is committed after cursor=%s, but other batches are committed through position=%s"
              .formatted(batch.getTerm(), previous, getCommittedPosition()),
          null);
      return;
    }
    if (isConflict) {
      discardAfter(position);
    }
    if (!batches.isEmpty()
        && Terms.getRecoveryCount(batch.getTerm())
            != Terms.getRecoveryCount(batches.getLast().getTerm())) {
      lowestDiscardPosition = null;
    }
    applyBatch(batch);
  }

  /**
   * A deposed leader can receive an attempt after its retry was submitted, and a forced recovery
   * can commit that. Returns the newest attempt that wrote the logged values, or else the newest.
   */
  private List<Access> findAttempt(LogRecord.Commit commit) {
    List<List<Access>> attempts = Objects.requireNonNull(submittedAccesses.get(commit.logKey()));
    return attempts.size() == 1
        ? attempts.getFirst()
        : attempts.reversed().stream()
            .filter(attempt -> hasWrittenValues(attempt, commit))
            .findFirst()
            .orElse(attempts.getLast());
  }

  private static boolean hasWrittenValues(List<Access> attempt, LogRecord.Commit commit) {
    Set<Long> entryHashes = new HashSet<>();
    for (Access access : attempt) {
      if (access instanceof Access.Write(Mutation mutation)) {
        entryHashes.add(hashEntry(mutation.key(), mutation.value()));
      }
    }
    return commit.mutations().stream()
        .allMatch(mutation -> entryHashes.contains(hashEntry(mutation.key(), mutation.value())));
  }

  private void discardAfter(LogPosition position) {
    simulation.countEvent("discardedSuffixes");
    discards.add(new Discard(getVersion(), versionOffset, position));
    versionOffset = getVersion().value() + 1 - position.value();
    List<Batch> keptBatches = List.copyOf(batches.subList(0, countBatchesThrough(position)));
    batches.clear();
    batchCounts.tailMap(LogPosition.ZERO, false).clear();
    contentHashes.subList(1, contentHashes.size()).clear();
    commitPositions.clear();
    stored = new Contents();
    logical = new Contents();
    // The survivors can hold a batch that the lost voters had replaced.
    abortedKeys.clear();
    keptBatches.forEach(this::applyBatch);
  }

  private void applyBatch(Batch batch) {
    LogPosition position = batch.getPreviousCursor().position();
    Map<LogKey, List<Access>> accesses =
        proposedAccesses.getOrDefault(batch.getEndCursor(), Map.of());
    for (LogRecord record : batch.decodeRecords()) {
      position = position.plus(1);
      if (record instanceof LogRecord.Commit commit) {
        applyCommit(commit, position, accesses.get(commit.logKey()));
        commitVersions.putIfAbsent(commit.logKey(), position.plus(versionOffset));
      }
      lastObservedVersions.merge(
          logical.observedHash,
          position.plus(versionOffset),
          (old, next) -> old.isAfter(next) ? old : next);
    }
    batches.add(batch);
    batchCounts.put(position, batches.size());
    contentHashes.add(stored.contentHash);
  }

  private void applyCommit(
      LogRecord.Commit commit, LogPosition position, @Nullable List<Access> accesses) {
    LogKey logKey = commit.logKey();
    simulation.checkInvariant(
        commitPositions.put(logKey, position) == null,
        () -> "P1: logKey=" + logKey + " committed twice");
    simulation.checkInvariant(
        !abortedKeys.contains(logKey),
        () -> "P7: logKey=" + logKey + " committed after it was reported as aborted");
    commit.mutations().forEach(stored::applyMutation);

    if (accesses == null) {
      // Stage maintenance must not change the logical contents.
      return;
    }
    if (commit.mutations().stream().anyMatch(ReferenceModel::isStageMutation)) {
      simulation.countEvent("commitsChangingStages");
    }
    for (int i = 0; i < accesses.size(); i++) {
      int index = i;
      simulation.checkInvariant(
          replayAccess(accesses.get(i)),
          () ->
              "P5: logKey="
                  + logKey
                  + " committed at position="
                  + position
                  + " with a stale read at index="
                  + index
                  + " of its accesses");
    }
  }

  /** Applies a write, or returns whether a read has the same result in the serial order. */
  private boolean replayAccess(Access access) {
    return switch (access) {
      case Access.Read read -> Arrays.equals(read.value(), logical.entries.get(read.key()));
      case Access.Existence read -> logical.entries.containsKey(read.key()) == read.isPresent();
      case Access.Scan scan -> logical.hashRange(scan.range()) == scan.entryHash();
      case Access.Write write -> {
        logical.applyMutation(write.mutation());
        yield true;
      }
    };
  }

  private static boolean isStageMutation(Mutation mutation) {
    return KeyLayout.readInteger(mutation.key(), 0) < 0;
  }

  private static long hashEntry(byte[] key, byte[] value) {
    return Hashes.hashBytes(value, Hashes.hashBytes(key, 0));
  }
}
