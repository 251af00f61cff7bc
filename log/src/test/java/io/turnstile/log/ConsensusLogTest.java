package io.turnstile.log;

import static io.turnstile.log.TestBatches.INITIAL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.log.ChangeLog.AppendResult;
import io.turnstile.log.ChangeLog.ReadResult;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.StateFile;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import io.turnstile.transport.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The uncommitted suffix, its truncation, and preallocated and recycled segments. */
final class ConsensusLogTest {
  private static final Path DIRECTORY = Path.of("/log");
  private static final ChangeLogConfiguration CONFIGURATION =
      new ChangeLogConfiguration(12_000, Duration.ofDays(1), 4_000, 6_000, 0);

  private Simulation simulation;
  private RandomGenerator random;
  private SimulatedDisk disk;
  private SimulatedProcess process;
  private SegmentedChangeLog log;

  /** The expected log from its first batch on, of which {@link #committedCount} are committed. */
  private List<Batch> expected;

  private int committedCount;

  /** The batches are beyond the sync mark, so every start writes them again. */
  @Test
  void keepsSyncedBatchesWhenPowerIsLostDuringRecovery() {
    for (int seed = 0; seed < 600; seed++) {
      createLog(seed);
      for (int i = 0; i < 5; i++) {
        appendAfter(i, 1);
      }
      log.flush();
      for (int crashCount = 0; crashCount < 3; crashCount++) {
        process.kill();
        disk.losePower();
        process = new SimulatedProcess(simulation, "host", disk);
        process.crashAfterDiskChanges(random.nextInt(12), () -> {});
        process.runStep(() -> SegmentedChangeLog.open(process, DIRECTORY, CONFIGURATION));
      }
      disk.losePower();
      openLog();
      assertThat(log.getState().last()).as("seed=%d", seed).isEqualTo(getCursor(5));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 30})
  void keepsSyncedBatchesAfterTheOpenSegmentIsDeleted(int laterBatchCount) {
    createLog(1);
    appendAfter(0, 1);
    log.flush();
    log.commit(getCursor(1).position());
    disk.deleteRecursively(SegmentFile.listFiles(disk, DIRECTORY).getLast());
    disk.syncDirectory(DIRECTORY);

    for (int i = 1; i <= laterBatchCount; i++) {
      appendAfter(i, 1);
    }
    log.flush();
    process.kill();
    disk.losePower();
    openLog();

    assertThat(log.getState().last()).isEqualTo(getCursor(1 + laterBatchCount));
  }

  @Test
  void keepsSyncedBatchesAfterTheOpenSegmentIsMovedAwayAndBack() {
    createLog(1);
    appendAfter(0, 1);
    log.flush();
    Path path = SegmentFile.listFiles(disk, DIRECTORY).getLast();
    Path otherPath = DIRECTORY.resolve("moved");
    disk.rename(path, otherPath);
    appendAfter(1, 1);
    log.flush();
    disk.rename(otherPath, path);
    disk.syncDirectory(DIRECTORY);

    appendAfter(2, 1);
    log.flush();
    process.kill();
    disk.losePower();
    openLog();

    assertThat(log.getState().last()).isEqualTo(getCursor(3));
  }

  @Test
  void readersSeeOnlyCommittedBatches() {
    createLog(1);
    List<Batch> notified = new ArrayList<>();
    var _ = log.addListener(notified::add);
    for (int i = 0; i < 40; i++) {
      appendAfter(i, 1);
    }
    log.flush();
    log.commit(getCursor(30).position());
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(notified).isEqualTo(expected.subList(0, 30));
    assertThat(log.getBounds().orElseThrow().end()).isEqualTo(getCursor(30));
    assertThat(readCommitted().getLast()).isEqualTo(getCursor(30));
    List<Batch> inspected = new ArrayList<>();
    new LogInspector(disk, DIRECTORY)
        .visitBatches(LogPosition.ZERO, new LogPosition(Long.MAX_VALUE), inspected::add);
    assertThat(inspected.getLast().getEndCursor()).isEqualTo(getCursor(30));
    assertThat(log.getState().last()).isEqualTo(getCursor(40));
    assertThat(log.appendUncommitted(createBatch(getCursor(29), 2))).isFalse();
  }

  /** Each step is an append, a truncation, a commit, a flush or a power loss at any operation. */
  @Test
  void keepsEverySyncedBatchAndCommitsNoOther() {
    for (int seed = 0; seed < 150; seed++) {
      createLog(seed);
      var _ = log.createPin(new LogPosition(Long.MAX_VALUE));
      for (int term = 1; term < 400; term++) {
        runRandomStep(term);
        if (!process.isAlive()) {
          recoverFromPowerLoss(seed);
        }
        LogState state = log.getState();
        assertThat(state.last()).as("seed=%d", seed).isEqualTo(getCursor(expected.size()));
        if (!expected.isEmpty()) {
          assertThat(state.lastTerm()).isEqualTo(expected.getLast().getTerm());
        }
        assertThat(state.voters()).as("seed=%d", seed).isEqualTo(findExpectedVoters());
      }
      assertThat(expected.stream().map(Batch::getEndCursor).toList())
          .containsSequence(readCommitted());
    }
  }

  @Test
  void voterOverwritesFilesInsteadOfExtendingThem() {
    createLog(1);
    var _ = log.createPin(new LogPosition(Long.MAX_VALUE));
    appendAfter(0, 1);
    log.flush();
    assertThat(disk.getStatus(SegmentFile.getPath(DIRECTORY, INITIAL)).sizeBytes())
        .isEqualTo(4_000);
    int recycledCount = 0;
    for (int i = 1; i < 300; i++) {
      boolean hadSpareFile = disk.exists(SegmentFile.getRecycledPath(DIRECTORY));
      appendAfter(i, 1);
      log.flush();
      recycledCount += hadSpareFile && !disk.exists(SegmentFile.getRecycledPath(DIRECTORY)) ? 1 : 0;
      log.commit(getCursor(i).position());
      simulation.runFor(Duration.ofMillis(500));
    }
    assertThat(recycledCount).isGreaterThan(20);
  }

  @Test
  void damagedManifestCommitsNothingOfTheSuffix() {
    for (int seed = 0; seed < 50; seed++) {
      createLog(seed);
      committedCount = random.nextInt(100);
      for (int i = 0; i < 100; i++) {
        appendAfter(i, 1);
        log.commit(getCursor(Math.min(i, committedCount)).position());
        log.flush();
      }
      log.close();
      disk.corruptByte(DIRECTORY.resolve("manifest"), 9, 1);
      openLog();
      assertThat(log.getState().last()).isEqualTo(getCursor(100));
      assertThat(log.getState().committed().position())
          .isBetween(
              getCursor(Math.max(0, committedCount - 50)).position(),
              getCursor(committedCount).position());
    }
  }

  @Test
  void takesAllOfAVersion1LogAsCommitted() {
    createLog(1);
    for (int i = 0; i < 40; i++) {
      appendAfter(i, 3);
    }
    log.close();
    var manifest =
        new LogManifest.Version1(List.of(Segment.createEmpty(INITIAL)), Optional.empty());
    new StateFile<>(
            disk, DIRECTORY.resolve("manifest"), 1, Codec.derive(LogManifest.Version1.class))
        .write(manifest);
    openLog();
    assertThat(log.getState().committed()).isEqualTo(getCursor(40));
    assertThat(log.getState().lastTerm()).isEqualTo(3);
    appendAfter(40, 4);
    log.flush();
    openLog();
    assertThat(log.getState().committed()).isEqualTo(getCursor(40));
    assertThat(log.getState().last()).isEqualTo(getCursor(41));
  }

  @Test
  void raisesTheVersionOfAVersion2ManifestAtTheStart() {
    createLog(1);
    appendAfter(0, 1);
    log.close();
    var version2File =
        new StateFile<>(disk, DIRECTORY.resolve("manifest"), 2, Codec.derive(LogManifest.class));
    version2File.write(LogManifest.read(disk, DIRECTORY).orElseThrow().manifest());

    openLog();

    assertThat(log.getState().last()).isEqualTo(getCursor(1));
    assertThatThrownBy(version2File::read)
        .isInstanceOf(StateFile.UnsupportedVersionException.class);
  }

  @Test
  void batchOfADiscardedHistoryReplacesNoBatchOfARecovery() {
    createLog(1);
    appendAfter(0, 1);
    appendAfter(1, Terms.RECOVERY_GAP);

    assertThat(log.append(expected.getFirst())).isEqualTo(AppendResult.APPENDED);
    assertThat(log.append(createBatch(getCursor(1), 1))).isEqualTo(AppendResult.DIVERGED);
    assertThat(log.getState().last()).isEqualTo(getCursor(2));
  }

  @Test
  void keepsSyncedBatchesWhenPowerIsLostDuringRecoveryOnAFullDisk() {
    for (int seed = 0; seed < 200; seed++) {
      createLog(seed);
      for (int i = 0; i < 5; i++) {
        appendAfter(i, 1);
      }
      log.flush();
      process.kill();
      disk.setCapacityBytes(5_000);
      process = new SimulatedProcess(simulation, "host", disk);
      process.crashAfterDiskChanges(random.nextInt(6), () -> {});
      process.runStep(() -> SegmentedChangeLog.open(process, DIRECTORY, CONFIGURATION));
      disk.losePower();
      openLog();

      assertThat(log.getState().last()).as("seed=%d", seed).isEqualTo(getCursor(5));
    }
  }

  @Test
  void rewritesPagesOfAFailedFsyncOnceAFullDiskHasSpace() {
    createLog(1);
    appendAfter(0, 1);
    log.flush();
    appendAfter(1, 1);
    process.setHaltHandler((_, _) -> {});
    disk.injectErrors((operation, _) -> operation == SimulatedDisk.Operation.SYNC);
    process.runStep(log::flush);
    disk.clearErrors();
    disk.setCapacityBytes(500_000);
    openLog();
    log.commit(getCursor(2).position());
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(log.findDiskProblem().orElseThrow()).contains("no space");
    assertThat(log.getDurablePosition()).isEqualTo(LogPosition.ZERO);

    disk.setCapacityBytes(1L << 30);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(log.findDiskProblem()).isEmpty();
    disk.losePower();
    openLog();
    assertThat(readCommitted()).containsExactly(getCursor(1), getCursor(2));
  }

  @Test
  void completedCommitPointSurvivesAReopening() {
    createLog(1);
    List<Voter> voters = List.of(new Voter(1, new Address("node", 1)));

    log.completeCommitPoint(
        new CommitPoint(INITIAL, 3, voters, Optional.empty(), Optional.empty()));
    log.reopen(disk::losePower);

    assertThat(log.getState().voters()).isEqualTo(voters);
    assertThat(log.getState().lastTerm()).isEqualTo(3);
  }

  @Test
  void completionKeepsTheTermAndTheVotersOfTheLogsOwnBatches() {
    createLog(1);
    List<Voter> voters = List.of(new Voter(2, new Address("node", 2)));
    log.append(Batch.create(5, INITIAL, List.of(new LogRecord.VoterChange(voters))));

    log.completeCommitPoint(
        new CommitPoint(
            INITIAL,
            3,
            List.of(new Voter(1, new Address("node", 1))),
            Optional.empty(),
            Optional.empty()));

    assertThat(log.getCommitPoint().voters()).isEqualTo(voters);
    assertThat(log.getCommitPoint().term()).isEqualTo(5);
  }

  @Test
  void copyOfADamagedManifestHasTheVotersOfPurgedBatches() {
    assertVotersOfPurgedBatchesSurviveDamage(List.of("manifest"));
  }

  @Test
  void segmentHeaderHasTheVotersOfPurgedBatches() {
    assertVotersOfPurgedBatchesSurviveDamage(List.of("manifest", "manifest.spare"));
  }

  private void assertVotersOfPurgedBatchesSurviveDamage(List<String> fileNames) {
    createLog(1);
    log.enableManifestCopy();
    var _ = log.createPin(new LogPosition(Long.MAX_VALUE));
    List<Voter> voters = List.of(new Voter(1, new Address("node", 1)));
    log.append(Batch.create(1, INITIAL, List.of(new LogRecord.VoterChange(voters))));
    while (log.getBounds().orElseThrow().start().equals(INITIAL)) {
      log.append(Batch.create(1, log.getState().last(), TestBatches.createRecords(random, 300)));
      simulation.runFor(Duration.ofMillis(500));
    }
    Cursor end = log.getState().last();
    log.close();
    fileNames.forEach(fileName -> disk.corruptByte(DIRECTORY.resolve(fileName), 9, 1));

    openLog();

    assertThat(log.getState().last()).isEqualTo(end);
    assertThat(log.getState().voters()).isEqualTo(voters);
  }

  @Test
  void copyOfADamagedManifestBoundsTheSuffixInMemory() {
    createLog(1);
    process.kill();
    process = new SimulatedProcess(simulation, "node", disk);
    log =
        SegmentedChangeLog.open(process, DIRECTORY, ChangeLogConfiguration.createDefault(1L << 30));
    log.enableManifestCopy();
    while (log.estimateBytesAfter(LogPosition.ZERO) < 14 << 20) {
      log.append(
          Batch.create(1, log.getState().last(), TestBatches.createRecords(random, 500_000)));
      log.sync();
    }
    log.close();
    disk.corruptByte(DIRECTORY.resolve("manifest"), 9, 1);

    openLog();

    var suffix =
        (ReadResult.Batches)
            log.readCachedWithSuffix(log.getState().committed(), 1 << 30).orElseThrow();
    assertThat(suffix.batches().stream().mapToLong(batch -> batch.getBytes().length).sum())
        .isLessThan(4 << 20);
  }

  private void runRandomStep(long term) {
    int suffixIndex = random.nextInt(committedCount, expected.size() + 1);
    switch (random.nextInt(12)) {
      case 0 -> appendAfter(suffixIndex, term);
      case 1, 2 -> {
        committedCount = suffixIndex;
        log.commit(getCursor(committedCount).position());
      }
      case 3 -> appendFromTail(term);
      case 4, 5 -> process.runStep(log::flush);
      case 6 -> simulation.runFor(Duration.ofMillis(500));
      case 7 -> process.crashAfterDiskChanges(random.nextInt(15), () -> {});
      default -> appendAfter(expected.size(), term);
    }
  }

  /** The tail brings the suffix's first batch, or one that replaces the suffix. */
  private void appendFromTail(long term) {
    if (committedCount == expected.size() || random.nextBoolean()) {
      expected.subList(committedCount, expected.size()).clear();
      expected.add(createBatch(getCursor(committedCount), term));
    }
    assertThat(log.append(expected.get(committedCount++))).isEqualTo(AppendResult.APPENDED);
  }

  /** Above the synced prefix, the log may hold an older suffix again, as if no truncation came. */
  private void recoverFromPowerLoss(int seed) {
    LogState before = log.getState();
    disk.losePower();
    openLog();
    var _ = log.createPin(new LogPosition(Long.MAX_VALUE));
    LogState after = log.getState();
    int recoveredCount = findBatchCount(after.committed());
    assertThat(getCursor(recoveredCount)).as("seed=%d", seed).isEqualTo(after.committed());
    assertThat(recoveredCount).as("seed=%d", seed).isLessThanOrEqualTo(committedCount);
    List<Batch> recovered = new ArrayList<>(expected.subList(0, recoveredCount));
    var suffix =
        (ReadResult.Batches) log.readCachedWithSuffix(after.committed(), 1 << 30).orElseThrow();
    recovered.addAll(suffix.batches());
    for (int i = 0; i < expected.size(); i++) {
      if (!getCursor(i + 1).position().isAfter(before.syncedPosition())) {
        assertThat(recovered.get(i).getEndCursor()).as("seed=%d", seed).isEqualTo(getCursor(i + 1));
      }
    }
    expected = recovered;
    committedCount = recoveredCount;
  }

  private void createLog(long seed) {
    simulation = new Simulation(seed);
    random = simulation.getRandom();
    disk = new SimulatedDisk(simulation);
    expected = new ArrayList<>();
    committedCount = 0;
    openLog();
    log.reset(INITIAL);
  }

  private void openLog() {
    if (process != null) {
      process.kill();
    }
    process = new SimulatedProcess(simulation, "node", disk);
    log = SegmentedChangeLog.open(process, DIRECTORY, CONFIGURATION);
  }

  /** Returns the end of the first {@code batchCount} expected batches. */
  private Cursor getCursor(int batchCount) {
    return batchCount == 0 ? INITIAL : expected.get(batchCount - 1).getEndCursor();
  }

  private int findBatchCount(Cursor end) {
    return end.equals(INITIAL)
        ? 0
        : expected.stream().map(Batch::getEndCursor).toList().indexOf(end) + 1;
  }

  private Batch createBatch(Cursor previous, long term) {
    List<LogRecord> records = TestBatches.createRecords(random, 300);
    if (random.nextInt(8) == 0) {
      var voter = new Voter(random.nextInt(1, 100), new Address("node", 1));
      records.add(new LogRecord.VoterChange(List.of(voter)));
    }
    return Batch.create(term, previous, records);
  }

  private void appendAfter(int batchCount, long term) {
    expected.subList(batchCount, expected.size()).clear();
    expected.add(createBatch(getCursor(batchCount), term));
    assertThat(log.appendUncommitted(expected.getLast())).isTrue();
  }

  private List<Voter> findExpectedVoters() {
    return expected.reversed().stream()
        .flatMap(batch -> batch.findLastVoters().stream())
        .findFirst()
        .orElse(List.of());
  }

  /** Returns the end cursors of all batches that a reader gets. */
  private List<Cursor> readCommitted() {
    List<Cursor> ends = new ArrayList<>();
    Cursor cursor = log.getBounds().orElseThrow().start();
    while (true) {
      List<Batch> batches = ((ReadResult.Batches) log.read(cursor, 1 << 20)).batches();
      if (batches.isEmpty()) {
        return ends;
      }
      batches.forEach(batch -> ends.add(batch.getEndCursor()));
      cursor = ends.getLast();
    }
  }
}
