package io.turnstile.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.SlotCursor;
import io.turnstile.server.backup.BackupProtocol;
import io.turnstile.server.backup.BackupProtocol.ArchiveProgress;
import io.turnstile.testing.NetworkLinks;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedNetwork;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import io.turnstile.transport.Address;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class ArchiveSourcesTest {
  private static final UUID OWNER_EPOCH = new UUID(5, 6);
  private static final List<Address> ADDRESSES =
      List.of(new Address("node-0", 7432), new Address("node-1", 7432));

  private final Simulation simulation = new Simulation(1);
  private final NetworkLinks links = new NetworkLinks(simulation);
  private final ArchiveSources original = new ArchiveSources(createNetwork("original"), ADDRESSES);

  @BeforeEach
  void startMembers() {
    Cursor cursor = Cursor.createInitial(new UUID(1, 2));
    for (Address address : ADDRESSES) {
      createNetwork(address.host())
          .register(
              BackupProtocol.REPORT_ARCHIVE,
              Runnable::run,
              _ ->
                  CompletableFuture.completedFuture(
                      new BackupProtocol.LogDescription(
                          new ChangeLog.Bounds(cursor, cursor), 1, false, ADDRESSES)));
    }
  }

  @Test
  void abandonsACallToAMemberThatAnswersNoReport() {
    reportPosition(original, 10);
    ArchiveSources.Source source = original.listSources().getFirst();
    links.isolateHost(source.address().host());
    reportPosition(original, 10);
    var response = new CompletableFuture<Boolean>().orTimeout(1, TimeUnit.MINUTES);
    assertThatThrownBy(() -> original.waitForResponse(source, response))
        .hasMessageContaining("has stopped answering");
  }

  /** The simulation stands still during the wait, so a call that is awaited never ends. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void doesNotWaitAgainForAMemberThatHasFailedItsLastReport() {
    links.isolateHost(ADDRESSES.getFirst().host());
    reportPosition(original, 10);
    CompletableFuture<Void> report = original.reportProgress(createProgress(11));
    simulation.runFor(Duration.ofSeconds(1));

    original.waitForAnsweringMembers();

    assertThat(report).isNotDone();
  }

  private void reportPosition(ArchiveSources sources, long position) {
    simulation.await(sources.reportProgress(createProgress(position)));
  }

  private static ArchiveProgress createProgress(long position) {
    return new ArchiveProgress(
        new UUID(1, 2),
        new UUID(3, 4),
        OWNER_EPOCH,
        new SlotCursor(0, new LogPosition(position), Optional.empty()));
  }

  private SimulatedNetwork createNetwork(String host) {
    return new SimulatedNetwork(
        simulation,
        links,
        host,
        new SimulatedProcess(simulation, host, new SimulatedDisk(simulation)));
  }
}
