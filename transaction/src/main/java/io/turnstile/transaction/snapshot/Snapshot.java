package io.turnstile.transaction.snapshot;

import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.sequencer.protocol.KeyHashes;
import io.turnstile.sequencer.protocol.Outcome.ForwardedValue;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ReadView;
import io.turnstile.transaction.SharedKey;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.attempt.VersionedWrites;
import io.turnstile.transaction.dispute.DisputeTracker;
import io.turnstile.transaction.staging.Stage;
import io.turnstile.transaction.staging.StageDirectory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The logical contents of the database at one position: the stored keys, overridden by published
 * stages. A *provisional* snapshot also shows some newer writes, which its commit must declare: the
 * client's own commits, or forwarded values. Reads block on the disk.
 */
public final class Snapshot implements AutoCloseable {
  /**
   * Shares the decoded directory and {@link SharedKey} among a node's snapshots at the newest
   * position. Thread-safe.
   */
  static final class DirectoryCache {
    private record Entry(long position, StageDirectory directory) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record SharedValue(long position, byte @Nullable [] value) {}

    private volatile Entry entry = new Entry(-1, StageDirectory.EMPTY);
    private volatile SharedValue sharedValue = new SharedValue(-1, null);

    private byte @Nullable [] readSharedValue(ServingView view, long position) {
      SharedValue cached = sharedValue;
      if (cached.position() == position) {
        return cached.value();
      }
      byte[] value = view.get(SharedKey.KEY);
      if (position > cached.position()) {
        sharedValue = new SharedValue(position, value);
      }
      return value;
    }

    private StageDirectory readDirectory(ServingView view, long position) {
      Entry cached = entry;
      if (cached.position() == position) {
        return cached.directory();
      }
      StageDirectory directory = StageDirectory.decode(view.get(StageDirectory.KEY));
      if (position > cached.position()) {
        entry = new Entry(position, directory);
      }
      return directory;
    }
  }

  private final ServingView view;
  private final DirectoryCache directoryCache;
  private final ScanPageCache scanPages;
  private final long position;
  private @Nullable StageDirectory directory;
  private List<ForwardedValue> forwardedValues = List.of();
  private List<Long> ownCommitPositions = List.of();
  private @Nullable VersionedWrites ownWrites;

  Snapshot(
      ReadView view,
      DirectoryCache directoryCache,
      ScanPageCache scanPages,
      DisputeTracker disputes) {
    this.scanPages = scanPages;
    this.view = new ServingView(view, disputes);
    this.directoryCache = directoryCache;
    position = view.getCursor().position().value();
  }

  public long getPosition() {
    return position;
  }

  public ServingView getStoredView() {
    return view;
  }

  /** Lets {@code verify} read the keys that it disputes. Precedes those reads. */
  public void ignoreDisputes() {
    view.ignoreDisputes();
  }

  public StageDirectory getDirectory() {
    if (directory == null) {
      directory = directoryCache.readDirectory(view, position);
    }
    return directory;
  }

  /** Adopts the values that this snapshot does not include yet. Precedes all reads. */
  public void setForwardedValues(List<ForwardedValue> values) {
    if (!values.isEmpty()) {
      forwardedValues = values.stream().filter(value -> value.position() > position).toList();
    }
  }

  /** Adopts the commits that this snapshot does not include yet. Precedes all reads. */
  public void setOwnCommits(List<OwnCommits.Commit> commits) {
    if (commits.isEmpty() || commits.getLast().position() <= position) {
      return;
    }
    var writes = new VersionedWrites();
    ownCommitPositions = new ArrayList<>();
    for (OwnCommits.Commit commit : commits) {
      if (commit.position() > position) {
        ownCommitPositions.add(commit.position());
        commit.mutations().forEach(writes::add);
      }
    }
    ownWrites = writes;
  }

  /** Returns, in ascending order, the positions after this one whose writes it shows. */
  public List<Long> getOwnCommitPositions() {
    return ownCommitPositions;
  }

  public boolean isProvisional() {
    return ownWrites != null || hasForwardedValues();
  }

  public boolean hasForwardedValues() {
    return !forwardedValues.isEmpty();
  }

  /** With stages, a key's last write need not be its logical value, so none is used. */
  public List<ForwardedValue> getAssumedValues() {
    return hasForwardedValues() && getDirectory().stages().isEmpty() ? forwardedValues : List.of();
  }

  @SuppressWarnings("ReferenceEquality")
  public byte @Nullable [] get(byte[] key) {
    if (!getAssumedValues().isEmpty()) {
      long keyHash = KeyHashes.hashKey(key);
      for (ForwardedValue forwarded : forwardedValues) {
        if (forwarded.keyHash() == keyHash) {
          if (!Arrays.equals(forwarded.key(), key)) {
            throw new TransactionException(
                TransactionException.Reason.CONFLICT,
                "a key has the hash of a forwarded key, so its read cannot be validated");
          }
          return forwarded.value();
        }
      }
    }
    Mutation ownWrite = ownWrites == null ? null : ownWrites.findMutation(key);
    if (ownWrite != null) {
      return Keys.getResultingValue(ownWrite);
    }
    if (!getDirectory().stages().isEmpty()) {
      for (Stage stage : getDirectory().findPublishedStages(Keys.getRelationId(key)).reversed()) {
        byte[] entry = view.get(stage.getEntryKey(key));
        if (entry != null) {
          return Stage.decodeEntry(entry);
        }
      }
    }
    return key == SharedKey.KEY ? directoryCache.readSharedValue(view, position) : view.get(key);
  }

  public KeyValueIterator scan(KeyRange range, boolean isReverse) {
    KeyValueIterator entries = view.scan(range, isReverse);
    for (Stage stage : getDirectory().stages()) {
      if (stage.state() == Stage.State.PUBLISHED) {
        entries = stage.overlay(entries, view, range, isReverse);
      }
    }
    return ownWrites == null ? entries : ownWrites.overlay(entries, range, isReverse);
  }

  /** Like {@link #scan}, for entries that concurrent transactions are likely to scan too. */
  public KeyValueIterator scanShared(KeyRange range, boolean isReverse) {
    return isReverse || isProvisional() ? scan(range, isReverse) : scanPages.scan(this, range);
  }

  @Override
  public void close() {
    view.close();
  }
}
