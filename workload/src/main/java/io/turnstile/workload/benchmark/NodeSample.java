package io.turnstile.workload.benchmark;

import java.util.Map;

/**
 * One node's counters at one moment, named as in its {@code /status}.
 *
 * @param totalBytes the size of the snapshot that a joiner copies
 * @param phaseMillis the time from process start to the start of each join phase
 */
public record NodeSample(
    long copiedBytes,
    long reusedBytes,
    long totalBytes,
    long snapshotBytesSent,
    long snapshotBytesReceived,
    long copyRestartCount,
    long diskBytes,
    long logBytesAppended,
    long residentBytes,
    Map<String, Long> phaseMillis) {
  static final NodeSample EMPTY = new NodeSample(0, 0, 0, 0, 0, 0, 0, 0, 0, Map.of());
}
