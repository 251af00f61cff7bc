package io.turnstile.sequencer.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.sequencer.lock.LockTable.Owner;
import io.turnstile.sequencer.lock.LockTable.Result;
import io.turnstile.sequencer.protocol.LockKind;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Promoted waiters that yield before they receive the lock. */
final class LockTableTest {
  private static final long KEY_HASH = 7;

  private final LockTable table = new LockTable();
  private final Owner holder = new Owner(1, 1);
  private final List<Owner> successors = List.of(new Owner(1, 2), new Owner(1, 3));

  @BeforeEach
  void promoteYieldingSuccessors() {
    assertThat(table.tryAcquire(holder, KEY_HASH, LockKind.EXPLICIT)).isTrue();
    successors.forEach(
        owner -> table.acquire(owner, new long[] {KEY_HASH}, 0, LockKind.EXPLICIT, _ -> {}));
    table.promoteWaiters(KEY_HASH, successors);
    successors.forEach(table::yieldLocks);
  }

  @Test
  void passesTheLockToAnExistingWaiter() {
    List<Result> results = new ArrayList<>();
    table.acquire(new Owner(2, 4), new long[] {KEY_HASH}, 0, LockKind.EXPLICIT, results::add);
    assertThat(results).isEmpty();
    table.releaseAll(holder);
    assertThat(results).containsExactly(Result.GRANTED);
    assertThat(successors).allMatch(owner -> owner.getLossCount() == 1);
  }

  @Test
  void keepsTheLockWithoutAWaiter() {
    table.releaseAll(holder);
    assertThat(table.isHeldBy(KEY_HASH, successors.getLast())).isTrue();
    assertThat(successors.getLast().getLossCount()).isZero();
  }
}
