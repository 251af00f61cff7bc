package io.turnstile.cli;

import io.turnstile.join.JoinStatus;
import io.turnstile.log.Member.Liveness;
import io.turnstile.server.ClusterStatus;
import io.turnstile.server.NodeStatus;
import io.turnstile.server.NodeStatus.MemberStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Renders the status of nodes and joins for a terminal. */
final class StatusTables {
  private static final int PROGRESS_BAR_WIDTH = 20;
  private static final int MAX_LISTED_SOURCES = 4;

  private StatusTables() {}

  static String renderCluster(ClusterStatus cluster) {
    var table =
        new TextTable(
            "NODE",
            "SQL",
            "ZONE",
            "ROLE",
            "STATE",
            "APPLIED",
            "LAG",
            "WRITES/S",
            "P99",
            "DATA",
            "VERSION",
            "NOTE");
    var joins = new ArrayList<NodeStatus>();
    for (ClusterStatus.Entry entry : cluster.nodes()) {
      MemberStatus member = entry.member();
      String role = member.sequencer() ? "sequencer" : member.voter() ? "voter" : "replica";
      NodeStatus status = entry.status();
      if (status == null) {
        if (member.liveness() == Liveness.DISPLACED) {
          table.addRow(
              member.nodeId(),
              "-",
              member.zone(),
              role,
              "DISPLACED",
              "",
              "",
              "",
              "",
              "",
              "",
              "another node has its address; remove it, or start it on another address");
        } else {
          table.addRow(
              member.nodeId(),
              member.sqlAddress(),
              member.zone(),
              role,
              entry.running() ? "SLOW" : "UNREACHABLE");
        }
        continue;
      }
      boolean isStoreClosed =
          status.state() != JoinStatus.State.SERVING
              && status.diskBytes() == 0
              && status.appliedPosition() == 0;
      table.addRow(
          member.nodeId(),
          member.sqlAddress(),
          member.zone(),
          role,
          member.leaving() ? "LEAVING" : status.state(),
          isStoreClosed ? "-" : status.appliedPosition(),
          isStoreClosed ? "-" : status.lagMillis() + " ms",
          status.writesPerSecond(),
          String.format(Locale.ROOT, "%.1f ms", status.writeP99Millis()),
          status.diskBytes() == 0 && status.state() != JoinStatus.State.SERVING
              ? "-"
              : Units.formatSize(status.diskBytes()),
          status.version(),
          renderNote(member, status));
      if (status.state() == JoinStatus.State.JOINING) {
        joins.add(status);
      }
    }
    return "Cluster "
        + cluster.clusterId()
        + "\n"
        + cluster.problems().stream().map(problem -> problem + "\n").collect(Collectors.joining())
        + table.render()
        + (joins.isEmpty() ? "" : "\n" + renderJoins(joins));
  }

  private static String renderNote(MemberStatus member, NodeStatus status) {
    if (status.verifyMismatch()) {
      return "verify disputes data";
    }
    return status.waitReason().isEmpty() && !member.voteRestriction().isEmpty() && !member.voter()
        ? "does not vote: " + member.voteRestriction()
        : status.waitReason();
  }

  static String renderJoins(List<NodeStatus> joins) {
    var table =
        new TextTable(
            "JOINER",
            "PHASE",
            "PROGRESS",
            "SHARDS",
            "COPIED",
            "REUSED",
            "RATE",
            "LIMIT",
            "REMAINING",
            "SOURCES",
            "BARRIER",
            "RESTARTS");
    for (NodeStatus status : joins) {
      table.addRow(
          status.nodeId(),
          status.phase(),
          Units.formatProgressBar(
              (double) status.copiedBytes() / Math.max(1, status.totalBytes()), PROGRESS_BAR_WIDTH),
          status.installedShardCount() + "/" + status.shardCount(),
          Units.formatSize(status.copiedBytes()) + " of " + Units.formatSize(status.totalBytes()),
          Units.formatSize(status.reusedBytes()),
          Units.formatSize(status.bytesPerSecond()) + "/s",
          status.copyLimit(),
          status.remainingMillis() == null
              ? "-"
              : Math.ceilDiv(status.remainingMillis(), 1000) + " s",
          renderSources(status.sourceNodeIds()),
          status.barrierPosition(),
          status.copyRestartCount()
              + (status.lastRestartReason().isEmpty()
                  ? ""
                  : " (" + status.lastRestartReason() + ")"));
    }
    return table.render();
  }

  private static String renderSources(List<Integer> nodeIds) {
    String listed =
        nodeIds.stream()
            .limit(MAX_LISTED_SOURCES)
            .map(String::valueOf)
            .collect(Collectors.joining(","));
    return nodeIds.size() > MAX_LISTED_SOURCES
        ? listed + " +" + (nodeIds.size() - MAX_LISTED_SOURCES)
        : listed;
  }
}
