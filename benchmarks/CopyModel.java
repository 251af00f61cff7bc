import com.sun.management.OperatingSystemMXBean;
import com.sun.nio.file.ExtendedOpenOption;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.lang.management.ManagementFactory;

// The least work of a copy: TLS, CRC32C, a direct write, and relaying. It handles no failure.
// There is one stripe for each joiner, pushed along a fixed route by one thread on each machine.
// Run it on every machine; see journal/chunk-distribution.md:
//
//   java -cp 'turnstile/lib/*' CopyModel.java tree|chain INDEX SOURCE_COUNT HOST:PORT,... \
//     MEBIBYTES DIRECTORY SECRETS_DIRECTORY START_EPOCH_SECONDS

static final int CHUNK_BYTES = 1 << 20;
static final int BLOCK_BYTES = 4096;

/** A blocking TLS connection. */
static final class Connection {
  private final SocketChannel socket;
  private final SSLEngine engine;
  private final ByteBuffer input = ByteBuffer.allocateDirect(256 << 10).flip();
  private final ByteBuffer output = ByteBuffer.allocateDirect(256 << 10);

  Connection(SocketChannel socket, SslContext context) throws IOException {
    this.socket = socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
    // A handler's engine accepts a target that is smaller than a record.
    engine = context.newHandler(ByteBufAllocator.DEFAULT).engine();
    engine.beginHandshake();
    // The caller's padding ends the handshake, which needs a target larger than a record.
    ByteBuffer padding = ByteBuffer.allocateDirect(32 << 10);
    while (padding.hasRemaining()) {
      switch (engine.getHandshakeStatus()) {
        case NEED_TASK -> {
          engine.getDelegatedTask().run();
          send(ByteBuffer.allocateDirect(0));
        }
        case NEED_WRAP -> send(ByteBuffer.allocateDirect(0));
        case NEED_UNWRAP -> unwrapRecord(padding);
        default -> {
          if (context.isClient()) {
            send(padding);
          } else {
            receive(padding);
          }
        }
      }
    }
  }

  void send(ByteBuffer bytes) throws IOException {
    do {
      engine.wrap(bytes, output);
      if (!bytes.hasRemaining() || output.remaining() < 17 << 10) {
        socket.write(output.flip());
        output.clear();
      }
    } while (bytes.hasRemaining());
  }

  void receive(ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      unwrapRecord(bytes);
    }
  }

  private void unwrapRecord(ByteBuffer bytes) throws IOException {
    SSLEngineResult result = engine.unwrap(input, bytes);
    boolean needsInput =
        switch (result.getHandshakeStatus()) {
          case NEED_UNWRAP, NOT_HANDSHAKING -> result.bytesConsumed() + result.bytesProduced() == 0;
          default -> false;
        };
    if (needsInput) {
      if (socket.read(input.compact()) < 0) {
        throw new EOFException("the peer has closed the connection");
      }
      input.flip();
    }
  }
}

/** Returns the index of each machine's sender for one stripe, or -1 for a source. */
int[] computeRoute(String shape, int stripeIndex, int sourceCount, int machineCount) {
  int firstIndex = sourceCount + stripeIndex;
  var order = new ArrayList<>(IntStream.range(sourceCount, machineCount).boxed().toList());
  Collections.shuffle(order, new SplittableRandom(stripeIndex));
  Collections.swap(order, 0, order.indexOf(firstIndex));
  int[] senderIndexes = new int[machineCount];
  Arrays.fill(senderIndexes, -1);
  senderIndexes[firstIndex] = stripeIndex % sourceCount;
  for (int i = 1; i < order.size(); i++) {
    senderIndexes[order.get(i)] = shape.equals("tree") ? firstIndex : order.get(i - 1);
  }
  return senderIndexes;
}

int computeChecksum(ByteBuffer chunk) {
  var checksum = new CRC32C();
  checksum.update(chunk.clear());
  return (int) checksum.getValue();
}

void main(String[] arguments) throws Exception {
  String shape = arguments[0];
  int ownIndex = Integer.parseInt(arguments[1]);
  int sourceCount = Integer.parseInt(arguments[2]);
  List<InetSocketAddress> addresses =
      Stream.of(arguments[3].split(","))
          .map(address -> URI.create("tcp://" + address))
          .map(uri -> new InetSocketAddress(uri.getHost(), uri.getPort()))
          .toList();
  int stripeCount = addresses.size() - sourceCount;
  int stripeChunkCount = Integer.parseInt(arguments[4]) / stripeCount;
  Path directory = Files.createDirectories(Path.of(arguments[5]));
  Instant startTime = Instant.ofEpochSecond(Long.parseLong(arguments[7]));
  SslContext serverContext =
      SslContextBuilder.forServer(
              new File(arguments[6], "node.crt"), new File(arguments[6], "node.key"))
          .build();
  SslContext clientContext =
      SslContextBuilder.forClient()
          .trustManager(new File(arguments[6], "ca.crt"))
          .endpointIdentificationAlgorithm(null)
          .build();
  byte[] payload = new byte[CHUNK_BYTES];
  new SplittableRandom(1).nextBytes(payload);
  int expectedChecksum = computeChecksum(ByteBuffer.wrap(payload));

  List<Callable<Boolean>> stripes = new ArrayList<>();
  for (int stripeIndex : IntStream.range(0, stripeCount).toArray()) {
    int[] senderIndexes = computeRoute(shape, stripeIndex, sourceCount, addresses.size());
    // Each stripe has its own port.
    var listener = ServerSocketChannel.open();
    listener.bind(new InetSocketAddress(addresses.get(ownIndex).getPort() + stripeIndex));
    stripes.add(
        () -> {
          Connection sender =
              ownIndex < sourceCount ? null : new Connection(listener.accept(), serverContext);
          List<Connection> receivers = new ArrayList<>();
          for (int index = 0; index < addresses.size(); index++) {
            if (senderIndexes[index] == ownIndex) {
              InetSocketAddress base = addresses.get(index);
              var address = new InetSocketAddress(base.getAddress(), base.getPort() + stripeIndex);
              receivers.add(new Connection(SocketChannel.open(address), clientContext));
            }
          }
          ByteBuffer chunk =
              ByteBuffer.allocateDirect(CHUNK_BYTES + BLOCK_BYTES)
                  .alignedSlice(BLOCK_BYTES)
                  .slice(0, CHUNK_BYTES)
                  .put(payload);
          try (var file =
              FileChannel.open(
                  directory.resolve(ownIndex + "-" + stripeIndex),
                  StandardOpenOption.CREATE_NEW,
                  StandardOpenOption.WRITE,
                  ExtendedOpenOption.DIRECT)) {
            for (int i = 0; i < stripeChunkCount; i++) {
              if (sender != null) {
                sender.receive(chunk.clear());
                if (computeChecksum(chunk) != expectedChecksum) {
                  throw new IOException("chunkIndex=" + i + " fails its checksum");
                }
                file.write(chunk.clear());
              }
              for (Connection receiver : receivers) {
                receiver.send(chunk.clear());
              }
            }
            file.force(false);
          }
          return true;
        });
  }

  Thread.sleep(Duration.between(Instant.now(), startTime));
  var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
  long startCpuNanos = system.getProcessCpuTime();
  try (ExecutorService threads = Executors.newCachedThreadPool()) {
    for (Future<Boolean> stripe : threads.invokeAll(stripes)) {
      stripe.get();
    }
  }
  double sizeBytes = (double) stripeCount * stripeChunkCount * CHUNK_BYTES;
  IO.println(
      "%s megabytes_per_second=%.0f cpu_seconds_per_gigabyte=%.2f"
          .formatted(
              shape,
              sizeBytes / 1e3 / Duration.between(startTime, Instant.now()).toMillis(),
              (system.getProcessCpuTime() - startCpuNanos) / sizeBytes));
  // An exit with unread session tickets would reset the connections, and drop their last bytes.
  Thread.sleep(Duration.ofSeconds(5));
}
