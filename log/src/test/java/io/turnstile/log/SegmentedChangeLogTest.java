package io.turnstile.log;

import static io.turnstile.log.TestBatches.INITIAL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.turnstile.log.ChangeLog.AppendResult;
import io.turnstile.log.ChangeLog.ReadResult;
import io.turnstile.runtime.DiskFile;
import io.turnstile.testing.KnownIssue;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SegmentedChangeLogTest {
  static final Path DIRECTORY = Path.of("/log");

  Simulation simulation;
  SimulatedDisk disk;
  SimulatedProcess process;
  ChangeLogConfiguration configuration =
      new ChangeLogConfiguration(1 << 30, Duration.ofDays(1), 4_000, 8_000, 0);
  List<Batch> chain;
  SegmentedChangeLog log;

  void createLog(long seed, int batchCount, int maxValueBytes) {
    simulation = new Simulation(seed);
    disk = new SimulatedDisk(simulation);
    chain = TestBatches.createChain(simulation.getRandom(), batchCount, maxValueBytes);
    openLog();
    log.reset(INITIAL);
  }

  void openLog() {
    if (process != null) {
      process.kill();
    }
    process = new SimulatedProcess(simulation, "node", disk);
    log = SegmentedChangeLog.open(process, DIRECTORY, configuration);
    // All batches are committed, which the log knows only up to its sync mark.
    log.confirmCommitted(log.getState().last());
  }

  /** Lets the periodic sync and purge run. */
  void advanceOneSecond() {
    simulation.runFor(Duration.ofSeconds(1));
  }

  void appendAll(List<Batch> batches) {
    batches.forEach(batch -> assertThat(log.append(batch)).isEqualTo(AppendResult.APPENDED));
    advanceOneSecond();
  }

  ChangeLog.Bounds getBounds() {
    return log.getBounds().orElseThrow();
  }

  /** Returns the index of the batch after {@code cursor}, which must be on the chain. */
  int findIndex(Cursor cursor) {
    int index =
        cursor.equals(chain.getLast().getEndCursor())
            ? chain.size()
            : chain.stream().map(Batch::getPreviousCursor).toList().indexOf(cursor);
    assertThat(index).isNotNegative();
    return index;
  }

  /** Reads the whole log, repairs it from the chain where it is damaged, and counts the repairs. */
  int readAndRepair() {
    int repairCount = 0;
    for (int index = findIndex(getBounds().start()); index < findIndex(getBounds().end()); ) {
      if (log.read(chain.get(index).getPreviousCursor(), simulation.getRandom().nextInt(3_000))
          instanceof ReadResult.Batches(List<Batch> batches)) {
        assertThat(batches).isNotEmpty();
        for (Batch batch : batches) {
          assertThat(Arrays.equals(batch.getBytes(), chain.get(index++).getBytes())).isTrue();
        }
      } else {
        int damageIndex = findIndex(log.getRepair().findDamage().orElseThrow());
        log.getRepair()
            .repair(
                chain.subList(damageIndex, Math.min(chain.size(), damageIndex + 3)),
                log.getRepair()
                    .createRepairRequest(chain.get(damageIndex).getPreviousCursor(), 0)
                    .laterCursors());
        assertThat(++repairCount).isLessThan(chain.size());
      }
    }
    return repairCount;
  }

  @Test
  void verifiesASegmentOnlyAfterItsRepair() {
    createLogWithDamageInSecondEntry(20);
    assertThat(log.getRepair().verifySegmentAfter(chain.get(1).getEndCursor().position()))
        .isPresent();
    assertThat(log.getRepair().verifySegmentAfter(chain.get(0).getEndCursor().position()))
        .isEmpty();

    log.getRepair().repair(chain.subList(1, 2), List.of());

    assertThat(log.getRepair().verifySegmentAfter(LogPosition.ZERO).orElseThrow())
        .isGreaterThan(chain.get(1).getEndCursor().position());
  }

  @Test
  void segmentWithKnownDamageHasNoStatus() {
    createLogWithDamageInSecondEntry(20);
    assertThat(log.getRepair().verifySegmentAfter(LogPosition.ZERO)).isEmpty();
    assertThat(log.getRepair().findSegmentStatusAfter(LogPosition.ZERO)).isEmpty();

    log.getRepair().repair(chain.subList(1, 2), List.of());

    assertThat(log.getRepair().findSegmentStatusAfter(LogPosition.ZERO)).isPresent();
  }

  @Test
  void repairWritesNoBatchOfAnotherHistory() {
    for (int forkIndex = 1; forkIndex <= 3; forkIndex++) {
      createLogWithDamageInSecondEntry(20);

      log.getRepair().repair(createOtherHistory(forkIndex), List.of());

      assertThat(readAndRepair()).isEqualTo(forkIndex == 1 ? 1 : 0);
    }
  }

  @Test
  void repairOfADamagedLengthWritesNoBatchOfAnotherHistory() {
    createLogWithDamageInSecondEntry(0);

    log.getRepair().repair(createOtherHistory(2), List.of());

    assertThat(readAndRepair()).isZero();
  }

  @Test
  void repairOfADamagedLengthAtTheForkWritesNoBatchOfAnotherHistory() {
    createLogWithDamageInSecondEntry(0);

    log.getRepair().repair(createOtherHistory(1), List.of());

    assertThat(readAndRepair()).isEqualTo(1);
  }

  @Test
  void repairsAnEntryThatAMisplacedEntryOfTheSameHistoryFollows() {
    createLogWithDamageInSecondEntry(20);
    long thirdOffset = chain.subList(0, 2).stream().mapToLong(SegmentFile::getEntryBytes).sum();
    try (DiskFile file = disk.openForWriting(SegmentFile.getPath(DIRECTORY, INITIAL))) {
      SegmentFile.writeEntries(file, thirdOffset, List.of(chain.get(8)));
    }

    log.getRepair().repair(chain.subList(1, 12), List.of());

    assertThat(log.getRepair().findDamage()).isEmpty();
    assertThat(readAndRepair()).isZero();
  }

  @Test
  void repairsAnEntryThatAMisplacedEntryFromBeyondThePeersBatchesFollows() {
    createLogWithDamageInSecondEntry(20);
    overwriteEntries(2, List.of(chain.get(30)));

    log.getRepair().repair(chain.subList(1, 12), List.of());

    assertThat(log.getRepair().findDamage()).isEmpty();
    assertThat(readAndRepair()).isZero();
  }

  @Test
  void repairsATruncatedSegmentOnlyFromAPeerWithALaterCursorOfItsHistory() {
    createLogWithDamageInSecondEntry(0);
    try (DiskFile file = disk.openForWriting(SegmentFile.getPath(DIRECTORY, INITIAL))) {
      file.truncate(SegmentFile.getEntryBytes(chain.getFirst()));
    }

    repairFromPeer(createOtherHistory(1));
    assertThat(log.read(chain.getFirst().getEndCursor(), 1)).isInstanceOf(ReadResult.Damaged.class);

    repairFromPeer(chain.subList(1, chain.size()));
    assertReadable(1);
  }

  @Test
  void repairIgnoresASharedCursorThatTheLogLacks() {
    createLogWithDamageInSecondEntry(0);
    List<Batch> otherHistory = createOtherHistory(1);

    log.getRepair().repair(otherHistory, List.of(otherHistory.getLast().getEndCursor()));

    assertThat(readAndRepair()).isEqualTo(1);
  }

  /** Repairs one batch from a log that continues the chain's first batch with {@code batches}. */
  private void repairFromPeer(List<Batch> batches) {
    var peerProcess = new SimulatedProcess(simulation, "peer", new SimulatedDisk(simulation));
    try (var peer = SegmentedChangeLog.open(peerProcess, DIRECTORY, configuration)) {
      peer.reset(chain.getFirst().getEndCursor());
      batches.forEach(batch -> assertThat(peer.append(batch)).isEqualTo(AppendResult.APPENDED));
      ChangeLog.RepairResponse response =
          peer.getRepair()
              .readForRepair(
                  log.getRepair()
                      .createRepairRequest(log.getRepair().findDamage().orElseThrow(), 1));
      log.getRepair()
          .repair(((ReadResult.Batches) response.result()).batches(), response.sharedCursors());
    }
  }

  @Test
  void readsAfterADamagedEntryAfterARestart() {
    for (int offsetInEntry : List.of(0, 3, 20, 70)) {
      createLogWithDamageInSecondEntry(offsetInEntry);
      openLog();

      assertReadable(2);
      assertDamaged(chain.get(1));
      assertThat(log.getRepair().findDamage()).contains(chain.getFirst().getEndCursor());
      assertThat(readAndRepair()).isEqualTo(1);
    }
  }

  @Test
  void readsBetweenTwoDamagedEntriesAfterARestart() {
    createLogWithDamageInSecondEntry(20);
    corruptEntry(5);
    corruptEntry(8);
    openLog();

    List.of(3, 2, 4, 6, 7, 9).forEach(this::assertReadable);
    assertThat(((ReadResult.Batches) log.read(chain.get(2).getPreviousCursor(), 1 << 20)).batches())
        .extracting(Batch::getEndCursor)
        .isEqualTo(chain.subList(2, 5).stream().map(Batch::getEndCursor).toList());
    assertDamaged(chain.get(5));
    assertThat(log.getRepair().findDamage()).contains(chain.get(5).getPreviousCursor());
    assertThat(readAndRepair()).isPositive();
    assertReadable(3);
  }

  @Test
  void readsNoEntryOfAnotherTermBetweenTwoDamagedEntries() {
    createLogWithDamageInSecondEntry(20);
    List<Batch> otherHistory = createOtherHistory(2).subList(1, 4);
    overwriteEntries(2, otherHistory);
    corruptEntry(20);
    openLog();

    otherHistory.forEach(this::assertDamaged);
    assertReadable(19);
  }

  @Test
  void misplacedEntryBetweenTwoDamagedEntriesMovesNoRepair() {
    createLogWithDamageInSecondEntry(20);
    overwriteEntries(2, List.of(chain.get(15)));
    corruptEntry(16);
    openLog();

    assertReadable(15);
    assertDamaged(chain.get(16));
    assertThat(log.getRepair().findDamage()).contains(chain.get(16).getPreviousCursor());
    assertThat(readAndRepair()).isPositive();
    openLog();
    assertThat(readAndRepair()).isZero();
  }

  @Test
  void readsBetweenTwoDamagedEntriesIfTheSecondEndsTheSegment() {
    createLogWithDamageInSecondEntry(20);
    Path path = SegmentFile.getPath(DIRECTORY, INITIAL);
    disk.corruptByte(path, disk.getStatus(path).sizeBytes() - 1, 0x40);
    openLog();

    assertReadable(3);
    assertThat(readAndRepair()).isPositive();
    assertReadable(3);
  }

  @Test
  void readsBetweenDamagedEntriesOfTheOpenSegmentAfterAPowerLoss() {
    configuration = new ChangeLogConfiguration(1 << 30, Duration.ofDays(1), 1 << 20, 8_000, 0);
    createLog(1, 100, 300);
    appendAll(chain);
    process.kill();
    disk.losePower();
    corruptEntry(1);
    corruptEntry(99);
    openLog();

    IntStream.range(2, 99).forEach(this::assertReadable);
  }

  @Test
  void repairsEachDamagedRangeByItsHashAlone() {
    createLogWithDamageInSecondEntry(20);
    List.of(5, 6, 7).forEach(this::corruptEntry);
    assertDamaged(chain.get(5));
    assertThat(log.getRepair().findDamageEnd()).contains(chain.get(7).getEndCursor().position());

    for (int index : List.of(5, 6, 7, 1)) {
      assertThat(log.getRepair().findDamage()).contains(chain.get(index).getPreviousCursor());
      log.getRepair().repair(List.of(chain.get(index)), List.of());
    }

    assertThat(log.getRepair().findDamage()).isEmpty();
    assertThat(readAndRepair()).isZero();
  }

  @Test
  void keepsDamageThatARepairLeavesUnreadable() {
    createLogWithDamageInSecondEntry(20);
    Cursor damage = chain.get(1).getPreviousCursor();
    Path segmentPath = SegmentFile.getPath(DIRECTORY, INITIAL);
    disk.injectErrors(
        (operation, path) -> operation == SimulatedDisk.Operation.READ && path.equals(segmentPath));
    assertThat(log.getRepair().isUnreadableAfterRepair(damage)).isFalse();

    log.getRepair().repair(chain.subList(1, 2), List.of());

    assertThat(log.getRepair().findDamage()).contains(damage);
    assertThat(log.getRepair().isUnreadableAfterRepair(damage)).isTrue();
  }

  @Test
  void repairsAnEntryOfAnotherHistoryThatContinuesItsCursor() {
    createLogWithDamageInSecondEntry(20);
    overwriteEntries(1, createOtherHistory(1));
    openLog();

    assertDamaged(chain.get(1));
    log.getRepair().recheckDamage();

    assertThat(log.getRepair().findDamage()).contains(chain.get(1).getPreviousCursor());
    assertThat(readAndRepair()).isPositive();
  }

  @Test
  void readsWithoutAnIntactIndexAndRebuildsIt() {
    for (int seed = 0; seed < 30; seed++) {
      createLog(seed, 100, 300);
      appendAll(chain);
      List<Path> paths = disk.listDirectory(DIRECTORY, ".*\\.index");
      List<byte[]> expectedContents = paths.stream().map(disk::readAllBytes).toList();
      assertThat(paths).hasSameSizeAs(SegmentFile.listFiles(disk, DIRECTORY));
      process.kill();
      paths.forEach(path -> damageIndex(path, expectedContents));
      openLog();

      IntStream.range(0, chain.size()).map(i -> chain.size() - 1 - i).forEach(this::assertReadable);
      simulation.runFor(Duration.ofSeconds(10));

      assertThat(paths.stream().map(disk::readAllBytes))
          .as("seed=%d", seed)
          .containsExactlyElementsOf(expectedContents);
      assertThat(log.getRepair().getDamageCount()).isZero();
    }
  }

  private void damageIndex(Path path, List<byte[]> allContents) {
    var random = simulation.getRandom();
    long offset = random.nextLong(disk.getStatus(path).sizeBytes());
    switch (random.nextInt(4)) {
      case 0 -> disk.deleteRecursively(path);
      case 1 -> disk.corruptByte(path, offset, 0x40);
      case 2 -> disk.writeAtomically(path, allContents.get(random.nextInt(allContents.size())));
      default -> disk.writeAtomically(path, Arrays.copyOf(disk.readAllBytes(path), (int) offset));
    }
  }

  @Test
  void indexesTheEntriesAfterDamageInASegmentOfAnEarlierRelease() {
    createLogWithDamageInSecondEntry(0);
    List<Batch> otherHistory = createOtherHistory(2).subList(1, 4);
    overwriteEntries(2, otherHistory);
    disk.listDirectory(DIRECTORY, ".*\\.index").forEach(disk::deleteRecursively);
    openLog();

    simulation.runFor(Duration.ofSeconds(10));

    otherHistory.forEach(this::assertDamaged);
    assertReadable(20);
    assertThat(readAndRepair()).isPositive();
  }

  @Test
  void startRemovesTheIndexRecordsBeyondTheSyncMark() {
    createLog(1, 10, 100);
    appendAll(chain.subList(0, 1));
    Path manifestPath = DIRECTORY.resolve("manifest");
    byte[] manifest = disk.readAllBytes(manifestPath);
    appendAll(chain.subList(1, 10));
    process.kill();
    disk.writeAtomically(manifestPath, manifest);
    process = new SimulatedProcess(simulation, "node", disk);
    log = SegmentedChangeLog.open(process, DIRECTORY, configuration);
    List<Batch> otherHistory = createOtherHistory(1);

    appendAll(otherHistory);
    openLog();

    assertThat(log.read(chain.getFirst().getEndCursor(), 1 << 20))
        .isInstanceOfSatisfying(
            ReadResult.Batches.class,
            result ->
                assertThat(result.batches().getLast().getEndCursor())
                    .isEqualTo(otherHistory.getLast().getEndCursor()));
  }

  @Test
  void purgeAndResetDeleteTheDerivedFiles() {
    configuration = new ChangeLogConfiguration(8_000, Duration.ofDays(1), 4_000, 8_000, 0);
    createLog(1, 200, 300);
    log.enableManifestCopy();
    var _ = log.createPin(LogPosition.MAX);
    chain.forEach(batch -> appendAll(List.of(batch)));

    assertThat(getBounds().start()).isNotEqualTo(INITIAL);
    assertThat(disk.listDirectory(DIRECTORY, SegmentFile.DERIVED_NAME_PATTERN))
        .hasSize(2 * SegmentFile.listFiles(disk, DIRECTORY).size());

    log.reset(INITIAL);
    assertThat(disk.listDirectory(DIRECTORY, ".*\\.index")).isEmpty();
  }

  private void corruptEntry(int index) {
    long offset = chain.subList(0, index).stream().mapToLong(SegmentFile::getEntryBytes).sum();
    disk.corruptByte(SegmentFile.getPath(DIRECTORY, INITIAL), offset + 20, 0x40);
  }

  private void assertDamaged(Batch batch) {
    assertThat(log.read(batch.getPreviousCursor(), 1)).isInstanceOf(ReadResult.Damaged.class);
  }

  @Test
  void trustsNoEntryAfterDamageUnlessItChainsToTheSegmentEnd() {
    createLogWithDamageInSecondEntry(20);
    List<Batch> otherHistory = createOtherHistory(2).subList(1, 4);
    overwriteEntries(2, otherHistory);
    openLog();

    for (Batch batch : List.of(otherHistory.get(0), otherHistory.get(1), chain.get(3))) {
      assertThat(log.read(batch.getPreviousCursor(), 1)).isInstanceOf(ReadResult.Damaged.class);
    }
    assertReadable(20);
  }

  @Test
  void discardKeepsTheIntactEntriesUntilTheShardsAreReplaced() {
    createLogWithDamageInSecondEntry(20);
    ChangeLog.Pin pin = log.createPin(LogPosition.ZERO);

    log.getRepair().discardDamage(LogPosition.MAX);
    assertThat(getBounds().start()).isEqualTo(INITIAL);
    assertReadable(0);

    pin.moveTo(LogPosition.MAX);
    log.getRepair().discardDamage(LogPosition.MAX);
    assertThat(log.read(INITIAL, 1)).isInstanceOf(ReadResult.Purged.class);
  }

  @Test
  void discardKeepsEntriesAfterTheDamageThatAnyPinNeeds() {
    for (boolean isRevocable : List.of(false, true)) {
      createLogWithDamageInSecondEntry(20);
      LogPosition position = chain.get(2).getPreviousCursor().position();
      var _ = isRevocable ? log.createRevocablePin(position) : log.createPin(position);

      log.getRepair().discardDamage(LogPosition.MAX);

      assertReadable(2);
    }
  }

  @Test
  void discardKeepsASegmentThatEndsAfterThePeerPosition() {
    createLogWithDamageInSecondEntry(20);
    LogPosition end = SegmentFile.getStart(SegmentFile.listFiles(disk, DIRECTORY).get(1));

    log.getRepair().discardDamage(end.plus(-1));
    assertReadable(0);

    log.getRepair().discardDamage(end);
    assertThat(getBounds().start().position()).isEqualTo(end);
  }

  @Test
  void recheckClearsDamageAndItsMarkOnlyIfTheEntryIsIntact() {
    createLogWithMarkedDamage();

    log.getRepair().recheckDamage();
    assertThat(log.getRepair().findDamage()).isPresent();
    assertThat(log.getOfferedBounds()).isNotEqualTo(log.getBounds());

    // The second inversion restores the byte.
    corruptEntry(1);
    log.getRepair().recheckDamage();
    assertThat(log.getRepair().findDamage()).isEmpty();
    assertThat(log.getOfferedBounds()).contains(getBounds());
  }

  @Test
  void recheckClearsTheMarkOfAnIntactEntryBesideOtherDamage() {
    createLogWithMarkedDamage();
    corruptEntry(1);
    corruptEntry(0);
    assertDamaged(chain.getFirst());

    log.getRepair().recheckDamage();

    assertThat(log.getRepair().findDamage()).contains(INITIAL);
    assertThat(log.getOfferedBounds()).contains(getBounds());
  }

  private void createLogWithMarkedDamage() {
    createLogWithDamageInSecondEntry(20);
    var _ = log.createPin(getBounds().end().position());
    simulation.runFor(Duration.ofSeconds(10));
    log.getRepair().markUnrepairable(chain.getFirst().getEndCursor());
  }

  @Test
  void opensWithAnUnreadableEntryAfterItsSyncMark() {
    createLog(1, 3, 100);
    appendAll(chain);
    List<Path> segments = SegmentFile.listFiles(disk, DIRECTORY);
    try (DiskFile file = disk.openForWriting(segments.getLast())) {
      SegmentFile.writeEntries(file, file.getSizeBytes(), chain);
    }
    disk.injectErrors(
        (operation, path) -> operation == SimulatedDisk.Operation.READ && segments.contains(path));

    Throwable failure = catchThrowable(this::openLog);

    KnownIssue.expectFailure(() -> assertThat(failure).isNull());
    assertThat(failure).hasMessageContaining("path=" + segments.getLast());
    disk.clearErrors();
    openLog();
    assertThat(getBounds().end()).isEqualTo(chain.getLast().getEndCursor());
  }

  @Test
  void damageCountsAsPurgedOnlyOnceNoArchiveNeedsTheLogBeforeItsEnd() {
    createLogWithMarkedDamage();

    ChangeLog.Pin pin = log.createConsumerPin(chain.getFirst().getEndCursor().position());
    assertThat(log.getOfferedBounds()).isEqualTo(log.getBounds());

    pin.cancel();
    assertThat(log.getOfferedBounds()).isNotEqualTo(log.getBounds());
  }

  @Test
  void failedReadAheadIsNoDamageOfTheRequestedEntry() {
    createLog(1, 200, 300);
    appendAll(chain);
    openLog();
    disk.injectErrors(
        (operation, _) -> operation == SimulatedDisk.Operation.READ && disk.getErrorCount() == 0);

    assertReadable(0);

    assertThat(disk.getErrorCount()).isOne();
    assertThat(log.getRepair().findDamage()).isEmpty();
  }

  @Test
  void offersTheLogAfterUnrepairableDamageOnlyWhileNoShardNeedsIt() {
    createLogWithDamageInSecondEntry(20);
    Cursor damage = chain.getFirst().getEndCursor();
    Cursor successor = chain.get(1).getEndCursor();
    log.getRepair().markUnrepairable(damage);
    assertThat(log.getOfferedBounds()).as("before the shards open").contains(getBounds());

    ChangeLog.Pin pin = log.createPin(damage.position());
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(log.getOfferedBounds()).contains(getBounds());

    pin.moveTo(successor.position());
    assertThat(log.getOfferedBounds()).contains(new ChangeLog.Bounds(successor, getBounds().end()));
    assertReadable(0);

    log.getRepair().repair(chain.subList(1, 2), List.of());
    assertThat(log.getOfferedBounds()).contains(getBounds());
  }

  @Test
  void resetForgetsUnrepairableDamage() {
    createLogWithDamageInSecondEntry(20);
    log.getRepair().markUnrepairable(chain.getFirst().getEndCursor());

    log.reset(INITIAL);
    appendAll(chain);

    assertThat(log.getOfferedBounds()).contains(getBounds());
  }

  private void assertReadable(int index) {
    assertThat(log.read(chain.get(index).getPreviousCursor(), 1))
        .isInstanceOfSatisfying(
            ReadResult.Batches.class,
            result ->
                assertThat(result.batches())
                    .extracting(Batch::getEndCursor)
                    .containsExactly(chain.get(index).getEndCursor()));
  }

  private void overwriteEntries(int index, List<Batch> batches) {
    long offset = chain.subList(0, index).stream().mapToLong(SegmentFile::getEntryBytes).sum();
    try (DiskFile file = disk.openForWriting(SegmentFile.getPath(DIRECTORY, INITIAL))) {
      SegmentFile.writeEntries(file, offset, batches);
    }
  }

  private void createLogWithDamageInSecondEntry(int offsetInEntry) {
    configuration = new ChangeLogConfiguration(1 << 30, Duration.ofDays(1), 20_000, 8_000, 0);
    createLog(1, 200, 300);
    appendAll(chain);
    openLog();
    disk.corruptByte(
        SegmentFile.getPath(DIRECTORY, INITIAL),
        SegmentFile.getEntryBytes(chain.getFirst()) + offsetInEntry,
        0x40);
    assertThat(log.read(chain.getFirst().getEndCursor(), 1)).isInstanceOf(ReadResult.Damaged.class);
  }

  /** Returns four batches after the chain's first, which differ from it at {@code forkIndex}. */
  private List<Batch> createOtherHistory(int forkIndex) {
    List<Batch> batches = new ArrayList<>(chain.subList(0, forkIndex));
    while (batches.size() < 5) {
      batches.add(
          Batch.create(
              2,
              batches.getLast().getEndCursor(),
              TestBatches.createRecords(simulation.getRandom(), 300)));
    }
    return batches.subList(1, batches.size());
  }

  @Test
  void keepsItsLastBoundsDuringAResetAndAfterAFailedOne() {
    createLog(1, 10, 100);
    appendAll(chain.subList(0, 5));
    ChangeLog.Bounds previous = getBounds();
    Cursor start = chain.getLast().getEndCursor();
    List<ChangeLog.Bounds> boundsDuringReset = new ArrayList<>();
    disk.injectErrors(
        (_, _) -> log.getBounds().isEmpty() && boundsDuringReset.add(log.getLastBounds()));

    assertThatThrownBy(() -> log.reset(start)).isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(() -> log.reset(start)).isInstanceOf(UncheckedIOException.class);
    assertThat(boundsDuringReset).containsOnly(previous);
    assertThat(log.getLastBounds()).isEqualTo(previous);

    disk.clearErrors();
    log.reset(start);
    assertThat(log.getLastBounds()).isEqualTo(new ChangeLog.Bounds(start, start));
  }

  @Test
  void classifiesAppendsAndReadsInMemoryAndOnDisk() {
    configuration = new ChangeLogConfiguration(1 << 30, Duration.ofDays(1), 3 << 20, 8_000, 0);
    createLog(1, 60, 200_000);
    appendAll(chain.subList(0, 50));
    assertThat(log.append(chain.get(51))).isEqualTo(AppendResult.GAP);
    assertThat(log.append(chain.get(49))).isEqualTo(AppendResult.DUPLICATE);
    assertThat(log.append(chain.get(3))).isEqualTo(AppendResult.DUPLICATE);
    assertThat(
            log.append(
                Batch.create(2, chain.get(49).getPreviousCursor(), chain.get(49).decodeRecords())))
        .isEqualTo(AppendResult.DIVERGED);
    assertThat(log.read(chain.get(55).getEndCursor(), 1))
        .isEqualTo(new ReadResult.Batches(List.of()));
    assertThat(log.readCached(INITIAL, 1)).isEmpty();
    for (Batch batch : chain.subList(0, 50)) {
      Cursor end = batch.getEndCursor();
      assertThat(log.read(new Cursor(end.clusterId(), end.position(), 1), 1))
          .isInstanceOf(ReadResult.Diverged.class);
      assertThat(log.read(new Cursor(end.clusterId(), end.position().plus(-1), end.hash()), 1))
          .isInstanceOf(ReadResult.Diverged.class);
      assertThat(log.read(new Cursor(new UUID(0, 0), end.position(), end.hash()), 1))
          .isInstanceOf(ReadResult.Diverged.class);
    }
    assertThat(readAndRepair()).isZero();
  }

  @Test
  void keepsDurablePrefixAndItsMembershipAcrossPowerLossAtAnyOperation() {
    configuration = new ChangeLogConfiguration(12_000, Duration.ofDays(1), 4_000, 8_000, 0);
    for (int seed = 0; seed < 150; seed++) {
      createLog(seed, 200, 300);
      while (findIndex(getBounds().end()) < chain.size()) {
        var _ = log.createPin(new LogPosition(Long.MAX_VALUE));
        process.crashAfterDiskChanges(simulation.getRandom().nextInt(120), () -> {});
        for (Batch batch : chain.subList(findIndex(getBounds().end()), chain.size())) {
          process.runStep(() -> log.append(batch));
          if (simulation.getRandom().nextInt(6) == 0) {
            advanceOneSecond();
          }
        }

        LogPosition durable = log.getDurablePosition();
        disk.losePower();
        openLog();
        assertThat(getBounds().end().position())
            .as("seed=%d", seed)
            .isGreaterThanOrEqualTo(durable);
        assertThat(readAndRepair()).as("seed=%d", seed).isZero();
        for (Batch batch : chain.subList(0, findIndex(getBounds().end())).reversed()) {
          if (batch.findLastMembership().isPresent()) {
            assertThat(log.getLatestMembership())
                .as("seed=%d", seed)
                .isEqualTo(batch.findLastMembership());
            break;
          }
        }
      }
    }
  }

  @Test
  void rewritesTheUnsyncedTailAfterAFailedFsync() {
    createLog(1, 60, 300);
    appendAll(chain.subList(0, 20));
    disk.injectErrors((operation, _) -> operation == SimulatedDisk.Operation.SYNC);
    process.setHaltHandler((reason, _) -> assertThat(reason).contains("fsync failed"));
    appendAll(chain.subList(20, 25));
    assertThat(process.isAlive()).isFalse();
    disk.clearErrors();
    openLog();
    appendAll(chain.subList(findIndex(getBounds().end()), 60));
    disk.losePower();
    openLog();
    assertThat(getBounds().end()).isEqualTo(chain.getLast().getEndCursor());
    assertThat(readAndRepair()).isZero();
  }

  @Test
  void interruptedResetLeavesOldLogNoLogOrNewLog() {
    for (int seed = 0; seed < 200; seed++) {
      createLog(seed, 40, 300);
      appendAll(chain);
      ChangeLog.Bounds oldBounds = getBounds();
      process.crashAfterDiskChanges(seed % 20, () -> {});
      process.runStep(() -> log.reset(INITIAL));
      disk.losePower();
      openLog();
      assertThat(log.getBounds())
          .isIn(
              Optional.of(oldBounds),
              Optional.empty(),
              Optional.of(new ChangeLog.Bounds(INITIAL, INITIAL)));
    }
  }

  @Test
  void reportsDamageBelowSyncMarkAndRepairsIt() {
    for (int seed = 0; seed < 300; seed++) {
      createLog(seed, 60, 300);
      appendAll(chain.subList(0, 50));
      List<Path> paths = SegmentFile.listFiles(disk, DIRECTORY);
      Path path = paths.get(simulation.getRandom().nextInt(seed % 3 == 2 ? 1 : 0, paths.size()));
      DiskFile file = disk.openForWriting(path);
      long offset = simulation.getRandom().nextLong(file.getSizeBytes());
      switch (seed % 3) {
        case 0 -> disk.corruptByte(path, offset, simulation.getRandom().nextInt(1, 256));
        case 1 -> file.truncate(offset);
        default -> {
          // An open log would restore its last segment.
          log.close();
          disk.deleteRecursively(path);
        }
      }
      log.close();
      openLog();
      assertThat(getBounds())
          .as("seed=%d", seed)
          .isEqualTo(new ChangeLog.Bounds(INITIAL, chain.get(49).getEndCursor()));
      appendAll(chain.subList(50, 60));
      assertThat(readAndRepair()).as("seed=%d", seed).isPositive();
      assertThat(readAndRepair()).as("seed=%d", seed).isZero();
      assertThat(log.getRepair().findDamage()).isEmpty();
    }
  }

  @Test
  void opensWithoutReadingSegmentsUnlessManifestIsDamaged() {
    createLog(1, 200, 300);
    appendAll(chain);
    ChangeLog.Bounds bounds = getBounds();
    log.close();
    Path manifest = DIRECTORY.resolve("manifest");
    long readBytesBefore = disk.getReadBytes();
    openLog();
    // The rest is a binary search in the index of the last segment.
    assertThat(disk.getReadBytes() - readBytesBefore - disk.getStatus(manifest).sizeBytes())
        .isBetween(0L, 5L * SegmentIndex.RECORD_BYTES);
    log.close();
    disk.corruptByte(manifest, 9, 1);
    openLog();
    assertThat(getBounds()).isEqualTo(bounds);
    assertThat(readAndRepair()).isZero();
  }

  @Test
  void refusesAppendsOnFullDiskAndResumesWhenSpaceIsFreed() {
    for (int seed = 0; seed < 50; seed++) {
      createLog(seed, 200, 300);
      var _ = log.createPin(LogPosition.ZERO);
      disk.setCapacityBytes(simulation.getRandom().nextInt(1_000, 30_000));
      int index = 0;
      while (log.append(chain.get(index)) == AppendResult.APPENDED) {
        index++;
        advanceOneSecond();
      }
      assertThat(log.append(chain.get(index))).isEqualTo(AppendResult.DISK_FULL);
      assertThat(readAndRepair()).isZero();
      if (seed % 2 == 0) {
        disk.losePower();
        openLog();
      }
      disk.setCapacityBytes(1 << 30);
      appendAll(chain.subList(findIndex(getBounds().end()), chain.size()));
      disk.losePower();
      openLog();
      assertThat(getBounds())
          .isEqualTo(new ChangeLog.Bounds(INITIAL, chain.getLast().getEndCursor()));
      assertThat(readAndRepair()).isZero();
    }
  }

  @Test
  void pausesAppendsBeforeThePinnedLogFillsTheDisk() {
    configuration =
        new ChangeLogConfiguration(1 << 30, Duration.ofDays(1), 4_000, 8_000, 1_000_000);
    createLog(1, 2_000, 300);
    ChangeLog.Pin pin = log.createPin(LogPosition.ZERO);
    disk.setCapacityBytes(100_000);
    advanceOneSecond();

    int pauseCount = 0;
    for (Batch batch : chain) {
      if (log.append(batch) == AppendResult.DISK_FULL) {
        pauseCount++;
        advanceOneSecond();
        assertThat(disk.getFreeBytes(DIRECTORY)).isGreaterThan(10_000);
        pin.moveTo(getBounds().end().position());
        advanceOneSecond();
        assertThat(log.append(batch)).isEqualTo(AppendResult.APPENDED);
      }
    }
    assertThat(pauseCount).isPositive();
  }

  @Test
  void logOfAnEarlierProcessPausesNoAppends() {
    configuration =
        new ChangeLogConfiguration(1 << 30, Duration.ofDays(1), 4_000, 8_000, 1_000_000);
    createLog(1, 2_000, 300);
    appendAll(chain.subList(0, 1_980));
    long indexBytes = 1_980L * SegmentIndex.RECORD_BYTES;
    disk.setCapacityBytes(log.estimateBytesAfter(LogPosition.ZERO) + indexBytes + 40_000);
    openLog();
    var _ = log.createPin(LogPosition.ZERO);
    advanceOneSecond();
    appendAll(chain.subList(1_980, 2_000));
  }

  @Test
  void purgesBySizeSubjectToPinsAndIgnoresRevocablePinOnLowDisk() {
    configuration = new ChangeLogConfiguration(20_000, Duration.ofDays(1), 4_000, 8_000, 1_000_000);
    createLog(1, 300, 300);
    ChangeLog.Pin pin = log.createPin(LogPosition.ZERO);
    LogPosition revocablePosition = chain.get(50).getEndCursor().position();
    var _ = log.createRevocablePin(revocablePosition);
    appendAll(chain);
    assertThat(getBounds().start()).isEqualTo(INITIAL);
    LogPosition pinnedPosition = chain.get(150).getEndCursor().position();
    pin.moveTo(pinnedPosition);
    advanceOneSecond();
    assertThat(getBounds().start().position()).isBetween(new LogPosition(1), revocablePosition);
    assertThat(log.read(INITIAL, 1)).isInstanceOf(ReadResult.Purged.class);
    disk.setCapacityBytes(500_000);
    advanceOneSecond();
    assertThat(getBounds().start().position()).isBetween(revocablePosition.plus(1), pinnedPosition);
    disk.setCapacityBytes(1 << 30);
    pin.cancel();
    reopenWithPin();
    assertThat((1 << 30) - disk.getFreeBytes(DIRECTORY)).isBetween(20_000L, 27_000L);
    assertThat(readAndRepair()).isZero();
  }

  @Test
  void aVoterPinKeepsLogUpToTheSizeOfTheDataAndTheFreeSpace() {
    configuration = new ChangeLogConfiguration(20_000, Duration.ofDays(1), 4_000, 8_000, 0);
    createLog(1, 600, 300);
    ChangeLog.Pin pin = log.createVoterPin(LogPosition.ZERO);
    log.setDataBytes(120_000);
    appendAll(chain);
    assertRetainedBytes(120_000);
    assertThat(log.isStartRevocablyPinned()).as("it delays no discard of damage").isFalse();
    long meanEntryBytes = chain.stream().mapToLong(SegmentFile::getEntryBytes).sum() / chain.size();
    long retainedIndexBytes = 100_000 / meanEntryBytes * SegmentIndex.RECORD_BYTES;
    disk.setCapacityBytes(140_000 + retainedIndexBytes);
    assertRetainedBytes(100_000);
    pin.cancel();
    assertRetainedBytes(20_000);
  }

  @Test
  void aConsumerPinKeepsLogBeyondTheData() {
    configuration = new ChangeLogConfiguration(20_000, Duration.ofDays(1), 4_000, 8_000, 0);
    createLog(1, 600, 300);
    ChangeLog.Pin pin = log.createConsumerPin(LogPosition.ZERO);
    log.setDataBytes(1);
    appendAll(chain);
    advanceOneSecond();
    assertThat(getBounds().start()).isEqualTo(INITIAL);
    assertThat(log.isStartRevocablyPinned()).isTrue();
    pin.cancel();
    assertRetainedBytes(20_000);
  }

  @Test
  void adaptiveRetentionFollowsTheDataAndTheFreeSpace() {
    configuration = new ChangeLogConfiguration(20_000, Duration.ofDays(1), 4_000, 8_000, 0, true);
    createLog(1, 600, 300);
    appendAll(chain);
    assertThat(getBounds().start()).as("while the data size is unknown").isEqualTo(INITIAL);
    log.setDataBytes(320_000);
    assertRetainedBytes(80_000);

    ChangeLog.Pin archivePin = log.createRevocablePin(LogPosition.ZERO);
    log.setDataBytes(0);
    assertRetainedBytes(80_000);
    disk.setCapacityBytes(100_000);
    // Three quarters of the disk without the oldest segment, the spare file and the indexes.
    assertRetainedBytes(66_000);
    archivePin.cancel();
    assertRetainedBytes(20_000);
    disk.setCapacityBytes(50_000);
    assertRetainedBytes(10_000);
  }

  void assertRetainedBytes(long minBytes) {
    advanceOneSecond();
    assertThat(log.estimateBytesAfter(LogPosition.ZERO)).isBetween(minBytes, minBytes + 7_000);
  }

  @Test
  void purgesByAgeOnlyOncePinsExist() {
    configuration = new ChangeLogConfiguration(1 << 30, Duration.ofSeconds(3), 4_000, 8_000, 0);
    createLog(1, 100, 300);
    appendAll(chain);
    log.close();
    openLog();
    IntStream.range(0, 10).forEach(_ -> advanceOneSecond());
    assertThat(getBounds().start()).isEqualTo(INITIAL);
    reopenWithPin();
    assertThat(SegmentFile.listFiles(disk, DIRECTORY)).hasSize(1);
  }

  void reopenWithPin() {
    log.close();
    openLog();
    var _ = log.createPin(new LogPosition(Long.MAX_VALUE));
    IntStream.range(0, 10).forEach(_ -> advanceOneSecond());
  }
}
