package io.turnstile.server;

import io.turnstile.pgwire.PgUser;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.runtime.TextFiles;
import io.turnstile.transport.PeerTls;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** The files of a secrets directory. Clients need only the CA certificate and a password. */
public record SecretsDirectory(Path path) {
  /** The administrator that every new secrets directory has. */
  public static final String ADMIN_USER = "turnstile";

  /** The subject alternative name that every node certificate has. */
  public static final String NODE_NAME = "turnstile-node";

  public Path getCaCertificateFile() {
    return path.resolve("ca.crt");
  }

  public Path getNodeCertificateFile() {
    return path.resolve("node.crt");
  }

  public Path getNodeKeyFile() {
    return path.resolve("node.key");
  }

  public PeerTls getPeerTls() {
    return new PeerTls(getNodeCertificateFile(), getNodeKeyFile(), getCaCertificateFile());
  }

  public Path getBackupCertificateFile() {
    return path.resolve("backup.crt");
  }

  public Path getBackupKeyFile() {
    return path.resolve("backup.key");
  }

  /**
   * Returns the files of a backup or an archiver: the restricted ones, unless it has the node's
   * key.
   */
  public PeerTls getClientPeerTls() {
    return new SystemDisk().exists(getBackupKeyFile()) && !new SystemDisk().exists(getNodeKeyFile())
        ? new PeerTls(getBackupCertificateFile(), getBackupKeyFile(), getCaCertificateFile())
        : getPeerTls();
  }

  /** Returns the certificates of a PEM file, of which there is at least one. */
  public static List<X509Certificate> readCertificates(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw new IOException("path=" + file + " holds no certificate");
      }
      return certificates;
    } catch (CertificateException e) {
      throw new IOException("path=" + file + " is not a certificate file: " + e.getMessage(), e);
    }
  }

  /** Returns a trust manager that accepts only the authorities in a PEM file. */
  public static X509TrustManager createTrustManager(Path caCertificateFile)
      throws IOException, GeneralSecurityException {
    KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
    trustStore.load(null, null);
    for (X509Certificate authority : readCertificates(caCertificateFile)) {
      trustStore.setCertificateEntry("ca-" + trustStore.size(), authority);
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(trustStore);
    return (X509TrustManager) factory.getTrustManagers()[0];
  }

  public Path getUsersFile() {
    return path.resolve("users");
  }

  /** Returns the clients' passwords, in the format of libpq's password file. */
  public Path getPasswordFile() {
    return path.resolve("pgpass");
  }

  /** Returns the entry of {@code user} in the password file, up to the password. */
  public static String formatPasswordPrefix(String user) {
    return "*:*:*:" + user + ":";
  }

  /** Allows a group, through which container platforms grant access to a mounted secret. */
  public void checkNodeKeyIsPrivate() throws IOException {
    String mode = PosixFilePermissions.toString(Files.getPosixFilePermissions(getNodeKeyFile()));
    if (!mode.endsWith("---")) {
      throw new IOException(
          "path="
              + getNodeKeyFile()
              + " has mode="
              + mode
              + ", so any user can act as a node; run chmod 600 on it");
    }
  }

  public List<PgUser> readUsers() throws IOException {
    try {
      return PgUser.parseFile(getUsersFile());
    } catch (IllegalArgumentException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  public String readPassword(String user) throws IOException {
    String prefix = formatPasswordPrefix(user);
    return TextFiles.readText(getPasswordFile())
        .lines()
        .filter(line -> line.startsWith(prefix))
        .map(line -> line.substring(prefix.length()))
        .findFirst()
        .orElseThrow(
            () ->
                new IOException("path=" + getPasswordFile() + " has no password for user=" + user));
  }
}
