package io.turnstile.workload.benchmark;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** The node process on this machine of a {@link ClusterBenchmark}. */
public interface MachineNode {
  /** Returns whether an earlier run has left a data directory. */
  boolean hasData();

  void deleteData();

  /** Starts the process without waiting. */
  void start() throws IOException;

  void stop() throws InterruptedException;

  /** Throws if the process has exited by itself. */
  void checkRunning();

  boolean isServing();

  /** Returns the node's counters, or empty if it does not answer. Any thread may call this. */
  Optional<NodeSample> takeSample();

  /** Returns the processor time of the current process, if any. Any thread may call this. */
  Duration getCpuTime();

  /** Returns whether all nodes of the cluster have equal data. */
  boolean verifyCluster() throws IOException, InterruptedException;

  /** Removes this node from the cluster. */
  void leaveCluster() throws IOException, InterruptedException;
}
