package io.turnstile.transaction;

import static io.turnstile.transaction.TestKeys.createKey;
import static io.turnstile.transaction.TestKeys.decodeValue;
import static io.turnstile.transaction.TestKeys.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.LogRecord;
import io.turnstile.log.RowChanges;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.transaction.snapshot.Keys;
import io.turnstile.transaction.staging.StageDirectory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Random programs of savepoints, staging and failovers, whose row changes are then read from the
 * log.
 */
final class RowChangeLoggingTest {
  private record Mark(Transaction.Savepoint savepoint, int changeCount) {}

  private static final int SEED_COUNT = 40;
  private static final int TRANSACTION_COUNT = 6;
  private static final TransactionLimits LIMITS = new TransactionLimits(600, 60, 1 << 20);

  private long nextNumber;
  private int leaderIndex;

  @Test
  void logHasExactlyTheCommittedChangesInOrder() {
    int stageReferenceCount = 0;
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      var cluster = new TestCluster(seed, 3, 1024, LIMITS);
      leaderIndex = 0;
      List<List<Long>> expected = new ArrayList<>();
      for (int i = 0; i < TRANSACTION_COUNT; i++) {
        try (Transaction transaction = cluster.beginStrict(1)) {
          List<Long> numbers = runProgram(cluster, transaction, i);
          if (cluster.simulation.getRandom().nextInt(5) > 0) {
            cluster.simulation.await(transaction.commit());
            expected.add(numbers);
          }
        }
      }
      var reader = new LogReader();
      cluster.batches.stream()
          .flatMap(batch -> batch.decodeRecords().stream())
          .forEach(reader::readRecord);
      assertThat(reader.transactions).as("seed=%d", seed).isEqualTo(expected);
      stageReferenceCount += reader.stageReferenceCount;
    }
    assertThat(stageReferenceCount).isGreaterThan(SEED_COUNT);
  }

  /** Returns the numbers of the changes that no rollback has discarded. */
  private List<Long> runProgram(
      TestCluster cluster, Transaction transaction, int transactionIndex) {
    RandomGenerator random = cluster.simulation.getRandom();
    List<Long> numbers = new ArrayList<>();
    List<Mark> marks = new ArrayList<>();
    int relationId = 20 + transactionIndex;
    for (int step = random.nextInt(12); step >= 0; step--) {
      switch (random.nextInt(7)) {
        case 0, 1 -> marks.add(new Mark(transaction.createSavepoint(), numbers.size()));
        case 2 -> {
          if (!marks.isEmpty()) {
            marks.subList(1 + random.nextInt(marks.size()), marks.size()).clear();
            transaction.rollbackTo(marks.getLast().savepoint);
            numbers.subList(marks.getLast().changeCount, numbers.size()).clear();
          }
        }
        case 3 -> {
          if (!marks.isEmpty()) {
            transaction.releaseSavepoint(marks.removeLast().savepoint);
          }
        }
        case 4 -> transaction.deleteRange(Keys.getRelationRange(relationId));
        case 5 -> {
          leaderIndex = (leaderIndex + 1) % 3;
          cluster.electLeader(leaderIndex, Duration.ZERO);
          cluster.simulation.runFor(Duration.ofMillis(1));
        }
        default -> {}
      }
      for (int count = random.nextBoolean() ? 1 : random.nextInt(1, 40); count > 0; count--) {
        long number = nextNumber++;
        transaction.put(createKey(relationId, random.nextInt(30)), encodeValue(number));
        cluster.simulation.await(transaction.stageWritesIfNeeded());
        transaction.addRowChange(
            new RowChanges.Change(
                new RowChanges.Table(encodeValue(number % 3)), encodeValue(number)));
        cluster.simulation.await(transaction.stageWritesIfNeeded());
        transaction.countRowChange(
            new RowChanges.Table(encodeValue(number % 3)), RowChanges.CountKind.UPDATE);
        numbers.add(number);
      }
    }
    return numbers;
  }

  private static final class LogReader implements RowChanges.Visitor<Long> {
    final List<List<Long>> transactions = new ArrayList<>();
    int stageReferenceCount;
    private final Map<Long, List<List<Long>>> chunksByStageId = new HashMap<>();
    private StageDirectory directory = StageDirectory.EMPTY;
    private List<Long> numbers = new ArrayList<>();

    void readRecord(LogRecord record) {
      if (!(record instanceof LogRecord.Commit commit)) {
        return;
      }
      if (commit.rowChanges().length > 0) {
        ByteBuffer block = ByteBuffer.wrap(commit.rowChanges());
        RowChanges.ChunkHeader header = RowChanges.findChunkHeader(block);
        numbers = new ArrayList<>();
        Map<Long, Long> countsByTable = new HashMap<>();
        RowChanges.visitCounts(
            block,
            (table, counts) ->
                countsByTable.put(
                    decodeTable(table), counts[RowChanges.CountKind.UPDATE.ordinal()]));
        RowChanges.visitEntries(block, this);
        if (header == null) {
          assertThat(countsByTable)
              .isEqualTo(
                  numbers.stream()
                      .collect(Collectors.groupingBy(number -> number % 3, Collectors.counting())));
          transactions.add(numbers);
        } else {
          directory.requireOpenStages(Set.of(header.stageId()));
          List<List<Long>> chunks =
              chunksByStageId.computeIfAbsent(header.stageId(), _ -> new ArrayList<>());
          assertThat(header.chunkIndex()).isEqualTo(chunks.size());
          chunks.add(numbers);
        }
      }
      commit.mutations().stream()
          .filter(mutation -> Arrays.equals(mutation.key(), StageDirectory.KEY))
          .forEach(mutation -> directory = StageDirectory.decode(Keys.getResultingValue(mutation)));
    }

    @Override
    public Long decodeTable(RowChanges.Table table) {
      return decodeValue(table.getBytes());
    }

    @Override
    public void visitChange(Long table, BinaryReader change) {
      numbers.add(decodeValue(change.readRaw(change.getRemainingBytes())));
      assertThat(table).isEqualTo(numbers.getLast() % 3);
    }

    @Override
    public void visitStage(long stageId, long chunkCount) {
      directory.requireOpenStages(Set.of(stageId));
      List<List<Long>> chunks = Objects.requireNonNull(chunksByStageId.remove(stageId));
      assertThat(chunks).hasSize((int) chunkCount);
      chunks.forEach(numbers::addAll);
      stageReferenceCount++;
    }
  }
}
