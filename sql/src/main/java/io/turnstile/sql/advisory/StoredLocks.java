package io.turnstile.sql.advisory;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.sql.function.AdvisoryLocks.Lock;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.Transaction;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The stored advisory locks, as one transaction sees them. Every lock belongs to a lease, and a
 * lease that has expired can be revoked. The clock decides only when that happens: the holder's
 * writes read its fence key, so none of them commits after the revocation.
 */
final class StoredLocks {
  /** The result of a request. */
  enum Outcome {
    GRANTED,
    BLOCKED,
    DEADLOCK,
    /** The requester's own lease was revoked. */
    REVOKED
  }

  /** A session's hold on a lock. */
  public record Holder(UUID leaseId, boolean isShared) {}

  /** The value of a lock's key. */
  public record Holders(List<Holder> holders) {}

  /**
   * The value of a lease's key; {@code awaitedLock} serves the detection of deadlocks.
   *
   * @param renewalId changes with each write; only equality is meaningful. Release 0.3.0 stored an
   *     expiry time here
   */
  public record Lease(long renewalId, Optional<Lock> awaitedLock) {}

  private static final long RELATION_ID = 3;
  private static final int FORMAT_VERSION = 1;
  private static final long LOCK_KEY = 0;
  private static final long PAIR_LOCK_KEY = 1;
  private static final long LEASE_KEY = 2;
  private static final long FENCE_KEY = 3;
  private static final Codec<Holders> HOLDERS_CODEC = Codec.derive(Holders.class);
  private static final Codec<Lease> LEASE_CODEC = Codec.derive(Lease.class);

  private final Transaction transaction;
  private final UUID leaseId;
  private final LeaseMonitor monitor;

  /** Creates the view of the session whose lease is {@code leaseId}. */
  StoredLocks(Transaction transaction, UUID leaseId, LeaseMonitor monitor) {
    this.transaction = transaction;
    this.leaseId = leaseId;
    this.monitor = monitor;
  }

  /** Returns the renewal ID of each stored lease, by its ID. The snapshot can be stale. */
  static Map<UUID, Long> readRenewalIds(Transaction transaction) {
    BinaryWriter prefix = KeyLayout.startKey(RELATION_ID);
    KeyLayout.writeInteger(prefix, LEASE_KEY);
    Map<UUID, Long> renewalIds = new HashMap<>();
    try (KeyValueIterator leases =
        transaction.scan(KeyRange.ofPrefix(prefix.toByteArray()), false)) {
      while (leases.advance()) {
        byte[] key = leases.getKey();
        var id = ByteBuffer.wrap(key, key.length - 2 * Long.BYTES, 2 * Long.BYTES);
        renewalIds.put(
            new UUID(id.getLong(), id.getLong()),
            decodeValue(leases.getValue(), LEASE_CODEC).renewalId);
      }
    }
    return renewalIds;
  }

  /**
   * Returns whether the lease exists, and makes the transaction conflict with its revocation only.
   */
  boolean readFence() {
    return transaction.get(encodeKey(FENCE_KEY, leaseId)) != null;
  }

  /**
   * Takes {@code lock} if no other live session conflicts.
   *
   * @param hasLease whether an earlier request created the lease
   * @param shouldRecordWait whether a blocked request records its wait, and looks for a deadlock
   */
  Outcome request(Lock lock, boolean hasLease, boolean shouldRecordWait) {
    Lease lease = findLease(leaseId);
    if (hasLease && lease == null) {
      return Outcome.REVOKED;
    }
    if (!listBlockers(leaseId, lock).isEmpty()) {
      boolean isDeadlock = shouldRecordWait && hasLease && isWaitingForOwnLease(lock);
      Optional<Lock> awaitedLock = Optional.of(lock).filter(_ -> shouldRecordWait && !isDeadlock);
      if (lease != null && !lease.awaitedLock.equals(awaitedLock)) {
        putLease(awaitedLock);
      }
      return isDeadlock ? Outcome.DEADLOCK : Outcome.BLOCKED;
    }
    if (!hasLease) {
      transaction.put(encodeKey(FENCE_KEY, leaseId), new byte[] {FORMAT_VERSION});
    }
    putLease(Optional.empty());
    List<Holder> holders = listHolders(lock);
    // An earlier request with an unknown outcome may have added this holder.
    holders.removeIf(new Holder(leaseId, lock.isShared())::equals);
    holders.removeIf(holder -> findLease(holder.leaseId) == null);
    holders.add(new Holder(leaseId, lock.isShared()));
    putHolders(lock, holders);
    return Outcome.GRANTED;
  }

  void release(Lock lock) {
    List<Holder> holders = listHolders(lock);
    holders.removeIf(new Holder(leaseId, lock.isShared())::equals);
    putHolders(lock, holders);
  }

  /** Extends the lease, and returns false if it was revoked. */
  boolean renewLease(boolean shouldEndWait) {
    Lease lease = findLease(leaseId);
    if (lease != null) {
      putLease(lease.awaitedLock.filter(_ -> !shouldEndWait));
    }
    return lease != null;
  }

  void deleteLease(UUID id) {
    // The holder's transaction can protect its read of the fence, and be waiting for this deletion.
    transaction.ignoreReadProtections();
    transaction.delete(encodeKey(LEASE_KEY, id));
    transaction.delete(encodeKey(FENCE_KEY, id));
  }

  /**
   * Returns the leases that keep {@code requesterId} from {@code lock}, and revokes expired ones.
   */
  private List<UUID> listBlockers(UUID requesterId, Lock lock) {
    List<UUID> blockerIds = new ArrayList<>();
    for (Holder holder : listHolders(lock)) {
      Lease lease =
          holder.leaseId.equals(requesterId) || (holder.isShared && lock.isShared())
              ? null
              : findLease(holder.leaseId);
      if (lease != null
          && !holder.leaseId.equals(leaseId)
          && monitor.canRevoke(holder.leaseId, lease.renewalId)) {
        deleteLease(holder.leaseId);
      } else if (lease != null) {
        blockerIds.add(holder.leaseId);
      }
    }
    return blockerIds;
  }

  private boolean isWaitingForOwnLease(Lock lock) {
    Set<UUID> visitedIds = new HashSet<>();
    Queue<UUID> pendingIds = new ArrayDeque<>(listBlockers(leaseId, lock));
    while (!pendingIds.isEmpty() && !pendingIds.element().equals(leaseId)) {
      UUID id = pendingIds.remove();
      Lease lease = visitedIds.add(id) ? findLease(id) : null;
      if (lease != null) {
        lease.awaitedLock.ifPresent(awaited -> pendingIds.addAll(listBlockers(id, awaited)));
      }
    }
    return !pendingIds.isEmpty();
  }

  private List<Holder> listHolders(Lock lock) {
    Holders value = readValue(encodeKey(lock), HOLDERS_CODEC);
    return value == null ? new ArrayList<>() : new ArrayList<>(value.holders);
  }

  private void putHolders(Lock lock, List<Holder> holders) {
    if (holders.isEmpty()) {
      transaction.delete(encodeKey(lock));
    } else {
      writeValue(encodeKey(lock), HOLDERS_CODEC, new Holders(holders));
    }
  }

  private @Nullable Lease findLease(UUID id) {
    return readValue(encodeKey(LEASE_KEY, id), LEASE_CODEC);
  }

  private void putLease(Optional<Lock> awaitedLock) {
    writeValue(
        encodeKey(LEASE_KEY, leaseId),
        LEASE_CODEC,
        new Lease(ThreadLocalRandom.current().nextLong(), awaitedLock));
  }

  private <T> @Nullable T readValue(byte[] key, Codec<T> codec) {
    byte[] value = transaction.get(key);
    return value == null ? null : decodeValue(value, codec);
  }

  private static <T> T decodeValue(byte[] value, Codec<T> codec) {
    var input = new BinaryReader(value);
    int version = input.readUnsignedByte();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(
          "advisory lock formatVersion="
              + version
              + " differs from the supported "
              + FORMAT_VERSION);
    }
    return codec.read(input);
  }

  private <T> void writeValue(byte[] key, Codec<T> codec, T value) {
    var output = new BinaryWriter(64);
    output.writeByte(FORMAT_VERSION);
    codec.write(value, output);
    transaction.put(key, output.toByteArray());
  }

  private static byte[] encodeKey(Lock lock) {
    BinaryWriter key = KeyLayout.startKey(RELATION_ID);
    KeyLayout.writeInteger(key, lock.isPair() ? PAIR_LOCK_KEY : LOCK_KEY);
    KeyLayout.writeInteger(key, lock.key());
    return key.toByteArray();
  }

  private static byte[] encodeKey(long keyType, UUID id) {
    BinaryWriter key = KeyLayout.startKey(RELATION_ID);
    KeyLayout.writeInteger(key, keyType);
    KeyLayout.writeUuid(key, id);
    return key.toByteArray();
  }
}
