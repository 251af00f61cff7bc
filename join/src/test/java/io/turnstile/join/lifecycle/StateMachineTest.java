package io.turnstile.join.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.join.JoinStatus.Phase;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StateMachineTest {
  static final int SHARD_COUNT = 2;

  final StateMachine machine = new StateMachine();

  @Test
  void firstJoinPassesThroughEveryState() {
    assertThat(
            applyEvents(
                new Event.IdentityResolved(false, false),
                new Event.Registered(),
                new Event.LogStarted(),
                new Event.StoreOpened(SHARD_COUNT, List.of(0, 1)),
                new Event.ShardInstalled(1),
                new Event.ShardInstalled(0),
                new Event.CaughtUp(),
                new Event.DigestsMatched(),
                new Event.Announced()))
        .containsExactly(
            new State.Registering(),
            new State.StartingLog(),
            new State.OpeningStore(),
            new State.Copying(),
            new State.CatchingUp(),
            new State.CheckingDigests(),
            new State.Announcing(Phase.CHECKING_DIGESTS),
            new State.Serving());
  }

  @Test
  void newNodeIsJoiningWhileItsStoreOpens() {
    assertThat(
            applyEvents(
                new Event.IdentityResolved(false, false),
                new Event.Registered(),
                new Event.LogStarted()))
        .endsWith(new State.OpeningStore());
    assertThat(machine.isJoining()).isTrue();
  }

  @Test
  void restartNeedsOnlyTheTail() {
    assertThat(restart(false))
        .containsExactly(
            new State.Registering(),
            new State.OpeningStore(),
            new State.CatchingUp(),
            new State.Announcing(Phase.CATCHING_UP));
    assertThat(machine.isJoining()).isFalse();
  }

  @Test
  void restartAfterAnUncheckedCopyComparesDigests() {
    assertThat(restart(true)).endsWith(new State.CheckingDigests());
    assertThat(machine.isJoining()).isTrue();
  }

  @Test
  void installedGenerationNeedsNoFurtherCopy() {
    restart(false);
    assertThat(
            applyEvents(
                new Event.Announced(),
                new Event.ReplacementRequired(),
                new Event.ShardLost(1),
                new Event.GenerationInstalled(List.of())))
        .containsExactly(
            new State.Serving(), new State.ReplacingGeneration(), new State.CatchingUp());
  }

  @Test
  void canceledReplacementLeavesOnlyTheLostShardsToCopy() {
    restart(false);
    assertThat(
            applyEvents(
                new Event.ReplacementRequired(),
                new Event.ShardLost(1),
                new Event.ReplacementCanceled()))
        .containsExactly(new State.ReplacingGeneration(), new State.Copying());
    assertThat(machine.listMissingShardIndexes()).containsExactly(1);
  }

  @Test
  void replacementNeedsNoRegistrationButServingDoes() {
    assertThat(
            applyEvents(
                new Event.IdentityResolved(true, false),
                new Event.ReplacementRequired(),
                new Event.StoreOpened(SHARD_COUNT, List.of()),
                new Event.GenerationInstalled(List.of()),
                new Event.Registered()))
        .containsExactly(
            new State.Registering(),
            new State.ReplacingGeneration(),
            new State.Registering(),
            new State.CatchingUp());
  }

  @Test
  void lossDoesNotInterruptTheOpeningOfTheStore() {
    applyEvents(new Event.IdentityResolved(true, false), new Event.Registered());
    assertThat(applyEvents(new Event.ShardLost(0), new Event.ReplacementRequired())).isEmpty();
    assertThat(applyEvents(new Event.StoreOpened(SHARD_COUNT, List.of())))
        .containsExactly(new State.ReplacingGeneration());
  }

  @Test
  void refusesTheResultOfAStateThatWasLeft() {
    restart(false);
    applyEvents(new Event.ShardLost(0));
    assertThatThrownBy(() -> machine.applyEvent(new Event.Announced()))
        .hasMessageContaining("state=Copying");
  }

  /** P2 and P3, against a model of what is on the disk. */
  @Test
  void servesOnlyWithALogAndCheckedShardsAfterAnyLosses() {
    for (int seed = 0; seed < 2000; seed++) {
      var random = new Random(seed);
      var subject = new StateMachine();
      var disk = new DiskModel(random);
      for (int step = 0; step < 60; step++) {
        boolean canLose = step < 40 && !(subject.getState() instanceof State.ResolvingIdentity);
        if (subject.getState() instanceof State.Serving) {
          assertThat(disk.isComplete()).as("seed=%d", seed).isTrue();
        }
        if (canLose && random.nextInt(6) == 0) {
          var _ = subject.applyEvent(disk.drawLoss(random));
        } else if (!(subject.getState() instanceof State.Serving)) {
          var _ = subject.applyEvent(disk.finishWork(subject));
        }
      }
      assertThat(subject.getState()).as("seed=%d", seed).isEqualTo(new State.Serving());
    }
  }

  private List<State> restart(boolean hasUnverifiedShards) {
    return applyEvents(
        new Event.IdentityResolved(true, hasUnverifiedShards),
        new Event.Registered(),
        new Event.StoreOpened(SHARD_COUNT, List.of()),
        new Event.CaughtUp());
  }

  private List<State> applyEvents(Event... events) {
    return Stream.of(events).flatMap(event -> machine.applyEvent(event).stream()).toList();
  }

  private static final class DiskModel {
    private final Set<Integer> usableShardIndexes = new HashSet<>();
    private boolean hasLog;
    private boolean isTailLost;
    private boolean isChecked;
    private boolean isCaughtUp;

    DiskModel(Random random) {
      hasLog = random.nextBoolean();
      isChecked = random.nextBoolean();
      IntStream.range(0, SHARD_COUNT)
          .filter(_ -> hasLog && random.nextBoolean())
          .forEach(usableShardIndexes::add);
    }

    boolean isComplete() {
      return hasLog
          && !isTailLost
          && isChecked
          && isCaughtUp
          && usableShardIndexes.size() == SHARD_COUNT;
    }

    Event drawLoss(Random random) {
      isCaughtUp = false;
      if (hasLog && random.nextBoolean()) {
        isTailLost = true;
        return new Event.ReplacementRequired();
      }
      int shardIndex = random.nextInt(SHARD_COUNT);
      usableShardIndexes.remove(shardIndex);
      return new Event.ShardLost(shardIndex);
    }

    Event finishWork(StateMachine subject) {
      return switch (subject.getState()) {
        case State.ResolvingIdentity _ -> new Event.IdentityResolved(hasLog, !isChecked);
        case State.Registering _ -> new Event.Registered();
        case State.StartingLog _ -> {
          hasLog = true;
          usableShardIndexes.clear();
          yield new Event.LogStarted();
        }
        case State.OpeningStore _ ->
            new Event.StoreOpened(
                SHARD_COUNT,
                IntStream.range(0, SHARD_COUNT)
                    .filter(index -> !usableShardIndexes.contains(index))
                    .boxed()
                    .toList());
        case State.ReplacingGeneration _ -> {
          isTailLost = false;
          isChecked = true;
          IntStream.range(0, SHARD_COUNT).forEach(usableShardIndexes::add);
          yield new Event.GenerationInstalled(List.of());
        }
        case State.Copying _ -> {
          int shardIndex = subject.listMissingShardIndexes().getFirst();
          usableShardIndexes.add(shardIndex);
          isChecked = false;
          yield new Event.ShardInstalled(shardIndex);
        }
        case State.CatchingUp _ -> {
          isCaughtUp = true;
          yield new Event.CaughtUp();
        }
        case State.CheckingDigests _ -> {
          isChecked = true;
          yield new Event.DigestsMatched();
        }
        case State.Announcing _, State.Serving _ -> new Event.Announced();
      };
    }
  }
}
