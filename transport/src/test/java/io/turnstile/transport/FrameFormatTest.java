package io.turnstile.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The bytes of the preamble and the frames. A change to them needs a new protocol version. */
class FrameFormatTest {
  static final RpcMethod<Integer, Integer> NUMBER =
      RpcMethod.of("number", TrafficClass.COMMIT, Integer.class, Integer.class);

  @Test
  void answersTheBytesOfVersion6() throws IOException {
    try (var server = NettyNetwork.listen(new Address("127.0.0.1", 0), Optional.empty());
        var socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), server.getPort())) {
      server.register(NUMBER, Runnable::run, value -> CompletableFuture.completedFuture(value + 1));
      socket.setSoTimeout(30_000);
      assertAnswer(socket, "54524e53 0006 01 00", "54524e53 0006 01 00");
      // Body length, type, call ID, tag and body.
      assertAnswer(
          socket,
          "00000004 01 0000000000000009 c258db49 0308ac02",
          "00000004 02 0000000000000009 00000000 0308ad02");
      assertAnswer(
          socket,
          "00000001 01 000000000000000a 00000007 00",
          "0000001d 04 000000000000000a 00000005 1c"
              + HexFormat.of().formatHex("the method is not registered".getBytes(UTF_8)));
      assertAnswer(
          socket, "00000000 05 0000000000000000 00000000", "00000000 06 0000000000000000 00000000");
    }
  }

  static void assertAnswer(Socket socket, String request, String expected) throws IOException {
    socket.getOutputStream().write(HexFormat.of().parseHex(request.replace(" ", "")));
    String expectedDigits = expected.replace(" ", "");
    byte[] actual = socket.getInputStream().readNBytes(expectedDigits.length() / 2);
    assertThat(HexFormat.of().formatHex(actual)).isEqualTo(expectedDigits);
  }
}
