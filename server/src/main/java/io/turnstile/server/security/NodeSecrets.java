package io.turnstile.server.security;

import io.netty.handler.ssl.SslContext;
import io.turnstile.pgwire.PgSecurity;
import io.turnstile.pgwire.PgUser;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.server.SecretsDirectory;
import java.io.IOException;
import java.net.SocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The certificate and users of a running node, which follow the secrets directory. Files that are
 * unusable never replace those in use. Thread-safe.
 */
public final class NodeSecrets implements PgSecurity {
  private static final Logger logger = LoggerFactory.getLogger(NodeSecrets.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration EXPIRY_CHECK_INTERVAL = Duration.ofHours(1);
  private static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(30);
  private static final long MAX_LOGGED_LOGINS_PER_POLL = 10;

  private final SecretsDirectory directory;
  private final FileWatch usersWatch;
  private final FileWatch certificateWatch;
  private final AtomicLong failedLoginCount = new AtomicLong();
  private volatile long failedLoginCountAtPoll;
  private volatile List<PgUser> users;
  private volatile Runnable usersListener = () -> {};
  private volatile @Nullable NodeCertificate certificate;

  /** Reads the users. The slower work on the certificate is left to {@link #start}. */
  public NodeSecrets(SecretsDirectory directory) throws IOException {
    this.directory = directory;
    usersWatch = new FileWatch(List.of(directory.getUsersFile()));
    certificateWatch =
        new FileWatch(
            List.of(
                directory.getCaCertificateFile(),
                directory.getNodeCertificateFile(),
                directory.getNodeKeyFile()));
    directory.checkNodeKeyIsPrivate();
    users = directory.readUsers();
  }

  /**
   * Loads the certificate and begins to poll the files. An expired certificate is only logged,
   * since the node can then take a new one without a restart.
   *
   * @param reloadPeerTls makes the peer network read the certificate files again
   */
  public void start(Environment environment, Runnable reloadPeerTls) throws IOException {
    Clock clock = environment.getClock();
    certificate = NodeCertificate.load(directory);
    logExpiry(clock);
    EventLoop loop = environment.createEventLoop("secrets");
    loop.scheduleRepeatedly(EXPIRY_CHECK_INTERVAL, () -> logExpiry(clock));
    loop.scheduleRepeatedly(
        POLL_INTERVAL,
        () -> {
          failedLoginCountAtPoll = failedLoginCount.get();
          usersWatch.pollFiles(this::reloadUsers);
          certificateWatch.pollFiles(() -> reloadCertificate(clock, reloadPeerTls));
        });
  }

  @Override
  public SslContext getTlsContext() {
    return getCertificate().tlsContext();
  }

  @Override
  public List<PgUser> getUsers() {
    return users;
  }

  @Override
  public void recordFailedLogin(Optional<String> userName, SocketAddress clientAddress) {
    long count = failedLoginCount.incrementAndGet();
    if (count - failedLoginCountAtPoll <= MAX_LOGGED_LOGINS_PER_POLL) {
      logger.warn(
          "Login failed for {} from client={}; failedLoginCount={}",
          userName.map(name -> "user=" + name.replaceAll("\\p{C}", "?")).orElse("an unknown user"),
          clientAddress,
          count);
    }
  }

  /** Runs {@code listener} now, and after each reload of the users. */
  public void setUsersListener(Runnable listener) {
    usersListener = listener;
    listener.run();
  }

  public long getFailedLoginCount() {
    return failedLoginCount.get();
  }

  /** Returns when the certificate in use, or its CA, expires. */
  public Instant getExpiry() {
    return getCertificate().notAfter();
  }

  public boolean hasReloadFailed() {
    return usersWatch.hasFailed() || certificateWatch.hasFailed();
  }

  private void reloadUsers() throws IOException {
    List<PgUser> loadedUsers = directory.readUsers();
    if (loadedUsers.isEmpty()) {
      throw new IOException("path=" + directory.getUsersFile() + " defines no user");
    }
    users = loadedUsers;
    usersListener.run();
  }

  private void reloadCertificate(Clock clock, Runnable reloadPeerTls) throws IOException {
    NodeCertificate loaded = NodeCertificate.load(directory);
    if (!loaded.isValidAt(getTime(clock))) {
      throw new IOException(loaded.describeValidity() + ", which excludes the present time");
    }
    reloadPeerTls.run();
    certificate = loaded;
  }

  private void logExpiry(Clock clock) {
    NodeCertificate current = getCertificate();
    if (!current.isValidAt(getTime(clock))) {
      logger.error(
          "The certificate has expired or is not valid yet, so peers and clients refuse new"
              + " connections: {}; replace it in directory={}, or correct the clock",
          current.describeValidity(),
          directory.path());
    } else if (!current.isValidAt(getTime(clock).plus(EXPIRY_WARNING_PERIOD))) {
      logger.warn("The certificate expires soon: {}", current.describeValidity());
    }
  }

  private NodeCertificate getCertificate() {
    return Objects.requireNonNull(certificate, "start has not been called");
  }

  private static Instant getTime(Clock clock) {
    return Instant.EPOCH.plus(clock.getEpochMicros(), ChronoUnit.MICROS);
  }
}
