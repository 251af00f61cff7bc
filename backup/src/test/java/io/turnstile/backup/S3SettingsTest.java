package io.turnstile.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** These tests create no client, and so send no request. */
class S3SettingsTest {
  @TempDir Path directory;

  @Test
  void readsAProfileAndPrefersTheEnvironment() throws Exception {
    writeProfile("[profile p]\nregion = r1\nendpoint_url = http://127.0.0.1:1\n");
    Files.writeString(
        directory.resolve(".aws/credentials"),
        "[p]\naws_access_key_id = id\naws_secret_access_key = secret\n");
    var settings =
        new S3Settings(
            Map.of("HOME", directory.toString(), "AWS_PROFILE", "p", "AWS_REGION", "r2"));
    assertThat(settings.getCredentials().secretAccessKey()).isEqualTo("secret");
    assertThat(settings.findEndpoint()).contains(URI.create("http://127.0.0.1:1"));
    assertThat(settings.getRegion()).isEqualTo("r2");
  }

  @Test
  void hasNoDefaultHostOrCredentials() {
    var settings = new S3Settings(Map.of());
    assertThatThrownBy(settings::getRegion).hasMessageContaining("AWS_ENDPOINT_URL");
    assertThatThrownBy(settings::getCredentials).hasMessageContaining("AWS_ACCESS_KEY_ID");
  }

  @ParameterizedTest
  @ValueSource(strings = {"services = local", "s3 =\n  endpoint_url = http://127.0.0.1:1"})
  void refusesAnEndpointThatItWouldIgnore(String property) throws Exception {
    writeProfile("[default]\nregion = r1\n" + property + "\n");
    var settings = new S3Settings(Map.of("HOME", directory.toString()));
    assertThatThrownBy(settings::findEndpoint).hasMessageContaining("not supported");
  }

  @Test
  void errorsOmitValues() {
    var settings =
        new S3Settings(
            Map.of(
                "AWS_ENDPOINT_URL", "http://id:hidden@127.0.0.1",
                "AWS_ACCESS_KEY_ID", "hidden\nid",
                "AWS_SECRET_ACCESS_KEY", "hidden"));
    assertThatThrownBy(settings::findEndpoint).hasMessageNotContaining("hidden");
    assertThatThrownBy(settings::getCredentials).hasMessageNotContaining("hidden");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s3://",
        "s3://host:9000/a",
        "s3://bucket//a",
        "s3://bucket/../a",
        "s3://bucket/a?b"
      })
  void refusesAnInvalidUrl(String url) {
    assertThatThrownBy(() -> StorageLocation.Bucket.parse(url))
        .hasMessageContaining("s3://BUCKET/PREFIX");
  }

  private void writeProfile(String text) throws Exception {
    Files.writeString(Files.createDirectory(directory.resolve(".aws")).resolve("config"), text);
  }
}
