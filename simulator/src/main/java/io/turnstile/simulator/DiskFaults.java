package io.turnstile.simulator;

import io.turnstile.runtime.DiskFile;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedDisk.Operation;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The faults of a running node's disk, and those that replace, move or copy its data directory. */
final class DiskFaults {
  private static final Logger logger = LoggerFactory.getLogger(DiskFaults.class);

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final RepairSchedule repairs;
  private final FaultModel faultModel;

  DiskFaults(SimulatedCluster cluster, RepairSchedule repairs, FaultModel faultModel) {
    simulation = cluster.getSimulation();
    this.cluster = cluster;
    this.repairs = repairs;
    this.faultModel = faultModel;
  }

  void fillDisk(SimulatedNode node) {
    SimulatedDisk disk = node.getDisk();
    disk.setFull(true);
    repairs.scheduleRepair(() -> disk.setFull(false));
  }

  void slowDownDisk(SimulatedNode node) {
    SimulatedProcess process = node.getProcess();
    process.setWorkerDelay(() -> simulation.drawDuration(20, 500));
    repairs.scheduleRepair(() -> process.setWorkerDelay(process::drawDefaultWorkerDelay));
  }

  void injectIoErrors(SimulatedNode node) {
    List<Operation> operations =
        Arrays.stream(Operation.values()).filter(_ -> simulation.drawChance(0.4)).toList();
    double probability = simulation.drawElement(List.of(0.01, 0.1, 1.0));
    SimulatedDisk disk = node.getDisk();
    disk.injectErrors(
        (operation, _) -> operations.contains(operation) && simulation.drawChance(probability));
    repairs.scheduleRepair(disk::clearErrors);
  }

  /** The engine reads its table files only when it opens or compacts, so the node restarts. */
  void failTableReads(SimulatedNode node) {
    SimulatedDisk disk = node.getDisk();
    double probability = simulation.drawElement(List.of(0.3, 1.0));
    disk.injectErrors(
        (operation, path) ->
            operation == Operation.READ
                && path.toString().endsWith(".table")
                && simulation.drawChance(probability));
    repairs.scheduleRepair(simulation.drawDuration(2000, 20_000), disk::clearErrors);
    node.markFaulted();
    node.killProcess();
    node.startProcess();
  }

  /** What a failed sync has lost shows only after a later eviction or power loss. */
  void failOneSync(SimulatedNode node) {
    SimulatedDisk disk = node.getDisk();
    disk.injectErrors(
        (operation, _) -> {
          boolean shouldFail = operation == Operation.SYNC && simulation.drawChance(0.3);
          if (shouldFail) {
            disk.clearErrors();
          }
          return shouldFail;
        });
    repairs.scheduleRepair(
        simulation.drawDuration(500, 5000),
        () -> {
          disk.clearErrors();
          repairs.cutPower(node);
        });
  }

  void wipeDisk(SimulatedNode node) {
    if (faultModel.tryAdmitLoss(node)) {
      if (node.isServing() && simulation.drawChance(0.5)) {
        node.setJoinOption(false);
        repairs.scheduleRepair(() -> node.setJoinOption(true));
      }
      repairs.stopNode(node);
      node.wipeDisk();
    }
  }

  /** A clone of the memory has the directory's fingerprint, and its original does not answer. */
  void copyDirectory(SimulatedNode node) {
    boolean isMemoryClone = simulation.drawChance(0.3);
    if (isMemoryClone) {
      repairs.stopNode(node);
    }
    cluster.addCopy(node, isMemoryClone);
  }

  /** Saves an image, or restores the one that was saved. */
  void saveOrRestoreImage(SimulatedNode node) {
    if (!node.hasImage()) {
      node.saveImage();
    } else if (faultModel.tryAdmitLoss(node)) {
      simulation.countEvent("restoredImages");
      repairs.stopNode(node);
      node.restoreImage(simulation.drawChance(0.5));
    }
  }

  void damageFile(SimulatedNode node) {
    SimulatedDisk disk = node.getDisk();
    disk.clearErrors();
    // The second identity file is the one copy that the fault model requires to survive.
    Path survivingFile = SimulatedNode.DATA_DIRECTORY.resolve("identity.copy");
    List<Path> files = new ArrayList<>(disk.listNonEmptyFiles(SimulatedNode.DATA_DIRECTORY));
    if (!files.remove(survivingFile) || files.isEmpty() || !faultModel.tryAdmitLoss(node)) {
      return;
    }
    repairs.stopNode(node);
    node.markDataLost();
    Path path = simulation.drawElement(files);
    int kind = simulation.getRandom().nextInt(3);
    logger.info("Damaging path={} with kind={}", path, kind);
    try (DiskFile file = disk.openForWriting(path)) {
      long offset = simulation.getRandom().nextLong(file.getSizeBytes());
      switch (kind) {
        case 0 -> disk.deleteRecursively(path);
        case 1 -> file.truncate(offset);
        default -> disk.corruptByte(path, offset, 0xFF);
      }
      file.sync();
    }
  }

  /** After a reboot, a move cannot be told from a copy, so the node can lose its ID. */
  void changeAddress(SimulatedNode node) {
    boolean isRebooted = simulation.drawChance(0.3) && faultModel.tryAdmitLoss(node);
    repairs.stopNode(node);
    node.moveToHost(cluster.allocateHost(), isRebooted);
  }

  void changeAllAddresses() {
    boolean isRebooted = simulation.drawChance(0.5);
    for (SimulatedNode node : cluster.getNodes()) {
      repairs.stopNode(node);
      node.moveToHost(cluster.allocateHost(), isRebooted);
    }
  }
}
