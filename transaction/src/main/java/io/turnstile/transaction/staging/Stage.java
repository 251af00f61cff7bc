package io.turnstile.transaction.staging;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.snapshot.ChangeIterator;
import io.turnstile.transaction.snapshot.Keys;
import io.turnstile.transaction.snapshot.OverlayIterator;
import io.turnstile.transaction.snapshot.ServingView;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One large statement's writes to one relation, stored in the shards as ordinary keys under
 * reserved relation IDs. Joins, backups and crash recovery therefore need no knowledge of stages.
 *
 * @param stageId the negative, even relation ID of the staged writes. The next ID holds markers for
 *     the keys and prefixes that the statement read.
 * @param takeoverCount rises with each change of {@code owner}
 */
public record Stage(long stageId, long relationId, State state, Owner owner, long takeoverCount) {
  /** The life cycle of a stage. The ordinal is part of the disk format. */
  public enum State {
    /** Invisible. A commit that writes anything the stage read or wrote discards it. */
    OPEN,
    /** Committed. Its entries override the relation's until they have been moved there. */
    PUBLISHED,
    /** Never to be published; it waits for deletion. */
    DISCARDED
  }

  /** The process that fills, moves or deletes the stage. */
  public record Owner(int nodeId, LogPosition incarnation) {}

  /**
   * The relation of a stage without entries, which is open while the transaction of its chunks of
   * {@link RowChanges} can still commit. No key has this relation.
   */
  public static final long ROW_CHANGES_RELATION_ID = 14;

  private static final byte DELETION_TAG = 0;
  private static final byte PUT_TAG = 1;

  static long createId(RandomGenerator random) {
    return random.nextLong(Long.MIN_VALUE, -2) & ~1L;
  }

  static byte[] encodeEntry(Mutation mutation) {
    byte[] entry = new byte[1 + mutation.value().length];
    entry[0] = mutation.kind() == Mutation.Kind.PUT ? PUT_TAG : DELETION_TAG;
    System.arraycopy(mutation.value(), 0, entry, 1, mutation.value().length);
    return entry;
  }

  /** Returns null for a staged deletion. */
  public static byte @Nullable [] decodeEntry(byte[] entry) {
    return entry[0] == PUT_TAG ? Arrays.copyOfRange(entry, 1, entry.length) : null;
  }

  public Stage withState(State newState) {
    return new Stage(stageId, relationId, newState, owner, takeoverCount);
  }

  Stage withOwner(Owner newOwner) {
    return new Stage(stageId, relationId, state, newOwner, takeoverCount + 1);
  }

  /**
   * Returns the key that the owner rewrites while it is alive. It is not the directory, which every
   * step of a load reads, so a step may take longer than the interval between heartbeats.
   */
  byte[] getHeartbeatKey() {
    BinaryWriter key = KeyLayout.startKey(StageDirectory.RELATION_ID);
    KeyLayout.writeInteger(key, stageId);
    return key.toByteArray();
  }

  long getMarkerRelationId() {
    return stageId + 1;
  }

  public byte[] getEntryKey(byte[] key) {
    return Keys.replaceRelationId(key, stageId);
  }

  public byte[] getMarkerKey(byte[] key) {
    return Keys.replaceRelationId(key, getMarkerRelationId());
  }

  /** Returns the key of a marker that only a deletion of {@code key} conflicts with. */
  public byte[] getExistenceMarkerKey(byte[] key) {
    return KeyLayout.getSuccessor(getMarkerKey(key));
  }

  /** Returns the range of the entries for {@code range}, or null if it is outside the relation. */
  public @Nullable KeyRange findEntryRange(KeyRange range) {
    KeyRange part = Keys.intersectWithRelation(range, relationId);
    return part == null ? null : new KeyRange(getEntryKey(part.start()), getEntryKey(part.end()));
  }

  /** Returns {@code lower} with this stage's entries in {@code view} applied to it. */
  public KeyValueIterator overlay(
      KeyValueIterator lower, ServingView view, KeyRange range, boolean isReverse) {
    KeyRange entryRange = findEntryRange(range);
    if (entryRange == null) {
      return lower;
    }
    KeyValueIterator entries = view.scan(entryRange, isReverse);
    var changes =
        new ChangeIterator() {
          @Override
          public boolean advance() {
            return entries.advance();
          }

          @Override
          public byte[] getKey() {
            return Keys.replaceRelationId(entries.getKey(), relationId);
          }

          @Override
          public byte @Nullable [] getValue() {
            return decodeEntry(entries.getValue());
          }

          @Override
          public void close() {
            entries.close();
          }
        };
    return new OverlayIterator(lower, changes, isReverse);
  }
}
