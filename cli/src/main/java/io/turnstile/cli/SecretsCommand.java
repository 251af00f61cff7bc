package io.turnstile.cli;

import io.turnstile.pgwire.PgUser;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.server.SecretsDirectory;
import io.turnstile.server.SecretsGenerator;
import io.turnstile.sql.access.FileRole;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code turnstile secrets}. */
@Command(name = "secrets", description = "Create a cluster's certificates and users.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class SecretsCommand {
  @Spec private CommandSpec spec;

  @Command(name = "create", description = "Create a secrets directory, to be copied to every node.")
  void createSecrets(
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "S",
              description = "A directory that is absent or empty.")
          Path directory,
      @Option(
              names = "--host",
              split = ",",
              paramLabel = "NAME",
              description =
                  "Names (wildcards too) or IP addresses for clients that check the host name.")
          @Nullable List<String> hosts)
      throws IOException {
    List<String> hostNames = Objects.requireNonNullElse(hosts, List.of());
    for (String host : hostNames) {
      if (!host.matches("(\\*\\.)?[A-Za-z0-9_.:-]{1,253}")) {
        throw Options.createInvalidValueError(
            "--host", "'" + host + "' is not an ASCII host name or an IP address");
      }
    }
    if (!new SystemDisk().listDirectory(directory).isEmpty()) {
      throw Options.createInvalidValueError("--dir", directory + " is not empty");
    }
    SecretsDirectory secrets = SecretsGenerator.createSecrets(directory, hostNames);
    spec.commandLine()
        .getOut()
        .printf(
            "Created %s%n  for nodes:   ca.crt, node.crt, node.key, users%n  for backups: ca.crt, backup.crt, backup.key%n  for clients: ca.crt, and the passwords of turnstile, writer and reader in pgpass%n",
            secrets.path());
  }

  @Command(
      name = "set-user",
      description =
          "Add or replace a user, with a new password in pgpass. Then copy the users file to the nodes.")
  void setUser(
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "S",
              description = "The secrets directory.")
          Path directory,
      @Option(
              names = "--role",
              required = true,
              paramLabel = "admin|read-write|read-only|replication")
          String roleName,
      @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    if (!name.matches("[\\w.@-]{1,63}")) {
      throw Options.createUsageError(
          "NAME '" + name + "' is not 1 to 63 ASCII letters, digits and _.@-");
    }
    FileRole role =
        FileRole.findByName(roleName)
            .orElseThrow(
                () ->
                    Options.createInvalidValueError(
                        "--role",
                        roleName + " is not admin, read-write, read-only or replication"));
    var secrets = new SecretsDirectory(directory);
    SecretsGenerator.setUser(secrets, name, role);
    spec.commandLine()
        .getOut()
        .println("The password of " + name + " is in " + secrets.getPasswordFile());
  }

  @Command(
      name = "export-users",
      description =
          "Print the SQL that stores users of the users file as roles, with their passwords and privileges.")
  void exportUsers(
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "S",
              description = "The secrets directory.")
          Path directory,
      @Parameters(paramLabel = "NAME", description = "Default: all users.")
          @Nullable List<String> names)
      throws IOException {
    List<PgUser> users = new SecretsDirectory(directory).readUsers();
    for (String name : Objects.requireNonNullElse(names, List.<String>of())) {
      if (users.stream().noneMatch(user -> user.name().equals(name))) {
        throw Options.createUsageError("NAME '" + name + "' is not in the users file");
      }
    }
    users.stream()
        .filter(user -> names == null || names.contains(user.name()))
        .forEach(user -> spec.commandLine().getOut().print(user.formatAsRole()));
    spec.commandLine().getOut().flush();
  }
}
