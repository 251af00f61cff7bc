package io.turnstile.server;

import io.turnstile.join.JoinStatus;
import io.turnstile.log.Member.Liveness;
import io.turnstile.server.ClusterStatus.Entry;
import io.turnstile.server.NodeStatus.MemberStatus;
import io.turnstile.snapshot.CopyLimit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Summarizes the members' statuses for {@code node list} and the dashboard. */
final class ClusterHealth {
  private static final Set<CopyLimit> STOPPING_LIMITS =
      Set.of(
          CopyLimit.SOURCE_UNAVAILABLE,
          CopyLimit.DISK_SPACE,
          CopyLimit.FILE_DESCRIPTORS,
          CopyLimit.DISK_ERROR);

  private static final int MAX_LISTED_NODE_COUNT = 10;

  private ClusterHealth() {}

  /** Returns one sentence for each problem, the most serious first. */
  static List<String> listProblems(List<Entry> nodes) {
    List<String> problems = new ArrayList<>();
    if (nodes.stream().map(Entry::member).noneMatch(MemberStatus::sequencer)) {
      problems.add("No sequencer: transactions wait.");
    }
    int voterCount = listNodeIds(nodes, node -> node.member().voter()).size();
    List<Integer> silentVoterIds =
        listNodeIds(nodes, node -> node.member().voter() && node.status() == null);
    if (!silentVoterIds.isEmpty()) {
      problems.add(
          "No answer from "
              + formatNodeIds("voter", silentVoterIds)
              + "; commits need "
              + (voterCount / 2 + 1)
              + " of the "
              + voterCount
              + " voters.");
    }
    if (voterCount == 1 && nodes.size() > 1) {
      problems.add("One voter: a commit is on one disk when it is acknowledged.");
    }
    ZoneMajority.find(nodes.stream().map(Entry::member).toList())
        .ifPresent(
            majority ->
                problems.add(
                    "Zone %s has %d of the %d voters, so its loss would stop all writes."
                        .formatted(majority.zone(), majority.voterCount(), voterCount)));
    addProblem(
        problems,
        "No answer from %s.",
        "replica",
        listNodeIds(
            nodes,
            node ->
                !node.member().voter()
                    && node.status() == null
                    && node.member().liveness() != Liveness.DISPLACED
                    && !node.running()));
    addProblem(
        problems,
        "Running, but late with the status: %s.",
        "node",
        listNodeIds(
            nodes, node -> node.status() == null && node.running() && !node.member().joining()));
    addProblem(
        problems,
        "The copy has stopped on %s.",
        "node",
        listNodeIds(
            nodes,
            node ->
                node.status() != null
                    && (STOPPING_LIMITS.contains(node.status().copyLimit())
                        || node.status().waitReason().startsWith(JoinStallDetector.STALL_REASON))));
    addProblem(
        problems,
        "Recovering, and not serving: %s.",
        "node",
        listNodeIds(nodes, ClusterHealth::isRecovering));
    return problems;
  }

  private static boolean isRecovering(Entry node) {
    NodeStatus status = node.status();
    return status != null
        && status.state() != JoinStatus.State.SERVING
        && (status.state() == JoinStatus.State.RECOVERING
            || (status.copyRestartCount() > 0 && hasServed(node.member(), status)));
  }

  /** A new node also copies a shard again, for example after its source has restarted. */
  private static boolean hasServed(MemberStatus member, NodeStatus status) {
    return member.voter() || status.phaseMillis().containsKey(JoinStatus.Phase.SERVING);
  }

  private static void addProblem(
      List<String> problems, String template, String noun, List<Integer> nodeIds) {
    if (!nodeIds.isEmpty()) {
      problems.add(template.replace("%s", formatNodeIds(noun, nodeIds)));
    }
  }

  /** Returns "node 2", or "nodes 2, 5, 6". A long list ends with the number of the other nodes. */
  private static String formatNodeIds(String noun, List<Integer> nodeIds) {
    int omittedCount = nodeIds.size() - MAX_LISTED_NODE_COUNT;
    return (nodeIds.size() == 1 ? noun + " " : noun + "s ")
        + nodeIds.stream()
            .limit(MAX_LISTED_NODE_COUNT)
            .map(String::valueOf)
            .collect(Collectors.joining(", "))
        + (omittedCount > 0 ? " and " + omittedCount + " more" : "");
  }

  private static List<Integer> listNodeIds(List<Entry> nodes, Predicate<Entry> filter) {
    return nodes.stream().filter(filter).map(node -> node.member().nodeId()).toList();
  }
}
