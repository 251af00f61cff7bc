package io.turnstile.subscriber.migration;

import io.turnstile.subscriber.source.ConnectionString;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs PostgreSQL's client programs from {@code PATH}. The password is in no command line. */
final class PostgresPrograms {
  /** With them, a session would not have the server's defaults. */
  private static final List<String> IGNORED_VARIABLES = List.of("PGTZ", "PGDATESTYLE");

  private PostgresPrograms() {}

  /** Returns the standard output. Throws an {@link IOException} if the program cannot start. */
  static String runProgram(ConnectionString source, String... command) throws IOException {
    var builder = new ProcessBuilder(command);
    builder.command().addAll(List.of("--no-password", "--dbname=" + source));
    IGNORED_VARIABLES.forEach(builder.environment()::remove);
    if (!source.getPassword().isEmpty()) {
      builder.environment().put("PGPASSWORD", source.getPassword());
    }
    Process process = builder.start();
    CompletableFuture<String> errors =
        CompletableFuture.supplyAsync(
            () -> readText(process.getErrorStream()), Thread::startVirtualThread);
    String output = readText(process.getInputStream());
    if (process.onExit().join().exitValue() != 0) {
      throw new MigrationException(errors.join().strip());
    }
    return output;
  }

  private static String readText(InputStream input) {
    try (input) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
