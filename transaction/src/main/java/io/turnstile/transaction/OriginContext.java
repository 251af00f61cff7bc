package io.turnstile.transaction;

import io.turnstile.consensus.core.ConsensusProtocol.TermResponse;
import io.turnstile.consensus.core.EntryId;
import io.turnstile.log.ChangeLog;
import io.turnstile.replication.MembershipView;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.MemoryBudget;
import io.turnstile.transaction.readindex.ReadIndexRouting;
import io.turnstile.transport.Network;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * The parts of a node that its transactions share.
 *
 * @param workers runs refreshes and log scans, which block on the disk
 */
public record OriginContext(
    Clock clock,
    EventLoop eventLoop,
    Executor workers,
    Network network,
    ChangeLog changeLog,
    MembershipView membershipView,
    Supplier<TermResponse> ownTerm,
    Supplier<ReadIndexRouting> readIndexRouting,
    Consumer<EntryId> onQuorumCommit,
    TransactionLimits limits,
    MemoryBudget memoryBudget,
    LongConsumer commitLatencyNanos,
    OriginStatistics statistics) {
  public long getNowNanos() {
    return clock.getMonotonicNanos();
  }
}
