package io.turnstile.workload.sale;

import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.WorkloadException;
import io.turnstile.workload.check.CheckResult;
import io.turnstile.workload.check.SaleChecker;
import io.turnstile.workload.check.Workload;
import io.turnstile.workload.load.Category;
import io.turnstile.workload.load.ClientGroup;
import io.turnstile.workload.load.Operation;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The clients of one run and their histories. Writer IDs come from a counter in the database, so
 * several generators can share a sale.
 */
public record SaleWorkload(List<ClientGroup> clientGroups, List<WriterHistory> histories)
    implements Workload {
  private static final double READS_PER_WRITE = 0.03;
  private static final int WRITERS_PER_READER = 16;

  public static SaleWorkload create(SqlEndpoint endpoint, SaleOptions options) {
    try (Connection connection = endpoint.connect(SqlEndpoint.TRANSACTION_TIMEOUT)) {
      var builder = new Builder(connection, options, new SeatChooser(SaleLayout.read(connection)));
      builder.addGroups();
      return new SaleWorkload(List.copyOf(builder.groups), List.copyOf(builder.histories));
    } catch (SQLException exception) {
      String hint = "42P01".equals(exception.getSQLState()) ? " (run `workload init` first)" : "";
      throw new WorkloadException("cannot start the sale on " + endpoint + hint, exception);
    }
  }

  @Override
  public CheckResult check(List<SqlEndpoint> endpoints) {
    return SaleChecker.checkNodes(endpoints, histories);
  }

  private static final class Builder {
    private final Connection connection;
    private final SaleOptions options;
    private final SeatChooser chooser;
    private final List<ClientGroup> groups = new ArrayList<>();
    private final List<WriterHistory> histories = new ArrayList<>();

    Builder(Connection connection, SaleOptions options, SeatChooser chooser) {
      this.connection = connection;
      this.options = options;
      this.chooser = chooser;
    }

    void addGroups() throws SQLException {
      double rate = options.ratePerSecond();
      int count = options.clientCount();
      switch (options.mix()) {
        case SALE -> addSaleGroups(rate, count, Optional.empty());
        case SHOP, SHOP_COVERED -> {
          ShopData.requireLoadedMix(connection, options.mix());
          addSaleGroups(rate, count, Optional.of(new Shop(connection)));
        }
        case HOT_EVENT ->
            addWriters(
                Category.WRITE,
                rate,
                count,
                history -> new Buyer(history, chooser)::createHotEventOperation);
        case HOT_COUNTER ->
            addWriters(Category.WRITE, rate, count, history -> () -> new CounterWrite(history));
        case HOT_READ_UPDATE, HOT_LOCK_UPDATE ->
            addWriters(
                Category.WRITE,
                rate,
                count,
                history ->
                    () ->
                        new CounterUpdate(
                            history, options.mix() == SaleOptions.Mix.HOT_LOCK_UPDATE));
        case INTERACTIVE ->
            addWriters(
                Category.WRITE,
                rate,
                count,
                history -> new Buyer(history, chooser)::createInteractiveOperation);
        case RANDOM_UPDATE -> {
          var orderIds = PastOrderWrite.OrderIds.read(connection);
          addWriters(
              Category.WRITE, rate, count, history -> () -> new PastOrderWrite(history, orderIds));
        }
        case SEAT_MAP -> addReaders(rate, count, List.of(SeatRead.Kind.READ_SEAT_MAP));
        case POINT_READ -> addReaders(rate, count, List.of(SeatRead.Kind.READ_SEAT));
      }
    }

    private void addSaleGroups(double rate, int count, Optional<Shop> shop) throws SQLException {
      double slowRate = rate * options.slowPerThousand() / 1000;
      addWriters(
          Category.WRITE,
          rate - slowRate,
          count,
          history -> new Buyer(history, chooser, shop)::createSaleOperation);
      if (slowRate > 0) {
        double meanBusyCount = slowRate * Buyer.MEAN_COMMIT_DELAY_SECONDS;
        int slowCount = (int) (1.25 * meanBusyCount + 4 * Math.sqrt(meanBusyCount)) + 4;
        addWriters(
            Category.SLOW_WRITE,
            slowRate,
            slowCount,
            history -> new Buyer(history, chooser, shop)::createSlowOperation);
      }
      shop.map(Shop::createReporter).ifPresent(groups::add);
      if (rate > 0) {
        addReaders(
            rate * READS_PER_WRITE,
            4 + count / WRITERS_PER_READER,
            List.of(SeatRead.Kind.values()));
      }
    }

    private void addWriters(
        Category category,
        double rate,
        int count,
        Function<WriterHistory, Supplier<Operation>> factory)
        throws SQLException {
      int lastWriterId =
          Math.toIntExact(SaleSchema.addToCounter(connection, SaleSchema.WRITER_COUNTER, count));
      List<Supplier<Operation>> clients = new ArrayList<>();
      for (int writerId = lastWriterId - count + 1; writerId <= lastWriterId; writerId++) {
        var history = new WriterHistory(writerId);
        histories.add(history);
        clients.add(factory.apply(history));
      }
      groups.add(
          new ClientGroup(
              category, rate, clients, List.of(options.isolation().getSessionStatement())));
    }

    /**
     * Readers keep the default isolation level, because a PostgreSQL standby refuses SERIALIZABLE.
     */
    private void addReaders(double rate, int count, List<SeatRead.Kind> kinds) {
      Supplier<Operation> reader =
          () -> {
            RandomGenerator random = ThreadLocalRandom.current();
            return new SeatRead(
                kinds.get(random.nextInt(kinds.size())), chooser.chooseSection(random));
          };
      groups.add(
          new ClientGroup(
              Category.READ,
              rate,
              Collections.nCopies(count, reader),
              SeatRead.listSessionStatements(options.maxStaleness())));
    }
  }
}
