import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * The client of run.sh: buys through HikariCP pools in an open loop, and prints the latency and each
 * node's share of the purchases for each window.
 */
public final class PoolShares {
  /** The high bits of a process ID are the ID of the node. */
  private static final String PURCHASE =
      "INSERT INTO purchases (buyer) VALUES (?) RETURNING pg_backend_pid() >> 16";

  private final Map<Integer, AtomicLong> countsByNodeId = new ConcurrentHashMap<>();
  private final Recorder latencyMicros = new Recorder(2);
  private final AtomicLong failureCount = new AtomicLong();
  private volatile boolean isSelling = true;
  private long purchaseCount;

  /** Takes PROPERTIES_FILE POOL_COUNT PURCHASES_PER_SECOND WINDOW_SECONDS; ends with its input. */
  public static void main(String[] arguments) throws Exception {
    var benchmark = new PoolShares();
    int poolCount = Integer.parseInt(arguments[1]);
    int windowSeconds = Integer.parseInt(arguments[3]);
    double poolRate = Double.parseDouble(arguments[2]) / poolCount;
    List<Thread> buyers = new ArrayList<>();
    for (int index = 0; index < poolCount; index++) {
      buyers.addAll(benchmark.startBuyers(new HikariConfig(arguments[0]), poolRate));
    }
    Thread inputReader = Thread.ofPlatform().start(IO::readln);
    while (inputReader.isAlive()) {
      Thread.sleep(1000L * windowSeconds);
      System.out.println(benchmark.endWindow(windowSeconds));
    }
    benchmark.isSelling = false;
    for (Thread buyer : buyers) {
      buyer.join();
    }
    benchmark.endWindow(windowSeconds);
    System.out.printf("failures=%s purchases=%d%n", benchmark.failureCount, benchmark.purchaseCount);
  }

  private List<Thread> startBuyers(HikariConfig configuration, double poolRate) {
    var pool = new HikariDataSource(configuration);
    var nextDueNanos = new AtomicLong(System.nanoTime());
    long intervalNanos = (long) (1e9 / poolRate);
    return IntStream.range(0, pool.getMaximumPoolSize())
        .mapToObj(_ -> Thread.ofPlatform().start(() -> buySeats(pool, nextDueNanos, intervalNanos)))
        .toList();
  }

  private void buySeats(HikariDataSource pool, AtomicLong nextDueNanos, long intervalNanos) {
    while (isSelling) {
      long dueNanos = nextDueNanos.getAndAdd(intervalNanos);
      while (dueNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      try (var connection = pool.getConnection();
          var statement = connection.prepareStatement(PURCHASE)) {
        statement.setString(1, "buyer" + ThreadLocalRandom.current().nextInt() + "@example.com");
        var rows = statement.executeQuery();
        rows.next();
        latencyMicros.recordValue((System.nanoTime() - dueNanos) / 1000);
        countsByNodeId.computeIfAbsent(rows.getInt(1), _ -> new AtomicLong()).incrementAndGet();
      } catch (SQLException e) {
        failureCount.incrementAndGet();
        System.err.println(e);
      }
    }
  }

  private String endWindow(int windowSeconds) {
    Histogram window = latencyMicros.getIntervalHistogram();
    purchaseCount += window.getTotalCount();
    Map<Integer, String> percentsByNodeId = new TreeMap<>();
    countsByNodeId.forEach(
        (nodeId, count) ->
            percentsByNodeId.put(
                nodeId, "%.1f".formatted(100.0 * count.getAndSet(0) / window.getTotalCount())));
    return "%d rate=%d p50_ms=%.1f p99_ms=%.1f max_ms=%.0f failures=%s percent_by_node=%s"
        .formatted(
            Instant.now().getEpochSecond(),
            window.getTotalCount() / windowSeconds,
            window.getValueAtPercentile(50) / 1e3,
            window.getValueAtPercentile(99) / 1e3,
            window.getMaxValue() / 1e3,
            failureCount,
            percentsByNodeId);
  }
}
