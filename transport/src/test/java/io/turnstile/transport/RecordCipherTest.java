package io.turnstile.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes on different platforms use different providers, so each pair is tested. */
class RecordCipherTest {
  private static final int MESSAGE_BYTES = 300_000;

  @TempDir Path directory;
  private List<RecordCipher> ciphers = List.of();

  @AfterEach
  void closeCiphers() {
    ciphers.forEach(RecordCipher::close);
  }

  @ParameterizedTest
  @CsvSource({"JDK,JDK", "JDK,OPENSSL", "OPENSSL,JDK", "OPENSSL,OPENSSL"})
  void decryptsRecordsSplitAtAnyOffset(SslProvider client, SslProvider server) throws Exception {
    connectCiphers(client, server);
    var random = new SplittableRandom(1);
    for (int round = 0; round < 20; round++) {
      byte[] message = NettyNetworkTest.createBytes(random.nextInt(1, MESSAGE_BYTES));
      ByteBuffer records = encryptMessage(ciphers.get(round % 2), message);
      assertThat(decryptRecords(ciphers.get(1 - round % 2), records, random))
          .isEqualTo(ByteBuffer.wrap(message));
    }
  }

  @ParameterizedTest
  @CsvSource({"JDK", "OPENSSL"})
  void refusesAnAlteredRecord(SslProvider provider) throws Exception {
    connectCiphers(provider, provider);
    ByteBuffer records = encryptMessage(ciphers.getFirst(), new byte[MESSAGE_BYTES]);
    records.put(100_000, (byte) ~records.get(100_000));
    assertThatThrownBy(() -> decryptRecords(ciphers.getLast(), records, new SplittableRandom(1)))
        .isInstanceOf(SSLException.class);
  }

  private void connectCiphers(SslProvider clientProvider, SslProvider serverProvider)
      throws Exception {
    assumeTrue(
        SslProvider.isTlsv13Supported(clientProvider)
            && SslProvider.isTlsv13Supported(serverProvider));
    PeerTls tls = TestCertificates.create(directory);
    var certificate = tls.certificate().toFile();
    var privateKey = tls.privateKey().toFile();
    EmbeddedChannel client =
        createChannel(
            SslContextBuilder.forClient()
                .keyManager(certificate, privateKey)
                .endpointIdentificationAlgorithm(null)
                .sslProvider(clientProvider),
            tls);
    EmbeddedChannel server =
        createChannel(
            SslContextBuilder.forServer(certificate, privateKey)
                .clientAuth(ClientAuth.REQUIRE)
                .sslProvider(serverProvider),
            tls);
    while (!client.outboundMessages().isEmpty()) {
      forwardMessages(client, server);
      forwardMessages(server, client);
    }
    ciphers = List.of(takeCipher(client), takeCipher(server));
  }

  private static EmbeddedChannel createChannel(SslContextBuilder builder, PeerTls tls)
      throws SSLException {
    builder.trustManager(tls.certificateAuthority().toFile()).protocols("TLSv1.3");
    return new EmbeddedChannel(builder.build().newHandler(ByteBufAllocator.DEFAULT));
  }

  private static void forwardMessages(EmbeddedChannel sender, EmbeddedChannel receiver) {
    for (Object message; (message = sender.readOutbound()) != null; ) {
      receiver.writeInbound(message);
    }
  }

  private static RecordCipher takeCipher(EmbeddedChannel channel) {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    assertThat(handler.handshakeFuture().isSuccess()).isTrue();
    ReferenceCountUtil.retain(handler.engine());
    channel.pipeline().remove(handler);
    return new RecordCipher(handler.engine());
  }

  private static ByteBuffer encryptMessage(RecordCipher cipher, byte[] message)
      throws SSLException {
    ByteBuffer records = ByteBuffer.allocateDirect(2 * MESSAGE_BYTES);
    cipher.encryptRecords(ByteBuffer.allocateDirect(message.length).put(message).flip(), records);
    return records.flip();
  }

  private static ByteBuffer decryptRecords(
      RecordCipher cipher, ByteBuffer records, SplittableRandom random) throws SSLException {
    ByteBuffer message = ByteBuffer.allocateDirect(2 * MESSAGE_BYTES);
    int endOffset = records.limit();
    for (records.limit(0); records.limit() < endOffset; ) {
      records.limit(
          Math.min(endOffset, records.limit() + 1 + random.nextInt(1 << random.nextInt(17))));
      while (RecordCipher.hasCompleteRecord(records)) {
        if (!cipher.decryptRecord(records, message)) {
          cipher.encryptRecords(ByteBuffer.allocate(0), ByteBuffer.allocateDirect(MESSAGE_BYTES));
        }
      }
    }
    return message.flip();
  }
}
