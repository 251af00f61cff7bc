package io.turnstile.workload.sale;

import io.turnstile.workload.EpochClock;
import io.turnstile.workload.Json;
import io.turnstile.workload.Queries;
import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.Tasks;
import io.turnstile.workload.WorkloadException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Creates the sale's tables and fills them through parallel COPY transactions. */
public final class SaleLoader {
  private static final int SEATS_PER_COPY = 20_000;
  private static final int CUSTOMERS_PER_COPY = 20_000;
  private static final int SHOP_ORDERS_PER_COPY = 2_000;
  private static final int HISTORY_BYTES_PER_COPY = 2_000_000;
  static final int MAX_ORDERS_PER_COPY = 4096;
  private static final int MAX_ATTEMPT_COUNT = 20;

  private final SaleLayout layout;
  private final long historyBytes;
  private final long shopOrderCount;
  private final List<String> createStatements = new ArrayList<>(SaleSchema.CREATE_STATEMENTS);

  /** Loaded one after another, so that a foreign key finds its parent. */
  private final List<TableLoad> tables = new ArrayList<>();

  private final AtomicLong logicalBytes = new AtomicLong();

  /** The sum of the loaded values' sizes, as {@link CopyBuffer} defines it, and the time taken. */
  public record Result(long logicalBytes, double durationSeconds) {}

  /** The COPY transactions of one table. */
  private record TableLoad(
      String name,
      long copyCount,
      LongFunction<CopyBuffer> bufferFactory,
      AtomicLong nextCopyIndex) {}

  private interface RowGenerator {
    void addRow(CopyBuffer buffer, long rowIndex, RandomGenerator random);
  }

  public SaleLoader(SaleLayout layout, long historyBytes) {
    this(layout, historyBytes, SaleOptions.Mix.SALE);
  }

  /**
   * The past orders go into the shop's tables for {@code SHOP} and {@code SHOP_COVERED}, and else
   * {@code order_history}.
   */
  public SaleLoader(SaleLayout layout, long historyBytes, SaleOptions.Mix mix) {
    this.layout = layout;
    this.historyBytes = historyBytes;
    addGeneratedTable(
        "seats",
        layout.getSeatCount(),
        SEATS_PER_COPY,
        (buffer, rowIndex, _) -> addSeat(buffer, rowIndex));
    if (mix == SaleOptions.Mix.SHOP || mix == SaleOptions.Mix.SHOP_COVERED) {
      ShopData shop = ShopData.createForSize(historyBytes);
      shopOrderCount = shop.loadedOrderCount();
      createStatements.addAll(ShopData.CREATE_STATEMENTS);
      createStatements.add(ShopData.getCreateIndexStatement(mix));
      addGeneratedTable(
          "shop_customers", shop.getCustomerCount(), CUSTOMERS_PER_COPY, CustomerData::addCustomer);
      addGeneratedTable("shop_orders", shopOrderCount, SHOP_ORDERS_PER_COPY, shop::addLoadedOrder);
    } else {
      shopOrderCount = 0;
      addTable(
          "order_history",
          Math.ceilDiv(historyBytes, HISTORY_BYTES_PER_COPY),
          this::createPastOrders);
    }
  }

  private void addTable(String name, long copyCount, LongFunction<CopyBuffer> bufferFactory) {
    tables.add(new TableLoad(name, copyCount, bufferFactory, new AtomicLong()));
  }

  private void addGeneratedTable(
      String name, long rowCount, int rowsPerCopy, RowGenerator generator) {
    addTable(
        name,
        Math.ceilDiv(rowCount, rowsPerCopy),
        copyIndex -> {
          var buffer = new CopyBuffer();
          var random = new SplittableRandom(copyIndex);
          long endIndex = Math.min(rowCount, (copyIndex + 1) * rowsPerCopy);
          for (long index = copyIndex * rowsPerCopy; index < endIndex; index++) {
            generator.addRow(buffer, index, random);
          }
          return buffer;
        });
  }

  public static void dropTables(SqlEndpoint endpoint) {
    try (Connection connection = endpoint.connect(SqlEndpoint.BULK_TIMEOUT)) {
      for (String tableName : SaleSchema.TABLE_NAMES) {
        Queries.execute(connection, "DROP TABLE IF EXISTS " + tableName);
      }
    } catch (SQLException exception) {
      throw new WorkloadException("cannot drop the sale's tables on " + endpoint, exception);
    }
  }

  public static long readLogicalBytes(Connection connection) throws SQLException {
    return SaleSchema.readCounter(connection, SaleSchema.LOGICAL_BYTES_COUNTER);
  }

  /** Returns the completed fraction of the load. Any thread may call this. */
  public double getProgress() {
    return (double)
            tables.stream()
                .mapToLong(table -> Math.min(table.nextCopyIndex().get(), table.copyCount()))
                .sum()
        / tables.stream().mapToLong(TableLoad::copyCount).sum();
  }

  /** Loads everything. Fails if one of the tables exists. */
  public Result load(List<SqlEndpoint> endpoints, int connectionCount) {
    long startMicros = EpochClock.getMicros();
    try (Connection connection = endpoints.getFirst().connect(SqlEndpoint.BULK_TIMEOUT)) {
      for (String sql : createStatements) {
        Queries.execute(connection, sql);
      }
      for (TableLoad table : tables) {
        Tasks.mapInParallel(
            IntStream.range(0, connectionCount).boxed().toList(),
            index -> runCopies(endpoints.get(index % endpoints.size()), table));
      }
      // These rows come last, so that an interrupted load cannot pass for a complete one.
      createCounters().copyInto(connection, "counters");
      createEvents().copyInto(connection, "events");
    } catch (SQLException exception) {
      throw new WorkloadException("cannot create the sale on " + endpoints.getFirst(), exception);
    }
    return new Result(logicalBytes.get(), Json.round((EpochClock.getMicros() - startMicros) / 1e6));
  }

  private SqlEndpoint runCopies(SqlEndpoint endpoint, TableLoad table) {
    try (Connection connection = endpoint.connect(SqlEndpoint.BULK_TIMEOUT)) {
      for (long index = table.nextCopyIndex().getAndIncrement();
          index < table.copyCount();
          index = table.nextCopyIndex().getAndIncrement()) {
        copyWithRetries(connection, table.name(), table.bufferFactory().apply(index));
      }
      return endpoint;
    } catch (SQLException exception) {
      table.nextCopyIndex().set(table.copyCount());
      throw new WorkloadException("COPY failed on " + endpoint, exception);
    }
  }

  private void copyWithRetries(Connection connection, String tableName, CopyBuffer buffer)
      throws SQLException {
    for (int attemptNumber = 1; ; attemptNumber++) {
      try {
        buffer.copyInto(connection, tableName);
        logicalBytes.addAndGet(buffer.getLogicalBytes());
        return;
      } catch (SQLException exception) {
        if (!"40001".equals(exception.getSQLState()) || attemptNumber == MAX_ATTEMPT_COUNT) {
          throw exception;
        }
      }
    }
  }

  private void addSeat(CopyBuffer buffer, long rowIndex) {
    int seatIndex = (int) (rowIndex % layout.seatsPerEvent());
    int priceCents = SaleLayout.getLoadedPriceCents(seatIndex + 1);
    buffer.addInt((int) (rowIndex / layout.seatsPerEvent())).addInt(seatIndex + 1);
    buffer.addText("available").addInt(0).addInt(0).addInt(priceCents).addInt(0).endRow();
  }

  private CopyBuffer createPastOrders(long copyIndex) {
    var buffer = new CopyBuffer();
    var random = new SplittableRandom(copyIndex);
    long targetBytes =
        Math.min(HISTORY_BYTES_PER_COPY, historyBytes - copyIndex * HISTORY_BYTES_PER_COPY);
    for (int index = 0;
        index < MAX_ORDERS_PER_COPY && buffer.getLogicalBytes() < targetBytes;
        index++) {
      CustomerData.addPastOrder(buffer, copyIndex * MAX_ORDERS_PER_COPY + index, random);
    }
    return buffer;
  }

  private CopyBuffer createCounters() {
    var buffer = new CopyBuffer();
    buffer.addText(SaleSchema.VISITS_COUNTER).addLong(0).endRow();
    buffer.addText(ShopData.ORDER_COUNTER).addLong(shopOrderCount).endRow();
    buffer.addText(SaleSchema.WRITER_COUNTER).addLong(0).endRow();
    buffer.addText(SaleSchema.LOGICAL_BYTES_COUNTER).addLong(logicalBytes.get()).endRow();
    return buffer;
  }

  private CopyBuffer createEvents() {
    var buffer = new CopyBuffer();
    for (int eventId = 0; eventId <= layout.eventCount(); eventId++) {
      buffer.addInt(eventId).addText("Concert " + eventId).addInt(layout.seatsPerEvent()).endRow();
    }
    return buffer;
  }
}
