package io.turnstile.sql.subscription;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.parser.Token;
import io.turnstile.sql.parser.TokenStream;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.UnsignedValues;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Parses {@code CREATE}, {@code ALTER} and {@code DROP SUBSCRIPTION}. */
final class SubscriptionParser {
  private static final Pattern SLOT_NAME = Pattern.compile("[a-z0-9_]{1,63}");
  private static final String NONE = "none";

  private final TokenStream tokens;
  private final Subscriber subscriber;

  SubscriptionParser(TokenStream tokens, Subscriber subscriber) {
    this.tokens = tokens;
    this.subscriber = subscriber;
  }

  SubscriptionCommand parseCommand() {
    try {
      SubscriptionCommand command;
      if (tokens.accept("create", "subscription")) {
        command = parseCreate(tokens.parseIdentifier());
      } else if (tokens.accept("alter", "subscription")) {
        command = parseAlter(tokens.parseIdentifier());
      } else {
        tokens.expect("drop", "subscription");
        boolean isIfExists = tokens.accept("if", "exists");
        command = new SubscriptionCommand.Drop(tokens.parseIdentifier(), isIfExists);
        var _ = tokens.accept("restrict") || tokens.accept("cascade");
      }
      tokens.accept(";");
      if (tokens.peek().kind() != Token.Kind.END) {
        throw tokens.createSyntaxError();
      }
      return command;
    } catch (SqlException e) {
      // The usual message repeats the token, which can be a connection string.
      throw e.getFields().containsKey(SqlException.Field.POSITION)
          ? tokens.createSyntaxError("syntax error in a subscription statement")
          : e;
    }
  }

  private SubscriptionCommand parseCreate(String name) {
    tokens.expect("connection");
    Subscription.Connection connection = subscriber.parseConnection(tokens.parseString());
    tokens.expect("publication");
    List<String> publicationNames =
        tokens.parseList(tokens::parseIdentifier).stream().distinct().toList();
    Map<String, String> options =
        tokens.accept("with")
            ? parseOptions(Set.of("connect", "create_slot", "copy_data", "enabled", "slot_name"))
            : Map.of();
    boolean shouldConnect = getFlag(options, "connect", true);
    var create =
        new SubscriptionCommand.Create(
            name,
            connection,
            publicationNames,
            Optional.of(options.getOrDefault("slot_name", name)).filter(slot -> !slot.equals(NONE)),
            shouldConnect,
            getFlag(options, "create_slot", shouldConnect),
            getFlag(options, "copy_data", shouldConnect),
            getFlag(options, "enabled", shouldConnect));
    if (((create.shouldCreateSlot() || create.isEnabled())
            && (!shouldConnect || create.slotName().isEmpty()))
        || (create.shouldCopyData() && !shouldConnect)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "connect = false and slot_name = NONE require create_slot = false and enabled = false,"
              + " and the first also copy_data = false");
    }
    create.slotName().ifPresent(SubscriptionParser::requireValidSlotName);
    return create;
  }

  private static void requireValidSlotName(String name) {
    if (!SLOT_NAME.matcher(name).matches()) {
      throw new SqlException(
              SqlState.INVALID_NAME, "replication slot name \"" + name + "\" is invalid")
          .withHint("Set slot_name to at most 63 lower case letters, digits and underscores.");
    }
  }

  private SubscriptionCommand parseAlter(String name) {
    if (tokens.isAtAny("enable", "disable")) {
      return new SubscriptionCommand.SetEnabled(name, tokens.next().matches("enable"));
    } else if (tokens.accept("connection")) {
      return new SubscriptionCommand.SetConnection(
          name, subscriber.parseConnection(tokens.parseString()));
    } else if (tokens.accept("refresh", "publication")) {
      Map<String, String> options =
          tokens.accept("with") ? parseOptions(Set.of("copy_data")) : Map.of();
      return new SubscriptionCommand.Refresh(name, getFlag(options, "copy_data", true));
    } else if (tokens.accept("skip")) {
      return new SubscriptionCommand.SetSkipLsn(
          name, parseLsn(parseOptions(Set.of("lsn")).getOrDefault("lsn", NONE)));
    } else if (tokens.accept("owner", "to")) {
      tokens.parseLabel();
      return new SubscriptionCommand.ChangeOwner(name);
    }
    tokens.refuse(
        "ALTER SUBSCRIPTION", "rename", "set publication", "add publication", "drop publication");
    tokens.expect("set");
    Map<String, String> options = parseOptions(Set.of("slot_name", "stop_lsn"));
    if (options.size() > 1 || !options.getOrDefault("slot_name", NONE).equals(NONE)) {
      throw SqlException.createUnsupported("another slot_name than NONE, or several parameters,");
    }
    String stopLsn = options.get("stop_lsn");
    return stopLsn == null
        ? new SubscriptionCommand.RemoveSlot(name)
        : new SubscriptionCommand.SetStopLsn(name, parseLsn(stopLsn));
  }

  private Map<String, String> parseOptions(Set<String> supportedNames) {
    Map<String, String> options = new HashMap<>();
    for (Map.Entry<String, String> option :
        tokens.parseParenthesizedList(
            () ->
                Map.entry(
                    tokens.parseLabel(), tokens.accept("=") ? tokens.next().text() : "true"))) {
      if (!supportedNames.contains(option.getKey())) {
        throw SqlException.createUnsupported(
            "subscription parameter \"" + option.getKey() + "\" in this statement");
      }
      if (options.put(option.getKey(), option.getValue()) != null) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
      }
    }
    return options;
  }

  private static boolean getFlag(Map<String, String> options, String name, boolean defaultValue) {
    String value = options.get(name);
    return value == null ? defaultValue : (Boolean) SqlType.BOOL.parseText(value, SqlTimeZone.UTC);
  }

  private static long parseLsn(String text) {
    return text.equals(NONE) ? 0 : UnsignedValues.parseLsn(text);
  }
}
