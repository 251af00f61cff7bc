package io.turnstile.backup;

import io.turnstile.backup.BackupException.Kind;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.server.SecretsDirectory;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.TrustManager;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;

/**
 * Reads the standard AWS environment variables and profile files. It replaces the SDK's provider
 * chains, which also query instance metadata and start processes. No message includes a value.
 */
final class S3Settings {
  private static final int DEFAULT_MAX_ATTEMPT_COUNT = 10;

  private final Map<String, String> variables;
  private final Map<String, String> profile;

  S3Settings(Map<String, String> variables) {
    this.variables = variables;
    ProfileFile.Aggregator files = ProfileFile.aggregator();
    addFile(files, "AWS_SHARED_CREDENTIALS_FILE", "credentials", ProfileFile.Type.CREDENTIALS);
    addFile(files, "AWS_CONFIG_FILE", "config", ProfileFile.Type.CONFIGURATION);
    Optional<String> name = findVariable("AWS_PROFILE");
    Optional<Profile> selected = files.build().profile(name.orElse("default"));
    if (name.isPresent() && selected.isEmpty()) {
      throw createError("AWS_PROFILE names no profile of the AWS profile files");
    }
    profile = selected.map(Profile::properties).orElse(Map.of());
  }

  /** Returns empty for Amazon S3. */
  Optional<URI> findEndpoint() {
    Optional<String> endpoint =
        findVariable("AWS_ENDPOINT_URL_S3").or(() -> findValue("AWS_ENDPOINT_URL", "endpoint_url"));
    if (endpoint.isEmpty()
        && (profile.containsKey("services") || profile.containsKey("s3.endpoint_url"))) {
      // Ignoring it would send the requests for another server to Amazon.
      throw createError(
          "a profile's endpoint for one service is not supported; set AWS_ENDPOINT_URL, or the profile's endpoint_url");
    }
    return endpoint.map(S3Settings::parseEndpoint);
  }

  String getRegion() {
    String region =
        findVariable("AWS_REGION")
            .or(() -> findValue("AWS_DEFAULT_REGION", "region"))
            .or(() -> findEndpoint().map(_ -> "us-east-1"))
            .orElseThrow(() -> createError("set AWS_ENDPOINT_URL, or AWS_REGION for Amazon S3"));
    if (!region.matches("[\\w-]+")) {
      throw createError("the AWS region may have only letters, digits, _ and -");
    }
    return region;
  }

  int getMaxAttemptCount() {
    Optional<String> value = findValue("AWS_MAX_ATTEMPTS", "max_attempts");
    if (value.isPresent() && !value.get().matches("[1-9]\\d{0,5}")) {
      throw createError("AWS_MAX_ATTEMPTS must be between 1 and 999999");
    }
    return value.map(Integer::parseInt).orElse(DEFAULT_MAX_ATTEMPT_COUNT);
  }

  /** Returns empty for the JDK's certificate authorities. */
  Optional<TrustManager> findTrustManager() {
    return findValue("AWS_CA_BUNDLE", "ca_bundle").map(S3Settings::readCaBundle);
  }

  /** Takes all parts from the environment, or all from the profile. */
  AwsCredentials getCredentials() {
    boolean usesVariables = findVariable("AWS_ACCESS_KEY_ID").isPresent();
    Optional<String> keyId = findCredential("AWS_ACCESS_KEY_ID", usesVariables);
    Optional<String> secret = findCredential("AWS_SECRET_ACCESS_KEY", usesVariables);
    Optional<String> token = findCredential("AWS_SESSION_TOKEN", usesVariables);
    if (keyId.isEmpty() || secret.isEmpty()) {
      throw createError(
          "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or both keys in an AWS profile; roles and instance metadata are not supported");
    }
    return token.isPresent()
        ? AwsSessionCredentials.create(keyId.get(), secret.get(), token.get())
        : AwsBasicCredentials.create(keyId.get(), secret.get());
  }

  private Optional<String> findCredential(String variableName, boolean usesVariables) {
    Optional<String> value =
        usesVariables
            ? findVariable(variableName)
            : Optional.ofNullable(profile.get(variableName.toLowerCase(Locale.ROOT)))
                .filter(text -> !text.isEmpty());
    // The HTTP client would quote an invalid header in its exception.
    if (value.isPresent() && !value.get().matches("\\p{Graph}+")) {
      throw createError(variableName + " has a space, or a character that is not printable ASCII");
    }
    return value;
  }

  private void addFile(
      ProfileFile.Aggregator files, String variableName, String fileName, ProfileFile.Type type) {
    Optional<Path> path =
        findVariable(variableName)
            .map(Path::of)
            .or(() -> findVariable("HOME").map(home -> Path.of(home, ".aws", fileName)));
    try {
      path.filter(new SystemDisk()::exists)
          .ifPresent(file -> files.addFile(ProfileFile.builder().content(file).type(type).build()));
    } catch (RuntimeException _) {
      throw createError("path=" + path.orElseThrow() + " is not a readable AWS profile file");
    }
  }

  private static TrustManager readCaBundle(String path) {
    try {
      return SecretsDirectory.createTrustManager(Path.of(path));
    } catch (IOException | GeneralSecurityException _) {
      throw createError("AWS_CA_BUNDLE must name a readable PEM file of certificates");
    }
  }

  private static URI parseEndpoint(String text) {
    try {
      var endpoint = new URI(text);
      if (text.matches("https?://[^@?#]+") && endpoint.getHost() != null) {
        return endpoint;
      }
    } catch (URISyntaxException _) {
      // Its message quotes the text.
    }
    throw createError("the S3 endpoint must be http[s]://HOST[:PORT], without credentials");
  }

  private Optional<String> findValue(String variableName, String propertyName) {
    return findVariable(variableName).or(() -> Optional.ofNullable(profile.get(propertyName)));
  }

  private Optional<String> findVariable(String name) {
    return Optional.ofNullable(variables.get(name))
        .map(String::strip)
        .filter(value -> !value.isEmpty());
  }

  private static BackupException createError(String message) {
    return new BackupException(Kind.INVALID_ARGUMENTS, message);
  }
}
