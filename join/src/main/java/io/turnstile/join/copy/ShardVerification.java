package io.turnstile.join.copy;

import io.turnstile.membership.identity.IdentityStore;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;

/**
 * Which shards have had their digests compared since they were copied. While the identity has no
 * unverified shards, all have. Otherwise a file has the status of each; it is written before the
 * identity, and both before a copy is installed. A copy that has the digest of the shard that it
 * replaces keeps that shard's status. Confined to the lifecycle's event loop.
 */
public final class ShardVerification implements ShardTrust {
  /** The order of the constants is part of the format. */
  public enum Status {
    VERIFIED,
    /** The directory records only that some shard is unverified, as releases up to 0.3.0 did. */
    UNKNOWN,
    /** The shard is absent, or is a copy whose digest has not been compared. */
    UNVERIFIED
  }

  private record Contents(List<Status> statuses) {}

  private static final int FORMAT_VERSION = 1;

  private final StateFile<Contents> file;
  private final IdentityStore identity;
  private final Executor loop;
  private final Executor serialWorker;

  /** Empty until the store is being opened. */
  private final List<Status> statuses = new ArrayList<>();

  /** Whether this process has installed a copy since it last compared digests with a peer. */
  private boolean hasNewCopy;

  private List<Status> writtenStatuses = List.of();
  private CompletableFuture<Void> lastWrite = CompletableFuture.allOf();

  public ShardVerification(
      Disk disk, Path dataDirectory, IdentityStore identity, Executor loop, Executor serialWorker) {
    file =
        new StateFile<>(
            disk,
            dataDirectory.resolve("shard-verification"),
            FORMAT_VERSION,
            Codec.derive(Contents.class));
    this.identity = identity;
    this.loop = loop;
    this.serialWorker = serialWorker;
  }

  /** Precedes all other calls. */
  public CompletableFuture<Void> loadStatuses(int shardCount) {
    boolean hasUnverifiedShards = identity.get().hasUnverifiedShards();
    return CompletableFuture.supplyAsync(
            () ->
                hasUnverifiedShards
                    ? readStatuses(shardCount)
                    : Collections.nCopies(shardCount, Status.VERIFIED),
            serialWorker)
        .thenAcceptAsync(statuses::addAll, loop);
  }

  /** Also works before {@link #loadStatuses}. */
  public CompletableFuture<List<Status>> listStatuses(int shardCount) {
    if (!statuses.isEmpty()) {
      return CompletableFuture.completedFuture(List.copyOf(statuses));
    }
    return identity.get().hasUnverifiedShards()
        ? CompletableFuture.supplyAsync(() -> readStatuses(shardCount), serialWorker)
        : CompletableFuture.completedFuture(Collections.nCopies(shardCount, Status.VERIFIED));
  }

  public Status getStatus(int shardIndex) {
    return statuses.get(shardIndex);
  }

  /** Returns whether the digests are to be compared with a peer's before the node serves. */
  public boolean needsComparison() {
    return hasNewCopy || !areAllVerified();
  }

  private boolean areAllVerified() {
    return statuses.stream().allMatch(Status.VERIFIED::equals);
  }

  /** Returns whether every shard has been or must be copied, as on a joiner. */
  boolean areAllUnverified() {
    return statuses.stream().allMatch(Status.UNVERIFIED::equals);
  }

  /** The next {@link #saveStatuses} makes this durable. */
  public void markUnverified(List<Integer> shardIndexes) {
    shardIndexes.forEach(shardIndex -> statuses.set(shardIndex, Status.UNVERIFIED));
  }

  @Override
  public boolean isTrusted(int shardIndex) {
    return getStatus(shardIndex) != Status.UNVERIFIED;
  }

  @Override
  public CompletableFuture<Void> recordCopy(int shardIndex, boolean matchesOldShard) {
    hasNewCopy = true;
    if (!matchesOldShard) {
      markUnverified(List.of(shardIndex));
    }
    return saveStatuses();
  }

  /** The caller makes this durable, by clearing the identity's flag. */
  public void markAllVerified() {
    Collections.fill(statuses, Status.VERIFIED);
    hasNewCopy = false;
    writtenStatuses = List.of();
  }

  /** Completes when no shard that is unverified now can count as verified after a restart. */
  public CompletableFuture<Void> saveStatuses() {
    if (!needsComparison()) {
      return CompletableFuture.allOf();
    }
    if (!statuses.equals(writtenStatuses) || lastWrite.state() == Future.State.FAILED) {
      var contents = new Contents(List.copyOf(statuses));
      writtenStatuses = contents.statuses();
      lastWrite = CompletableFuture.runAsync(() -> file.write(contents), serialWorker);
    }
    return lastWrite.thenComposeAsync(
        _ ->
            areAllVerified()
                ? CompletableFuture.allOf()
                : identity.write(identity.get().withUnverifiedShards(true)),
        loop);
  }

  private List<Status> readStatuses(int shardCount) {
    List<Status> unknownStatuses = Collections.nCopies(shardCount, Status.UNKNOWN);
    try {
      return file.read()
          .map(Contents::statuses)
          .filter(stored -> stored.size() == shardCount)
          .orElse(unknownStatuses);
    } catch (MalformedDataException e) {
      return unknownStatuses;
    }
  }
}
