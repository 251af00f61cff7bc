package io.turnstile.server;

import io.turnstile.pgwire.PgUser;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.sql.access.FileRole;
import io.turnstile.sql.access.ScramVerifier;
import io.turnstile.transport.PeerTls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Creates a secrets directory. The CA's private key is discarded, so the certificates of nodes and
 * backups are the only ones that the CA can ever have signed.
 */
public final class SecretsGenerator {
  private static final int VALIDITY_DAYS = 3650;
  private static final int PEM_LINE_LENGTH = 64;
  private static final String PASSWORD_VARIABLE = "TURNSTILE_KEY_STORE_PASSWORD";
  private static final int PASSWORD_BYTES = 18;
  private static final SecureRandom RANDOM = new SecureRandom();

  private SecretsGenerator() {}

  /**
   * Creates all files, or none. Fails if {@code directory} exists and is not empty.
   *
   * @param hosts further names and IP addresses for clients that check the host name
   */
  public static SecretsDirectory createSecrets(Path directory, List<String> hosts)
      throws IOException {
    Path parent = Objects.requireNonNull(directory.toAbsolutePath().getParent());
    Files.createDirectories(parent);
    var staging = new SecretsDirectory(Files.createTempDirectory(parent, ".secrets"));
    try {
      writeCertificates(staging, hosts);
      writeUsers(staging);
      Files.move(staging.path(), directory, StandardCopyOption.ATOMIC_MOVE);
      new SystemDisk().syncDirectory(parent);
    } catch (GeneralSecurityException e) {
      throw new IOException("certificates could not be generated", e);
    } finally {
      new SystemDisk().deleteRecursively(staging.path());
    }
    return new SecretsDirectory(directory);
  }

  /** Adds or replaces a user with a new random password, in the users and password files. */
  public static void setUser(SecretsDirectory secrets, String name, FileRole role)
      throws IOException {
    String password = generatePassword();
    var users = new ArrayList<>(secrets.readUsers());
    users.removeIf(user -> user.name().equals(name));
    users.add(new PgUser(name, role, ScramVerifier.create(password)));
    Path passwordFile = secrets.getPasswordFile();
    String prefix = SecretsDirectory.formatPasswordPrefix(name);
    List<String> entries =
        new SystemDisk().exists(passwordFile) ? Files.readAllLines(passwordFile) : List.of();
    writePrivateFile(
        passwordFile,
        Stream.concat(
                entries.stream().filter(entry -> !entry.startsWith(prefix)),
                Stream.of(prefix + password))
            .collect(Collectors.joining("\n", "", "\n")));
    writePrivateFile(
        secrets.getUsersFile(),
        users.stream()
            .map(PgUser::format)
            .collect(Collectors.joining("\n", "# NAME ROLE VERIFIER\n", "\n")));
  }

  private static void writeCertificates(SecretsDirectory secrets, List<String> hosts)
      throws IOException, GeneralSecurityException {
    String alternativeNames =
        Stream.concat(
                Stream.of(SecretsDirectory.NODE_NAME, "localhost", "127.0.0.1", "::1"),
                hosts.stream())
            .map(host -> (host.matches("[0-9.]+|.*:.*") ? "ip:" : "dns:") + host)
            .collect(Collectors.joining(","));
    Path storeFile = secrets.path().resolve("keys.p12");
    String password = generatePassword();
    generateKeyPair(
        storeFile,
        password,
        "-alias",
        "ca",
        "-dname",
        "CN=Turnstile CA " + UUID.randomUUID(),
        "-ext",
        "BasicConstraints:critical=ca:true,pathlen:0",
        "-ext",
        "KeyUsage:critical=keyCertSign");
    generateKeyPair(
        storeFile,
        password,
        "-alias",
        "node",
        "-signer",
        "ca",
        "-dname",
        "CN=" + SecretsDirectory.NODE_NAME,
        "-ext",
        "KeyUsage:critical=digitalSignature",
        "-ext",
        "ExtendedKeyUsage=serverAuth,clientAuth",
        "-ext",
        "SubjectAlternativeName=" + alternativeNames);
    // It cannot authenticate a server, so its holder cannot pose as a node to clients or to peers.
    generateKeyPair(
        storeFile,
        password,
        "-alias",
        "backup",
        "-signer",
        "ca",
        "-dname",
        PeerTls.RESTRICTED_SUBJECT,
        "-ext",
        "KeyUsage:critical=digitalSignature",
        "-ext",
        "ExtendedKeyUsage:critical=clientAuth");
    KeyStore store = KeyStore.getInstance(storeFile.toFile(), password.toCharArray());
    Files.delete(storeFile);
    writePem(
        secrets.getCaCertificateFile(), "CERTIFICATE", store.getCertificate("ca").getEncoded());
    writePem(
        secrets.getNodeCertificateFile(), "CERTIFICATE", store.getCertificate("node").getEncoded());
    writePem(
        secrets.getNodeKeyFile(),
        "PRIVATE KEY",
        store.getKey("node", password.toCharArray()).getEncoded());
    writePem(
        secrets.getBackupCertificateFile(),
        "CERTIFICATE",
        store.getCertificate("backup").getEncoded());
    writePem(
        secrets.getBackupKeyFile(),
        "PRIVATE KEY",
        store.getKey("backup", password.toCharArray()).getEncoded());
  }

  /**
   * Runs the JDK's keytool, because Java has no API that signs certificates, and Bouncy Castle on
   * the class path slows every start of a node (journal/process-start.md).
   */
  private static void generateKeyPair(Path storeFile, String password, String... arguments)
      throws IOException {
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                "EC",
                "-groupname",
                "secp256r1",
                "-startdate",
                "-1d",
                "-validity",
                Integer.toString(VALIDITY_DAYS),
                "-keystore",
                storeFile.toString(),
                "-storepass:env",
                PASSWORD_VARIABLE));
    command.addAll(List.of(arguments));
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put(PASSWORD_VARIABLE, password);
    Process process = builder.start();
    process.getOutputStream().close();
    String output = process.inputReader().readAllAsString();
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("keytool failed: " + output.strip());
    }
  }

  private static String generatePassword() {
    byte[] randomBytes = new byte[PASSWORD_BYTES];
    RANDOM.nextBytes(randomBytes);
    return HexFormat.of().formatHex(randomBytes);
  }

  private static void writeUsers(SecretsDirectory secrets) throws IOException {
    writePrivateFile(secrets.getUsersFile(), "");
    setUser(secrets, SecretsDirectory.ADMIN_USER, FileRole.ADMIN);
    setUser(secrets, "writer", FileRole.READ_WRITE);
    setUser(secrets, "reader", FileRole.READ_ONLY);
  }

  private static void writePem(Path file, String type, byte[] contents) throws IOException {
    String text =
        Base64.getMimeEncoder(PEM_LINE_LENGTH, new byte[] {'\n'}).encodeToString(contents);
    writePrivateFile(
        file, "-----BEGIN " + type + "-----\n" + text + "\n-----END " + type + "-----\n");
  }

  /** Replaces {@code file} atomically with one that only its owner can read. */
  private static void writePrivateFile(Path file, String contents) throws IOException {
    Path temporaryFile =
        Files.createTempFile(
            file.toAbsolutePath().getParent(),
            ".",
            ".tmp",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(temporaryFile, contents, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    new SystemDisk().syncDirectory(Objects.requireNonNull(temporaryFile.getParent()));
  }
}
