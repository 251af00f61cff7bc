package io.turnstile.server;

import io.turnstile.server.NodeStatus.MemberStatus;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code /cluster}: the status of every member, collected by one node.
 *
 * @param problems sentences for the operator; empty if the cluster is healthy
 */
public record ClusterStatus(
    String clusterId, int clusterVersion, List<String> problems, List<Entry> nodes) {
  /** Supplies a field that the JSON of 0.1.0 lacks. */
  public ClusterStatus {
    problems = Objects.requireNonNullElse(problems, List.of());
  }

  /**
   * One member.
   *
   * @param status without its member list; null if the node did not answer
   * @param running whether it answered, or was late while the sequencer hears from it
   */
  public record Entry(MemberStatus member, @Nullable NodeStatus status, boolean running) {}
}
