package io.turnstile.server.warmup;

import io.netty.handler.ssl.SslContext;
import io.turnstile.pgwire.PgSecurity;
import io.turnstile.pgwire.PgServer;
import io.turnstile.pgwire.PgUser;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
import io.turnstile.sql.access.FileRole;
import io.turnstile.sql.access.ScramVerifier;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Until a node has clients, runs a {@link SyntheticClient} against a {@link ScratchNode}, so that
 * its first real clients find the protocol, SQL and transaction code compiled. Only readiness waits
 * for it, briefly. See journal/warm-up.md.
 */
public final class CodeWarmer {
  /**
   * The scratch node logs on this thread only, and its lines would be taken for the real node's.
   */
  public static final String SCRATCH_THREAD_NAME = "scratch-node";

  public static final String THREAD_NAME = "warm-up";

  private static final Logger logger = LoggerFactory.getLogger(CodeWarmer.class);
  private static final String USER_NAME = "turnstile";

  /** A UUID follows, so that the name cannot be that of an operator's directory. */
  private static final String DIRECTORY_PREFIX = "warm-up-";

  /**
   * Covers the calls after which C1 compiles a method. With an AOT cache, the launcher lowers both.
   */
  private static final int ROUND_COUNT = Integer.getInteger("turnstile.warmUpRoundCount", 300);

  /** Other local users can reach the scratch node's port, so it has a password of its own. */
  private record ScratchSecurity(PgSecurity nodeSecurity, PgUser user) implements PgSecurity {
    @Override
    public SslContext getTlsContext() {
      return nodeSecurity.getTlsContext();
    }

    @Override
    public List<PgUser> getUsers() {
      return List.of(user);
    }

    @Override
    public void recordFailedLogin(Optional<String> userName, SocketAddress clientAddress) {
      nodeSecurity.recordFailedLogin(userName, clientAddress);
    }
  }

  private final Environment environment;
  private final Path dataDirectory;
  private final Optional<PgSecurity> security;
  private final WarmUpGate gate;

  public CodeWarmer(
      Environment environment, Path dataDirectory, Optional<PgSecurity> security, WarmUpGate gate) {
    this.environment = environment;
    this.dataDirectory = dataDirectory;
    this.security = security;
    this.gate = gate;
  }

  /** Starts in the background, unless {@code -Dturnstile.warmUp=false} is set for a comparison. */
  public void start() {
    if (Boolean.parseBoolean(System.getProperty("turnstile.warmUp", "true"))) {
      Thread.ofPlatform().name(THREAD_NAME).daemon().start(this::warmUp);
    } else {
      gate.recordEnd();
    }
  }

  void warmUp() {
    try {
      // An earlier process can have been killed during its warm-up.
      Disk disk = environment.getDisk();
      disk.listDirectory(dataDirectory, DIRECTORY_PREFIX + Disk.UUID_PATTERN)
          .forEach(disk::deleteRecursively);
      if (gate.waitUntilOpen()) {
        logger.info("Warmed up with roundCount={}", runRounds(ROUND_COUNT));
      }
    } catch (IOException | SQLException | InterruptedException | RuntimeException e) {
      logger.info("The warm-up has failed, so the first statements will be slower", e);
    } finally {
      gate.recordEnd();
    }
  }

  /** Returns how many rounds have run, which is fewer if the node has got clients. */
  int runRounds(int maxRoundCount) throws IOException, InterruptedException, SQLException {
    Path scratchDirectory = dataDirectory.resolve(DIRECTORY_PREFIX + environment.generateUuid());
    String password = environment.generateUuid().toString();
    Optional<PgSecurity> scratchSecurity =
        security.map(
            nodeSecurity ->
                new ScratchSecurity(
                    nodeSecurity,
                    new PgUser(USER_NAME, FileRole.ADMIN, ScramVerifier.create(password))));
    try (var node =
            new ScratchNode(environment, scratchDirectory, dataDirectory.resolve("native"));
        PgServer server = node.start(scratchSecurity, 1);
        Connection connection = connect(server.getPort(), password)) {
      var client = new SyntheticClient(connection);
      client.createTables();
      int roundCount = 0;
      while (roundCount < maxRoundCount && gate.waitUntilOpen()) {
        client.runRound(roundCount++);
      }
      return roundCount;
    } finally {
      environment.getDisk().deleteRecursively(scratchDirectory);
    }
  }

  private Connection connect(int port, String password) throws SQLException {
    var properties = new Properties();
    properties.setProperty("user", USER_NAME);
    properties.setProperty("password", password);
    properties.setProperty("sslmode", security.isPresent() ? "require" : "disable");
    properties.setProperty("socketTimeout", "30");
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/turnstile", properties);
  }
}
