package io.turnstile.transaction.staging;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.attempt.ReadSet;
import io.turnstile.transaction.snapshot.Keys;
import io.turnstile.transaction.snapshot.Snapshot;
import io.turnstile.transaction.staging.KeyProbes.Probe;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The writes and reads of one flush in one relation: what its stage stores for them, and their
 * validation against a snapshot that includes those keys.
 */
final class StagedAccesses {
  private record StoredKeys(Snapshot snapshot, long relationId) implements KeyProbes.Target {
    @Override
    public long getRelationId() {
      return relationId;
    }

    @Override
    public boolean containsKey(byte[] key) {
      return snapshot.getStoredView().get(key) != null;
    }

    @Override
    public KeyValueIterator scan(KeyRange range) {
      return snapshot.getStoredView().scan(range, false);
    }
  }

  private record LogicalKeys(Snapshot snapshot, long relationId) implements KeyProbes.Target {
    @Override
    public long getRelationId() {
      return relationId;
    }

    @Override
    public boolean containsKey(byte[] key) {
      return snapshot.get(key) != null;
    }

    @Override
    public KeyValueIterator scan(KeyRange range) {
      return snapshot.scan(range, false);
    }
  }

  private final Stage stage;
  private final List<Mutation> writes;
  private final List<ReadSet.PrefixRead> reads;

  /** The reads that need a marker. A staged write is the marker for a read of its key. */
  private final List<ReadSet.PrefixRead> markedReads = new ArrayList<>();

  /** Takes {@code writes} in key order, and {@code reads} in any order. */
  StagedAccesses(Stage stage, List<Mutation> writes, List<ReadSet.PrefixRead> reads) {
    this.stage = stage;
    this.writes = writes;
    this.reads =
        reads.stream()
            .sorted(Comparator.comparing(ReadSet.PrefixRead::prefix, Arrays::compareUnsigned))
            .toList();
    int writeIndex = 0;
    for (ReadSet.PrefixRead read : this.reads) {
      while (writeIndex < writes.size()
          && Arrays.compareUnsigned(writes.get(writeIndex).key(), read.prefix()) < 0) {
        writeIndex++;
      }
      if (read.isRange()
          || writeIndex == writes.size()
          || !Arrays.equals(writes.get(writeIndex).key(), read.prefix())) {
        markedReads.add(read);
      }
    }
  }

  /** Returns the number of entries and markers. */
  int getStoredKeyCount() {
    return writes.size() + markedReads.size();
  }

  /** Returns the approximate size of {@link #createStoredWrite} for {@code index}. */
  int getStoredBytes(int index) {
    return index < writes.size()
        ? writes.get(index).key().length + writes.get(index).value().length
        : markedReads.get(index - writes.size()).prefix().length;
  }

  /** Returns the entry or marker with {@code index}, below {@link #getStoredKeyCount}. */
  Mutation createStoredWrite(int index) {
    if (index < writes.size()) {
      Mutation write = writes.get(index);
      return new Mutation(
          Mutation.Kind.PUT, stage.getEntryKey(write.key()), Stage.encodeEntry(write));
    }
    ReadSet.PrefixRead read = markedReads.get(index - writes.size());
    byte[] markerKey =
        read.isExistence()
            ? stage.getExistenceMarkerKey(read.prefix())
            : stage.getMarkerKey(read.prefix());
    return new Mutation(Mutation.Kind.PUT, markerKey, Keys.EMPTY_VALUE);
  }

  /** Returns the reads that found something, each of which can be a whole table. */
  Stream<ReadSet.PrefixRead> getNonEmptyReads() {
    return reads.stream().filter(read -> !read.hasFoundNothing());
  }

  /** Throws {@code CONFLICT} if a read that found nothing finds a key in {@code snapshot}. */
  void checkEmptyReads(Snapshot snapshot) {
    List<Probe> emptyReads = new ArrayList<>();
    for (ReadSet.PrefixRead read : reads) {
      if (read.hasFoundNothing()) {
        emptyReads.add(new Probe(read.prefix(), read.isRange()));
      }
    }
    if (new KeyProbes(emptyReads).matchesAnyKey(new LogicalKeys(snapshot, stage.relationId()))) {
      throw TransactionException.createReadConflict(stage.relationId());
    }
  }

  /**
   * Returns those of {@code openStages} that wrote a key which this flush wrote or read, or that
   * read a key which it wrote. Only a deletion conflicts with an existence read.
   */
  List<Stage> findOverlappingStages(Snapshot snapshot, List<Stage> openStages) {
    List<Stage> others =
        openStages.stream().filter(other -> other.relationId() == stage.relationId()).toList();
    if (others.isEmpty()) {
      return others;
    }
    var entryProbes =
        new KeyProbes(
            Stream.concat(
                    writes.stream().map(write -> new Probe(write.key(), false)),
                    markedReads.stream()
                        .filter(read -> !read.isExistence())
                        .map(read -> new Probe(read.prefix(), read.isRange())))
                .toList());
    List<byte[]> existenceKeys =
        markedReads.stream()
            .filter(ReadSet.PrefixRead::isExistence)
            .map(ReadSet.PrefixRead::prefix)
            .toList();
    var existenceProbes =
        new KeyProbes(existenceKeys.stream().map(key -> new Probe(key, false)).toList());
    List<KeyProbes> markerProbes = createMarkerProbes();
    return others.stream()
        .filter(
            other -> {
              var markers = new StoredKeys(snapshot, other.getMarkerRelationId());
              var entries = new StoredKeys(snapshot, other.stageId());
              return entryProbes.matchesAnyKey(entries)
                  || (existenceProbes.matchesAnyKey(entries)
                      && hasStagedDeletion(snapshot, other, existenceKeys))
                  || markerProbes.stream().anyMatch(probes -> probes.matchesAnyKey(markers));
            })
        .toList();
  }

  private static boolean hasStagedDeletion(Snapshot snapshot, Stage other, List<byte[]> keys) {
    for (byte[] key : keys) {
      byte[] entry = snapshot.getStoredView().get(other.getEntryKey(key));
      if (entry != null && Stage.decodeEntry(entry) == null) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the markers that the writes conflict with. The relation's own prefix is searched apart,
   * because a scan from there would pass all markers below the first written key.
   */
  private List<KeyProbes> createMarkerProbes() {
    if (writes.isEmpty()) {
      return List.of();
    }
    List<Probe> probes = new ArrayList<>();
    byte[] previousKey = Keys.EMPTY_VALUE;
    for (Mutation write : writes) {
      byte[] key = write.key();
      int sharedLength = Arrays.mismatch(previousKey, key);
      for (int end = KeyLayout.findComponentEnd(key, KeyLayout.findComponentEnd(key, 0));
          end >= 0 && end < key.length;
          end = KeyLayout.findComponentEnd(key, end)) {
        // A shorter prefix is also one of the previous key.
        if (end >= sharedLength) {
          probes.add(new Probe(Arrays.copyOf(key, end), false));
        }
      }
      probes.add(new Probe(key, false));
      if (write.kind() == Mutation.Kind.DELETE) {
        probes.add(new Probe(KeyLayout.getSuccessor(key), false));
      }
      previousKey = key;
    }
    var relationProbe = new Probe(Keys.getRelationRange(stage.relationId()).start(), false);
    return List.of(new KeyProbes(List.of(relationProbe)), new KeyProbes(probes));
  }
}
