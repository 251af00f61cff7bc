package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.runCommand;
import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.log.LogInspector;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.server.SecretsDirectory;
import io.turnstile.server.SecretsGenerator;
import io.turnstile.server.http.NodeRoutes.RemoveRequest;
import io.turnstile.workload.Queries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows "Undo a mistaken statement" of docs/backup.md, and then loses a majority. */
@Execution(ExecutionMode.CONCURRENT)
final class ArchiveTest {
  @RegisterExtension final TestCluster testCluster = new TestCluster();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final Set<Long> acknowledgedIds = ConcurrentHashMap.newKeySet();
  private final AtomicLong lastId = new AtomicLong();
  private final List<Process> archivers = new ArrayList<>();
  private String countOption = "--count-keys=false";
  private volatile boolean isSelling = true;

  @AfterEach
  void stopWritersAndArchivers() throws InterruptedException {
    isSelling = false;
    for (Process archiver : archivers) {
      archiver.destroyForcibly().waitFor();
    }
  }

  @Test
  void restoresToBeforeAMistakeAndBothHistoriesOfARecovery() throws Exception {
    LocalCluster cluster = testCluster.start(3);
    testCluster.waitUntilAllVote();
    LocalNode node = cluster.getNode(0);
    executeSql(
        node,
        "CREATE TABLE payments (id bigint PRIMARY KEY, token uuid UNIQUE DEFAULT gen_random_uuid())");
    startArchiver();
    waitUntil(
        "the archiver has its slot",
        () -> testCluster.runClientCommand("log", "slots").output().contains("archive-"));
    List<Thread> writers = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      LocalNode origin = cluster.getNode(index % 3);
      writers.add(Thread.ofPlatform().start(() -> insertPayments(origin)));
    }
    waitForPayments();
    testCluster.runClientCommand("backup", "--output", getPath("backup")).assertSuccess();
    waitForPayments();
    LocalNode sequencer = testCluster.waitForSequencer();
    sequencer.kill();
    waitForPayments();
    archivers.getLast().destroyForcibly().waitFor();
    testCluster.restart(sequencer);
    waitUntil(
        "the restarted node reports the archive's lag", () -> getArchiveLagSeconds(sequencer) > 2);
    startArchiver();
    waitUntil("the archive has caught up", () -> getArchiveLagSeconds(sequencer) < 1);

    Set<Long> earlierIds = Set.copyOf(acknowledgedIds);
    List<Long> deletedIds = queryIds(cluster, "DELETE FROM payments RETURNING id");
    assertThat(Set.copyOf(deletedIds)).containsAll(earlierIds);
    waitForPayments();
    isSelling = false;
    for (Thread writer : writers) {
      writer.join();
    }

    String[] dump = {
      "log",
      "dump",
      "--archive",
      getPath("archive"),
      "--table=payments",
      "--user=turnstile",
      "--min-rows=2",
      "--format=json"
    };
    waitUntil("the mistake is archived", () -> !runCommand(dump).assertSuccess().isEmpty());
    var mistake = NodeClient.JSON.readTree(runCommand(dump).assertSuccess());
    assertThat(mistake.get("tables").propertyNames()).containsExactly("payments");
    assertThat(mistake.at("/tables/payments/deleted").asInt()).isEqualTo(deletedIds.size());
    // The log of earlier releases is always counted in this way.
    List<String> countingDump = new ArrayList<>(List.of(dump));
    countingDump.add("--count-keys");
    var counted =
        NodeClient.JSON.readTree(runCommand(countingDump.toArray(String[]::new)).assertSuccess());
    assertThat(counted.get("position")).isEqualTo(mistake.get("position"));
    assertThat(counted.get("tables").propertyNames()).containsExactly("payments");
    assertThat(counted.at("/tables/payments/deleted").asInt()).isEqualTo(deletedIds.size());
    try (LocalCluster restored =
        restoreCluster("archive", "--before-position=" + mistake.get("position"))) {
      assertThat(queryIds(restored, "SELECT id FROM payments")).isEqualTo(deletedIds);
      copyRowsBack(restored, cluster);
    }
    assertThat(Set.copyOf(queryIds(cluster, "SELECT id FROM payments")))
        .containsAll(acknowledgedIds);

    checkRecovery(cluster);
  }

  @Test
  void archiverFollowsACertificateRotationAndExitsIfAnotherClusterTakesTheEndpoints()
      throws Exception {
    LocalCluster cluster = testCluster.start(1);
    LocalNode node = cluster.getNode(0);
    testCluster.runClientCommand("backup", "--output", getPath("backup")).assertSuccess();
    startArchiver();
    executeSql(node, "CREATE TABLE history (id bigint); INSERT INTO history VALUES (1)");
    waitUntilArchived("history written=1");

    node.stop();
    SecretsDirectory secrets = cluster.getSecrets().orElseThrow();
    SecretsDirectory next = SecretsGenerator.createSecrets(directory.resolve("next"), List.of());
    for (String name : List.of("ca.crt", "node.crt", "node.key")) {
      Files.writeString(secrets.path().resolve(name), Files.readString(next.path().resolve(name)));
    }
    startWithNewCertificates(cluster, node);
    executeSql(node, "INSERT INTO history VALUES (2), (3)");
    waitUntilArchived("history written=2");

    node.stop();
    new SystemDisk().deleteRecursively(node.getDataDirectory());
    restoreNode(node, "archive", Stream.of("--new-cluster"));
    startWithNewCertificates(cluster, node);
    waitUntil("the archiver exits", () -> !archivers.getLast().isAlive());
    assertThat(archivers.getLast().exitValue()).isEqualTo(ExitCode.MISMATCH);
    waitUntil("the new cluster reports a lag", () -> getArchiveLagSeconds(node) > 0);
  }

  @Test
  void archiverExitsIfAnotherClusterTakesAnEndpointWhileAnOldReplicaAnswers() throws Exception {
    LocalCluster cluster = testCluster.start(1);
    LocalNode voter = cluster.getNode(0);
    cluster.waitUntilServing(
        cluster.addNodes(1, new LocalCluster.NodeOptions(List.of("--never-vote"), List.of())),
        TestCluster.TIMEOUT);
    testCluster.runClientCommand("backup", "--output", getPath("backup")).assertSuccess();
    startArchiver();
    executeSql(voter, "CREATE TABLE history (id bigint); INSERT INTO history VALUES (1)");
    waitUntilArchived("history written=1");

    voter.kill();
    new SystemDisk().deleteRecursively(voter.getDataDirectory());
    restoreNode(voter, "archive", Stream.of("--new-cluster"));
    // The default seeds include the replica, which belongs to the old cluster.
    cluster.startNode(
        voter,
        new LocalCluster.NodeOptions(
            List.of("--join", voter.getPeerAddress().toString()), List.of()));
    cluster.waitUntilServing(List.of(voter), TestCluster.TIMEOUT);
    waitUntil("the archiver exits", () -> !archivers.getLast().isAlive());
    assertThat(archivers.getLast().exitValue()).isEqualTo(ExitCode.MISMATCH);
    waitUntil("the new cluster reports a lag", () -> getArchiveLagSeconds(voter) > 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dumpSelectsTheCommitsBeforeARenameByEitherName(boolean shouldCountKeys) throws Exception {
    countOption = "--count-keys=" + shouldCountKeys;
    LocalNode node = testCluster.start(1).getNode(0);
    executeSql(node, "CREATE TABLE payments (id int); INSERT INTO payments VALUES (1), (2), (3)");
    archiveOnce("after-create", "--start-at-end").assertSuccess();
    archiveOnce("without-names", "--start-at-end").assertSuccess();
    // As for an archive that reads the catalog only after the rename.
    Files.delete(directory.resolve("without-names/table-names"));
    long deletePosition = testCluster.getStatus(node).appliedPosition() + 1;
    executeSql(node, "DELETE FROM payments");
    executeSql(node, "ALTER TABLE payments RENAME TO payments_old; CREATE TABLE payments (id int)");
    executeSql(node, "INSERT INTO payments_old VALUES (1), (2), (3), (4), (5), (6), (7)");
    for (String name : List.of("with-create", "after-create", "without-names")) {
      archiveOnce(name).assertSuccess();
      for (long fromPosition : List.of(deletePosition, 0L)) {
        assertThat(dumpTable(name, "payments", fromPosition))
            .as("archive=%s fromPosition=%d", name, fromPosition)
            .contains("deleted=3")
            .doesNotContain("payments_old written=7");
        assertThat(dumpTable(name, "payments_old", fromPosition))
            .as("archive=%s fromPosition=%d", name, fromPosition)
            .contains("deleted=3", "payments_old written=7");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dumpSelectsTheCommitsBeforeATruncationByALaterName(boolean shouldCountKeys)
      throws Exception {
    countOption = "--count-keys=" + shouldCountKeys;
    LocalNode node = testCluster.start(1).getNode(0);
    executeSql(node, "CREATE TABLE payments (id int); INSERT INTO payments VALUES (1), (2), (3)");
    executeSql(node, "DELETE FROM payments");
    executeSql(node, "TRUNCATE payments");
    executeSql(node, "ALTER TABLE payments RENAME TO receipts");
    archiveOnce("archive").assertSuccess();

    assertThat(dumpTable("archive", "payments", 0)).contains("deleted=3");
    assertThat(dumpTable("archive", "receipts", 0)).contains("deleted=3");

    executeSql(node, "INSERT INTO receipts VALUES (1), (2), (3), (4), (5)");
    executeSql(node, "TRUNCATE receipts; ALTER TABLE receipts RENAME TO invoices");
    executeSql(node, "DROP TABLE invoices; CREATE TABLE invoices (id int)");
    executeSql(node, "ALTER TABLE invoices RENAME TO unrelated");
    archiveOnce("archive").assertSuccess();

    assertThat(dumpTable("archive", "payments", 0)).doesNotContain("written=5");
    assertThat(dumpTable("archive", "invoices", 0)).contains("deleted=3", "written=5");
    assertThat(dumpTable("archive", "unrelated", 0)).doesNotContain("deleted=3", "written=5");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dumpReportsOnlineSchemaChangesWithTheirUserAndWithoutRows(boolean shouldCountKeys)
      throws Exception {
    countOption = "--count-keys=" + shouldCountKeys;
    LocalNode node = testCluster.start(1).getNode(0);
    executeSql(node, "CREATE TABLE payments (id int); INSERT INTO payments VALUES (1), (2), (3)");
    for (String statement :
        List.of(
            "CREATE INDEX ON payments (id)",
            "ALTER TABLE payments ADD CHECK (id > 0)",
            "ALTER TABLE payments ADD PRIMARY KEY (id)")) {
      long fromPosition = testCluster.getStatus(node).appliedPosition() + 1;
      executeSql(node, statement);
      archiveOnce("archive").assertSuccess();

      assertThat(
              runCommand(
                      "log",
                      "dump",
                      "--archive=" + getPath("archive"),
                      "--user=turnstile",
                      countOption,
                      "--from=" + fromPosition)
                  .assertSuccess())
          .as(statement)
          .contains("pg_catalog written=")
          .doesNotContain("relation-");
    }
    assertThat(dumpTable("archive", "payments", 0))
        .containsOnlyOnce("payments written=3")
        .doesNotContain("payments cleared");

    executeSql(node, "TRUNCATE payments");
    archiveOnce("archive").assertSuccess();
    assertThat(dumpTable("archive", "payments", 0)).containsOnlyOnce("payments cleared");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dumpFromInsideAnOnlinePrimaryKeyReportsNoRows(boolean shouldCountKeys) throws Exception {
    countOption = "--count-keys=" + shouldCountKeys;
    LocalNode node = testCluster.start(1).getNode(0);
    for (String name : List.of("payments", "orders")) {
      executeSql(node, "CREATE TABLE " + name + " (id int, token int UNIQUE)");
      executeSql(node, "INSERT INTO " + name + " VALUES (1), (2), (3)");
    }
    long startPosition = testCluster.getStatus(node).appliedPosition() + 1;
    executeSql(node, "ALTER TABLE payments ADD PRIMARY KEY (id)");
    long endPosition = testCluster.getStatus(node).appliedPosition() + 1;
    executeSql(node, "INSERT INTO payments VALUES (4), (5)");
    executeSql(node, "BEGIN; TRUNCATE orders; ALTER TABLE orders ADD PRIMARY KEY (id); COMMIT");
    archiveOnce("archive").assertSuccess();

    for (long position = startPosition; position <= endPosition; position++) {
      assertThat(
              runCommand(
                      "log",
                      "dump",
                      "--archive=" + getPath("archive"),
                      "--from=" + position,
                      countOption)
                  .assertSuccess())
          .as("fromPosition=%d", position)
          .contains("payments written=2", "orders cleared")
          .doesNotContain("payments written=3", "payments cleared");
    }
  }

  @Test
  void dumpAndPruneExitWithMismatchOnADamagedArchive() throws Exception {
    testCluster.start(1);
    testCluster.runClientCommand("backup", "--output", getPath("backup")).assertSuccess();
    archiveOnce("archive").assertSuccess();
    Path segment = directory.resolve("archive/log-000001/00000000000000000000.log");
    byte[] bytes = Files.readAllBytes(segment);
    bytes[20] ^= 1;
    Files.write(segment, bytes);

    String archive = "--archive=" + getPath("archive");
    assertThat(
            List.of(
                runCommand("log", "dump", archive),
                runCommand("log", "prune", archive, "--backup", getPath("backup"))))
        .allSatisfy(
            result -> {
              assertThat(result.output()).contains("is damaged");
              assertThat(result.exitCode()).isEqualTo(ExitCode.MISMATCH);
            });
  }

  @Test
  void dumpReportsAMissingFirstSegment() throws Exception {
    LocalNode node = testCluster.start(1).getNode(0);
    Path part = directory.resolve("archive/log-000001");
    Path firstSegment = part.resolve("00000000000000000000.log");
    var inspector = new LogInspector(new SystemDisk(), part);
    List<LogPosition> ends = new ArrayList<>();
    List<Integer> offsets = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      executeSql(node, "CREATE TABLE table" + index + " (id int)");
      archiveOnce("archive").assertSuccess();
      ends.add(inspector.findSyncMark().orElseThrow());
      offsets.add(Math.toIntExact(Files.size(firstSegment)));
    }
    // Splits the segment into three, and rebuilds the manifest.
    byte[] bytes = Files.readAllBytes(firstSegment);
    Path secondSegment = part.resolve("%020d.log".formatted(ends.get(0).value()));
    Files.write(firstSegment, Arrays.copyOf(bytes, offsets.get(0)));
    Files.write(secondSegment, Arrays.copyOfRange(bytes, offsets.get(0), offsets.get(1)));
    Files.write(
        part.resolve("%020d.log".formatted(ends.get(1).value())),
        Arrays.copyOfRange(bytes, offsets.get(1), bytes.length));
    for (Path path : inspector.disk().listDirectory(part, ".*manifest.*")) {
      Files.delete(path);
    }
    inspector.prepareCommittedLog();
    String archive = "--archive=" + getPath("archive");

    Files.delete(firstSegment);
    TestCluster.CommandResult unmarked = runCommand("log", "dump", archive);
    assertThat(unmarked.output()).contains("is missing before position=" + ends.get(0));
    assertThat(unmarked.exitCode()).isEqualTo(ExitCode.MISMATCH);

    assertThat(inspector.deleteSegmentsBefore(ends.get(0))).isZero();
    assertThat(runCommand("log", "dump", archive).assertSuccess()).doesNotContain("is missing");

    Files.delete(secondSegment);
    TestCluster.CommandResult marked = runCommand("log", "dump", archive);
    assertThat(marked.output()).contains("Commit", "is missing before position=" + ends.get(1));
    assertThat(marked.exitCode()).isEqualTo(ExitCode.MISMATCH);
    runCommand("log", "dump", archive, "--from=" + ends.get(1).plus(1)).assertSuccess();

    assertThat(archiveOnce("archive").exitCode()).isEqualTo(ExitCode.MISMATCH);

    // In an archive of an earlier release, the archiver's next manifest omits the lost segment.
    Files.delete(part.resolveSibling("archive-parts"));
    executeSql(node, "CREATE TABLE later (id int)");
    archiveOnce("archive").assertSuccess();
    TestCluster.CommandResult unlisted = runCommand("log", "dump", archive);
    assertThat(unlisted.exitCode()).isEqualTo(ExitCode.MISMATCH);
  }

  @Test
  void previousReleaseRefusesAPartOfALaterClusterVersion() throws Exception {
    testCluster.start(1);
    archiveOnce("archive").assertSuccess();
    var dump =
        new ProcessBuilder(
            TestCluster.LAUNCHER, "log", "dump", "--archive=" + getPath("archive/log-000001"));

    TestCluster.CommandResult result =
        TestCluster.runProcess(PreviousRelease.replaceLauncher(dump));

    assertThat(result.output()).contains("clusterVersion=2");
    assertThat(result.exitCode()).isEqualTo(ExitCode.FAILURE);
  }

  @Test
  void dumpCountsEachRowOfAStagedTransactionOnce() throws Exception {
    LocalNode node = testCluster.start(1).getNode(0);
    executeSql(node, "CREATE TABLE payments (id int PRIMARY KEY, note text)");
    executeSql(node, "INSERT INTO payments SELECT generate_series(1, 5000)");
    executeSql(
        node,
        """
        BEGIN;
        UPDATE payments SET note = repeat('a', 5000);
        UPDATE payments SET note = repeat('b', 5000);
        UPDATE payments SET note = 'c' WHERE id <= 20;
        DELETE FROM payments WHERE id <= 10;
        COMMIT
        """);
    archiveOnce("archive").assertSuccess();

    assertThat(dumpTable("archive", "payments", 0))
        .contains("payments written=10020 deleted=10")
        .isEqualTo(dumpTable("archive", "public.payments", 0));
    countOption = "--count-keys";
    assertThat(dumpTable("archive", "payments", 0)).contains("payments written=4990 deleted=10");
  }

  @Test
  void dumpCountsAStagedRowInsteadOfItsEarlierBufferedChange() throws Exception {
    LocalNode node = testCluster.start(1).getNode(0);
    executeSql(node, "CREATE TABLE payments (id int PRIMARY KEY, note text)");
    executeSql(node, "INSERT INTO payments SELECT generate_series(1, 5000)");
    executeSql(
        node,
        """
        BEGIN;
        DELETE FROM payments;
        INSERT INTO payments SELECT generate_series(1, 4900), repeat('a', 5000);
        DELETE FROM payments WHERE id <= 10;
        COMMIT
        """);
    archiveOnce("archive").assertSuccess();

    assertThat(dumpTable("archive", "payments", 0))
        .contains("payments written=4900 inserted=4900 deleted=5010");
    countOption = "--count-keys";
    assertThat(dumpTable("archive", "payments", 0)).contains("payments written=4890 deleted=110");
  }

  @Test
  void dumpOfOneCommitNeedsNoEarlierLogAndNoStoredNames() throws Exception {
    LocalNode node = testCluster.start(1).getNode(0);
    executeSql(node, "CREATE TABLE payments (id int PRIMARY KEY, note text); CREATE TABLE old ()");
    executeSql(
        node,
        """
        BEGIN; INSERT INTO payments SELECT generate_series(1, 3000), repeat('a', 5000);
        SAVEPOINT s; DELETE FROM payments; TRUNCATE payments; ROLLBACK TO s; DROP TABLE old; COMMIT""");
    archiveOnce("archive").assertSuccess();
    String position =
        dumpTable("archive", "payments", 0).lines().toList().getLast().strip().split(" ", 2)[0];

    assertThat(
            runCommand(
                    "log",
                    "dump",
                    "--data-dir=" + node.getDataDirectory(),
                    "--from=" + position,
                    "--to=" + position)
                .assertSuccess())
        .contains("; old cleared; payments written=3000 inserted=3000; pg_catalog ");
  }

  private String dumpTable(String archiveName, String tableName, long fromPosition) {
    return runCommand(
            "log",
            "dump",
            "--archive=" + getPath(archiveName),
            "--table=" + tableName,
            countOption,
            "--from=" + fromPosition)
        .assertSuccess();
  }

  @Test
  void joinerLearnsOfAStoppedArchiveAndTheLastNodeWithItsLogIsNotRemoved() throws Exception {
    LocalCluster cluster = testCluster.start(1);
    archiveWithDocumentedSecrets(cluster);
    executeSql(cluster.getNode(0), "CREATE TABLE history (id bigint)");
    cluster.waitUntilServing(
        cluster.addNodes(1, LocalCluster.NodeOptions.NONE), TestCluster.TIMEOUT);
    waitUntil("the joiner reports the lag", () -> getArchiveLagSeconds(cluster.getNode(1)) > 0);
    TestCluster.CommandResult refusal = testCluster.runClientCommand("node", "remove", "1");
    assertThat(refusal.output()).contains("has not read; no node was removed");
    assertThat(refusal.exitCode()).isEqualTo(ExitCode.FAILURE);
    assertThatThrownBy(
            () ->
                cluster
                    .getClient()
                    .post(
                        cluster.getNode(1).getHttpAddress(),
                        "/remove",
                        new RemoveRequest(1),
                        RemoveRequest.class,
                        TestCluster.TIMEOUT))
        .hasMessageContaining("answered 409")
        .hasMessageContaining("has not read; the node was not removed");
    archiveOnce("archive").assertSuccess();
    testCluster.runClientCommand("node", "remove", "1").assertSuccess();
  }

  /** Swapping all files but the lock file keeps the location, as a block-level clone does. */
  @Test
  void anArchiveAndItsExactCloneGetASlotEachThatOnlyAnOperatorDrops() throws Exception {
    LocalNode node = testCluster.start(1).getNode(0);
    archiveOnce("archive").assertSuccess();
    assertThat(getArchiveLagSeconds(node)).isZero();
    TestCluster.copyDirectory(directory.resolve("archive"), directory.resolve("original"));
    executeSql(node, "CREATE TABLE history (id bigint)");
    archiveOnce("archive").assertSuccess();
    List<String> cloneSlotNames = listSlotNames();
    assertThat(cloneSlotNames).hasSize(1);

    for (String name : List.of("archive-id", "log-000001")) {
      new SystemDisk().deleteRecursively(directory.resolve("archive").resolve(name));
      Files.move(
          directory.resolve("original").resolve(name), directory.resolve("archive").resolve(name));
    }
    startArchiver();
    waitUntil("the original has its own slot", () -> listSlotNames().size() == 2);
    waitUntil("the stopped clone lags", () -> getArchiveLagSeconds(node) > 1);
    List<String> originalSlotNames = new ArrayList<>(listSlotNames());
    originalSlotNames.removeAll(cloneSlotNames);

    TestCluster.CommandResult refusal =
        testCluster.runClientCommand("log", "drop-slot", originalSlotNames.getFirst());
    assertThat(refusal.output()).contains("is in use");
    assertThat(refusal.exitCode()).isEqualTo(ExitCode.FAILURE);
    assertThat(testCluster.runClientCommand("log", "drop-slot", "other").exitCode())
        .isEqualTo(ExitCode.INVALID_ARGUMENTS);
    assertThat(testCluster.runClientCommand("log", "release").assertSuccess())
        .contains("Dropped slot " + cloneSlotNames.getFirst());
    assertThat(listSlotNames()).isEqualTo(originalSlotNames);
    waitUntil("no archive lags", () -> getArchiveLagSeconds(node) == 0);
  }

  private List<String> listSlotNames() throws Exception {
    return testCluster
        .runClientCommand("log", "slots")
        .assertSuccess()
        .lines()
        .filter(line -> line.startsWith("archive-"))
        .map(line -> line.substring(0, line.indexOf(' ')))
        .toList();
  }

  @Test
  void damagedLogEntryWithoutAnotherCopyIsReportedAndCanBeSkipped() throws Exception {
    LocalNode node = testCluster.start(1).getNode(0);
    executeSql(node, "CREATE TABLE history (id bigint)");
    node.stop();
    Path segment = node.getDataDirectory().resolve("log/00000000000000000000.log");
    byte[] bytes = Files.readAllBytes(segment);
    bytes[20] ^= 1;
    Files.write(segment, bytes);
    testCluster.restart(node);
    TestCluster.CommandResult result =
        CompletableFuture.supplyAsync(() -> archiveOnce("archive"), Thread::startVirtualThread)
            .get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    assertThat(result.output()).contains("Damaged", "--start-at-end");
    assertThat(result.exitCode()).isEqualTo(ExitCode.MISMATCH);
    assertThat(testCluster.fetchPage(node, "/metrics").body())
        .containsPattern("\nturnstile_storage_damage_reports_total [1-9]");

    archiveOnce("next", "--start-at-end").assertSuccess();
    executeSql(node, "INSERT INTO history VALUES (1)");
    archiveOnce("next").assertSuccess();
    assertThat(runCommand("log", "dump", "--archive", getPath("next")).assertSuccess())
        .contains("history written=1");
  }

  @Test
  void archivesTheEntriesAfterAnArchivedDamagedEntryAfterARestart() throws Exception {
    LocalNode node = testCluster.start(1).getNode(0);
    archiveOnce("archive").assertSuccess();
    executeSql(node, "CREATE TABLE history (id bigint)");
    node.stop();
    Path segment = node.getDataDirectory().resolve("log/00000000000000000000.log");
    byte[] bytes = Files.readAllBytes(segment);
    bytes[20] ^= 1;
    Files.write(segment, bytes);
    testCluster.restart(node);
    assertThat(archiveOnce("archive").assertSuccess()).doesNotContain("Damaged");
    assertThat(dumpTable("archive", "pg_catalog", 0)).contains("pg_catalog written=");
  }

  /** Installs the files that the manual names, and uses the options of the shipped unit. */
  private void archiveWithDocumentedSecrets(LocalCluster cluster) throws Exception {
    String unit = Files.readString(Path.of("../deploy/turnstile-archive.service"));
    assertThat(unit)
        .contains("TURNSTILE_SECRETS_DIR=/etc/turnstile/archive-secrets\n", " --user reader ");
    assertThat(Path.of("../docs/backup.md"))
        .content()
        .contains(
            "secrets/{ca.crt,backup.crt,backup.key} /etc/turnstile/archive-secrets",
            "grep ':reader:' secrets/pgpass");
    SecretsDirectory secrets = cluster.getSecrets().orElseThrow();
    Path installed = Files.createDirectory(directory.resolve("archive-secrets"));
    for (String name : List.of("ca.crt", "backup.crt", "backup.key")) {
      Files.copy(secrets.path().resolve(name), installed.resolve(name));
    }
    Files.write(
        installed.resolve("pgpass"),
        Files.readAllLines(secrets.getPasswordFile()).stream()
            .filter(line -> line.contains(":reader:"))
            .toList());
    runCommand(
            "log",
            "archive",
            "--once",
            "--user=reader",
            "--archive=" + getPath("archive"),
            "--secrets-dir=" + installed,
            "--endpoints=" + cluster.getNode(0).getHttpAddress())
        .assertSuccess();
  }

  private TestCluster.CommandResult archiveOnce(String name, String... options) {
    return testCluster.runClientCommand(
        Stream.concat(
                Stream.of("log", "archive", "--once", "--archive", getPath(name)),
                Stream.of(options))
            .toArray(String[]::new));
  }

  /** The cluster's own client still trusts only the previous CA. */
  private void startWithNewCertificates(LocalCluster cluster, LocalNode node) throws Exception {
    cluster.startNode(node, LocalCluster.NodeOptions.NONE);
    waitUntil(
        "the node serves",
        () -> {
          try (Connection connection = testCluster.connect(node)) {
            return Queries.queryLong(connection, "SELECT count(*) FROM history") > 0;
          } catch (SQLException notServing) {
            return false;
          }
        });
  }

  private void waitUntilArchived(String text) throws Exception {
    waitUntil(
        "the archive has " + text,
        () -> runCommand("log", "dump", "--archive", getPath("archive")).output().contains(text));
  }

  private void checkRecovery(LocalCluster cluster) throws Exception {
    LocalNode survivor = cluster.getNode(0);
    survivor.stop();
    executeSql(
        cluster.getNode(1), "CREATE TABLE history (id bigint); INSERT INTO history VALUES (1)");
    waitUntil(
        "the commit is archived",
        () ->
            runCommand("log", "dump", "--archive", getPath("archive"), "--table=history")
                .assertSuccess()
                .contains("history written=1"));
    cluster.getNode(1).kill();
    cluster.getNode(2).kill();
    cluster.startNode(survivor, LocalCluster.NodeOptions.NONE);
    testCluster.recoverCluster();
    cluster.waitUntilServing(List.of(survivor), TestCluster.TIMEOUT);
    executeSql(survivor, "CREATE TABLE history (id bigint); INSERT INTO history VALUES (2), (3)");
    waitUntil(
        "the new history is archived",
        () ->
            runCommand("log", "dump", "--archive", getPath("archive"), "--table=history")
                .assertSuccess()
                .contains("history written=2"));

    try (LocalCluster discarded = restoreCluster("archive/log-000001")) {
      assertThat(queryIds(discarded, "SELECT id FROM history")).containsExactly(1L);
    }
    restoreNode(cluster.planNode(3), "archive", Stream.of("--replica"));
    cluster.waitUntilServing(
        cluster.addNodes(1, LocalCluster.NodeOptions.NONE), TestCluster.TIMEOUT);
    LocalNode replica = cluster.getNode(3);
    assertThat(testCluster.getStatus(replica).snapshotBytesReceived()).isZero();
    try (Connection connection = testCluster.connect(replica)) {
      assertThat(Queries.queryLong(connection, "SELECT sum(id) FROM history")).isEqualTo(5);
    }
  }

  private void startArchiver() throws IOException {
    archivers.add(
        testCluster
            .createClientProcess("log", "archive", "--archive", getPath("archive"))
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("archiver-" + archivers.size() + ".log").toFile())
            .start());
  }

  private void insertPayments(LocalNode origin) {
    while (isSelling) {
      try (Connection connection = testCluster.connect(origin)) {
        while (isSelling) {
          long id = lastId.incrementAndGet();
          Queries.execute(connection, "INSERT INTO payments VALUES (" + id + ")");
          acknowledgedIds.add(id);
          LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
        }
      } catch (SQLException | IOException nodeIsDown) {
        LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
      }
    }
  }

  private void waitForPayments() throws Exception {
    int expectedCount = acknowledgedIds.size() + 100;
    waitUntil("payments commit", () -> acknowledgedIds.size() >= expectedCount);
  }

  private double getArchiveLagSeconds(LocalNode node) throws Exception {
    String prefix = "turnstile_archive_lag_seconds ";
    return testCluster
        .fetchPage(node, "/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(prefix))
        .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
        .findFirst()
        .orElseThrow();
  }

  private LocalCluster restoreCluster(String archiveName, String... options) throws Exception {
    var settings =
        new LocalCluster.Settings(
            LocalCluster.findFreeBasePort(1), true, List.of("--memory", "768MiB"));
    LocalCluster restored =
        LocalCluster.create(Files.createTempDirectory(directory, "restored"), settings);
    restoreNode(
        restored.planNode(0),
        archiveName,
        Stream.concat(Stream.of("--new-cluster"), Stream.of(options)));
    restored.waitUntilServing(
        restored.addNodes(1, LocalCluster.NodeOptions.NONE), TestCluster.TIMEOUT);
    return restored;
  }

  private void restoreNode(LocalNode node, String archiveName, Stream<String> options) {
    Stream<String> command =
        Stream.of(
            "restore",
            "--backup",
            getPath("backup"),
            "--archive",
            getPath(archiveName),
            "--data-dir=" + node.getDataDirectory());
    runCommand(Stream.concat(command, options).toArray(String[]::new)).assertSuccess();
  }

  /** Runs the manual's own commands. */
  private static void copyRowsBack(LocalCluster restored, LocalCluster live) throws Exception {
    TestCluster.requireProgram("psql --version");
    String script =
        Pattern.compile("```sh\n([^`]*)```")
            .matcher(Files.readString(Path.of("../docs/backup.md")))
            .results()
            .map(block -> block.group(1))
            .filter(block -> block.contains("$RESTORED"))
            .findFirst()
            .orElseThrow();
    var builder = new ProcessBuilder("bash", "-eo", "pipefail", "-c", script);
    builder
        .environment()
        .put("RESTORED", "postgresql://turnstile@" + restored.getNode(0).getSqlAddress());
    builder.environment().put("LIVE", "postgresql://turnstile@" + live.getNode(0).getSqlAddress());
    builder
        .environment()
        .put("PGPASSFILE", live.getSecrets().orElseThrow().getPasswordFile().toString());
    TestCluster.runProcess(builder).assertSuccess();
  }

  private void executeSql(LocalNode node, String sql) throws Exception {
    try (Connection connection = testCluster.connect(node)) {
      Queries.execute(connection, sql);
    }
  }

  private static List<Long> queryIds(LocalCluster cluster, String query) throws Exception {
    List<Long> ids = new ArrayList<>();
    try (Connection connection =
            DriverManager.getConnection(cluster.getJdbcUrl(cluster.getNode(0)));
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      while (rows.next()) {
        ids.add(rows.getLong(1));
      }
    }
    return ids.stream().sorted().toList();
  }

  private String getPath(String name) {
    return directory.resolve(name).toString();
  }
}
