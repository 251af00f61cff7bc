package io.turnstile.pgwire;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.function.IntPredicate;

/** A client that sends exact message sequences, and summarizes the replies as text. */
final class WireClient implements AutoCloseable {
  static final int PROTOCOL_VERSION = 3 << 16;
  private static final int TIMEOUT_MILLIS = 30_000;

  private final Socket socket;
  private final DataInputStream input;
  private final ByteArrayOutputStream pending = new ByteArrayOutputStream();
  private long cancellationKey;
  private String lastError = "";
  private int lastTableOid;

  WireClient(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(TIMEOUT_MILLIS);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  /** Encodes strings with a terminator, and numbers and byte arrays at their own width. */
  static byte[] encodeFields(Object... fields) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var output = new DataOutputStream(bytes);
    for (Object field : fields) {
      switch (field) {
        case String text -> output.write((text + "\0").getBytes(StandardCharsets.UTF_8));
        case Character code -> output.writeByte(code);
        case Short value -> output.writeShort(value);
        case Integer value -> output.writeInt(value);
        case Long value -> output.writeLong(value);
        default -> output.write((byte[]) field);
      }
    }
    return bytes.toByteArray();
  }

  WireClient addBytes(Object... fields) throws IOException {
    pending.write(encodeFields(fields));
    return this;
  }

  WireClient addUntypedMessage(Object... fields) throws IOException {
    byte[] body = encodeFields(fields);
    return addBytes(body.length + 4, body);
  }

  WireClient addMessage(char type, Object... fields) throws IOException {
    return addBytes(type).addUntypedMessage(fields);
  }

  WireClient addParse(String name, String text) throws IOException {
    return addMessage('P', name, text, (short) 0);
  }

  WireClient addBind(String portalName, String statementName) throws IOException {
    return addMessage('B', portalName, statementName, (short) 0, (short) 0, (short) 0);
  }

  /** Adds Parse, Bind and Execute. */
  WireClient addStatement(String text) throws IOException {
    return addParse("", text).addBind("", "").addMessage('E', "", 0);
  }

  WireClient send() throws IOException {
    pending.writeTo(socket.getOutputStream());
    pending.reset();
    return this;
  }

  String logIn() throws IOException {
    return addUntypedMessage(PROTOCOL_VERSION, "user", "turnstile", "").readUntil('Z');
  }

  String query(String text) throws IOException {
    return addMessage('Q', text).readUntil('Z');
  }

  String sync() throws IOException {
    return addMessage('S').readUntil('Z');
  }

  /** Returns all fields of the last error. */
  String getLastError() {
    return lastError;
  }

  /** Returns the table of the first column in the last RowDescription. */
  int getLastTableOid() {
    return lastTableOid;
  }

  long getCancellationKey() {
    return cancellationKey;
  }

  /** Sends, then reads through a message of {@code lastType} or the end. Omits ParameterStatus. */
  String readUntil(char lastType) throws IOException {
    return readUntil(type -> type == lastType);
  }

  String readNext() throws IOException {
    return readUntil(_ -> true);
  }

  private String readUntil(IntPredicate isLastType) throws IOException {
    send();
    var summary = new java.util.StringJoiner(" ");
    char type;
    do {
      try {
        type = (char) input.readByte();
      } catch (EOFException exception) {
        return summary.add("closed").toString();
      }
      ByteBuffer body = ByteBuffer.wrap(input.readNBytes(input.readInt() - 4));
      if (type == 'T' && body.getShort(0) > 0) {
        int nameEnd = Short.BYTES;
        while (body.get(nameEnd) != 0) {
          nameEnd++;
        }
        lastTableOid = body.getInt(nameEnd + 1);
      }
      if (type == 'E') {
        lastError = StandardCharsets.UTF_8.decode(body.duplicate()).toString();
      }
      if (type == 'K') {
        cancellationKey = body.getLong();
      } else if (type != 'S') {
        summary.add(type + summarizeBody(type, body));
      }
    } while (!isLastType.test(type));
    return summary.toString();
  }

  private static String summarizeBody(char type, ByteBuffer body) {
    String text = StandardCharsets.UTF_8.decode(body.duplicate()).toString();
    return switch (type) {
      case 'E', 'N' -> ":" + text.substring(text.indexOf("\0C") + 2).substring(0, 5);
      case 'C', 'Z', 'd' -> ":" + text.trim();
      case 'D' -> {
        var values = new java.util.StringJoiner(",", ":", "");
        for (int count = body.getShort(); count > 0; count--) {
          byte[] value = new byte[Math.max(body.getInt(), 0)];
          body.get(value);
          values.add(new String(value, StandardCharsets.UTF_8));
        }
        yield values.toString();
      }
      default -> "";
    };
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
