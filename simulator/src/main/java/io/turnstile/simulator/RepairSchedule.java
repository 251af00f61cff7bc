package io.turnstile.simulator;

import io.turnstile.testing.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Ends each fault after a random time, or all of them at once. */
final class RepairSchedule {
  private final Simulation simulation;
  private final double maxFaultMillis;
  private final List<Runnable> pendingRepairs = new ArrayList<>();

  RepairSchedule(Simulation simulation, double maxFaultMillis) {
    this.simulation = simulation;
    this.maxFaultMillis = maxFaultMillis;
  }

  void scheduleRepair(Runnable repair) {
    scheduleRepair(simulation.drawDuration(20, maxFaultMillis), repair);
  }

  void scheduleRepair(Duration delay, Runnable repair) {
    pendingRepairs.add(repair);
    simulation.schedule(
        delay,
        () -> {
          if (pendingRepairs.remove(repair)) {
            repair.run();
          }
        });
  }

  void repairAll() {
    while (!pendingRepairs.isEmpty()) {
      pendingRepairs.removeFirst().run();
    }
  }

  /** Kills the process of {@code node}, and starts it again as a repair. */
  void stopNode(SimulatedNode node) {
    node.markFaulted();
    node.killProcess();
    scheduleRepair(node::startProcess);
  }

  void cutPower(SimulatedNode node) {
    stopNode(node);
    node.losePower();
  }
}
