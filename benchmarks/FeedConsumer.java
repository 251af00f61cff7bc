import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.DriverManager;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.postgresql.PGConnection;
import org.postgresql.replication.PGReplicationStream;

/**
 * Streams a slot with pgjdbc until a row of table feed_end arrives, and prints JSON. Arguments: the
 * JDBC URL, the slot, and the seconds after the first row that the rate and the lag exclude.
 */
final class FeedConsumer {
  private static final Instant POSTGRES_EPOCH = Instant.parse("2000-01-01T00:00:00Z");

  public static void main(String[] arguments) throws Exception {
    String options = "&replication=database&preferQueryMode=simple&assumeMinServerVersion=10";
    try (var connection = DriverManager.getConnection(arguments[0] + options)) {
      consume(
          connection
              .unwrap(PGConnection.class)
              .getReplicationAPI()
              .replicationStream()
              .logical()
              .withSlotName(arguments[1])
              .withSlotOption("proto_version", 1)
              .withSlotOption("publication_names", "sale")
              .withStatusInterval(1, TimeUnit.SECONDS)
              .start(),
          TimeUnit.SECONDS.toNanos(Long.parseLong(arguments[2])));
    }
  }

  private static void consume(PGReplicationStream stream, long warmupNanos) throws Exception {
    Map<Integer, String> namesByOid = new HashMap<>();
    var lagMicros = new Histogram(2);
    long auditRowCount = 0;
    long measuredRowCount = 0;
    long transactionRowCount = 0;
    long startNanos = 0;
    long endNanos = 0;
    while (!namesByOid.containsValue("feed_end")) {
      ByteBuffer message = stream.read();
      byte type = message.get();
      if (type == 'R') {
        int oid = message.getInt();
        namesByOid.put(oid, StandardCharsets.UTF_8.decode(message).toString().split("\0")[1]);
      } else if (type == 'I' || type == 'U' || type == 'D') {
        transactionRowCount++;
        auditRowCount += type == 'I' && namesByOid.get(message.getInt()).equals("audit") ? 1 : 0;
      } else if (type == 'C') {
        stream.setFlushedLSN(stream.getLastReceiveLSN());
        endNanos = System.nanoTime();
        startNanos = startNanos == 0 ? endNanos + warmupNanos : startNanos;
        if (endNanos >= startNanos) {
          measuredRowCount += transactionRowCount;
          long commitMicros = message.getLong(message.limit() - Long.BYTES);
          long nowMicros = ChronoUnit.MICROS.between(POSTGRES_EPOCH, Instant.now());
          lagMicros.recordValue(Math.max(0, nowMicros - commitMicros));
        }
        transactionRowCount = 0;
      }
    }
    System.out.printf(
        "{\"audit_rows\": %d, \"rows_per_second\": %.0f, \"lag_ms\": {\"p50\": %.1f, \"p99\": %.1f, \"max\": %.1f}}%n",
        auditRowCount,
        measuredRowCount * 1e9 / (endNanos - startNanos),
        lagMicros.getValueAtPercentile(50) / 1e3,
        lagMicros.getValueAtPercentile(99) / 1e3,
        lagMicros.getMaxValue() / 1e3);
  }
}
