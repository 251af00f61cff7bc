package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A short run of the sale beside clients that hold, waste and abandon resources. */
@Execution(ExecutionMode.CONCURRENT)
final class MisbehavingClientsTest {
  @Test
  void noNodeExitsAndNoPurchaseFails() throws Exception {
    TestCluster.requireProgram("/usr/bin/python3 -c 'import psycopg'");
    var builder =
        new ProcessBuilder(
            "/usr/bin/python3",
            "-B",
            "../benchmarks/misbehaving_clients.py",
            "--launcher=target/turnstile/bin/turnstile",
            "--seed=" + Long.getLong("turnstile.seed", 1),
            "--seconds=8",
            "--nodes=1",
            "--memory=1GiB",
            "--rate=100",
            "--max-connections=40");
    builder.environment().put("BASE_PORT", Integer.toString(LocalCluster.findFreeBasePort(1)));
    assertThat(TestCluster.runProcess(builder).assertSuccess()).contains("check passed", "x 53200");
  }
}
