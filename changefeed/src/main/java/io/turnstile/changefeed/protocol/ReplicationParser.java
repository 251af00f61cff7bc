package io.turnstile.changefeed.protocol;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.parser.Identifiers;
import io.turnstile.sql.parser.Lexer;
import io.turnstile.sql.parser.Token;
import io.turnstile.sql.parser.TokenStream;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.UnsignedValues;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Parses the commands of the replication protocol, and the options of {@code pgoutput}. */
final class ReplicationParser {
  private static final Pattern COMMAND =
      Pattern.compile(
          "\\s*(IDENTIFY_SYSTEM|(CREATE|DROP|READ|ALTER)_REPLICATION_SLOT|START_REPLICATION|TIMELINE_HISTORY|BASE_BACKUP)\\b",
          Pattern.CASE_INSENSITIVE);

  /** SQL has no token for an LSN, so it is quoted first. */
  private static final Pattern LSN = Pattern.compile("(?<=\\s)\\p{XDigit}+/\\p{XDigit}+");

  private static final int MAX_COMMAND_LENGTH = 64 << 10;
  private static final int MAX_PROTOCOL_VERSION = 3;

  private final TokenStream tokens;

  private ReplicationParser(String text) {
    tokens = createStream(text);
  }

  static boolean isReplicationCommand(String text) {
    return COMMAND.matcher(text).lookingAt();
  }

  static ReplicationCommand parseCommand(String text) {
    if (text.length() > MAX_COMMAND_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a replication command has length=" + text.length() + ", above " + MAX_COMMAND_LENGTH);
    }
    var parser = new ReplicationParser(LSN.matcher(text).replaceFirst("'$0'"));
    ReplicationCommand command = parser.parseKeywordAndArguments();
    parser.tokens.accept(";");
    requireEnd(parser.tokens);
    return command;
  }

  private ReplicationCommand parseKeywordAndArguments() {
    String keyword = tokens.next().text();
    return switch (keyword) {
      case "identify_system" -> new ReplicationCommand.IdentifySystem();
      case "create_replication_slot" -> parseCreateSlot();
      case "drop_replication_slot" ->
          new ReplicationCommand.DropSlot(tokens.parseLabel(), tokens.accept("wait"));
      case "start_replication" -> parseStart();
      default -> throw SqlException.createUnsupported(keyword.toUpperCase(Locale.ROOT));
    };
  }

  private ReplicationCommand parseCreateSlot() {
    String name = tokens.parseLabel();
    boolean isTemporary = tokens.accept("temporary");
    expectLogical();
    String pluginName = tokens.parseLabel();
    Map<String, String> options = parseOptions();
    tokens.refuse("the slot option", "two_phase");
    if (tokens.isAtAny("export_snapshot", "use_snapshot", "noexport_snapshot")) {
      options.put(
          "snapshot", tokens.next().text().replace("noexport", "nothing").replace("_snapshot", ""));
    }
    refuseIfTrue(options, "two_phase");
    // Every slot survives a failover.
    removeFlag(options, "failover");
    String action = Objects.requireNonNullElse(options.remove("snapshot"), "export");
    requireNoOtherOption(options);
    return new ReplicationCommand.CreateSlot(
        name,
        isTemporary,
        pluginName,
        switch (action) {
          case "export" -> ReplicationCommand.SnapshotAction.EXPORT;
          case "use" -> ReplicationCommand.SnapshotAction.USE;
          case "nothing" -> ReplicationCommand.SnapshotAction.NOTHING;
          default -> throw createInvalidOption("snapshot", action);
        });
  }

  private ReplicationCommand parseStart() {
    if (!tokens.accept("slot")) {
      throw createPhysicalRefusal();
    }
    String name = tokens.parseLabel();
    expectLogical();
    long startLsn = UnsignedValues.parseLsn(tokens.parseString());
    Map<String, String> options = parseOptions();
    String version = removeRequiredOption(options, "proto_version");
    if (!version.matches("[1-" + MAX_PROTOCOL_VERSION + "]")) {
      throw SqlException.createUnsupported("proto_version=" + version)
          .withHint("Use 1 to " + MAX_PROTOCOL_VERSION + ".");
    }
    String names = removeRequiredOption(options, "publication_names");
    Set<String> publicationNames =
        Identifiers.parseList(names)
            .filter(list -> !list.isEmpty() && !list.contains(""))
            .map(Set::copyOf)
            .orElseThrow(() -> createInvalidOption("publication_names", names));
    boolean isBinary = removeFlag(options, "binary");
    // These only permit messages that this server never sends.
    List.of("messages", "streaming", "two_phase").forEach(option -> removeFlag(options, option));
    requireNoOtherOption(options);
    return new ReplicationCommand.StartReplication(name, startLsn, publicationNames, isBinary);
  }

  private void expectLogical() {
    if (tokens.isAt("physical") || tokens.peek().kind() == Token.Kind.STRING) {
      throw createPhysicalRefusal();
    }
    tokens.expect("logical");
  }

  private Map<String, String> parseOptions() {
    Map<String, String> options = new TreeMap<>();
    if (tokens.isAt("(")) {
      for (Map.Entry<String, String> option : tokens.parseParenthesizedList(this::parseOption)) {
        if (options.put(option.getKey(), option.getValue()) != null) {
          throw new SqlException(
              SqlState.SYNTAX_ERROR, "option \"" + option.getKey() + "\" is given twice");
        }
      }
    }
    return options;
  }

  private Map.Entry<String, String> parseOption() {
    return Map.entry(tokens.parseLabel(), tokens.isAtAny(",", ")") ? "true" : tokens.next().text());
  }

  private static String removeRequiredOption(Map<String, String> options, String name) {
    String value = options.remove(name);
    if (value == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "option \"" + name + "\" is missing");
    }
    return value;
  }

  private static boolean removeFlag(Map<String, String> options, String name) {
    String value = options.remove(name);
    return value != null && (Boolean) SqlType.BOOL.parseText(value, SqlTimeZone.UTC);
  }

  private static void refuseIfTrue(Map<String, String> options, String name) {
    if (removeFlag(options, name)) {
      throw SqlException.createUnsupported("the slot option " + name.toUpperCase(Locale.ROOT));
    }
  }

  private static void requireNoOtherOption(Map<String, String> options) {
    if (!options.isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "unrecognized options: " + options.keySet());
    }
  }

  private static SqlException createInvalidOption(String name, String value) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        "unrecognized value for option \"" + name + "\": \"" + value + "\"");
  }

  private static SqlException createPhysicalRefusal() {
    return SqlException.createUnsupported("physical replication");
  }

  private static TokenStream createStream(String text) {
    return new TokenStream(text, Lexer.tokenize(text, _ -> {}));
  }

  private static void requireEnd(TokenStream stream) {
    if (stream.peek().kind() != Token.Kind.END) {
      throw stream.createSyntaxError();
    }
  }
}
