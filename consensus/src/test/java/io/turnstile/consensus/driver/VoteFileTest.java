package io.turnstile.consensus.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.Vote;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class VoteFileTest {
  private static final Path DIRECTORY = Path.of("/consensus");

  @Test
  void keepsEveryStoredVoteThroughCrashesAndPowerLosses() {
    for (int seed = 0; seed < 200; seed++) {
      var simulation = new Simulation(seed);
      var disk = new SimulatedDisk(simulation);
      var storedTerm = new AtomicLong();
      for (int run = 0; run < 20; run++) {
        var process = new SimulatedProcess(simulation, "node", disk);
        process.crashAfterDiskChanges(simulation.getRandom().nextInt(16), () -> {});
        process.runStep(
            () -> {
              var file = new VoteFile(disk, DIRECTORY);
              for (long term = file.read().term() + 1; ; term++) {
                file.write(new Vote(term, 1));
                storedTerm.set(term);
              }
            });
        if (simulation.drawChance(0.5)) {
          disk.losePower();
        }
        assertThat(new VoteFile(disk, DIRECTORY).read().term())
            .as("seed=%d", seed)
            .isGreaterThanOrEqualTo(storedTerm.get());
      }
    }
  }
}
