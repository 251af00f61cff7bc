package io.turnstile.workload.sale;

import io.turnstile.workload.EpochClock;
import io.turnstile.workload.load.Operation;
import io.turnstile.workload.load.Outcome;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One writer's sequence of transactions: hold seats, then buy, release or abandon them. A writer
 * refunds its oldest purchase once it has a few, so the sale never sells out. One thread owns it.
 */
final class Buyer {
  private static final int MAX_PURCHASE_COUNT = 2;
  private static final long HOLD_DURATION_MICROS = 1_100_000;
  private static final int ABANDON_PERCENT = 5;
  private static final int RELEASE_PERCENT = 15;
  private static final int BEST_AVAILABLE_PERCENT = 10;
  private static final int SEAT_MAP_PERCENT = 5;
  private static final double MIN_COMMIT_DELAY_MICROS = 20_000;
  private static final double MAX_COMMIT_DELAY_MICROS = 2_000_000;

  /** The mean of the log-uniform commit delay of slow transactions. */
  static final double MEAN_COMMIT_DELAY_SECONDS =
      (MAX_COMMIT_DELAY_MICROS - MIN_COMMIT_DELAY_MICROS)
          / Math.log(MAX_COMMIT_DELAY_MICROS / MIN_COMMIT_DELAY_MICROS)
          / 1e6;

  private final WriterHistory history;
  private final SeatChooser chooser;
  private final Optional<Shop> shop;
  private final Queue<Order> holds = new ArrayDeque<>();
  private final Queue<Order> purchases = new ArrayDeque<>();
  private final Queue<AbandonedHold> abandonedHolds = new ArrayDeque<>();

  private record AbandonedHold(Order order, long expiryMicros) {}

  Buyer(WriterHistory history, SeatChooser chooser) {
    this(history, chooser, Optional.empty());
  }

  /** With a {@code shop}, purchases and refunds also use its large table. */
  Buyer(WriterHistory history, SeatChooser chooser, Optional<Shop> shop) {
    this.shop = shop;
    this.history = history;
    this.chooser = chooser;
  }

  AuditedWrite createSaleOperation() {
    return createFollowUp().orElseGet(this::createHold);
  }

  Operation createInteractiveOperation() {
    AuditedWrite write = createSaleOperation();
    write.useStatementPerRow();
    return write;
  }

  /** Returns a write to this writer's reserved section that waits up to 2 s before it commits. */
  Operation createSlowOperation() {
    RandomGenerator random = ThreadLocalRandom.current();
    AuditedWrite write =
        createFollowUp()
            .orElseGet(
                () -> createChosenHold(chooser.getReservedSection(history.getWriterId()), false));
    double delayRatio =
        Math.pow(MAX_COMMIT_DELAY_MICROS / MIN_COMMIT_DELAY_MICROS, random.nextDouble());
    write.setCommitDelayMicros((long) (MIN_COMMIT_DELAY_MICROS * delayRatio));
    return write;
  }

  /** Alternates between holding the best available seats of event 1 and releasing them. */
  Operation createHotEventOperation() {
    if (!abandonedHolds.isEmpty()) {
      return createOrderWrite(Action.EXPIRE, abandonedHolds.remove().order());
    }
    if (holds.size() > 1) {
      return createOrderWrite(Action.RELEASE, holds.remove());
    }
    SeatRange seats = chooser.getHotEventRemainder();
    return new HoldWrite(
        history,
        seats,
        SeatChooser.choosePartySize(ThreadLocalRandom.current()),
        false,
        order -> {
          if (order.seatCount().isPresent()) {
            chooser.recordHotEventSale(seats, order.seats().lastSeatId());
          }
          addHold(order);
        });
  }

  private Optional<AuditedWrite> createFollowUp() {
    AbandonedHold abandoned = abandonedHolds.peek();
    if (abandoned != null && abandoned.expiryMicros() < EpochClock.getMicros()) {
      return Optional.of(createOrderWrite(Action.EXPIRE, abandonedHolds.remove().order()));
    }
    Order hold = holds.poll();
    if (hold != null) {
      int percentile = ThreadLocalRandom.current().nextInt(100);
      if (percentile >= ABANDON_PERCENT) {
        boolean isReleased = percentile < ABANDON_PERCENT + RELEASE_PERCENT;
        return Optional.of(createOrderWrite(isReleased ? Action.RELEASE : Action.BUY, hold));
      }
      abandon(hold);
    }
    return purchases.size() > MAX_PURCHASE_COUNT
        ? Optional.of(createOrderWrite(Action.REFUND, purchases.remove()))
        : Optional.empty();
  }

  private AuditedWrite createHold() {
    RandomGenerator random = ThreadLocalRandom.current();
    SeatRange section = chooser.chooseSection(random);
    int percentile = random.nextInt(100);
    return percentile < BEST_AVAILABLE_PERCENT
        ? new HoldWrite(history, section, SeatChooser.choosePartySize(random), false, this::addHold)
        : createChosenHold(section, percentile < BEST_AVAILABLE_PERCENT + SEAT_MAP_PERCENT);
  }

  private AuditedWrite createChosenHold(SeatRange section, boolean readsSeatMap) {
    RandomGenerator random = ThreadLocalRandom.current();
    int partySize = SeatChooser.choosePartySize(random);
    return new HoldWrite(
        history, section.chooseSubrange(partySize, random), partySize, readsSeatMap, this::addHold);
  }

  private void addHold(Order order) {
    if (order.seatCount().isEmpty()) {
      abandon(order);
    } else if (order.seatCount().getAsInt() > 0) {
      holds.add(order);
    }
  }

  private void abandon(Order order) {
    abandonedHolds.add(new AbandonedHold(order, EpochClock.getMicros() + HOLD_DURATION_MICROS));
  }

  /** After an unknown outcome, the order is queued for each state in which it may now be. */
  private AuditedWrite createOrderWrite(Action action, Order order) {
    Consumer<Outcome> outcomeConsumer =
        outcome -> {
          if (outcome == Outcome.ACKNOWLEDGED && action == Action.BUY) {
            purchases.add(order);
          } else if (outcome == Outcome.UNKNOWN) {
            if (action != Action.REFUND) {
              abandon(order.withUnknownState());
            }
            if (action.getSoldSign() != 0) {
              purchases.add(order.withUnknownState());
            }
          }
        };
    return shop.isPresent() && action.getSoldSign() != 0
        ? new ShopOrderWrite(
            history,
            action == Action.BUY ? Action.SHOP_BUY : Action.SHOP_REFUND,
            order,
            shop.get(),
            outcomeConsumer)
        : new OrderWrite(history, action, order, outcomeConsumer);
  }
}
