package io.turnstile.membership.identity;

import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * What tells a machine from one that boots from a copy of its disks. No file on a disk does.
 *
 * @param bootId changes at each reboot
 * @param hardwareIds outlast a reboot, and each belongs to one machine at a time. Which of them a
 *     process can read depends on its user and its container
 */
public record MachineId(Optional<String> bootId, List<String> hardwareIds) {
  public static final MachineId UNKNOWN = new MachineId(Optional.empty(), List.of());

  enum Comparison {
    SAME,
    DIFFERENT,
    UNKNOWN
  }

  Comparison compareWith(MachineId other) {
    if ((bootId.isPresent() && bootId.equals(other.bootId))
        || !Collections.disjoint(hardwareIds, other.hardwareIds)) {
      return Comparison.SAME;
    }
    return hardwareIds.isEmpty() || other.hardwareIds.isEmpty()
        ? Comparison.UNKNOWN
        : Comparison.DIFFERENT;
  }
}
