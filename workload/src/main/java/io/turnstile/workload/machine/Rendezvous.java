package io.turnstile.workload.machine;

import io.turnstile.workload.EpochClock;
import io.turnstile.workload.Json;
import io.turnstile.workload.Tasks;
import io.turnstile.workload.WorkloadException;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A barrier among the machines of a benchmark, at which each contributes a value and receives all
 * values. The first machine relays them. A machine that exits closes its connection, and so fails
 * the others at their next barrier. One thread owns an instance.
 *
 * <p>A connection begins with the protocol version, the plan's fingerprint and the machine's index.
 * Each value is a length and its bytes. All integers have 4 bytes.
 */
public final class Rendezvous implements AutoCloseable {
  private static final int PROTOCOL_VERSION = 1;
  private static final long CONNECT_RETRY_MICROS = 100_000;

  private final int machineIndex;
  private final int machineCount;
  private final int timeoutMillis;

  /** By machine index: all other machines on the first one, and elsewhere only the first. */
  private final Map<Integer, Socket> sockets = new TreeMap<>();

  /** Waits until all machines have connected to {@code address}, with an equal fingerprint. */
  public Rendezvous(
      InetSocketAddress address,
      int machineIndex,
      int machineCount,
      int planFingerprint,
      Duration timeout)
      throws IOException {
    this.machineIndex = machineIndex;
    this.machineCount = machineCount;
    timeoutMillis = Math.toIntExact(timeout.toMillis());
    try {
      if (machineIndex == 0) {
        acceptMachines(address, planFingerprint);
      } else {
        var output = new DataOutputStream(connect(address).getOutputStream());
        output.writeInt(PROTOCOL_VERSION);
        output.writeInt(planFingerprint);
        output.writeInt(machineIndex);
      }
    } catch (IOException | WorkloadException exception) {
      close();
      throw new WorkloadException("the machines did not meet at " + address, exception);
    }
  }

  private void acceptMachines(InetSocketAddress address, int planFingerprint) throws IOException {
    try (var listener = new ServerSocket(address.getPort(), machineCount, address.getAddress())) {
      listener.setSoTimeout(timeoutMillis);
      while (sockets.size() < machineCount - 1) {
        Socket socket = configureSocket(listener.accept());
        var input = new DataInputStream(socket.getInputStream());
        boolean isSamePlan =
            input.readInt() == PROTOCOL_VERSION && input.readInt() == planFingerprint;
        int index = input.readInt();
        if (!isSamePlan
            || index < 1
            || index >= machineCount
            || sockets.putIfAbsent(index, socket) != null) {
          socket.close();
          throw new WorkloadException(
              socket.getInetAddress() + " has other options, another version or a repeated index");
        }
      }
    }
  }

  private Socket connect(InetSocketAddress address) throws IOException {
    long deadlineMicros = EpochClock.getMicros() + timeoutMillis * 1000L;
    while (true) {
      try {
        Socket socket = configureSocket(new Socket(address.getAddress(), address.getPort()));
        sockets.put(0, socket);
        return socket;
      } catch (ConnectException exception) {
        if (EpochClock.getMicros() > deadlineMicros) {
          throw exception;
        }
        EpochClock.sleepMicros(CONNECT_RETRY_MICROS);
      }
    }
  }

  private Socket configureSocket(Socket socket) throws IOException {
    socket.setSoTimeout(timeoutMillis);
    socket.setTcpNoDelay(true);
    return socket;
  }

  /** Returns the values of all machines, by machine index. */
  public List<byte[]> exchangeBytes(byte[] ownValue) {
    List<byte[]> values = new ArrayList<>();
    List<Socket> peers = List.copyOf(sockets.values());
    if (machineIndex == 0) {
      values.add(ownValue);
      values.addAll(Tasks.mapInParallel(peers, Rendezvous::readValue));
      Tasks.mapInParallel(peers, socket -> writeValues(socket, values));
    } else {
      Socket socket = writeValues(peers.getFirst(), List.of(ownValue));
      while (values.size() < machineCount) {
        values.add(readValue(socket));
      }
    }
    return values;
  }

  /** Exchanges values as JSON. */
  public <T> List<T> exchangeValues(T ownValue, Class<T> type) {
    return exchangeBytes(Json.format(ownValue).getBytes(StandardCharsets.UTF_8)).stream()
        .map(bytes -> Json.parse(new String(bytes, StandardCharsets.UTF_8), type))
        .toList();
  }

  /** Waits for all machines, and returns the first epoch second that has begun on none of them. */
  public long awaitAllMachines() {
    return Collections.max(exchangeValues(EpochClock.getSeconds(), Long.class)) + 1;
  }

  /**
   * Returns an upper bound on the difference between any two machines' clocks: every reading before
   * a barrier precedes every reading after it.
   */
  public long measureClockSkewMicros() {
    awaitAllMachines();
    long earliestMicros = Collections.min(exchangeValues(EpochClock.getMicros(), Long.class));
    return Collections.max(exchangeValues(EpochClock.getMicros(), Long.class)) - earliestMicros;
  }

  private static byte[] readValue(Socket socket) {
    try {
      var input = new DataInputStream(socket.getInputStream());
      byte[] value = new byte[input.readInt()];
      input.readFully(value);
      return value;
    } catch (IOException exception) {
      throw createFailure(socket, exception);
    }
  }

  private static Socket writeValues(Socket socket, List<byte[]> values) {
    try {
      var output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      for (byte[] value : values) {
        output.writeInt(value.length);
        output.write(value);
      }
      output.flush();
      return socket;
    } catch (IOException exception) {
      throw createFailure(socket, exception);
    }
  }

  private static WorkloadException createFailure(Socket socket, IOException cause) {
    return new WorkloadException(
        "the benchmark on "
            + socket.getInetAddress()
            + " has ended or does not answer ("
            + cause
            + "); see its output");
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : sockets.values()) {
      socket.close();
    }
  }
}
