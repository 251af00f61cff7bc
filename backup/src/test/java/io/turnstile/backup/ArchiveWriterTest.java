package io.turnstile.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.backup.BackupException.Kind;
import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.RetentionSlot;
import io.turnstile.log.SegmentedChangeLog;
import io.turnstile.log.SlotCursor;
import io.turnstile.log.Terms;
import io.turnstile.replication.LogReader;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.sequencer.SlotChange;
import io.turnstile.server.NodeStatus;
import io.turnstile.server.SecretsDirectory;
import io.turnstile.server.backup.BackupProtocol;
import io.turnstile.transport.Address;
import io.turnstile.transport.NettyNetwork;
import io.turnstile.transport.RpcMethod;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** Archives from stub members, each of which serves a range of a history. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ArchiveWriterTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);

  @TempDir Path directory;

  private final List<StubMember> members = new ArrayList<>();
  private final List<Batch> original = extendHistory(List.of(), 1, 50);
  private final List<Batch> recovered =
      extendHistory(original.subList(0, 10), Terms.RECOVERY_GAP, 20);

  /** Holds the archive instead of {@link #directory}, if present. */
  private Optional<MemoryObjectStore> bucket = Optional.empty();

  private UUID endpointClusterId = CLUSTER_ID;

  @AfterEach
  void closeMembers() {
    members.forEach(member -> member.network.close());
  }

  @Test
  void continuesAfterARecoveryAlthoughAJoinerSharesNoBatchWithTheArchive() {
    StubMember survivor = addMember(original);
    archiveOnce(original);
    survivor.batches = recovered.subList(5, 30);
    addMember(recovered.subList(15, 30));
    archiveOnce(recovered);
    assertArchiveHas(recovered);
  }

  @Test
  void continuesAfterARecoveryInABucketAndPrunesTheDiscardedPart() {
    bucket = Optional.of(new MemoryObjectStore());
    StubMember survivor = addMember(original);
    archiveOnce(original);
    survivor.batches = recovered.subList(5, 30);
    archiveOnce(recovered);
    assertArchiveHas(recovered);
    assertThat(openArchive().listPartDirectories()).hasSize(2);
    assertThat(openArchive().deleteBefore(getEnd(recovered, 25))).isPositive();
    assertThat(openArchive().listPartDirectories()).hasSize(1);
    archiveOnce(recovered);
    assertArchiveHas(recovered.subList(10, 30));
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void continuesInABucketIfTheSurvivorIsDamagedAtTheStartOfTheArchive() {
    bucket = Optional.of(new MemoryObjectStore());
    StubMember survivor = addMember(original.subList(5, 50));
    archiveOnce(original);
    survivor.batches = recovered;
    survivor.damageRange(3, 8);
    archiveOnce(recovered);
    assertArchiveHas(recovered.subList(5, 30));
  }

  @Test
  void reportsNoGapAfterARecoveryWhileTheSurvivorIsDown() {
    StubMember survivor = addMember(original);
    archiveOnce(original);
    survivor.batches = recovered;
    addMember(recovered.subList(15, 30));
    assertContinuesOnlyWith(survivor, recovered);
  }

  @Test
  void continuesAfterARecoveryBeyondADamagedEntryThatIsArchived() {
    StubMember survivor = addMember(original);
    archiveOnce(original);
    survivor.batches = recovered;
    survivor.damageRange(3, 10);
    archiveOnce(recovered);
    assertArchiveHas(recovered);
  }

  @Test
  void continuesAfterARecoveryIfTheSurvivorIsDamagedAtTheStartOfTheArchive() {
    StubMember survivor = addMember(original.subList(5, 50));
    archiveOnce(original);
    survivor.batches = recovered;
    survivor.damageRange(3, 8);
    archiveOnce(recovered);
    assertArchiveHas(recovered.subList(5, 30));
  }

  @Test
  void searchesAnotherMemberIfTheOldestLogIsDamagedAtTheDivergence() {
    StubMember survivor = addMember(original);
    archiveOnce(original);
    survivor.batches = recovered;
    survivor.damageRange(3, 12);
    StubMember replica = addMember(recovered.subList(15, 30));
    assertArchivingFails(recovered, Kind.MISMATCH, "Damaged");
    assertArchiveHas(original);
    replica.batches = recovered.subList(7, 30);
    archiveOnce(recovered);
    assertArchiveHas(recovered);
  }

  @Test
  void acquiresAnotherSlotOnceACloneHasTakenItsOwnDuringTheRun() {
    StubMember member = addMember(original.subList(0, 10));
    member.hasClone = true;
    member.reader =
        cursor -> {
          if (member.requestedSlotNames.stream().distinct().count() > 1) {
            member.batches = original;
          }
          return CompletableFuture.completedFuture(member.readAfter(cursor));
        };
    archiveOnce(original);
    assertArchiveHas(original);
    assertThat(member.requestedSlotNames.stream().distinct()).hasSize(2);
  }

  @Test
  void waitsForAReplayingMemberThatHasTheNextRecord() {
    assertWaitsForReplay(original.subList(0, 5));
  }

  @Test
  void waitsForAReplayingMemberThatHasTheDivergence() {
    assertWaitsForReplay(original);
  }

  @Test
  void reportsNoGapIfTheMemberWithTheNextRecordStopsReplaying() {
    StubMember replica = addReplicaBeforeRecovery(original.subList(0, 5));
    assertArchivingFails(recovered, Kind.CONNECTION_FAILURE, replica.address.toString());
  }

  @Test
  void readsOnlyKeptBatchesFromAMemberWhoseLogEndIsDiscarded() {
    StubMember survivor = addMember(original.subList(0, 3));
    archiveOnce(survivor.batches);
    survivor.batches = recovered.subList(12, 30);
    addMember(original);
    // The survivor's log begins after the recovery, so nothing shows which batches it has kept.
    survivor.runAfterReports(5, () -> survivor.batches = recovered.subList(7, 30));

    archiveOnce(recovered);

    assertArchiveHas(recovered);
    assertThat(openArchive().listPartDirectories()).hasSize(1);
  }

  @Test
  void reportsAGapIfTheReplayingMemberLacksTheNextRecordToo() {
    addReplicaBeforeRecovery(original.subList(0, 5)).batches = original.subList(6, 8);
    assertArchivingFails(recovered, Kind.MISMATCH, "the archive has a gap");
  }

  @Test
  void continuesAfterARecoveryThatDiscardsTheWholeArchive() {
    assertContinuesDiscardedArchive(original.subList(20, 50));
  }

  @Test
  void continuesAfterARecoveryWhoseLogEndsBeforeTheStartOfTheArchive() {
    assertContinuesDiscardedArchive(original.subList(40, 50));
  }

  @Test
  void continuesADiscardedArchiveOnlyFromALogThatContainsTheRecovery() {
    StubMember survivor = addMember(original.subList(20, 50));
    archiveOnce(original);
    survivor.batches = recovered.subList(12, 30);
    addMember(recovered.subList(15, 30));
    assertArchivingFails(recovered, Kind.MISMATCH, "the archive has a gap");
    survivor.batches = recovered;
    assertContinuesOnlyWith(survivor, recovered);
  }

  @Test
  void reportsNoGapWhileTheMemberWithTheUnreadLogIsDown() {
    StubMember first = addMember(original.subList(0, 10));
    archiveOnce(first.batches);
    first.batches = original;
    addMember(original.subList(20, 50));
    assertContinuesOnlyWith(first, original);
  }

  @Test
  void reportsAGapOnceEveryMemberHasAnswered() {
    StubMember first = addMember(original.subList(0, 20));
    archiveOnce(first.batches);
    first.batches = original.subList(30, 50);
    StubMember second = addMember(original.subList(40, 50));
    assertArchivingFails(original, Kind.MISMATCH, "the archive has a gap");
    first.batches = recovered.subList(12, 30);
    second.batches = recovered.subList(15, 30);
    assertArchivingFails(recovered, Kind.MISMATCH, "the archive has a gap");
  }

  @Test
  void startAtEndSucceedsWithALaggingReplicaInARecoveredCluster() {
    addMember(recovered).barrier = recovered.get(24).getEndCursor();
    addMember(recovered.subList(0, 15));
    runWriter(
        writer -> {
          writer.skipRetainedLog();
          writer.archiveThrough(Optional.of(recovered.getLast().getEndCursor()));
        });
    assertArchiveHas(recovered.subList(25, 30));
  }

  /** The timeout is below {@link ClusterConnection#CALL_TIMEOUT}, which must not be awaited. */
  @Test
  @Timeout(value = 55, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void abandonsTheReadFromASourceThatStopsAnswering() {
    addMember(original);
    StubMember replica = addMember(original);
    replica.shouldFreezeAtRead = true;
    archiveOnce(original);
    assertThat(replica.isDown).isTrue();
    assertArchiveHas(original);
  }

  @Test
  void avoidsASourceThatAnswersReportsButFailsReads() {
    StubMember sequencer = addMember(original);
    StubMember replica = addMember(original);
    var failedReadCount = new AtomicInteger();
    replica.reader =
        _ -> {
          failedReadCount.incrementAndGet();
          return CompletableFuture.failedFuture(new IllegalStateException("the read has failed"));
        };
    // The replica answers reports, and so becomes a candidate again, before each further read.
    sequencer.reader =
        cursor -> {
          int index = (int) cursor.position().value();
          var result = new ChangeLog.ReadResult.Batches(original.subList(index, index + 10));
          return replica.nextReport.get().thenApply(_ -> result);
        };
    archiveOnce(original);
    assertThat(failedReadCount).hasValue(1);
    assertArchiveHas(original);
  }

  /** The timeout is below {@link ClusterConnection#CALL_TIMEOUT}, which must not be awaited. */
  @Test
  @Timeout(value = 55, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void abandonsTheReadFromAFailedSourceOnceAnotherHasTheRecord() {
    StubMember sequencer = addMember(original.subList(0, 10));
    archiveOnce(sequencer.batches);
    StubMember replica = addMember(original);
    var readCount = new AtomicInteger();
    replica.reader =
        _ -> {
          if (readCount.incrementAndGet() == 1) {
            return CompletableFuture.failedFuture(new IllegalStateException("the read has failed"));
          }
          sequencer.batches = original;
          return new CompletableFuture<>();
        };
    archiveOnce(original);
    assertArchiveHas(original);
  }

  @Test
  void reportsNoFurtherPositionAfterItsSegmentIsDeleted() {
    assertStopsAfterFault(new SystemDisk()::deleteRecursively, "was deleted");
  }

  @Test
  void reportsNoFurtherPositionAfterItsSegmentIsTruncated() {
    assertStopsAfterFault(
        path -> {
          try (var file = new SystemDisk().openForWriting(path)) {
            file.truncate(10);
          }
        },
        "was truncated");
  }

  @Test
  void stopsAfterItsSegmentIsReplacedAndContinuesTheCopyAfterARestart() {
    var disk = new SystemDisk();
    assertStopsAfterFault(
        path -> disk.writeAtomically(path, disk.readAllBytes(path)), "was replaced");
    archiveOnce(original);
    assertArchiveHas(original);
  }

  @Test
  void reportsNoFurtherPositionAfterArchivedBytesAreOverwritten() {
    Consumer<Path> fault =
        path -> {
          try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.write(new byte[16]);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    assertStopsAfterFault(fault, "00000000000000000000.log");
  }

  @Test
  void stopsAfterTheOldestSegmentIsLostUntilItIsPruned() {
    writeSmallSegments(original.subList(0, 10));
    assertStopsAfterFault(new SystemDisk()::deleteRecursively, "00000000000000000000.log");
    assertArchivingFails(original, Kind.MISMATCH, "00000000000000000000.log is missing");
    var _ = new LogArchive(new SystemDisk(), directory).deleteBefore(getEnd(original, 9));
    archiveOnce(original);
  }

  @Test
  void stopsAfterASegmentOfAnEarlierPartIsLost() {
    writeSmallSegments(original.subList(0, 5));
    writeSmallSegments(original.subList(5, 10));
    assertStopsAfterFault(new SystemDisk()::deleteRecursively, "00000000000000000000.log");
  }

  @Test
  void stopsBesideAnObsoletePartWithoutSegmentsUntilItIsPruned() {
    StubMember survivor = addMember(original);
    archiveOnce(original);
    survivor.batches = recovered.subList(0, 20);
    archiveOnce(survivor.batches);
    var disk = new SystemDisk();
    disk.listDirectory(directory.resolve("log-000001"), ".*\\.log")
        .forEach(disk::deleteRecursively);
    survivor.batches = recovered;

    assertArchivingFails(recovered, Kind.MISMATCH, "is missing");
    assertThatThrownBy(this::dumpArchive).hasMessageContaining("missing");

    var _ = new LogArchive(disk, directory).deleteBefore(getEnd(recovered, 15));
    archiveOnce(recovered);
  }

  @Test
  void backupBeyondTheEndOfAStoppedArchiveGivesUpItsLostPart() {
    StubMember survivor = addMember(original);
    archiveOnce(original);
    survivor.batches = recovered.subList(0, 15);
    archiveOnce(survivor.batches);
    var archive = new LogArchive(new SystemDisk(), directory);
    Cursor backup = recovered.getLast().getEndCursor();
    assertThatThrownBy(() -> archive.deleteBefore(backup))
        .hasMessageContaining("does not continue");
    new SystemDisk().deleteRecursively(directory.resolve("log-000001"));
    survivor.batches = recovered;
    assertArchivingFails(recovered, Kind.MISMATCH, "is missing");

    assertThat(archive.deleteBefore(backup)).isZero();

    archiveOnce(recovered);
    archive.checkContains(backup);
  }

  @Test
  void dumpFailsWithoutTheFirstPartUntilItIsPruned() {
    StubMember survivor = addMember(original);
    archiveOnce(original);
    survivor.batches = recovered;
    archiveOnce(recovered);
    dumpArchive();
    new SystemDisk().deleteRecursively(directory.resolve("log-000001"));
    assertArchivingFails(recovered, Kind.MISMATCH, "is missing");
    assertThatThrownBy(this::dumpArchive).hasMessageContaining("is missing before position=");
    var _ = new LogArchive(new SystemDisk(), directory).deleteBefore(getEnd(recovered, 15));
    dumpArchive();
    archiveOnce(recovered);
  }

  /**
   * The archiver that succeeds lets the nodes purge, so a restore must then succeed too. A restore
   * that succeeds has the exact history.
   */
  @ParameterizedTest
  @CsvSource({
    "false, 1, false",
    "false, 2, false",
    "false, 2, true",
    "true, 1, false",
    "true, 2, false",
    "true, 2, true"
  })
  void noLostFileOrDirectoryGoesUnnoticed(boolean isInBucket, int partCount, boolean isPruned)
      throws IOException {
    bucket = isInBucket ? Optional.of(new MemoryObjectStore()) : Optional.empty();
    StubMember member = addMember(original);
    List<Batch> history = partCount == 1 ? original : recovered;
    addSegments(member, original.subList(0, 12), 0);
    if (partCount == 2) {
      addSegments(member, recovered.subList(0, 19), 10);
    }
    List<Batch> archived = member.batches;
    Cursor backup = getEnd(history, isPruned ? 7 : 1);
    if (isPruned) {
      assertThat(openArchive().deleteBefore(backup)).isPositive();
    }
    archiveOnce(archived);
    Map<Path, byte[]> files = readFiles();
    List<Path> lostPaths = new ArrayList<>(files.keySet());
    lostPaths.addAll(openArchive().listPartDirectories());
    assertThat(lostPaths).hasSizeGreaterThan(8);

    for (Path lostPath : lostPaths) {
      writeFiles(files, lostPath);
      // A request of the previous run can still reach the previous member.
      members.removeLast().network.close();
      member = addMember(history);
      tryRestore(backup)
          .ifPresent(
              end ->
                  assertThat(end).as("%s", lostPath).isEqualTo(archived.getLast().getEndCursor()));
      try {
        archiveOnce(history);
      } catch (BackupException _) {
        assertThat(member.slotPosition).as("%s", lostPath).isEqualTo(LogPosition.ZERO);
        continue;
      }
      assertThat(tryRestore(backup)).as("%s", lostPath).contains(history.getLast().getEndCursor());
    }
  }

  @Test
  void refusesAnArchiveOfThePreviousReleaseThatHasLostItsOnlyPart() {
    addMember(original);
    archiveOnce(original);
    var disk = new SystemDisk();
    disk.deleteRecursively(directory.resolve("archive-parts"));
    disk.deleteRecursively(directory.resolve("log-000001"));
    assertArchivingFails(original, Kind.MISMATCH, "all segments");
  }

  @Test
  void readsAndPrunesAnArchiveThatIsNamedLikeAPart() {
    directory = directory.resolve("log-203006");
    addMember(original);
    archiveOnce(original);
    assertThat(tryRestore(getEnd(original, 1))).contains(original.getLast().getEndCursor());
    assertThat(openArchive().deleteBefore(getEnd(original, 1))).isZero();
    assertThat(directory.resolveSibling("archive-start")).doesNotExist();
  }

  @Test
  void aCopyOnAnotherServerGetsItsOwnSlot() {
    var store = new MemoryObjectStore();
    bucket = Optional.of(store);
    StubMember member = addMember(original);
    // Release 0.4.0 stores no server.
    for (String serverName : List.of("", "first", "first")) {
      store.serverName = serverName;
      archiveOnce(original);
    }
    assertThat(member.requestedSlotNames.stream().distinct()).hasSize(1);
    store.serverName = "second";
    archiveOnce(original);
    assertThat(member.requestedSlotNames.stream().distinct()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anArchiverOfAnotherClusterChangesNothing(boolean isInBucket) throws IOException {
    bucket = isInBucket ? Optional.of(new MemoryObjectStore()) : Optional.empty();
    addMember(original);
    archiveOnce(original);
    Map<Path, byte[]> files = readFiles();
    endpointClusterId = new UUID(7, 8);
    assertArchivingFails(original, Kind.MISMATCH, "--endpoints has cluster " + endpointClusterId);
    assertThat(readFiles()).usingRecursiveComparison().isEqualTo(files);
  }

  @Test
  void continuesWhileAPartAndSegmentsArePruned() {
    writeSmallSegments(original.subList(0, 5));
    writeSmallSegments(original.subList(5, 10));
    var archive = new LogArchive(new SystemDisk(), directory);
    var _ = addMemberWithFault(_ -> archive.deleteBefore(getEnd(original, 9)));
    archiveOnce(original);
    assertThat(archive.listPartDirectories()).hasSize(1);
    assertArchiveHas(original.subList(8, 50));
  }

  /** Archives {@code archived}. Only the returned member has log from before the recovery. */
  private StubMember addReplicaBeforeRecovery(List<Batch> archived) {
    StubMember sequencer = addMember(archived);
    archiveOnce(archived);
    sequencer.batches = recovered.subList(15, 30);
    return addMember(original.subList(0, 8));
  }

  private void assertWaitsForReplay(List<Batch> archived) {
    StubMember replica = addReplicaBeforeRecovery(archived);
    replica.runAfterReports(5, () -> replica.batches = recovered);
    archiveOnce(recovered);
    assertArchiveHas(recovered);
  }

  private void assertContinuesDiscardedArchive(List<Batch> discarded) {
    StubMember survivor = addMember(discarded);
    archiveOnce(discarded);
    survivor.batches = recovered.subList(5, 25);
    archiveOnce(survivor.batches);
    survivor.batches = recovered.subList(5, 30);
    archiveOnce(recovered);
    assertArchiveHas(survivor.batches);
    List<Cursor> ends = new ArrayList<>();
    new LogArchive(new SystemDisk(), directory.resolve("log-000001"))
        .visitBatches(LogPosition.ZERO, LogPosition.MAX, batch -> ends.add(batch.getEndCursor()));
    assertThat(ends).isEqualTo(discarded.stream().map(Batch::getEndCursor).toList());
    var _ = new LogArchive(new SystemDisk(), directory).deleteBefore(getEnd(recovered, 25));
    archiveOnce(recovered);
    assertArchiveHas(survivor.batches);
  }

  /** Adds a part with several segments, which holds {@code history} from {@code startIndex} on. */
  private void addSegments(StubMember member, List<Batch> history, int startIndex) {
    if (bucket.isEmpty()) {
      writeSmallSegments(history.subList(startIndex, history.size()));
      member.batches = history;
      return;
    }
    for (int endIndex = startIndex + 3; endIndex <= history.size(); endIndex += 3) {
      member.batches = history.subList(0, endIndex);
      archiveOnce(member.batches);
    }
  }

  private Map<Path, byte[]> readFiles() throws IOException {
    Map<Path, byte[]> files = new TreeMap<>();
    bucket.ifPresent(
        store ->
            store.objects.forEach(
                (key, contents) -> files.put(getBucketRoot().resolve(key), contents)));
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        files.put(path, Files.readAllBytes(path));
      }
    }
    return files;
  }

  /** Replaces the archive with {@code files}, except those at or below {@code lostPath}. */
  private void writeFiles(Map<Path, byte[]> files, Path lostPath) throws IOException {
    var disk = new SystemDisk();
    disk.listDirectory(directory).forEach(disk::deleteRecursively);
    bucket.ifPresent(store -> store.objects.clear());
    for (var file : files.entrySet()) {
      Path path = file.getKey();
      if (path.startsWith(lostPath)) {
        continue;
      }
      if (bucket.isPresent()) {
        bucket.get().putObject(getBucketRoot().relativize(path).toString(), file.getValue());
      } else {
        Files.createDirectories(path.getParent());
        Files.write(path, file.getValue());
      }
    }
  }

  private Path getBucketRoot() {
    return directory.getRoot().resolve(directory.getName(0));
  }

  /** Returns the end of the history that continues {@code backup}, or empty after an error. */
  private Optional<Cursor> tryRestore(Cursor backup) {
    try {
      LogArchive archive = openArchive();
      archive.checkReadable("--archive", new StorageLocation.Directory(directory));
      archive.checkContains(backup);
      List<Cursor> ends = new ArrayList<>();
      archive.visitBatches(
          backup.position(), LogPosition.MAX, batch -> ends.add(batch.getEndCursor()));
      return Optional.of(ends.getLast());
    } catch (BackupException | MalformedDataException _) {
      return Optional.empty();
    }
  }

  private static Cursor getEnd(List<Batch> history, int batchCount) {
    return history.get(batchCount - 1).getEndCursor();
  }

  /** Adds a part with one segment for each of {@code batches}. */
  private void writeSmallSegments(List<Batch> batches) {
    var configuration = new ChangeLogConfiguration(1 << 30, Duration.ofDays(1), 1, 1 << 20, 0);
    var _ =
        OutputDirectory.continueArchive(
            "--archive",
            directory,
            environment -> {
              Path path = new LogArchive(new SystemDisk(), directory).getNextPartDirectory();
              try (var log = SegmentedChangeLog.open(environment, path, configuration)) {
                log.reset(batches.getFirst().getPreviousCursor());
                batches.forEach(new LogCopier(log)::appendBatch);
              }
              return true;
            });
  }

  private void assertStopsAfterFault(Consumer<Path> fault, String message) {
    StubMember member = addMemberWithFault(fault);
    LogPosition faultPosition = member.getBounds().end().position();
    assertArchivingFails(original, Kind.MISMATCH, message);
    assertThat(member.reportedPosition).isEqualTo(faultPosition);
    assertThat(member.slotPosition).isLessThanOrEqualTo(faultPosition);
  }

  /** Applies {@code fault} to the first segment once the archiver has reported ten batches. */
  private StubMember addMemberWithFault(Consumer<Path> fault) {
    StubMember member = addMember(original.subList(0, 10));
    LogPosition faultPosition = member.getBounds().end().position();
    member.reader =
        cursor -> {
          if (member.batches.size() == 10 && member.reportedPosition.equals(faultPosition)) {
            fault.accept(directory.resolve("log-000001/00000000000000000000.log"));
            member.batches = original;
          }
          return CompletableFuture.completedFuture(member.readAfter(cursor));
        };
    return member;
  }

  private void assertContinuesOnlyWith(StubMember member, List<Batch> history) {
    member.isDown = true;
    assertArchivingFails(history, Kind.CONNECTION_FAILURE, member.address.toString());
    member.isDown = false;
    archiveOnce(history);
    assertArchiveHas(history);
  }

  private void assertArchivingFails(List<Batch> history, Kind kind, String message) {
    assertThatThrownBy(() -> archiveOnce(history))
        .isInstanceOfSatisfying(BackupException.class, e -> assertThat(e.getKind()).isEqualTo(kind))
        .hasMessageContaining(message);
  }

  private void assertArchiveHas(List<Batch> expected) {
    List<Cursor> ends = new ArrayList<>();
    openArchive()
        .visitBatches(LogPosition.ZERO, LogPosition.MAX, batch -> ends.add(batch.getEndCursor()));
    assertThat(ends).isEqualTo(expected.stream().map(Batch::getEndCursor).toList());
  }

  private void dumpArchive() {
    LogDump.visitEntries(
        new LogArchive(new SystemDisk(), directory),
        new LogDump.Filter(
            LogPosition.ZERO,
            LogPosition.MAX,
            Instant.EPOCH,
            Instant.MAX,
            Optional.empty(),
            Optional.empty(),
            0,
            false),
        _ -> true,
        _ -> {});
  }

  private void archiveOnce(List<Batch> history) {
    runWriter(writer -> writer.archiveThrough(Optional.of(history.getLast().getEndCursor())));
  }

  private void runWriter(Consumer<ArchiveWriter> action) {
    List<Map<String, Object>> memberFields =
        members.stream()
            .map(member -> Map.<String, Object>of("peerAddress", member.address.toString()))
            .toList();
    NodeStatus status =
        JsonMapper.builder()
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .build()
            .convertValue(
                Map.of("clusterId", endpointClusterId, "state", "SERVING", "members", memberFields),
                NodeStatus.class);
    NettyNetwork network = NettyNetwork.createClient(Optional.empty());
    network.bindCluster(CLUSTER_ID);
    try (var cluster = new ClusterConnection(new StubEndpoints(status), network, status)) {
      LogArchive archive = openArchive();
      Function<Environment, Boolean> task =
          environment -> {
            try (var writer = new ArchiveWriter(environment, cluster, archive)) {
              action.accept(writer);
              return true;
            }
          };
      var _ =
          archive.disk() instanceof ObjectDisk disk
              ? OutputDirectory.continueArchive(
                  "--archive", disk, directory, endpointClusterId, task)
              : OutputDirectory.continueArchive("--archive", directory, task);
    }
  }

  private LogArchive openArchive() {
    return new LogArchive(bucket.<Disk>map(ObjectDisk::new).orElseGet(SystemDisk::new), directory);
  }

  private record StubEndpoints(NodeStatus status) implements ClusterEndpoints {
    @Override
    public NodeStatus fetchStatus() {
      return status;
    }

    @Override
    public List<NodeStatus> fetchStatuses() {
      return List.of();
    }

    @Override
    public Optional<SecretsDirectory> getSecrets() {
      return Optional.empty();
    }
  }

  /** The first member is the sequencer. */
  private StubMember addMember(List<Batch> batches) {
    members.add(new StubMember(batches, members.isEmpty()));
    return members.getLast();
  }

  private static List<Batch> extendHistory(List<Batch> prefix, long term, int batchCount) {
    List<Batch> history = new ArrayList<>(prefix);
    for (int index = 0; index < batchCount; index++) {
      Cursor end =
          history.isEmpty() ? Cursor.createInitial(CLUSTER_ID) : history.getLast().getEndCursor();
      var commit = new LogRecord.Commit(new LogKey(term, index, LogPosition.ZERO), List.of());
      history.add(Batch.create(term, end, List.of(commit)));
    }
    return history;
  }

  private static final class StubMember {
    final NettyNetwork network = NettyNetwork.listen(new Address("127.0.0.1", 0));
    final Address address = new Address("127.0.0.1", network.getPort());
    volatile List<Batch> batches;
    volatile Cursor barrier = Cursor.createInitial(CLUSTER_ID);
    volatile LogPosition reportedPosition = LogPosition.ZERO;
    volatile LogPosition slotPosition = LogPosition.ZERO;
    final List<String> requestedSlotNames = new CopyOnWriteArrayList<>();

    /** Gives the first requested slot to another owner after that request. */
    volatile boolean hasClone;

    volatile boolean isDown;
    volatile boolean shouldFreezeAtRead;
    volatile Function<Cursor, CompletableFuture<ChangeLog.ReadResult>> reader =
        cursor -> CompletableFuture.completedFuture(readAfter(cursor));
    final AtomicReference<CompletableFuture<Boolean>> nextReport =
        new AtomicReference<>(new CompletableFuture<>());

    StubMember(List<Batch> initialBatches, boolean isSequencer) {
      batches = initialBatches;
      network.bindCluster(CLUSTER_ID);
      registerHandler(BackupProtocol.APPEND_BARRIER, _ -> barrier);
      registerHandler(
          BackupProtocol.READ_CATALOG, _ -> new BackupProtocol.CatalogValues(List.of()));
      registerHandler(
          BackupProtocol.REPORT_ARCHIVE,
          progress -> {
            reportedPosition = progress.cursor().position();
            nextReport.getAndSet(new CompletableFuture<>()).complete(true);
            return new BackupProtocol.LogDescription(
                getBounds(), batches.getLast().getTerm(), isSequencer, List.of());
          });
      registerHandler(
          BackupProtocol.CHANGE_ARCHIVE_SLOTS,
          request -> {
            RetentionSlot slot =
                switch (request.changes().getFirst()) {
                  case SlotChange.Acquire acquire -> acquire.slot();
                  case SlotChange.Advance(String name, UUID ownerEpoch, SlotCursor cursor) ->
                      new RetentionSlot(name, RetentionSlot.Kind.ARCHIVE, ownerEpoch, cursor);
                  default -> throw new AssertionError(request);
                };
            requestedSlotNames.add(slot.name());
            if (hasClone
                && requestedSlotNames.size() > 1
                && slot.name().equals(requestedSlotNames.getFirst())) {
              slot = new RetentionSlot(slot.name(), slot.kind(), new UUID(3, 4), slot.cursor());
            }
            slotPosition = slot.cursor().position();
            return new BackupProtocol.CommittedSlots(LogPosition.ZERO, List.of(slot));
          });
      network.register(
          LogReader.READ,
          Runnable::run,
          request -> {
            isDown = isDown || shouldFreezeAtRead;
            return isDown ? new CompletableFuture<>() : reader.apply(request.cursor());
          });
    }

    private <RequestT, ResponseT> void registerHandler(
        RpcMethod<RequestT, ResponseT> method, Function<RequestT, ResponseT> handler) {
      network.register(
          method,
          Runnable::run,
          request ->
              isDown
                  ? CompletableFuture.failedFuture(new IllegalStateException("the member is down"))
                  : CompletableFuture.completedFuture(handler.apply(request)));
    }

    private void runAfterReports(int reportCount, Runnable action) {
      var _ =
          nextReport
              .get()
              .thenRun(reportCount == 1 ? action : () -> runAfterReports(reportCount - 1, action));
    }

    /** Makes the batches after {@code startPosition} through {@code endPosition} unreadable. */
    private void damageRange(long startPosition, long endPosition) {
      reader =
          cursor -> {
            long position = cursor.position().value();
            ChangeLog.ReadResult result = readAfter(cursor);
            if (position >= startPosition && position < endPosition) {
              result = new ChangeLog.ReadResult.Damaged();
            } else if (position < startPosition
                && result instanceof ChangeLog.ReadResult.Batches(List<Batch> next)) {
              result =
                  new ChangeLog.ReadResult.Batches(
                      next.stream().limit(startPosition - position).toList());
            }
            return CompletableFuture.completedFuture(result);
          };
    }

    private ChangeLog.Bounds getBounds() {
      return new ChangeLog.Bounds(
          batches.getFirst().getPreviousCursor(), batches.getLast().getEndCursor());
    }

    private ChangeLog.ReadResult readAfter(Cursor cursor) {
      ChangeLog.Bounds bounds = getBounds();
      if (cursor.position().isBefore(bounds.start().position())) {
        return new ChangeLog.ReadResult.Purged();
      }
      List<Batch> next =
          batches.stream().dropWhile(batch -> !batch.getPreviousCursor().equals(cursor)).toList();
      return !next.isEmpty()
              || cursor.equals(bounds.end())
              || cursor.position().isAfter(bounds.end().position())
          ? new ChangeLog.ReadResult.Batches(next)
          : new ChangeLog.ReadResult.Diverged();
    }
  }
}
