package io.turnstile.consensus.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.Vote;
import io.turnstile.consensus.driver.VoteFile;
import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.SegmentedChangeLog;
import io.turnstile.log.Voter;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import io.turnstile.transport.Address;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RatisMigrationTest {
  static final Path DIRECTORY = Path.of("/data/consensus");
  static final Cursor INITIAL = Cursor.createInitial(new UUID(1, 2));
  static final Path SEGMENT_DIRECTORY =
      DIRECTORY.resolve("raft/" + INITIAL.clusterId() + "/current");
  static final List<Voter> VOTERS = createVoters(1, 2, 3);
  static final int BASE_INDEX = 10;

  /** Batches of term 2. The base follows the first three. */
  final List<Batch> chain = new ArrayList<>();

  SimulatedDisk disk;
  Simulation simulation;
  SimulatedProcess process;
  SegmentedChangeLog log;
  RatisFiles ratis;

  static List<Voter> createVoters(int... nodeIds) {
    return Arrays.stream(nodeIds)
        .mapToObj(id -> new Voter(id, new Address("db" + id, 7432)))
        .toList();
  }

  static Batch createBatch(long term, Cursor previous) {
    return Batch.create(term, previous, List.of(new LogRecord.Barrier(1, false)));
  }

  /** Returns the cursor after {@code batchCount} batches of the chain. */
  Cursor getCursor(int batchCount) {
    return batchCount == 0 ? INITIAL : chain.get(batchCount - 1).getEndCursor();
  }

  @BeforeEach
  void createChain() {
    while (chain.size() < 40) {
      chain.add(createBatch(2, getCursor(chain.size())));
    }
    createVoter(1, 4);
  }

  void createVoter(long seed, int committedCount) {
    simulation = new Simulation(seed);
    disk = new SimulatedDisk(simulation);
    disk.createDirectories(DIRECTORY);
    disk.syncDirectory(Path.of("/"));
    openLog();
    log.reset(INITIAL);
    chain.subList(0, committedCount).forEach(log::append);
    log.sync();
    ratis = new RatisFiles(disk, SEGMENT_DIRECTORY, BASE_INDEX + 1);
    ratis.writeVote("term=5\nvotedFor=3\n");
    RatisBase.getFile(disk, DIRECTORY)
        .write(new RatisBase(2, BASE_INDEX, getCursor(3), 1, VOTERS, List.of()));
    for (Path path = SEGMENT_DIRECTORY; path != null; path = path.getParent()) {
      disk.syncDirectory(path);
    }
  }

  void openLog() {
    if (process != null) {
      process.kill();
    }
    process = new SimulatedProcess(simulation, "node", disk);
    var configuration = new ChangeLogConfiguration(1 << 30, Duration.ofDays(1), 500, 1_000, 0);
    log = SegmentedChangeLog.open(process, Path.of("/data/log"), configuration);
  }

  void addBatches(int fromIndex, int toIndex) {
    chain.subList(fromIndex, toIndex).forEach(ratis::addBatch);
  }

  /** Migrates, and returns to what is on disk. */
  void migrateAndLosePower() {
    RatisMigration.migrate(disk, log, DIRECTORY);
    assertThat(disk.exists(DIRECTORY.resolve("raft"))).isFalse();
    process.kill();
    disk.losePower();
    openLog();
    assertThat(disk.exists(DIRECTORY.resolve("base"))).isFalse();
  }

  void assertLog(Cursor committed, Cursor last, List<Voter> voters) {
    assertThat(log.getState().committed()).isEqualTo(committed);
    assertThat(log.getState().last()).isEqualTo(last);
    assertThat(log.getState().voters()).isEqualTo(voters);
  }

  @Test
  void readsBaseOfRelease() {
    var file = RatisBase.getFile(disk, DIRECTORY);
    disk.writeAtomically(
        file.path(),
        HexFormat.of()
            .parseHex(
                "000000010100eec2c3ab89114500b3313a6dc83d828f00000000000000000000000000000000000101093132372e302e302e3190fd0100675f21ae"));
    RatisBase base = file.read().orElseThrow();
    assertThat(base.cursor().position()).isEqualTo(LogPosition.ZERO);
    assertThat(base.voters()).containsExactly(new Voter(1, new Address("127.0.0.1", 32400)));
    assertThat(base.outgoingVoters()).isEmpty();
  }

  @Test
  void appendsTheMissingBatchesWithoutCommittingThem() {
    addBatches(3, 6);
    ratis.addFence(2);
    ratis.addFragment(chain.get(6), 0, 20);
    ratis.writeClosedSegment();
    ratis.addFence(2);
    ratis.addFragment(chain.get(6), 20, chain.get(6).getBytes().length);
    ratis.writeOpenSegment();
    migrateAndLosePower();
    assertLog(getCursor(4), getCursor(7), VOTERS);
    assertThat(log.getState().lastTerm()).isEqualTo(2);
    assertThat(new VoteFile(disk, DIRECTORY).read()).isEqualTo(new Vote(5, 3));
  }

  @Test
  void dropsIncompleteBatchesAndTakesTheNewHalfOfTheLastConfiguration() {
    addBatches(3, 5);
    ratis.addFragment(chain.get(5), 0, 20);
    ratis.addConfiguration(6, VOTERS, List.of());
    Batch replacement = createBatch(6, getCursor(5));
    ratis.addBatch(replacement);
    ratis.addConfiguration(6, createVoters(4, 1, 2, 3), VOTERS);
    ratis.addFragment(createBatch(6, replacement.getEndCursor()), 0, 20);
    ratis.writeOpenSegment();
    migrateAndLosePower();
    assertLog(getCursor(4), replacement.getEndCursor(), createVoters(1, 2, 3, 4));
    assertThat(new VoteFile(disk, DIRECTORY).read()).isEqualTo(new Vote(6, 0));
  }

  @Test
  void changeLogThatIsAheadKeepsItsBatchesAndGetsNoOutdatedVoters() {
    createVoter(1, 8);
    addBatches(3, 5);
    ratis.writeOpenSegment();
    migrateAndLosePower();
    assertLog(getCursor(8), getCursor(8), List.of());
    assertThat(new VoteFile(disk, DIRECTORY).read()).isEqualTo(new Vote(5, 3));
  }

  @Test
  void votersLapseWhenTheTailPassesTheMigratedLog() {
    addBatches(3, 5);
    ratis.writeOpenSegment();
    migrateAndLosePower();
    log.append(chain.get(4));
    assertLog(getCursor(5), getCursor(5), VOTERS);
    log.append(chain.get(5));
    assertLog(getCursor(6), getCursor(6), List.of());
  }

  @Test
  void dropsALongerSuffixThatCommittedBatchesHaveReplaced() {
    Batch replacement = createBatch(3, getCursor(4));
    log.append(replacement);
    addBatches(3, 9);
    ratis.writeOpenSegment();
    migrateAndLosePower();
    assertLog(replacement.getEndCursor(), replacement.getEndCursor(), List.of());
  }

  @Test
  void lostChangeLogStartsAtTheBase() {
    disk.deleteRecursively(Path.of("/data/log"));
    openLog();
    addBatches(3, 9);
    ratis.writeOpenSegment();
    migrateAndLosePower();
    assertLog(getCursor(3), getCursor(9), VOTERS);
  }

  @Test
  void changeLogThatEndsBeforeTheBaseIsAnOldDisk() {
    createVoter(1, 2);
    addBatches(3, 9);
    ratis.writeOpenSegment();
    migrateAndLosePower();
    assertLog(getCursor(2), getCursor(2), List.of());
  }

  @Test
  void readsOnlySegmentsThatContinueTheBase() {
    ratis = new RatisFiles(disk, SEGMENT_DIRECTORY, BASE_INDEX - 2);
    addBatches(0, 1);
    disk.corruptByte(ratis.writeClosedSegment(), 12, 1);
    addBatches(1, 6);
    ratis.writeClosedSegment();
    addBatches(6, 7);
    disk.deleteRecursively(ratis.writeClosedSegment());
    addBatches(7, 9);
    ratis.writeOpenSegment();
    migrateAndLosePower();
    assertLog(getCursor(4), getCursor(6), VOTERS);
  }

  @Test
  void ignoresASegmentWithAnotherTermAtTheBase() {
    ratis = new RatisFiles(disk, SEGMENT_DIRECTORY, BASE_INDEX);
    ratis.addFence(1);
    ratis.addConfiguration(1, createVoters(7), List.of());
    ratis.writeOpenSegment();
    migrateAndLosePower();
    assertLog(getCursor(4), getCursor(4), List.of());
  }

  @Test
  void keepsExactlyTheEntriesBeforeAnyTornOrDamagedByte() {
    for (int offset = 0; offset < 280; offset++) {
      for (boolean isTorn : List.of(true, false)) {
        createVoter(offset, 3);
        int expectedCount = 3;
        for (Batch batch : chain.subList(3, 8)) {
          ratis.addBatch(batch);
          expectedCount += ratis.getSegmentBytes() <= offset ? 1 : 0;
        }
        Path file = ratis.writeClosedSegment();
        addBatches(8, 9);
        ratis.writeOpenSegment();
        if (isTorn) {
          disk.writeAtomically(file, Arrays.copyOf(disk.readAllBytes(file), offset));
        } else {
          disk.corruptByte(file, offset, 1 << offset % 8);
        }
        migrateAndLosePower();
        assertLog(getCursor(3), getCursor(expectedCount), VOTERS);
      }
    }
  }

  @Test
  void damagedVoteKeepsTheLastEntrysTerm() {
    ratis.writeVote("term=5\nvot");
    migrateAndLosePower();
    assertThat(new VoteFile(disk, DIRECTORY).read()).isEqualTo(new Vote(2, 0));
  }

  @Test
  void damagedBaseIsAnOldDisk() {
    addBatches(3, 9);
    ratis.writeOpenSegment();
    disk.corruptByte(DIRECTORY.resolve("base"), 9, 1);
    migrateAndLosePower();
    assertLog(getCursor(4), getCursor(4), List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repeatsAfterACrashOrAnIoErrorAtEachOperation(boolean isCrash) {
    int seed = 0;
    for (boolean isFinished = false; !isFinished; seed++) {
      createVoter(seed, 4);
      addBatches(3, 20);
      ratis.writeClosedSegment();
      addBatches(20, 40);
      ratis.writeOpenSegment();
      isFinished = migrateWithFault(isCrash, seed / 8);
      restartProcess();
      var _ = migrateWithFault(simulation.drawChance(0.5), simulation.getRandom().nextInt(60));
      restartProcess();
      migrateAndLosePower();
      assertLog(getCursor(4), getCursor(40), VOTERS);
      assertThat(new VoteFile(disk, DIRECTORY).read())
          .as("seed=%d", seed)
          .isEqualTo(new Vote(5, 3));
    }
    assertThat(seed / 8).as("operation count").isGreaterThan(15);
  }

  void restartProcess() {
    process.kill();
    if (simulation.drawChance(0.5)) {
      disk.losePower();
    }
    openLog();
  }

  /** Returns whether the migration finished before the fault. */
  boolean migrateWithFault(boolean isCrash, int operationCount) {
    var remainingCount = new AtomicInteger(operationCount);
    process.setHaltHandler((reason, _) -> assertThat(reason).contains("fsync"));
    if (isCrash) {
      process.crashAfterDiskChanges(operationCount, () -> {});
    } else {
      disk.injectErrors((_, _) -> remainingCount.getAndDecrement() == 0);
    }
    process.runStep(
        () -> {
          try {
            RatisMigration.migrate(process.getDisk(), log, DIRECTORY);
          } catch (UncheckedIOException e) {
            process.kill();
          }
        });
    disk.clearErrors();
    return process.isAlive() && remainingCount.get() >= 0;
  }
}
