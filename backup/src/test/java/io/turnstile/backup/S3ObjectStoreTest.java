package io.turnstile.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class S3ObjectStoreTest {
  private static final byte[] LISTING =
      "<ListBucketResult><Contents><Key>a/b</Key><Size>3</Size></Contents></ListBucketResult>"
          .getBytes(StandardCharsets.US_ASCII);

  @Test
  void repeatsAListingWhoseBodyEndsEarly() throws IOException {
    var requestCount = new AtomicInteger();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, LISTING.length);
          int length = requestCount.incrementAndGet() == 1 ? LISTING.length / 2 : LISTING.length;
          exchange.getResponseBody().write(LISTING, 0, length);
          exchange.getResponseBody().flush();
          exchange.close();
        });
    server.start();
    try {
      ObjectStore store =
          S3ObjectStore.connect(
              "bucket",
              Map.of(
                  "AWS_ENDPOINT_URL", "http://127.0.0.1:" + server.getAddress().getPort(),
                  "AWS_ACCESS_KEY_ID", "key",
                  "AWS_SECRET_ACCESS_KEY", "secret",
                  "AWS_CONFIG_FILE", "/nonexistent",
                  "AWS_SHARED_CREDENTIALS_FILE", "/nonexistent"));

      assertThat(store.listEntries("a/")).containsExactly(new ObjectStore.Entry("a/b", 3));
      assertThat(requestCount).hasValue(2);
    } finally {
      server.stop(0);
    }
  }
}
