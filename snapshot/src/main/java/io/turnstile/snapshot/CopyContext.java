package io.turnstile.snapshot;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.replication.MembershipView;
import io.turnstile.runtime.EventLoop;
import io.turnstile.storage.Store;
import io.turnstile.transport.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;

/** What the transfers of one node share, and the rules for files that it keeps for other nodes. */
public record CopyContext(
    TransferContext transfer,
    Path dataDirectory,
    Address ownAddress,
    LocalNode localNode,
    ChangeLog changeLog,
    Store store,
    MembershipView membershipView) {
  /** The state of this node. Thread-safe. */
  public interface LocalNode {
    int getNodeId();

    boolean isServing();
  }

  private static final long MIN_RESERVED_BYTES = 64L << 20;
  private static final long MAX_RESERVED_BYTES = 16L << 30;

  /** Below the free space at which the change log purges all that it can. */
  private static final long MIN_FREE_BYTES_BESIDE_LOG = 256L << 20;

  /** How long after its last use a snapshot is kept for a joiner that has yet to start. */
  public static final Duration SHARING_WINDOW = Duration.ofSeconds(10);

  /** How long an unused snapshot is kept for a joiner that is paused, restarting or behind. */
  public static final Duration MAX_IDLE_TIME = Duration.ofMinutes(10);

  /**
   * Returns the free space that a node with {@code storeBytes} needs for its log and compaction.
   */
  public static long computeReservedBytes(long storeBytes) {
    return Math.clamp(storeBytes / 16, MIN_RESERVED_BYTES, MAX_RESERVED_BYTES);
  }

  /** Returns the context of a copy into another log and store of this node. */
  public CopyContext withTarget(ChangeLog targetLog, Store targetStore) {
    return new CopyContext(
        transfer, dataDirectory, ownAddress, localNode, targetLog, targetStore, membershipView);
  }

  public EventLoop getLoop() {
    return transfer.loop();
  }

  public Membership getMembership() {
    return membershipView.getMembership().orElseThrow();
  }

  public Stream<Member> listOtherServingMembers() {
    return getMembership().members().stream()
        .filter(member -> member.isServing() && member.nodeId() != localNode.getNodeId());
  }

  /** Returns whether a snapshot that is kept only for other nodes must be deleted now. */
  public boolean shouldDeleteSnapshot(long lastUseNanos) {
    return isDiskSpaceLow()
        || (transfer.hasElapsed(SHARING_WINDOW, lastUseNanos)
            && (transfer.hasElapsed(MAX_IDLE_TIME, lastUseNanos) || !hasUnfinishedJoin()));
  }

  public long getFreeBytes() {
    return transfer.getDisk().getFreeBytes(dataDirectory);
  }

  /** Returns whether files that are kept for other nodes must give way to writes. */
  public boolean isDiskSpaceLow() {
    return !hasDiskSpace(computeReservedBytes(store.getDiskBytes()));
  }

  /** Counts the log that no local shard needs, which is purged as the disk fills. */
  public boolean hasDiskSpace(long requiredBytes) {
    long freeBytes = getFreeBytes();
    return freeBytes >= requiredBytes
        || (freeBytes >= MIN_FREE_BYTES_BESIDE_LOG
            && freeBytes + changeLog.getPurgeableBytes() >= requiredBytes);
  }

  /** Counts joiners that are down as well, because they can resume. */
  private boolean hasUnfinishedJoin() {
    return membershipView.getMembership().stream()
        .flatMap(membership -> membership.members().stream())
        .anyMatch(member -> member.hasUnfinishedJoin());
  }
}
