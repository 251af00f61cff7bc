package io.turnstile.sequencer.lock;

import io.turnstile.sequencer.lock.LockTable.Owner;
import io.turnstile.sequencer.protocol.KeyHashes;
import io.turnstile.sequencer.protocol.LockKind;
import io.turnstile.sequencer.protocol.ReadFootprint;
import io.turnstile.sequencer.protocol.RelationLocks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Locks on the reads of transactions that have declared their accesses. Two entries conflict if
 * either writes what the other reads. A declaration waits for the earlier declarations and the
 * waiting commits with which it conflicts; a commit waits only for granted declarations. Each entry
 * holds one {@link LockKind#READ} lock of the {@link LockTable}, on which the others wait, and it
 * counts only while it holds that. A declaration can include {@link RelationLocks}. Not
 * thread-safe.
 */
public final class ReadLocks {
  private static final KeySet NO_KEYS = new KeySet();

  /** A declaration, or the writes of a waiting commit. */
  public static final class Entry {
    private final Owner owner;
    private final long lockHash;
    private final KeySet reads;
    private final KeySet writes;
    private final Set<Long> relationHashes;
    private final boolean isImplicit;

    private Entry(
        Owner owner, long lockHash, KeySet reads, KeySet writes, RelationLocks relationLocks) {
      this.owner = owner;
      this.lockHash = lockHash;
      this.reads = reads;
      this.writes = writes;
      relationHashes =
          LongStream.of(relationLocks.relations().values()).boxed().collect(Collectors.toSet());
      isImplicit = relationLocks.isImplicit();
    }

    private boolean hasRequestedRelationLocks() {
      return !isImplicit && !relationHashes.isEmpty();
    }

    private boolean locksAnyOf(KeyHashes relations) {
      return LongStream.of(relations.values()).anyMatch(relationHashes::contains);
    }

    private int countElements() {
      return reads.countElements() + writes.countElements();
    }
  }

  private final LockTable lockTable;
  private final RowLockIndex rowLocks;
  private final Map<Owner, List<Entry>> declarationsByOwner = new HashMap<>();

  /** By lock hash, and so in arrival order. It has the entries of {@link #declarationsByOwner}. */
  private final NavigableMap<Long, Entry> declarations = new TreeMap<>();

  /** A subset of {@link #declarations}, by lock hash. */
  private final Map<Long, Entry> grantedDeclarations = new LinkedHashMap<>();

  /** Those of {@link #declarations} that lock relations. */
  private final Set<Entry> relationDeclarations = new LinkedHashSet<>();

  /** At most one for each owner, from its first wait until {@link #removeCommit}. */
  private final Map<Owner, Entry> waitingCommits = new LinkedHashMap<>();

  private long nextLockHash;

  /** The sum of the element counts of {@link #declarations}. */
  private long declaredElementCount;

  public ReadLocks(LockTable lockTable) {
    this.lockTable = lockTable;
    rowLocks = new RowLockIndex(lockTable);
  }

  /** Returns the number of hashes and ranges in all declarations. */
  public long getDeclaredElementCount() {
    return declaredElementCount;
  }

  /** Queues a declaration, which delays no commit before {@link #grant}. */
  public Entry declareAccesses(
      Owner owner, KeySet reads, KeySet writes, RelationLocks relationLocks) {
    Entry entry = createEntry(owner, reads, writes, relationLocks);
    if (!relationLocks.isEmpty()) {
      relationDeclarations.add(entry);
    }
    if (entry.hasRequestedRelationLocks()
        && owner.getRevocationCount() >= LockTable.MAX_REVOCATION_COUNT) {
      lockTable.markIrrevocable(entry.lockHash, false);
    }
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
      if (declaration.hasRequestedRelationLocks()) {
        // Its loss would fail the transaction, and each retry would form the same cycle.
        lockTable.markIrrevocable(declaration.lockHash, true);
      }
    }
  }

  /** Ends a declaration that was not granted. */
  public void withdraw(Entry declaration) {
    lockTable.releaseKeys(declaration.owner, new long[] {declaration.lockHash});
  }

  /** Returns the next lock for which {@code declaration} waits, or none. */
  public long[] findBlockingLock(Entry declaration) {
    // The waiting entries may be waiting for the owner's earlier entry.
    long[] lockHashes =
        findConflict(
            declaration,
            waitingCommits.containsKey(declaration.owner)
                    || findGrantedDeclaration(declaration.owner).isPresent()
                ? grantedDeclarations.values().stream()
                : Stream.concat(
                    declarations
                        .headMap(declaration.lockHash, false)
                        .descendingMap()
                        .values()
                        .stream(),
                    waitingCommits.values().stream()));
    return lockHashes.length > 0
        ? lockHashes
        : rowLocks.findOtherLock(declaration.owner, declaration.relationHashes);
  }

  /**
   * Returns the locks whose release must precede explicit row locks in {@code relations}.
   *
   * @param canWait false if the request passes {@linkplain RelationLocks#isImplicit implicit} ones
   */
  public long[] findRelationLocks(Owner owner, KeyHashes relations, boolean canWait) {
    return relationDeclarations.isEmpty()
        ? new long[0]
        : findRelationDeclarations(owner, relations)
            .filter(entry -> canWait || !entry.isImplicit)
            .mapToLong(entry -> entry.lockHash)
            .toArray();
  }

  /**
   * Makes later {@link RelationLocks} wait for a request of explicit row locks, which begins with
   * {@code firstKeyHash}. An implicit one that the request passes does not wait, or it could
   * starve.
   */
  public void addRowLocks(Owner owner, KeyHashes relations, long firstKeyHash) {
    if (!relationDeclarations.isEmpty()
        && findRelationDeclarations(owner, relations).anyMatch(entry -> entry.isImplicit)) {
      owner.markRelationLockPassed();
    } else {
      rowLocks.addRequest(owner, relations, firstKeyHash);
    }
  }

  /** Omits the waiting declarations that may be waiting for {@code owner}. */
  private Stream<Entry> findRelationDeclarations(Owner owner, KeyHashes relations) {
    return relationDeclarations.stream()
        .filter(entry -> !entry.owner.equals(owner) && isHeld(entry))
        .filter(entry -> entry.locksAnyOf(relations))
        .filter(
            entry ->
                grantedDeclarations.containsKey(entry.lockHash)
                    || (findGrantedDeclaration(owner).isEmpty()
                        && !rowLocks.hasLock(owner, entry.relationHashes)));
  }

  public boolean hasGrantedDeclarations() {
    return !grantedDeclarations.isEmpty();
  }

  /**
   * Returns the next lock for which a commit of {@code writes} waits, or none. If there is one,
   * further declarations wait for the commit until {@link #removeCommit}.
   */
  public long[] queueCommit(Owner owner, KeySet writes) {
    var commit = new Entry(owner, 0, NO_KEYS, writes, RelationLocks.NONE);
    long[] lockHashes = findConflict(commit, grantedDeclarations.values().stream());
    // A revoked entry is not replaced, which would close the same cycle again.
    if (lockHashes.length > 0 && !waitingCommits.containsKey(owner)) {
      waitingCommits.put(owner, createEntry(owner, NO_KEYS, writes, RelationLocks.NONE));
    }
    return lockHashes;
  }

  public void removeCommit(Owner owner) {
    Entry entry = waitingCommits.remove(owner);
    if (entry != null) {
      lockTable.releaseKeys(owner, new long[] {entry.lockHash});
    }
  }

  /**
   * Removes the declarations of {@code owner} that lock no relation, and returns their locks, which
   * it still holds.
   */
  public long[] removeKeyDeclarations(Owner owner) {
    return removeDeclarations(owner, entry -> entry.relationHashes.isEmpty());
  }

  /** Like {@link #removeKeyDeclarations}, for those that lock any of {@code relations}. */
  public long[] removeRelationDeclarations(Owner owner, KeyHashes relations) {
    return removeDeclarations(owner, entry -> entry.locksAnyOf(relations));
  }

  private long[] removeDeclarations(Owner owner, Predicate<Entry> isRemoved) {
    List<Entry> ownEntries = declarationsByOwner.get(owner);
    if (ownEntries == null) {
      return new long[0];
    }
    List<Entry> entries = ownEntries.stream().filter(isRemoved).toList();
    ownEntries.removeIf(isRemoved);
    if (ownEntries.isEmpty()) {
      declarationsByOwner.remove(owner);
    }
    for (Entry entry : entries) {
      relationDeclarations.remove(entry);
      declarations.remove(entry.lockHash);
      declaredElementCount -= entry.countElements();
      grantedDeclarations.remove(entry.lockHash);
    }
    return entries.stream().mapToLong(entry -> entry.lockHash).toArray();
  }

  /** Releases all locks of {@code owner}, also those on rows. */
  public void releaseAll(Owner owner) {
    var _ = removeDeclarations(owner, _ -> true);
    rowLocks.removeOwner(owner);
    waitingCommits.remove(owner);
    lockTable.releaseAll(owner);
  }

  private Optional<Entry> findGrantedDeclaration(Owner owner) {
    return declarationsByOwner.getOrDefault(owner, List.of()).stream()
        .filter(entry -> grantedDeclarations.containsKey(entry.lockHash) && isHeld(entry))
        .findFirst();
  }

  private Entry createEntry(Owner owner, KeySet reads, KeySet writes, RelationLocks relationLocks) {
    var entry = new Entry(owner, nextLockHash++, reads, writes, relationLocks);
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

  /** Returns false once {@code entry} is withdrawn, or lost to a waiter. */
  public boolean isHeld(Entry entry) {
    return lockTable.isHeldBy(entry.lockHash, entry.owner);
  }
}
