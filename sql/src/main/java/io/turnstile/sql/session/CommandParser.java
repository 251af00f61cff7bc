package io.turnstile.sql.session;

import io.turnstile.sql.SqlEngine;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.parser.SettingParser;
import io.turnstile.sql.parser.Token;
import io.turnstile.sql.parser.TokenStream;
import io.turnstile.sql.type.Interval;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.Strings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Parses transaction control and the other session commands, and passes the rest to the engine. */
final class CommandParser {
  private static final Set<String> ENGINE_KEYWORDS =
      Set.of("select", "insert", "update", "delete", "with");

  private final TokenStream stream;

  private final CursorParser cursors;

  private CommandParser(SqlEngine engine, TokenStream stream) {
    cursors = new CursorParser(engine, stream);
    this.stream = stream;
  }

  static Command parseCommand(
      SqlEngine engine,
      String text,
      List<SqlType> parameterTypes,
      Function<String, List<Token>> tokenizer) {
    String keyword = getLeadingWord(text);

    // The engine tokenizes the text itself; the common statements avoid a second pass here.
    if (!ENGINE_KEYWORDS.contains(keyword)) {
      var stream = new TokenStream(text, tokenizer.apply(text));
      Command command =
          stream.accept("copy")
              ? new CopyParser(engine, stream).parseCopy()
              : new CommandParser(engine, stream).parseSessionCommand(parameterTypes);
      if (command != null) {
        stream.accept(";");
        if (stream.peek().kind() != Token.Kind.END) {
          throw stream.createSyntaxError();
        }
        return command;
      }
    }
    return new Command.Engine(engine.prepare(text, parameterTypes));
  }

  private static String getLeadingWord(String text) {
    int start = 0;
    while (start < text.length() && Strings.isWhitespace(text.charAt(start))) {
      start++;
    }
    int end = start;
    while (end < text.length() && Character.isLetter(text.charAt(end))) {
      end++;
    }
    return text.substring(start, end).toLowerCase(Locale.ROOT);
  }

  private @Nullable Command parseSessionCommand(List<SqlType> parameterTypes) {
    if (stream.peek().kind() == Token.Kind.END || stream.isAt(";")) {
      return new Command.Empty();
    }
    Token first = stream.next();
    return switch (first.kind() == Token.Kind.WORD ? first.text() : "") {
      case "begin" -> {
        skipTransactionKeyword();
        yield new Command.Begin("BEGIN", parseTransactionModes(""));
      }
      case "start" -> {
        stream.expect("transaction");
        yield new Command.Begin("START TRANSACTION", parseTransactionModes(""));
      }
      case "commit", "end" -> parseTransactionEnd(true);
      case "rollback", "abort" -> parseTransactionEnd(false);
      case "savepoint" -> new Command.CreateSavepoint(stream.parseIdentifier());
      case "release" -> new Command.ReleaseSavepoint(parseSavepointName());
      case "set" -> parseSet();
      case "reset" ->
          stream.accept("all")
              ? new Command.ResetAll()
              : new Command.ChangeSettings(
                  "RESET",
                  List.of(new Command.Assignment(parseSettingName(), Optional.empty())),
                  false);
      case "show" ->
          stream.accept("all") ? new Command.ShowAll() : new Command.Show(parseSettingName());
      case "discard" -> {
        stream.refuse("DISCARD", "plans", "sequences", "temp", "temporary");
        stream.expect("all");
        yield new Command.DiscardAll();
      }
      case "deallocate" -> {
        stream.accept("prepare");
        yield new Command.Deallocate(
            stream.accept("all") ? Optional.empty() : Optional.of(stream.parseIdentifier()));
      }
      case "declare" -> cursors.parseDeclare(parameterTypes);
      case "fetch", "move" -> cursors.parseFetch(first.matches("move"));
      case "close" ->
          new Command.CloseCursor(
              stream.accept("all") ? Optional.empty() : Optional.of(stream.parseIdentifier()));
      case "prepare" -> cursors.parsePrepare();
      case "execute" -> cursors.parseExecute();
      case "lock" -> parseLock();
      case "unlisten" -> {
        if (!stream.accept("*")) {
          stream.parseIdentifier();
        }
        yield new Command.NoEffect("UNLISTEN");
      }
      case "vacuum" -> parseMaintenance("VACUUM");
      case "analyze", "analyse" -> parseMaintenance("ANALYZE");
      default -> null;
    };
  }

  private Command parseLock() {
    stream.accept("table");
    List<QualifiedName> names = stream.parseList(stream::parseTableName);
    if (!stream.accept("in", "access", "share", "mode")) {
      throw SqlException.createUnsupported("LOCK in a mode other than ACCESS SHARE");
    }
    stream.accept("nowait");
    return new Command.LockTables(names);
  }

  private Command parseSetConstraints() {
    List<QualifiedName> names =
        stream.accept("all") ? List.of() : stream.parseList(stream::parseQualifiedName);
    boolean isDeferred = stream.accept("deferred");
    if (!isDeferred) {
      stream.expect("immediate");
    }
    return new Command.SetConstraints(names, isDeferred);
  }

  private Command parseTransactionEnd(boolean shouldCommit) {
    stream.refuse("two-phase commit with", "prepared");
    skipTransactionKeyword();
    if (!shouldCommit && stream.accept("to")) {
      return new Command.RollbackToSavepoint(parseSavepointName());
    }
    return new Command.EndTransaction(
        shouldCommit, !stream.accept("and", "no", "chain") && stream.accept("and", "chain"));
  }

  private void skipTransactionKeyword() {
    if (!stream.accept("work")) {
      stream.accept("transaction");
    }
  }

  private String parseSavepointName() {
    stream.accept("savepoint");
    return stream.parseIdentifier();
  }

  private List<Command.Assignment> parseTransactionModes(String settingPrefix) {
    List<Command.Assignment> modes = new ArrayList<>();
    while (!isAtEnd()) {
      if (!modes.isEmpty()) {
        stream.accept(",");
      }
      if (stream.accept("isolation", "level")) {
        modes.add(
            new Command.Assignment(settingPrefix + "transaction_isolation", parseIsolationLevel()));
      } else if (stream.accept("read")) {
        boolean isReadOnly = stream.accept("only");
        if (!isReadOnly) {
          stream.expect("write");
        }
        modes.add(
            new Command.Assignment(
                settingPrefix + "transaction_read_only", isReadOnly ? "on" : "off"));
      } else {
        String value = stream.accept("not") ? "off" : "on";
        stream.expect("deferrable");
        modes.add(new Command.Assignment(settingPrefix + "transaction_deferrable", value));
      }
    }
    return modes;
  }

  private String parseIsolationLevel() {
    for (String level : SettingDefinitions.ISOLATION_LEVELS) {
      if (stream.accept(level.split(" ", -1))) {
        return level;
      }
    }
    throw stream.createSyntaxError();
  }

  private Command parseSet() {
    if (stream.accept("session", "characteristics", "as", "transaction")) {
      return new Command.ChangeSettings("SET", parseTransactionModes("default_"), false);
    }
    if (stream.accept("constraints")) {
      return parseSetConstraints();
    }
    boolean isLocal =
        !stream.isAt("session", "authorization")
            && !stream.accept("session")
            && stream.accept("local");
    if (stream.accept("transaction", "snapshot")) {
      return new Command.ImportSnapshot(stream.parseString());
    }
    if (stream.accept("time", "zone", "interval")) {
      return new Command.ChangeSettings(
          "SET",
          List.of(new Command.Assignment("timezone", Optional.of(parseIntervalOffset()))),
          isLocal);
    }
    if (stream.accept("transaction")) {
      return new Command.ChangeSettings("SET", parseTransactionModes(""), true);
    }
    String name;
    if (stream.accept("names")) {
      name = "client_encoding";
    } else if (stream.accept("session", "authorization")) {
      name = "session_authorization";
    } else if (!stream.peek(1).matches("=")
        && !stream.peek(1).matches("to")
        && stream.accept("role")) {
      name = "role";
    } else if (stream.accept("schema")) {
      name = "search_path";
    } else if (stream.accept("time", "zone")) {
      name = "timezone";
    } else {
      name = parseSettingName();
      if (!stream.accept("=")) {
        stream.expect("to");
      }
    }
    Optional<String> value = SettingParser.parseValue(stream, name);
    return new Command.ChangeSettings("SET", List.of(new Command.Assignment(name, value)), isLocal);
  }

  private String parseIntervalOffset() {
    var offset = (Interval) SqlType.INTERVAL.parseText(stream.parseString(), SqlTimeZone.UTC);
    stream.accept("hour", "to", "minute");
    if (offset.months() != 0 || offset.days() != 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "a time zone interval cannot have months or days");
    }
    return SettingDefinitions.formatPosixZone(
        TimeUnit.MICROSECONDS.toMinutes(offset.microseconds()));
  }

  private String parseSettingName() {
    if (stream.accept("time", "zone")) {
      return "timezone";
    }
    if (stream.accept("transaction", "isolation", "level")) {
      return "transaction_isolation";
    }
    if (stream.accept("session", "authorization")) {
      return "session_authorization";
    }
    return SettingParser.parseName(stream);
  }

  /** All options but {@code FULL} are storage hints, and have no effect. */
  private Command parseMaintenance(String tag) {
    Map<String, String> options = new HashMap<>();
    if (stream.isAt("(")) {
      stream
          .parseParenthesizedList(
              () ->
                  Map.entry(
                      stream.parseLabel(),
                      stream.isAtAny(",", ")") ? "true" : SettingParser.parseOptionValue(stream)))
          .forEach(option -> options.put(option.getKey(), option.getValue()));
    }
    while (stream.isAtAny("full", "freeze", "verbose", "analyze", "analyse")) {
      options.put(stream.next().text(), "true");
    }
    return new Command.Maintain(
        tag,
        isAtEnd() ? List.of() : stream.parseList(stream::parseQualifiedName),
        tag.equals("VACUUM") && isEnabled(options, "full"),
        tag.equals("ANALYZE") || isEnabled(options, "analyze") || isEnabled(options, "analyse"));
  }

  private static boolean isEnabled(Map<String, String> options, String name) {
    return !options.getOrDefault(name, "false").matches("(?i)false|off|0");
  }

  private boolean isAtEnd() {
    return stream.isAt(";") || stream.peek().kind() == Token.Kind.END;
  }
}
