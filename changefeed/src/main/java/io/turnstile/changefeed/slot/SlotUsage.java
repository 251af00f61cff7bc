package io.turnstile.changefeed.slot;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.RetentionSlot;
import io.turnstile.runtime.Futures;
import io.turnstile.sql.replication.ReplicationSlots;
import io.turnstile.transport.Address;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * What the nodes that answer say about slots: who streams them, and where each log begins.
 *
 * @param isComplete whether every member that can have log has answered
 */
public record SlotUsage(List<NodeReport> reports, boolean isComplete) {
  /**
   * A connection that has acquired a slot, or is doing so.
   *
   * @param isSilent whether its consumer has exceeded {@link ReplicationSlots#CONSUMER_TIMEOUT}
   */
  public record Owner(UUID ownerEpoch, ReplicationSlots.Sender sender, boolean isSilent) {}

  /** One node's answer. */
  public record NodeReport(LogPosition logStart, List<Owner> owners) {}

  static final RpcMethod<RpcMethod.Empty, NodeReport> DESCRIBE =
      RpcMethod.of("feed.describe", TrafficClass.CONTROL, RpcMethod.Empty.class, NodeReport.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  static CompletableFuture<SlotUsage> collectUsage(FeedContext node, NodeReport ownReport) {
    List<Member> members = node.listOtherMembers();
    return Futures.collectAll(
            members.stream()
                .filter(Member::isLive)
                .map(member -> fetchReport(node.network(), member.getPeerAddress()))
                .toList())
        .thenApply(
            answers -> {
              List<NodeReport> reports = new ArrayList<>(List.of(ownReport));
              answers.forEach(answer -> answer.ifPresent(reports::add));
              return new SlotUsage(reports, reports.size() > members.size());
            });
  }

  /** Completes with whether one of {@code addresses} streams {@code slot} to a live consumer. */
  public static CompletableFuture<Boolean> checkInUse(
      Network network, List<Address> addresses, RetentionSlot slot) {
    return Futures.collectAll(
            addresses.stream().map(address -> fetchReport(network, address)).toList())
        .thenApply(
            answers ->
                new SlotUsage(
                        answers.stream().flatMap(Optional::stream).toList(),
                        /* isComplete= */ false)
                    .findOwner(slot)
                    .filter(owner -> !owner.isSilent())
                    .isPresent());
  }

  private static CompletableFuture<Optional<NodeReport>> fetchReport(
      Network network, Address address) {
    return network
        .call(address, DESCRIBE, new RpcMethod.Empty(), TIMEOUT)
        .handle((report, _) -> Optional.ofNullable(report));
  }

  Optional<Owner> findOwner(RetentionSlot slot) {
    return reports.stream()
        .flatMap(report -> report.owners.stream())
        .filter(owner -> owner.ownerEpoch.equals(slot.ownerEpoch()))
        .findAny();
  }

  /** An owner reads ahead of the slot's cursor, so only its own read can find that it is lost. */
  ReplicationSlots.LogStatus getLogStatus(RetentionSlot slot, Membership view) {
    if (slot.isLostFeed(view)) {
      return ReplicationSlots.LogStatus.LOST;
    }
    if (reports.stream().anyMatch(report -> !report.logStart.isAfter(slot.cursor().position()))) {
      return ReplicationSlots.LogStatus.RESERVED;
    }
    return isComplete && findOwner(slot).isEmpty()
        ? ReplicationSlots.LogStatus.LOST
        : ReplicationSlots.LogStatus.UNRESERVED;
  }
}
