package io.turnstile.testing;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The state of the simulated network between hosts. */
public final class NetworkLinks {
  /** Learns of each request and each successful response, when it is sent. */
  public interface TrafficListener {
    void onMessage(String fromHost, String toHost, String methodName, int sizeBytes);
  }

  private record Direction(String from, String to) {}

  private final Simulation simulation;

  private final Map<String, SimulatedNetwork> endpoints = new HashMap<>();
  private final Set<Direction> blockedDirections = new HashSet<>();

  /** Whether the connections that one host dials to another are refused, or else dropped. */
  private final Map<Direction, Boolean> isRefusedByBlockedDial = new HashMap<>();

  private double minLatencyMillis;
  private double maxLatencyMillis;
  private double resetProbability;
  private TrafficListener trafficListener = (_, _, _, _) -> {};

  /** Draws the range of the one-way latency, up to 20 ms. */
  public NetworkLinks(Simulation simulation) {
    this(simulation, 0.2, simulation.drawElement(List.of(0.5, 3.0, 20.0)));
  }

  public NetworkLinks(Simulation simulation, double minLatencyMillis, double maxLatencyMillis) {
    this.simulation = simulation;
    this.minLatencyMillis = minLatencyMillis;
    this.maxLatencyMillis = maxLatencyMillis;
  }

  public void setLatencyRange(double minMillis, double maxMillis) {
    minLatencyMillis = minMillis;
    maxLatencyMillis = maxMillis;
  }

  public Duration drawLatency() {
    return simulation.drawDuration(minLatencyMillis, maxLatencyMillis);
  }

  /** Holds the messages of one direction until {@link #unblockAll}, as TCP does. */
  public void blockDirection(String from, String to) {
    blockedDirections.add(new Direction(from, to));
  }

  /** Blocks both directions between {@code host} and every other host that has an endpoint. */
  public void isolateHost(String host) {
    for (String other : endpoints.keySet()) {
      if (!other.equals(host)) {
        blockDirection(host, other);
        blockDirection(other, host);
      }
    }
  }

  public boolean isBlocked(String from, String to) {
    return !blockedDirections.isEmpty() && blockedDirections.contains(new Direction(from, to));
  }

  /**
   * Acts as a firewall that refuses, or drops, the connections that others dial to {@code host}.
   */
  public void blockConnectionsTo(String host) {
    blockDials(host, other -> new Direction(other, host));
  }

  /** Like {@link #blockConnectionsTo}, for the connections that {@code host} dials. */
  public void blockConnectionsFrom(String host) {
    blockDials(host, other -> new Direction(host, other));
  }

  public void unblockAll() {
    blockedDirections.clear();
    isRefusedByBlockedDial.clear();
  }

  /** Sets the probability that a request or a response resets its connection. */
  public void setResetProbability(double probability) {
    resetProbability = probability;
  }

  public void setTrafficListener(TrafficListener listener) {
    trafficListener = listener;
  }

  void recordMessage(String fromHost, String toHost, String methodName, int sizeBytes) {
    trafficListener.onMessage(fromHost, toHost, methodName, sizeBytes);
  }

  boolean isDialBlocked(String from, String to) {
    return !isRefusedByBlockedDial.isEmpty()
        && isRefusedByBlockedDial.containsKey(new Direction(from, to));
  }

  boolean isDialRefused(String from, String to) {
    return isRefusedByBlockedDial.getOrDefault(new Direction(from, to), false);
  }

  boolean drawReset() {
    return simulation.drawChance(resetProbability);
  }

  void attachEndpoint(String host, SimulatedNetwork endpoint) {
    endpoints.put(host, endpoint);
  }

  @Nullable SimulatedNetwork findEndpoint(String host) {
    return endpoints.get(host);
  }

  private void blockDials(String host, Function<String, Direction> createDirection) {
    boolean isRefused = simulation.drawChance(0.5);
    for (String other : endpoints.keySet()) {
      if (!other.equals(host)) {
        isRefusedByBlockedDial.put(createDirection.apply(other), isRefused);
      }
    }
  }
}
