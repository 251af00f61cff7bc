package io.turnstile.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.turnstile.runtime.SystemEnvironment;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;

/** Repeats all network tests over TLS, and checks who is refused. */
class TlsNetworkTest extends NettyNetworkTest {
  PeerTls tls;

  @Override
  Optional<PeerTls> getTls() throws Exception {
    tls = tls != null ? tls : TestCertificates.create(directory.resolve("cluster"));
    return Optional.of(tls);
  }

  @Test
  void refusesCallerWithoutTlsAndNamesTheOption() {
    try (var caller = NettyNetwork.createClient(Optional.empty())) {
      assertThat(getFailure(caller.call(address, ECHO, new byte[1], TIMEOUT)))
          .hasMessageContaining("--secrets-dir");
    }
  }

  @Test
  void completesAHandshakeWithoutTheSequencersThread() throws Exception {
    var resume = new CompletableFuture<Boolean>();
    var context =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .keyManager(tls.certificate().toFile(), tls.privateKey().toFile())
                .trustManager(tls.certificateAuthority().toFile())
                .build();
    try (var environment = new SystemEnvironment();
        var socket = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
      server.createEventLoop(environment, "sequencer", TrafficClass.LOG).execute(resume::join);
      assertThat(exchangePreambles(socket, Preamble.MAX_VERSION)).isEqualTo(Preamble.MAX_VERSION);
      var tlsSocket =
          (SSLSocket)
              context
                  .context()
                  .getSocketFactory()
                  .createSocket(socket, address.host(), address.port(), false);
      tlsSocket.startHandshake();
      assertThat(tlsSocket.getSession().getProtocol()).isEqualTo("TLSv1.3");
    } finally {
      resume.complete(true);
    }
  }

  @Test
  void closesTheOldestUnfinishedHandshakeAtTheLimit() throws Exception {
    server.register(NUMBER, Runnable::run, CompletableFuture::completedFuture);
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() <= PendingHandshakes.MAX_CONNECTION_COUNT) {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), address.port()));
        assertThat(exchangePreambles(sockets.getLast(), Preamble.MAX_VERSION))
            .isEqualTo(Preamble.MAX_VERSION);
      }
      // The socket's timeout is shorter than the handshake's.
      assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
      assertThat(client.call(address, NUMBER, 7, TIMEOUT).join()).isEqualTo(7);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void runsNoHandlerForCertificateOfAnotherAuthority() throws Exception {
    var invocationCount = new AtomicInteger();
    server.register(
        NUMBER,
        Runnable::run,
        _ -> CompletableFuture.completedFuture(invocationCount.incrementAndGet()));
    Files.write(directory.resolve("file"), new byte[1]);
    PeerTls other = TestCertificates.create(directory.resolve("other"));
    try (var caller =
        NettyNetwork.createClient(
            Optional.of(
                new PeerTls(
                    other.certificate(), other.privateKey(), tls.certificateAuthority())))) {
      getFailure(caller.call(address, NUMBER, 1, TIMEOUT));
      getFailure(caller.fetch(address, 0, READ, new Range("file", 0, 1), TIMEOUT));
    }
    assertThat(client.call(address, NUMBER, 1, TIMEOUT).join()).isEqualTo(1);
  }

  @Test
  void refusesServerOfAnotherAuthority() throws Exception {
    PeerTls other = TestCertificates.create(directory.resolve("other"));
    try (var caller =
        NettyNetwork.createClient(
            Optional.of(
                new PeerTls(tls.certificate(), tls.privateKey(), other.certificateAuthority())))) {
      assertThat(getFailure(caller.call(address, ECHO, new byte[1], TIMEOUT)).getReason())
          .isEqualTo(RpcException.Reason.UNREACHABLE);
    }
  }

  @Test
  void namesAnExpiredOrUntrustedCertificateAndAcceptsItsReplacement() throws Exception {
    Path secretsDirectory = directory.resolve("reloaded");
    var files =
        Optional.of(TestCertificates.create(secretsDirectory, Instant.now().minusSeconds(60)));
    try (var peer = NettyNetwork.listen(new Address("127.0.0.1", 0), files);
        var caller = NettyNetwork.createClient(files)) {
      peer.register(NUMBER, Runnable::run, CompletableFuture::completedFuture);
      var peerAddress = new Address("127.0.0.1", peer.getPort());
      assertThat(getFailure(caller.call(peerAddress, NUMBER, 1, TIMEOUT)))
          .hasMessageContaining("certificate has expired");
      TestCertificates.create(secretsDirectory);
      peer.reloadTls();
      assertThat(getFailure(caller.call(peerAddress, NUMBER, 1, TIMEOUT)))
          .hasMessageContaining("no CA in ca.crt");
      caller.reloadTls();
      assertThat(caller.call(peerAddress, NUMBER, 7, TIMEOUT).join()).isEqualTo(7);
    }
  }

  @Test
  void namesUnreadableCertificateFile() {
    var files =
        new PeerTls(directory.resolve("absent.crt"), tls.privateKey(), tls.certificateAuthority());
    assertThatThrownBy(() -> NettyNetwork.createClient(Optional.of(files)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("absent.crt");
  }
}
