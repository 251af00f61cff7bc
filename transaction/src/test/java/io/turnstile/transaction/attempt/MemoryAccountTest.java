package io.turnstile.transaction.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.runtime.MemoryBudget;
import org.junit.jupiter.api.Test;

final class MemoryAccountTest {
  @Test
  void usesTheReserveThenTheBudgetAndThenOnlyItsGuaranteedBytes() {
    var reserve = new MemoryBudget(56 << 10);
    var budget = new MemoryBudget(56 << 10, reserve);
    var first = new MemoryAccount(budget);
    var second = new MemoryAccount(budget);
    var third = new MemoryAccount(budget);
    assertThat(first.tryResize(60 << 10)).isTrue();
    assertThat(budget.getUsedBytes()).isZero();
    assertThat(second.tryResize(60 << 10)).isTrue();
    assertThat(third.tryResize(60 << 10)).isFalse();
    assertThat(third.tryResize(7 << 10)).isTrue();
    first.close();
    assertThat(third.tryResize(60 << 10)).isTrue();
    second.close();
    third.close();
    assertThat(reserve.getUsedBytes() + budget.getUsedBytes()).isZero();
  }
}
