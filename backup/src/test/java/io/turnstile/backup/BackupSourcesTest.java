package io.turnstile.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import io.turnstile.transport.Address;
import io.turnstile.transport.Network;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class BackupSourcesTest {
  private static final Address FIRST = new Address("first", 1);
  private static final Address SECOND = new Address("second", 1);
  private static final Address THIRD = new Address("third", 1);

  private final Simulation simulation = new Simulation(1);
  private final Map<Address, CompletableFuture<String>> responses = new HashMap<>();
  private final BackupSources sources =
      new BackupSources(
          ShardFetcherTest.createStub(Network.class, (_, _, _) -> false),
          new SimulatedProcess(simulation, "backup", new SimulatedDisk(simulation))
              .createEventLoop("sources"),
          List.of(FIRST, SECOND, THIRD));
  private final CompletableFuture<String> result =
      sources.sendRequest(
          address -> responses.computeIfAbsent(address, _ -> new CompletableFuture<>()));

  @Test
  void asksNoOtherNodeIfThePreferredOneAnswers() {
    getResponseAfter(Duration.ofSeconds(20), FIRST).complete("first");
    simulation.runFor(Duration.ofMinutes(5));
    assertThat(result).isCompletedWithValue("first");
    assertThat(responses).containsOnlyKeys(FIRST);
  }

  @Test
  void skipsAHungAndAFailedNode() {
    getResponseAfter(Duration.ofSeconds(31), SECOND)
        .completeExceptionally(new IllegalStateException("second"));
    getResponseAfter(Duration.ofSeconds(1), THIRD).complete("third");
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(result).isCompletedWithValue("third");
    assertThat(sources.listAddresses()).containsExactly(THIRD, FIRST, SECOND);
  }

  @Test
  void keepsASlowNodeThatAnswersFirst() {
    getResponseAfter(Duration.ofMinutes(9), FIRST).complete("first");
    getResponseAfter(Duration.ofSeconds(30), SECOND).complete("second");
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(result).isCompletedWithValue("first");
    assertThat(sources.listAddresses()).containsExactly(FIRST, SECOND, THIRD);
  }

  @Test
  void failsLikeThePreferredNodeOnceAllHaveFailed() {
    for (Address address : List.of(SECOND, FIRST, THIRD)) {
      assertThat(result).isNotDone();
      getResponseAfter(Duration.ofSeconds(31), address)
          .completeExceptionally(new IllegalStateException(address.host()));
    }
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(result.exceptionNow()).hasMessage("first");
  }

  private CompletableFuture<String> getResponseAfter(Duration delay, Address address) {
    simulation.runFor(delay);
    return Objects.requireNonNull(responses.get(address));
  }
}
