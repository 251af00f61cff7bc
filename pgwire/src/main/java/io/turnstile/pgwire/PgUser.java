package io.turnstile.pgwire;

import io.turnstile.runtime.TextFiles;
import io.turnstile.sql.access.FileRole;
import io.turnstile.sql.access.RoleDefinition;
import io.turnstile.sql.access.Roles;
import io.turnstile.sql.access.ScramVerifier;
import io.turnstile.sql.parser.Identifiers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** A user, stored as the line {@code NAME ROLE VERIFIER}. */
public record PgUser(String name, FileRole role, ScramVerifier verifier) {
  private static final Pattern QUOTE_OR_INVISIBLE = Pattern.compile("^[\"'`\\p{Pi}„]|\\p{C}");

  /**
   * Reads one user from each line that is not blank. A word that starts with {@code #} begins a
   * comment.
   *
   * @throws IllegalArgumentException naming the line, if one is malformed or repeats a name
   */
  public static List<PgUser> parseFile(Path file) throws IOException {
    List<String> lines = TextFiles.readText(file).lines().toList();
    Map<String, PgUser> users = new LinkedHashMap<>();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).replaceAll("\\h", " ").replaceFirst("(^| )#.*", "").strip();
      if (line.isEmpty()) {
        continue;
      }
      try {
        PgUser user = parseLine(line);
        if (users.put(user.name, user) != null) {
          throw new IllegalArgumentException("user " + user.name + " is defined twice");
        }
      } catch (IllegalArgumentException exception) {
        throw new IllegalArgumentException(
            file + ", line " + (index + 1) + ": " + exception.getMessage(), exception);
      }
    }
    return List.copyOf(users.values());
  }

  public String format() {
    return name + " " + role.getDisplayName() + " " + verifier.format();
  }

  /** Returns the statements that give the stored role of this name the meaning of this line. */
  public String formatAsRole() {
    RoleDefinition definition = Roles.translateFileUser(name, 0, role);
    String quotedName = Identifiers.quote(name);
    var script = new StringBuilder("ALTER ROLE " + quotedName);
    for (RoleDefinition.Attribute attribute : RoleDefinition.Attribute.values()) {
      script.append(definition.hasAttribute(attribute) ? " " : " NO").append(attribute);
    }
    script.append(" PASSWORD ").append(Identifiers.quoteLiteral(verifier.format())).append(";\n");
    definition
        .memberships()
        .forEach(
            membership ->
                script.append("GRANT " + membership.roleName() + " TO " + quotedName + ";\n"));
    return script.toString();
  }

  private static PgUser parseLine(String line) {
    String[] fields = line.split("\\s+", -1);
    if (fields.length != 3) {
      throw new IllegalArgumentException("expected NAME ROLE VERIFIER");
    }
    if (QUOTE_OR_INVISIBLE.matcher(fields[0]).find()) {
      throw new IllegalArgumentException(
          describeField("name", fields[0])
              + " has a quotation mark or an invisible character; remove it");
    }
    FileRole role =
        FileRole.findByName(fields[1])
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        describeField("role", fields[1])
                            + " is not admin, read-write, read-only or replication"));
    return new PgUser(fields[0], role, ScramVerifier.parse(fields[2]));
  }

  /** Errors are logged, and a verifier can be in any field of a malformed line. */
  private static String describeField(String fieldName, String value) {
    return value.contains("$") || value.contains(":")
        ? fieldName + ", which resembles a verifier,"
        : fieldName + "=" + value;
  }
}
