package io.turnstile.backup;

import io.turnstile.backup.BackupException.Kind;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.TrustManager;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A bucket through the AWS SDK, which the launcher adds only for a command with an S3 URL. */
final class S3ObjectStore implements ObjectStore {
  private static final int PRECONDITION_FAILED = 412;

  /** Amazon's answer to one of two simultaneous conditional writes, which is to be repeated. */
  private static final String CONFLICT_CODE = "ConditionalRequestConflict";

  /** Amazon's regions share one namespace of buckets. */
  private static final String AMAZON_SERVER_NAME = "s3.amazonaws.com";

  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(30);

  /** A socket's timeout does not limit a write. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(5);

  private final S3Client client;
  private final String bucketName;
  private final String serverName;

  private S3ObjectStore(S3Client client, String bucketName, String serverName) {
    this.serverName = serverName;
    this.client = client;
    this.bucketName = bucketName;
  }

  /** Sends no request. {@code variables} are the environment variables. */
  static ObjectStore connect(String bucketName, Map<String, String> variables) {
    var settings = new S3Settings(variables);
    Optional<URI> endpoint = settings.findEndpoint();
    UrlConnectionHttpClient.Builder httpClient =
        UrlConnectionHttpClient.builder()
            .connectionTimeout(SOCKET_TIMEOUT)
            .socketTimeout(SOCKET_TIMEOUT);
    settings
        .findTrustManager()
        .ifPresent(
            manager -> httpClient.tlsTrustManagersProvider(() -> new TrustManager[] {manager}));
    S3ClientBuilder builder =
        S3Client.builder()
            .region(Region.of(settings.getRegion()))
            .credentialsProvider(StaticCredentialsProvider.create(settings.getCredentials()))
            // The mode "auto", which the environment can select, queries instance metadata.
            .defaultsMode(DefaultsMode.STANDARD)
            .forcePathStyle(endpoint.isPresent())
            // Content-MD5 replaces the trailing checksums, which many servers refuse.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(configuration -> configuration.chunkedEncodingEnabled(false))
            .httpClientBuilder(httpClient)
            .overrideConfiguration(
                configuration ->
                    configuration
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .apiCallAttemptTimeout(ATTEMPT_TIMEOUT)
                        .retryStrategy(
                            AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(settings.getMaxAttemptCount())
                                .circuitBreakerEnabled(false)
                                .retryOnException(S3ObjectStore::isRetryable)
                                .build()));
    endpoint.ifPresent(builder::endpointOverride);
    return new S3ObjectStore(
        builder.build(),
        bucketName,
        endpoint.map(S3ObjectStore::formatServerName).orElse(AMAZON_SERVER_NAME));
  }

  private static String formatServerName(URI endpoint) {
    return (endpoint.getAuthority() + endpoint.getPath())
        .replaceFirst("/+$", "")
        .toLowerCase(Locale.ROOT);
  }

  /** The SDK reports a listing that ends early as a parse error, and does not repeat it. */
  private static boolean isRetryable(Throwable failure) {
    return failure instanceof S3Exception e
        ? getErrorCode(e).equals(CONFLICT_CODE)
        : Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
            .anyMatch(XMLStreamException.class::isInstance);
  }

  @Override
  public String getServerName() {
    return serverName;
  }

  @Override
  public Optional<byte[]> findObject(String key) {
    return sendRequest(
        "read",
        key,
        () -> {
          try {
            return Optional.of(
                client
                    .getObjectAsBytes(request -> request.bucket(bucketName).key(key))
                    .asByteArrayUnsafe());
          } catch (NoSuchKeyException _) {
            return Optional.empty();
          }
        });
  }

  @Override
  public void putObject(String key, byte[] contents) {
    var _ = putObject(key, contents, null);
  }

  @Override
  public boolean putObjectIfAbsent(String key, byte[] contents) {
    return putObject(key, contents, "*");
  }

  private boolean putObject(String key, byte[] contents, @Nullable String ifNoneMatch) {
    return sendRequest(
        "write",
        key,
        () -> {
          try {
            client.putObject(
                request ->
                    request
                        .bucket(bucketName)
                        .key(key)
                        .ifNoneMatch(ifNoneMatch)
                        .contentMD5(computeMd5(contents)),
                RequestBody.fromContentProvider(
                    () -> new ByteArrayInputStream(contents),
                    contents.length,
                    "application/octet-stream"));
            return true;
          } catch (S3Exception e) {
            if (ifNoneMatch != null && e.statusCode() == PRECONDITION_FAILED) {
              return false;
            }
            throw e;
          }
        });
  }

  @Override
  public void deleteObject(String key) {
    var _ =
        sendRequest(
            "delete",
            key,
            () -> client.deleteObject(request -> request.bucket(bucketName).key(key)));
  }

  @Override
  public List<Entry> listEntries(String prefix) {
    return sendRequest(
        "list",
        prefix,
        () -> {
          List<Entry> entries = new ArrayList<>();
          for (ListObjectsV2Response page :
              client.listObjectsV2Paginator(
                  request -> request.bucket(bucketName).prefix(prefix).delimiter("/"))) {
            page.contents().forEach(object -> entries.add(new Entry(object.key(), object.size())));
            page.commonPrefixes().forEach(common -> entries.add(new Entry(common.prefix(), 0)));
          }
          // A web console creates an empty object for a directory.
          entries.removeIf(entry -> entry.key().equals(prefix));
          return entries;
        });
  }

  /** Omits the server's message and the exception's cause, which can quote the credentials. */
  private <T> T sendRequest(String verb, String key, Supplier<T> request) {
    String failure = "cannot %s s3://%s/%s: ".formatted(verb, bucketName, key);
    try {
      return request.get();
    } catch (S3Exception e) {
      throw new BackupException(
          e.statusCode() >= 500 ? Kind.CONNECTION_FAILURE : Kind.FAILURE,
          failure + "HTTP " + e.statusCode() + " " + getErrorCode(e));
    } catch (SdkException | UncheckedIOException e) {
      Throwable cause = e;
      while (!(cause instanceof IOException) && cause.getCause() != null) {
        cause = cause.getCause();
      }
      throw new BackupException(
          Kind.CONNECTION_FAILURE,
          failure + (cause instanceof IOException ? cause : e.getClass().getSimpleName()));
    }
  }

  private static String getErrorCode(S3Exception e) {
    return e.awsErrorDetails() == null || e.awsErrorDetails().errorCode() == null
        ? ""
        : e.awsErrorDetails().errorCode();
  }

  private static String computeMd5(byte[] contents) {
    try {
      return Base64.getEncoder().encodeToString(MessageDigest.getInstance("MD5").digest(contents));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
