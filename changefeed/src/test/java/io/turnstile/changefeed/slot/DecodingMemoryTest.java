package io.turnstile.changefeed.slot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class DecodingMemoryTest {
  @Test
  void onlyOneAccountExceedsTheLimit() {
    var memory = new DecodingMemory(100);
    var contentionCount = new AtomicInteger();
    DecodingMemory.Account first = memory.createAccount(contentionCount::incrementAndGet);
    DecodingMemory.Account second = memory.createAccount(() -> {});
    assertThat(first.tryResize(60)).isTrue();
    assertThat(second.tryResize(40)).isTrue();
    assertThat(first.tryResize(500)).isTrue();
    assertThat(second.tryResize(100)).isTrue();
    assertThat(second.tryResize(101)).isFalse();
    assertThat(contentionCount).hasValue(1);
    assertThat(first.tryResize(900)).isTrue();
    assertThat(first.tryResize(0)).isTrue();
    assertThat(second.tryResize(101)).isTrue();
    assertThat(first.tryResize(101)).isFalse();
  }
}
