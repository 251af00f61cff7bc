package io.turnstile.backup;

import io.turnstile.backup.ArchiveSources.Source;
import io.turnstile.backup.BackupException.Kind;
import io.turnstile.join.JoinStatus;
import io.turnstile.log.SlotCursor;
import io.turnstile.runtime.Environment;
import io.turnstile.server.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows what can change at {@code --endpoints} while an archiver runs: the members, the cluster,
 * its version and the certificates. Not thread-safe.
 */
final class EndpointMonitor {
  private static final Logger logger = LoggerFactory.getLogger(EndpointMonitor.class);
  private static final Duration CERTIFICATE_RELOAD_INTERVAL = Duration.ofSeconds(2);

  private final Environment environment;
  private final ClusterConnection cluster;
  private final LogArchive archive;
  private final ArchiveSources sources;
  private final ArchiveSlot slot;
  private final EndpointPoller endpointPoller;
  private long nextCertificateReloadNanos = System.nanoTime();
  private String lastCertificateProblem = "";

  EndpointMonitor(
      Environment environment,
      ClusterConnection cluster,
      LogArchive archive,
      ArchiveSources sources,
      ArchiveSlot slot) {
    this.environment = environment;
    this.cluster = cluster;
    this.archive = archive;
    this.sources = sources;
    this.slot = slot;
    endpointPoller = new EndpointPoller(cluster.endpoints());
  }

  void reloadCertificatesIfDue() {
    if (System.nanoTime() - nextCertificateReloadNanos >= 0) {
      nextCertificateReloadNanos = System.nanoTime() + CERTIFICATE_RELOAD_INTERVAL.toNanos();
      String problem = cluster.reloadCertificates().orElse("");
      if (!problem.isEmpty() && !problem.equals(lastCertificateProblem)) {
        logger.warn("Cannot reload the certificates; the previous ones stay in use: {}", problem);
      }
      lastCertificateProblem = problem;
    }
  }

  /**
   * Learns the members from {@code --endpoints} again, and fails if another cluster serves there,
   * unless the archive's own also does and has a sequencer. A replica answers long after its voters
   * are lost.
   */
  void checkEndpoints() {
    List<Source> answeringSources = sources.listSources();
    boolean hasSequencer = answeringSources.stream().anyMatch(source -> source.log().isSequencer());
    List<NodeStatus> otherStatuses = new ArrayList<>();
    for (NodeStatus status : endpointPoller.takeStatuses()) {
      if (!status.clusterId().equals(cluster.status().clusterId())) {
        if (status.state() == JoinStatus.State.SERVING) {
          otherStatuses.add(status);
        }
      } else if (hasSequencer) {
        return;
      } else if (answeringSources.isEmpty()) {
        sources.addMemberAddresses(ClusterConnection.listMemberAddresses(status));
      }
    }
    if (otherStatuses.isEmpty()) {
      return;
    }
    try (var other = ClusterConnection.open(cluster.endpoints(), otherStatuses.getFirst())) {
      // That cluster then keeps its log, and raises the alert until it has an archive.
      try {
        var _ = other.changeSlots(List.of(slot.createAcquisition(SlotCursor.UNKNOWN)));
      } catch (BackupException e) {
        logger.warn("The other cluster keeps no log for an archive: {}", e.getMessage());
      }
      throw new BackupException(
          Kind.MISMATCH,
          "directory=%s is an archive of cluster %s; --endpoints now has cluster %s. Archive to a new directory, take a backup, and run 'turnstile log release'"
              .formatted(
                  archive.directory(), cluster.status().clusterId(), other.status().clusterId()));
    }
  }

  /** Marks the archive with the versions that the endpoints have reported since the last poll. */
  void admitReportedVersions() {
    endpointPoller.takeStatuses().forEach(status -> admitVersion(environment, cluster, status));
  }

  /** Marks the archive with the cluster's version, or throws if this release cannot read that. */
  static void admitVersion(Environment environment, ClusterConnection cluster, NodeStatus status) {
    if (status.clusterId().equals(cluster.status().clusterId())) {
      environment.getVersionGate().admitVersion(ClusterConnection.getClusterVersion(status));
    }
  }
}
