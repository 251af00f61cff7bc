package io.turnstile.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.turnstile.pgwire.PgSecurity;
import io.turnstile.pgwire.PgUser;
import io.turnstile.server.SecretsDirectory;
import io.turnstile.server.SecretsGenerator;
import io.turnstile.server.http.Route.Access;
import io.turnstile.server.security.NodeSecrets;
import io.turnstile.transaction.TransactionException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that have not logged in hold a fixed amount of memory, and keep nobody out. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class HttpServerTest {
  /** Several times what the kernel buffers for both directions of a connection. */
  private static final int MAX_SENT_BYTES = 64 << 20;

  private final List<Socket> sockets = new ArrayList<>();
  private final Semaphore receivedLogins = new Semaphore(0);
  private final CompletableFuture<Boolean> loginRelease = new CompletableFuture<>();
  private SecretsDirectory directory;
  private SocketFactory tlsSockets;
  private HttpServer server;
  private SocketAddress address;

  @BeforeEach
  void startServer(@TempDir Path parent) throws IOException {
    directory = SecretsGenerator.createSecrets(parent.resolve("secrets"), List.of());
    var secrets = new NodeSecrets(directory);
    SslContext serverContext =
        SslContextBuilder.forServer(
                directory.getNodeCertificateFile().toFile(), directory.getNodeKeyFile().toFile())
            .build();
    var security =
        new PgSecurity() {
          @Override
          public SslContext getTlsContext() {
            return serverContext;
          }

          @Override
          public List<PgUser> getUsers() {
            receivedLogins.release();
            return secrets.getUsers();
          }

          @Override
          public void recordFailedLogin(Optional<String> userName, SocketAddress clientAddress) {
            loginRelease.join();
          }
        };
    Response response = Response.createText(HttpResponseStatus.OK, "ok");
    var notServing =
        new TransactionException(TransactionException.Reason.NOT_SERVING, "phase=COPYING");
    server =
        new HttpServer(
            Map.of(
                "/livez", Route.createImmediate(Access.PUBLIC, () -> response),
                "/status", Route.createImmediate(Access.USER, () -> response),
                "/not-serving",
                    new Route(Access.PUBLIC, _ -> CompletableFuture.failedFuture(notServing))),
            Optional.of(security),
            () -> 100);
    address = server.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    var clientContext =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(directory.getCaCertificateFile().toFile())
                .build();
    tlsSockets = clientContext.context().getSocketFactory();
  }

  @AfterEach
  void stopServer() throws IOException {
    loginRelease.complete(true);
    server.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"Expect: x", "Expect: 100-continue\r\nContent-Length: 99999"})
  void closesAConnectionThatPipelinesRefusedRequestsAndReadsNothing(String headers)
      throws IOException {
    Socket socket = connect(SocketFactory.getDefault());
    byte[] requests =
        ("GET /livez HTTP/1.1\r\n" + headers + "\r\n\r\n").repeat(1000).getBytes(US_ASCII);
    assertThatThrownBy(
            () -> {
              for (int sentBytes = 0; sentBytes < MAX_SENT_BYTES; sentBytes += requests.length) {
                socket.getOutputStream().write(requests);
              }
            })
        .isInstanceOf(IOException.class);
    assertThat(readStatus(sendRequest("/livez", ""))).isEqualTo(200);
  }

  /** As for {@code verify} on a node that repairs a shard. Status 500 is logged as an error. */
  @Test
  void answersServiceUnavailableIfARequestNeedsAServingNode() throws IOException {
    assertThat(readStatus(sendRequest("/not-serving", ""))).isEqualTo(503);
  }

  @Test
  void firstLoginWaitsForWrongPasswordsAndSucceeds() throws Exception {
    for (int count = 0; count < 100; count++) {
      sendRequest("/status", "reader:wrong");
      receivedLogins.acquire();
    }
    Socket administrator =
        sendRequest("/status", "turnstile:" + directory.readPassword("turnstile"));
    receivedLogins.acquire();
    assertThat(readStatus(sendRequest("/livez", ""))).isEqualTo(200);
    loginRelease.complete(true);
    assertThat(readStatus(administrator)).isEqualTo(200);
  }

  private Socket connect(SocketFactory factory) throws IOException {
    Socket socket = factory.createSocket();
    sockets.add(socket);
    socket.setTcpNoDelay(true);
    socket.connect(address);
    return socket;
  }

  private Socket sendRequest(String path, String credentials) throws IOException {
    Socket socket = connect(tlsSockets);
    String encoded = Base64.getEncoder().encodeToString(credentials.getBytes(US_ASCII));
    String request = "GET " + path + " HTTP/1.1\r\nAuthorization: Basic " + encoded + "\r\n\r\n";
    socket.getOutputStream().write(request.getBytes(US_ASCII));
    return socket;
  }

  private static int readStatus(Socket socket) throws IOException {
    socket.getInputStream().skipNBytes("HTTP/1.1 ".length());
    return Integer.parseInt(new String(socket.getInputStream().readNBytes(3), US_ASCII));
  }
}
