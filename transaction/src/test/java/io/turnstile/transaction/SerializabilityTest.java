package io.turnstile.transaction;

import static io.turnstile.transaction.TestKeys.createKey;
import static io.turnstile.transaction.TestKeys.decodeValue;
import static io.turnstile.transaction.TestKeys.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.Batch;
import io.turnstile.log.KeyRange;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Mutation;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.TransactionException.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random transactions through failovers and lost messages, then replays each against a serial
 * model of the log.
 */
final class SerializabilityTest {
  private static final int NODE_COUNT = 3;
  private static final int CLIENT_COUNT = 8;
  private static final int TRANSACTIONS_PER_CLIENT = 25;

  private sealed interface Step {
    record Get(byte[] key) implements Step {}

    record Contains(byte[] key) implements Step {}

    record Scan(KeyRange range, boolean isReverse, int limit) implements Step {}

    record Write(Mutation mutation) implements Step {}

    record CreateSavepoint() implements Step {}

    record RollBack() implements Step {}

    record Increment(byte[] key) implements Step {}

    record Lock(byte[] key) implements Step {}
  }

  /** A transaction's steps, and what its last attempt observed. */
  private static final class Execution {
    private final List<Step> steps = new ArrayList<>();
    private final List<String> observations = new ArrayList<>();
    private boolean shouldPrefetchReadIndex;
    private long positionAtBegin;
    private long positionAtEnd;
    private LogKey logKey;
    private Transaction.Savepoint savepoint;
    private LogPosition commitPosition;
  }

  private final List<Execution> executions = new ArrayList<>();
  private TestCluster cluster;
  private RandomGenerator random;
  private boolean hasHotCounter;
  private int runningClientCount = CLIENT_COUNT;

  /** The newest position that a finished transaction has shown to its client. */
  private long revealedPosition;

  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("turnstile.test.seedCount", 84));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("getSeeds")
  void historyIsStrictlySerializableAndExactlyOnce(int seed) {
    boolean shouldStage = seed % 7 < 3;
    hasHotCounter = seed % 7 == 2 || seed % 7 > 4;
    cluster =
        new TestCluster(
            seed,
            NODE_COUNT,
            seed % 2 == 0 ? 8 : 1024,
            shouldStage ? new TransactionLimits(20, 16, 1000) : TransactionLimits.DEFAULT);
    random = cluster.simulation.getRandom();
    cluster.links.setResetProbability(seed % 3 == 0 ? 0 : 0.01);
    cluster.nodes.get(2).applyLagMicros = seed % 5 == 0 ? 30_000 : 0;
    if (seed % 4 != 0) {
      scheduleFailover();
    }
    for (int i = 0; i < CLIENT_COUNT; i++) {
      runClient(
          ClientHistory.create(_ -> true),
          shouldStage ? TRANSACTIONS_PER_CLIENT / 4 : TRANSACTIONS_PER_CLIENT);
    }
    cluster.simulation.runUntil(() -> runningClientCount == 0, Duration.ofMinutes(1));
    cluster.simulation.runFor(Duration.ofSeconds(10));

    checkHistory();
    assertThat(executions.stream().filter(execution -> execution.commitPosition != null).count())
        .isGreaterThan(executions.size() / 4);
    cluster.simulation.runUntil(
        () -> cluster.nodes.stream().allMatch(node -> node.replica.getOpenViewCount() == 0),
        Duration.ofSeconds(1));
  }

  private void scheduleFailover() {
    cluster.runAfterRandomDelay(
        400_000,
        () -> {
          cluster.electLeader(random.nextInt(NODE_COUNT), Duration.ofMillis(random.nextInt(100)));
          scheduleFailover();
        });
  }

  private void runClient(ClientHistory history, int remainingCount) {
    if (remainingCount == 0) {
      runningClientCount--;
      return;
    }
    var execution = new Execution();
    executions.add(execution);
    boolean isReadOnly = random.nextInt(3) == 0;
    if (hasHotCounter) {
      execution.steps.add(new Step.Increment(createKey(3, 0)));
    }
    for (int count = hasHotCounter ? random.nextInt(3) : random.nextInt(1, 10);
        count > 0;
        count--) {
      execution.steps.add(createStep(isReadOnly));
    }
    execution.positionAtBegin = revealedPosition;
    Freshness freshness =
        random.nextInt(hasHotCounter ? 10 : 2) == 0
            ? new Freshness.Strict()
            : new Freshness.Validated(LogPosition.ZERO);
    execution.shouldPrefetchReadIndex = random.nextInt(hasHotCounter ? 10 : 4) == 0;
    Runnable next =
        () -> {
          execution.positionAtEnd = cluster.getCommittedCursor().position().value();
          runClient(history, remainingCount - 1);
        };
    runAttempt(
        cluster.nodes.get(random.nextInt(NODE_COUNT)).origin.begin(freshness, history),
        execution,
        next);
  }

  private void runAttempt(
      CompletableFuture<Transaction> begin, Execution execution, Runnable next) {
    cluster.loop.onCompletion(
        begin,
        transaction -> {
          execution.logKey = transaction.getLogKey();
          execution.observations.clear();
          execution.savepoint = transaction.createSavepoint();
          cluster.loop.onCompletion(
              transaction
                  .lockLostAccesses()
                  .thenCompose(
                      _ -> {
                        if (execution.shouldPrefetchReadIndex
                            && !execution.steps.isEmpty()
                            && isStatement(execution.steps.getFirst())) {
                          transaction.prefetchReadIndex();
                        }
                        return runSteps(transaction, execution, 0);
                      })
                  .thenCompose(_ -> transaction.commit()),
              position -> {
                execution.commitPosition = position;
                revealedPosition = Math.max(revealedPosition, position.value());
                transaction.close();
                next.run();
              },
              failure -> {
                assertThat(failure).isInstanceOf(TransactionException.class);
                Reason reason = ((TransactionException) failure).getReason();
                assertThat(reason).isIn(Reason.CONFLICT, Reason.DEADLOCK);
                if (reason == Reason.CONFLICT && random.nextInt(4) > 0) {

                  runAttempt(transaction.retry(), execution, next);
                } else {
                  next.run();
                }
                transaction.close();
              });
        },
        failure -> {
          throw new AssertionError(failure);
        });
  }

  private CompletableFuture<Void> runSteps(
      Transaction transaction, Execution execution, int index) {
    if (index == execution.steps.size()) {
      return CompletableFuture.completedFuture(null);
    }
    Step step = execution.steps.get(index);
    int observationCount = execution.observations.size();
    CompletableFuture<Void> completion =
        isStatement(step)
            ? cluster.runStatement(
                transaction,
                step.getClass().getSimpleName().hashCode(),
                () -> {
                  execution
                      .observations
                      .subList(observationCount, execution.observations.size())
                      .clear();
                  var _ = runStep(transaction, execution, step);
                })
            : runStep(transaction, execution, step);
    return completion.thenComposeAsync(
        _ -> runSteps(transaction, execution, index + 1),
        task -> cluster.runAfterRandomDelay(2000, task));
  }

  /** Returns whether the step reads, and is complete when {@link #runStep} returns. */
  private static boolean isStatement(Step step) {
    return step instanceof Step.Get
        || step instanceof Step.Contains
        || step instanceof Step.Scan
        || step instanceof Step.Increment;
  }

  private static CompletableFuture<Void> runStep(
      Transaction transaction, Execution execution, Step step) {
    var completion = CompletableFuture.<Void>completedFuture(null);
    switch (step) {
      case Step.Get get ->
          execution.observations.add(describe(get.key(), transaction.get(get.key())));
      case Step.Contains contains ->
          execution.observations.add("exists=" + transaction.containsKey(contains.key()));
      case Step.Scan scan -> {
        try (KeyValueIterator iterator = transaction.scan(scan.range(), scan.isReverse())) {
          for (int i = 0; i < scan.limit() && iterator.advance(); i++) {
            execution.observations.add(describe(iterator.getKey(), iterator.getValue()));
          }
        }
      }
      case Step.Write write -> {
        Transaction.Savepoint statementStart = transaction.createSavepoint();
        writeMutation(transaction, write.mutation());
        completion =
            transaction
                .stageWritesIfNeeded()
                .thenCompose(
                    _ -> {
                      transaction.releaseSavepoint(statementStart);
                      return transaction.stageWritesIfNeeded();
                    });
      }
      case Step.Increment increment -> {
        byte[] value = transaction.get(increment.key());
        execution.observations.add(describe(increment.key(), value));
        transaction.put(increment.key(), encodeValue(decodeValue(value) + 1));
      }
      case Step.CreateSavepoint _ -> execution.savepoint = transaction.createSavepoint();
      case Step.RollBack _ -> transaction.rollbackTo(execution.savepoint);

      case Step.Lock lock ->
          completion =
              refreshUnlessCurrent(transaction, transaction.lock(List.of(lock.key()), true));
    }
    return completion;
  }

  private static CompletableFuture<Void> refreshUnlessCurrent(
      Transaction transaction, CompletableFuture<Boolean> lockResult) {
    return lockResult.thenCompose(
        isCurrent ->
            isCurrent
                ? CompletableFuture.completedFuture(null)
                : transaction.restartFrom(transaction.createSavepoint()));
  }

  private static void writeMutation(Transaction transaction, Mutation mutation) {
    switch (mutation.kind()) {
      case PUT -> transaction.put(mutation.key(), mutation.value());
      case DELETE -> transaction.delete(mutation.key());
      case DELETE_RANGE -> transaction.deleteRange(new KeyRange(mutation.key(), mutation.value()));
    }
  }

  private Step createStep(boolean isReadOnly) {
    return switch (random.nextInt(isReadOnly ? 4 : 16)) {
      case 0 -> new Step.Get(createRandomKey());
      case 1 -> new Step.Contains(createRandomKey());
      case 2, 3 -> new Step.Scan(createRandomRange(), random.nextBoolean(), random.nextInt(1, 6));
      case 4 -> new Step.Lock(createRandomKey());
      case 5 -> new Step.CreateSavepoint();
      case 6 -> new Step.RollBack();
      case 7, 8 -> new Step.Increment(createKey(3, random.nextInt(2)));
      default -> new Step.Write(createRandomMutation());
    };
  }

  private Mutation createRandomMutation() {
    int choice = random.nextInt(30);
    if (choice == 0) {
      KeyRange range = createRandomRange();
      return new Mutation(Mutation.Kind.DELETE_RANGE, range.start(), range.end());
    }
    return choice < 8
        ? new Mutation(Mutation.Kind.DELETE, createRandomKey(), new byte[0])
        : new Mutation(Mutation.Kind.PUT, createRandomKey(), encodeValue(random.nextInt(1, 6)));
  }

  private byte[] createRandomKey() {
    return createKey(random.nextInt(1, 3), random.nextInt(3), random.nextInt(4));
  }

  private KeyRange createRandomRange() {
    int relationId = random.nextInt(1, 3);
    int partition = random.nextInt(3);
    return switch (random.nextInt(5)) {
      case 0 -> KeyRange.ofPrefix(createKey(relationId));
      case 1 -> KeyRange.ofPrefix(createKey(relationId, partition));
      case 2 -> new KeyRange(createKey(relationId, 0, 2), createKey(relationId, 1, 2));
      case 3 -> new KeyRange(createKey(1, 2), createKey(2, 1));
      default ->
          new KeyRange(createKey(relationId, partition, 1), createKey(relationId, partition, 3));
    };
  }

  /** The model ignores the logged mutations, so it also checks staging and the mover. */
  private void checkHistory() {
    Map<LogKey, Execution> unloggedExecutions = new LinkedHashMap<>();
    executions.forEach(execution -> unloggedExecutions.put(execution.logKey, execution));
    Set<LogKey> loggedKeys = new HashSet<>();
    List<NavigableMap<byte[], byte[]>> states = new ArrayList<>();
    states.add(new TreeMap<>(Arrays::compareUnsigned));
    for (Batch batch : cluster.batches) {
      for (LogRecord record : batch.decodeRecords()) {
        var state = new TreeMap<>(states.getLast());
        if (record instanceof LogRecord.Commit commit) {
          assertThat(loggedKeys.add(commit.logKey())).as("first record of its key").isTrue();
          Execution execution = unloggedExecutions.remove(commit.logKey());
          if (execution != null) {
            assertThat(execution.commitPosition).isEqualTo(new LogPosition(states.size()));
            assertThat(execution.observations).isEqualTo(replaySteps(execution.steps, state));
          }
        }
        states.add(state);
      }
    }
    for (Execution execution : unloggedExecutions.values()) {
      if (execution.commitPosition != null) {
        assertThat(
                states.subList((int) execution.positionAtBegin, (int) execution.positionAtEnd + 1))
            .as("a state during the transaction explains its reads, and it wrote nothing")
            .anyMatch(
                state -> {
                  var replayedState = new TreeMap<>(state);
                  return replaySteps(execution.steps, replayedState).equals(execution.observations)
                      && describeAll(replayedState).equals(describeAll(state));
                });
      }
    }
    for (TestCluster.Node node : cluster.nodes) {
      assertThat(node.replica.getContents().headMap(createKey(0))).as("leftover stages").isEmpty();
      assertThat(describeAll(node.replica.getContents())).isEqualTo(describeAll(states.getLast()));
    }
  }

  private static List<String> replaySteps(List<Step> steps, NavigableMap<byte[], byte[]> state) {
    List<String> observations = new ArrayList<>();
    var savedState = new TreeMap<>(state);
    for (Step step : steps) {
      switch (step) {
        case Step.Get get -> observations.add(describe(get.key(), state.get(get.key())));
        case Step.Contains contains ->
            observations.add("exists=" + state.containsKey(contains.key()));
        case Step.Scan scan -> {
          var part = state.subMap(scan.range().start(), true, scan.range().end(), false);
          describeAll(scan.isReverse() ? part.descendingMap() : part).stream()
              .limit(scan.limit())
              .forEach(observations::add);
        }
        case Step.Write write -> TestReplica.applyMutation(state, write.mutation());
        case Step.Increment increment -> {
          byte[] value = state.get(increment.key());
          observations.add(describe(increment.key(), value));
          state.put(increment.key(), encodeValue(decodeValue(value) + 1));
        }
        case Step.CreateSavepoint _ -> savedState = new TreeMap<>(state);
        case Step.RollBack _ -> {
          state.clear();
          state.putAll(savedState);
        }
        case Step.Lock _ -> {}
      }
    }
    return observations;
  }

  private static List<String> describeAll(Map<byte[], byte[]> entries) {
    return entries.entrySet().stream()
        .map(entry -> describe(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static String describe(byte[] key, byte[] value) {
    return HexFormat.of().formatHex(key) + "=" + decodeValue(value);
  }
}
