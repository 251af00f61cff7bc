package io.turnstile.consensus.core;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * The tokens of the {@link VoterMark.Stop}s that this process has witnessed. They are never
 * persisted, because forgetting one is safe.
 *
 * <p>Invariant: once the stopped voter's gate has opened again, some witness refuses its token. A
 * claim binds the token to one process, a process with an exact mark revokes it, a fence revokes it
 * at the leader, and a poll or a later leader ends its term.
 */
public final class StopTokens {
  /** {@code claimantId} identifies the only process that may use the token. */
  private record Deposit(long token, long term, OptionalLong claimantId) {}

  private final Map<Integer, Deposit> depositsByNodeId = new HashMap<>();

  public void depositToken(int nodeId, long token, long term) {
    depositsByNodeId.put(nodeId, new Deposit(token, term, OptionalLong.empty()));
  }

  /** Returns whether {@code token} is valid in {@code term}, and has no other claimant. */
  public boolean claimToken(int nodeId, long token, long term, long claimantId) {
    var claimed = new Deposit(token, term, OptionalLong.of(claimantId));
    depositsByNodeId.replace(nodeId, new Deposit(token, term, OptionalLong.empty()), claimed);
    return claimed.equals(depositsByNodeId.get(nodeId));
  }

  public void revokeToken(int nodeId) {
    depositsByNodeId.remove(nodeId);
  }

  void revokeAllTokens() {
    depositsByNodeId.clear();
  }
}
