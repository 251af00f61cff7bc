package io.turnstile.pgwire;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.Identity;
import io.turnstile.sql.access.ScramVerifier;
import io.turnstile.sql.function.SystemFunctions;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Handles the startup message and authentication. Every error ends the connection. */
final class StartupProtocol {
  /** An authenticated client and the settings that it asked for. */
  record Login(Identity.Login user, Map<String, String> settings, boolean isReplication) {}

  private static final int PROTOCOL_VERSION = 3 << 16;
  private static final int AUTHENTICATION_OK = 0;
  private static final int AUTHENTICATION_SASL = 10;
  private static final int AUTHENTICATION_SASL_CONTINUE = 11;
  private static final int AUTHENTICATION_SASL_FINAL = 12;

  /** One {@code -c name=value} or {@code --name=value}; a backslash escapes the next character. */
  private static final Pattern COMMAND_LINE_OPTION =
      Pattern.compile("\\s*(?:-c\\s*|--)([^=\\s]+)=((?:[^\\\\\\s]++|\\\\.)*+)\\s*");

  private final ServerContext server;
  private final MessageWriter writer;
  private final SocketAddress clientAddress;
  private final Map<String, String> settings = new LinkedHashMap<>();
  private String userName = "";
  private String databaseName = "";
  private boolean isReplication;
  private @Nullable ScramExchange exchange;
  private Optional<byte[]> channelBinding = Optional.empty();

  /** Read together with the exchange's verifier, because the users can change in between. */
  private Account account = Account.ofUnknownUser("");

  StartupProtocol(ServerContext server, MessageWriter writer, SocketAddress clientAddress) {
    this.clientAddress = clientAddress;
    this.server = server;
    this.writer = writer;
  }

  /** Returns the login once it is complete. */
  Optional<Login> handleMessage(Message message, Optional<TlsStream> tls) {
    if (message.type() == MessageType.STARTUP) {
      readStartupMessage(message.createReader());
      server.getSessions().checkServing();
      if (!server.isSecure()) {
        return Optional.of(completeLogin(server.getTrustedAccount(userName)));
      }
      if (tls.isEmpty()) {
        throw new SqlException(
                SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "this server requires TLS")
            .withHint("Connect with sslmode=verify-full, verify-ca or require.");
      }
      channelBinding = tls.get().computeChannelBinding();
      writer.writeAuthentication(AUTHENTICATION_SASL, String.join("\0", listMechanisms()) + "\0\0");
    } else if (message.type() != MessageType.PASSWORD) {
      throw Message.createViolation("expected a SASL response, but received " + message.type());
    } else if (exchange == null) {
      startExchange(message.createReader());
    } else {
      return Optional.of(
          finishExchange(exchange, message.createReader().readText(message.body().length)));
    }
    writer.flush();
    return Optional.empty();
  }

  private void readStartupMessage(MessageReader reader) {
    int version = reader.readInt();
    if (version >>> 16 != PROTOCOL_VERSION >>> 16) {
      throw SqlException.createUnsupported(
          "frontend protocol " + (version >>> 16) + "." + (version & 0xffff));
    }
    List<String> unknownOptions = new ArrayList<>();
    for (String name = reader.readString(); !name.isEmpty(); name = reader.readString()) {
      String value = reader.readString();
      switch (name) {
        case "user" -> userName = value;
        case "database" -> databaseName = value;
        case "options" -> readCommandLineOptions(value);
        case "replication" -> {
          isReplication = !value.matches("(?i)false|off|no|0");
          if (isReplication
              && (!value.equals("database") || server.findReplicationSlots().isEmpty())) {
            throw SqlException.createUnsupported("replication=" + value)
                .withHint("Logical replication uses replication=database.");
          }
        }
        default -> {
          if (name.startsWith("_pq_.")) {
            unknownOptions.add(name);
          } else {
            settings.put(name, value);
          }
        }
      }
    }
    reader.expectEnd();
    if (version != PROTOCOL_VERSION || !unknownOptions.isEmpty()) {
      writer.writeNegotiateProtocolVersion(PROTOCOL_VERSION, unknownOptions);
    }
    if (userName.isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "no user name specified in startup packet");
    }
  }

  private void readCommandLineOptions(String options) {
    Matcher matcher = COMMAND_LINE_OPTION.matcher(options);
    for (int index = 0; index < options.stripTrailing().length(); index = matcher.end()) {
      if (!matcher.region(index, options.length()).lookingAt()) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR,
            "invalid startup options \"" + options + "\"; expected -c name=value");
      }
      settings.put(
          matcher.group(1).replace('-', '_'), matcher.group(2).replaceAll("\\\\(.)", "$1"));
    }
  }

  private List<String> listMechanisms() {
    return channelBinding.isPresent()
        ? List.of(ScramExchange.BOUND_MECHANISM, ScramExchange.MECHANISM)
        : List.of(ScramExchange.MECHANISM);
  }

  private void startExchange(MessageReader reader) {
    String mechanism = reader.readString();
    if (!listMechanisms().contains(mechanism)) {
      throw Message.createViolation("the SASL mechanisms are " + listMechanisms());
    }
    account = server.getAccount(userName);
    // Clients must not be able to tell which roles exist.
    ScramVerifier verifier =
        account.verifier().orElseGet(() -> server.createUnmatchableVerifier(userName));
    exchange =
        new ScramExchange(verifier, mechanism, channelBinding, reader.readText(reader.readInt()));
    reader.expectEnd();
    writer.writeAuthentication(AUTHENTICATION_SASL_CONTINUE, exchange.getServerFirstMessage());
  }

  private Login finishExchange(ScramExchange startedExchange, String clientFinalMessage) {
    Optional<String> serverFinalMessage =
        startedExchange.verifyClientFinalMessage(clientFinalMessage);
    if (serverFinalMessage.isEmpty()) {
      server.getSecurity().recordFailedLogin(account.verifier().map(_ -> userName), clientAddress);
      throw new SqlException(
          SqlState.INVALID_PASSWORD,
          "password authentication failed for user \"" + userName + "\"");
    }
    writer.writeAuthentication(AUTHENTICATION_SASL_FINAL, serverFinalMessage.get());
    return completeLogin(account);
  }

  private Login completeLogin(Account authenticated) {
    writer.writeAuthentication(AUTHENTICATION_OK, "");
    String name = databaseName.isEmpty() ? userName : databaseName;
    if (!name.equals(SystemFunctions.DATABASE_NAME)) {
      throw new SqlException(
              SqlState.INVALID_CATALOG_NAME, "database \"" + name + "\" does not exist")
          .withHint("The only database is \"" + SystemFunctions.DATABASE_NAME + "\".");
    }
    if (isReplication && !authenticated.canReplicate()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: user \""
              + userName
              + "\" needs REPLICATION for a replication connection");
    }
    return new Login(authenticated.login(), settings, isReplication);
  }
}
