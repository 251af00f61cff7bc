package io.turnstile.replication;

import io.turnstile.log.Membership;
import io.turnstile.runtime.Registration;
import io.turnstile.transport.Address;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A node's two views of the membership. What the node proposes derives only from its own committed
 * log. A newer view from a peer is a hint: it routes calls, and can make the node wait or stop. In
 * both, the address of a member that has moved can be newer than the committed one.
 */
public interface MembershipView {
  /**
   * Returns the newest known view, which can be a hint; empty until the node has created or
   * contacted a cluster.
   */
  Optional<Membership> getMembership();

  /** Returns the view at the end of this node's committed log, if it is known. */
  Optional<Membership> getCommittedMembership();

  /** Returns whether this node's committed log shows {@code hint} to be from another history. */
  boolean isContradictedByLog(Membership hint);

  /** Merges and persists a view of this node's cluster, unless the log contradicts it. */
  void offer(Membership membership);

  /**
   * Tells the seed addresses and some known members of the moves that this node knows, and merges
   * their views. Completes on the first newer view, or when all have answered or timed out.
   *
   * @return whether any node answered with a view of this node's cluster
   */
  CompletableFuture<Boolean> refresh();

  /** Like {@link #refresh}, but asks only {@code address}, which need not be a known member's. */
  CompletableFuture<Boolean> refreshFrom(Address address);

  /** Calls {@code listener} serially after each change. It must return quickly. */
  Registration addListener(Consumer<Membership> listener);
}
