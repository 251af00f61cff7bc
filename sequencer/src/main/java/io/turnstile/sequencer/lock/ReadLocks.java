package io.turnstile.sequencer.lock;

import io.turnstile.sequencer.lock.LockTable.Owner;
import io.turnstile.sequencer.protocol.LockKind;
import io.turnstile.sequencer.protocol.ReadFootprint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Locks on the reads of transactions that have declared their accesses. Two entries conflict if
 * either writes what the other reads. A declaration waits for the earlier declarations and the
 * waiting commits with which it conflicts; a commit waits only for granted declarations. Each entry
 * holds one {@link LockKind#READ} lock of the {@link LockTable}, on which the others wait, and it
 * counts only while it holds that. Not thread-safe.
 */
public final class ReadLocks {
  private static final KeySet NO_KEYS = new KeySet();

  /** A declaration, or the writes of a waiting commit. */
  public static final class Entry {
    private final Owner owner;
    private final long lockHash;
    private final KeySet reads;
    private final KeySet writes;

    private Entry(Owner owner, long lockHash, KeySet reads, KeySet writes) {
      this.owner = owner;
      this.lockHash = lockHash;
      this.reads = reads;
      this.writes = writes;
    }

    private int countElements() {
      return reads.countElements() + writes.countElements();
    }
  }

  private final LockTable lockTable;
  private final Map<Owner, List<Entry>> declarationsByOwner = new HashMap<>();

  /** By lock hash, and so in arrival order. It has the entries of {@link #declarationsByOwner}. */
  private final NavigableMap<Long, Entry> declarations = new TreeMap<>();

  /** A subset of {@link #declarations}, by lock hash. */
  private final Map<Long, Entry> grantedDeclarations = new LinkedHashMap<>();

  /** At most one for each owner, from its first wait until {@link #removeCommit}. */
  private final Map<Owner, Entry> waitingCommits = new LinkedHashMap<>();

  private long nextLockHash;

  /** The sum of the element counts of {@link #declarations}. */
  private long declaredElementCount;

  public ReadLocks(LockTable lockTable) {
    this.lockTable = lockTable;
  }

  /** Returns the number of hashes and ranges in all declarations. */
  public long getDeclaredElementCount() {
    return declaredElementCount;
  }

  /** Queues a declaration, which delays no commit before {@link #grant}. */
  public Entry declareAccesses(Owner owner, KeySet reads, KeySet writes) {
    Entry entry = createEntry(owner, reads, writes);
    declarations.put(entry.lockHash, entry);
    declaredElementCount += entry.countElements();
    declarationsByOwner.computeIfAbsent(owner, _ -> new ArrayList<>()).add(entry);
    return entry;
  }

  /** Adds {@code reads} to a granted declaration of {@code owner}; false if it has none. */
  public boolean tryExtend(Owner owner, ReadFootprint reads) {
    Optional<Entry> granted = findGrantedDeclaration(owner);
    granted.ifPresent(
        entry -> {
          declaredElementCount -= entry.countElements();
          entry.reads.add(reads.points(), reads.ranges());
          declaredElementCount += entry.countElements();
        });
    return granted.isPresent();
  }

  public void grant(Entry declaration) {
    if (isHeld(declaration)) {
      grantedDeclarations.put(declaration.lockHash, declaration);
    }
  }

  /** Ends a declaration that was not granted. */
  public void withdraw(Entry declaration) {
    lockTable.releaseKeys(declaration.owner, new long[] {declaration.lockHash});
  }

  /** Returns the next lock for which {@code declaration} waits, or none. */
  public long[] findBlockingLock(Entry declaration) {
    // The waiting entries may be waiting for the owner's earlier entry.
    return findConflict(
        declaration,
        waitingCommits.containsKey(declaration.owner)
                || findGrantedDeclaration(declaration.owner).isPresent()
            ? grantedDeclarations.values().stream()
            : Stream.concat(
                declarations.headMap(declaration.lockHash, false).descendingMap().values().stream(),
                waitingCommits.values().stream()));
  }

  public boolean hasGrantedDeclarations() {
    return !grantedDeclarations.isEmpty();
  }

  /**
   * Returns the next lock for which a commit of {@code writes} waits, or none. If there is one,
   * further declarations wait for the commit until {@link #removeCommit}.
   */
  public long[] queueCommit(Owner owner, KeySet writes) {
    var commit = new Entry(owner, 0, NO_KEYS, writes);
    long[] lockHashes = findConflict(commit, grantedDeclarations.values().stream());
    // A revoked entry is not replaced, which would close the same cycle again.
    if (lockHashes.length > 0 && !waitingCommits.containsKey(owner)) {
      waitingCommits.put(owner, createEntry(owner, NO_KEYS, writes));
    }
    return lockHashes;
  }

  public void removeCommit(Owner owner) {
    Entry entry = waitingCommits.remove(owner);
    if (entry != null) {
      lockTable.releaseKeys(owner, new long[] {entry.lockHash});
    }
  }

  /** Removes the declarations of {@code owner}, and returns their locks, which it still holds. */
  public long[] removeDeclarations(Owner owner) {
    List<Entry> entries = declarationsByOwner.remove(owner);
    if (entries == null) {
      return new long[0];
    }
    for (Entry entry : entries) {
      declarations.remove(entry.lockHash);
      declaredElementCount -= entry.countElements();
      grantedDeclarations.remove(entry.lockHash);
    }
    return entries.stream().mapToLong(entry -> entry.lockHash).toArray();
  }

  /** Releases all locks of {@code owner}, also those on rows. */
  public void releaseAll(Owner owner) {
    var _ = removeDeclarations(owner);
    waitingCommits.remove(owner);
    lockTable.releaseAll(owner);
  }

  private Optional<Entry> findGrantedDeclaration(Owner owner) {
    return declarationsByOwner.getOrDefault(owner, List.of()).stream()
        .filter(entry -> grantedDeclarations.containsKey(entry.lockHash) && isHeld(entry))
        .findFirst();
  }

  private Entry createEntry(Owner owner, KeySet reads, KeySet writes) {
    var entry = new Entry(owner, nextLockHash++, reads, writes);
    lockTable.tryAcquire(owner, entry.lockHash, LockKind.READ);
    return entry;
  }

  private long[] findConflict(Entry entry, Stream<Entry> others) {
    return others
        .filter(other -> !other.owner.equals(entry.owner) && isHeld(other))
        .filter(other -> entry.writes.overlaps(other.reads) || other.writes.overlaps(entry.reads))
        .findFirst()
        .map(other -> new long[] {other.lockHash})
        .orElseGet(() -> new long[0]);
  }

  private boolean isHeld(Entry entry) {
    return lockTable.isHeldBy(entry.lockHash, entry.owner);
  }
}
