package io.turnstile.workload.machine;

/**
 * One machine at the start of a second. The times and {@code diskReadBytes} are cumulative.
 *
 * @param stolenSeconds processor time that the hypervisor withheld
 * @param roundTripMicros of a TCP handshake with the next machine
 */
public record MachineSample(
    long epochSecond,
    double busySeconds,
    double stolenSeconds,
    double nodeCpuSeconds,
    long diskReadBytes,
    long diskWrittenBytes,
    long pageCacheBytes,
    long roundTripMicros) {}
