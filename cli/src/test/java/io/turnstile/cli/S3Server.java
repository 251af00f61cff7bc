package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.server.SecretsDirectory;
import io.turnstile.server.SecretsGenerator;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/** SeaweedFS on the loopback interface, with one bucket, over HTTP and HTTPS. */
final class S3Server implements AutoCloseable {
  static final String BUCKET = "backups";
  static final String KEY_ID = "TESTKEYID0001";
  static final String SECRET = "test-secret-0001";

  private final Process process;
  private final String endpoint;
  private final String httpsEndpoint;
  private final SecretsDirectory secrets;
  private final S3Client client;

  S3Server(Path directory) throws Exception {
    String program =
        TestCluster.requireProgram(
                "PATH=$PATH:$HOME/.cache/turnstile/seaweedfs/bin; command -v weed")
            .strip();
    Path identities =
        Files.writeString(
            directory.resolve("identities.json"),
            """
            {"identities": [{"name": "test", "actions": ["Admin"],
              "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
            """
                .formatted(KEY_ID, SECRET));
    secrets = SecretsGenerator.createSecrets(directory.resolve("secrets"), List.of());
    var command =
        new ArrayList<>(
            List.of(
                program,
                "server",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-master.telemetry=false",
                "-master.raftHashicorp",
                "-master.electionTimeout=1s",
                "-master.volumeSizeLimitMB=1000",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-filer.localSocket=" + directory.resolve("filer.sock"),
                "-s3",
                "-s3.config=" + identities,
                "-s3.localSocket=" + directory.resolve("s3.sock"),
                "-s3.cert.file=" + secrets.getNodeCertificateFile(),
                "-s3.key.file=" + secrets.getNodeKeyFile(),
                "-s3.port.iceberg=0"));
    List<ServerSocket> sockets = new ArrayList<>();
    for (String service : List.of("master", "volume", "filer", "s3")) {
      for (String option : List.of("port.grpc", "port")) {
        sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        command.add("-%s.%s=%d".formatted(service, option, sockets.getLast().getLocalPort()));
      }
    }
    endpoint = "http://127.0.0.1:" + sockets.getLast().getLocalPort();
    sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
    command.add("-s3.port.https=" + sockets.getLast().getLocalPort());
    httpsEndpoint = "https://127.0.0.1:" + sockets.getLast().getLocalPort();
    client =
        S3Client.builder()
            .endpointOverride(URI.create(endpoint))
            .forcePathStyle(true)
            .region(Region.US_EAST_1)
            .defaultsMode(DefaultsMode.STANDARD)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .credentialsProvider(
                StaticCredentialsProvider.create(AwsBasicCredentials.create(KEY_ID, SECRET)))
            .build();
    for (ServerSocket socket : sockets) {
      socket.close();
    }
    Path logFile = directory.resolve("server.log");
    var builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().clear();
    process = builder.redirectErrorStream(true).redirectOutput(logFile.toFile()).start();
    try {
      waitUntil("the bucket is created", () -> tryCreateBucket(logFile));
    } catch (Exception | AssertionError e) {
      close();
      throw e;
    }
  }

  private boolean tryCreateBucket(Path logFile) throws Exception {
    assertThat(process.isAlive()).as("%s", Files.readString(logFile)).isTrue();
    try {
      client.createBucket(request -> request.bucket(BUCKET));
      return true;
    } catch (SdkException _) {
      return false;
    }
  }

  /** Makes a command use this server, and none of the user's AWS or proxy settings. */
  ProcessBuilder configure(ProcessBuilder builder) {
    Map<String, String> variables = builder.environment();
    variables.keySet().removeIf(name -> name.matches("(?i)AWS_.*|.*_PROXY"));
    variables.put("AWS_CONFIG_FILE", "/nonexistent");
    variables.put("AWS_SHARED_CREDENTIALS_FILE", "/nonexistent");
    variables.put("AWS_ENDPOINT_URL", endpoint);
    variables.put("AWS_ACCESS_KEY_ID", KEY_ID);
    variables.put("AWS_SECRET_ACCESS_KEY", SECRET);
    return builder;
  }

  String getHttpsEndpoint() {
    return httpsEndpoint;
  }

  Path getCaCertificateFile() {
    return secrets.getCaCertificateFile();
  }

  List<String> listKeys(String prefix) {
    return client
        .listObjectsV2Paginator(request -> request.bucket(BUCKET).prefix(prefix))
        .contents()
        .stream()
        .map(S3Object::key)
        .sorted()
        .toList();
  }

  byte[] getObject(String key) {
    return client.getObjectAsBytes(request -> request.bucket(BUCKET).key(key)).asByteArray();
  }

  void putObject(String key, byte[] contents) {
    client.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromBytes(contents));
  }

  void deleteObject(String key) {
    client.deleteObject(request -> request.bucket(BUCKET).key(key));
  }

  @Override
  public void close() {
    client.close();
    process.destroyForcibly().onExit().join();
  }
}
