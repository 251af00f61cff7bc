package io.turnstile.subscriber;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.session.SqlErrors;
import io.turnstile.sql.subscription.Subscription;
import io.turnstile.subscriber.source.ConnectionString;
import io.turnstile.subscriber.source.Connector;
import io.turnstile.subscriber.source.SourceSlot;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The thread of one attempt to run a subscription: it finishes the copy, and then follows. */
final class SubscriptionWorker {
  private final WorkerContext context;
  private final Connector connector;
  private final Thread thread;
  private volatile @Nullable String error;

  /** Starts the thread, which calls {@code failureListener} after a failure. */
  SubscriptionWorker(WorkerContext context, Runnable failureListener) {
    this.context = context;
    connector = createConnector(context.getSubscription());
    thread =
        Thread.ofPlatform()
            .name("subscription-apply")
            .daemon()
            .unstarted(() -> runUntilFailure(failureListener));
    thread.start();
  }

  static Connector createConnector(Subscription subscription) {
    return new Connector(
        ConnectionString.parse(subscription.connection().secretText())
            .withDefault("application_name", subscription.name()),
        "source");
  }

  WorkerContext getContext() {
    return context;
  }

  Optional<String> findError() {
    return Optional.ofNullable(error);
  }

  private void runUntilFailure(Runnable failureListener) {
    Subscription subscription = context.getSubscription();
    try (connector) {
      var slot = new SourceSlot(connector, subscription.slotName().orElseThrow());
      boolean hasStopLsn = subscription.stopLsn() != 0;
      // A round's snapshot would lie beyond the stop.
      while (!hasStopLsn && new CopyRound(context, slot).run()) {
        context.requireRunning();
      }
      new Tail(context, slot)
          .applyUntil(
              hasStopLsn ? subscription.stopLsn() : Long.MAX_VALUE, context::recordProgress);
      context.recordProgress();
    } catch (RuntimeException | StackOverflowError e) {
      if (!context.isStopped()) {
        error = describeFailure(SqlErrors.translateFailure(e));
        failureListener.run();
      }
    }
  }

  /** Omits the detail, which has the values of a row. */
  private static String describeFailure(SqlException failure) {
    Map<SqlException.Field, String> fields = failure.getFields();
    String location = fields.get(SqlException.Field.CONTEXT);
    String hint = fields.get(SqlException.Field.HINT);
    return failure.getState().getCode()
        + ": "
        + failure.getMessage()
        + (location == null ? "" : " (" + location + ")")
        + (hint == null ? "" : ". " + hint);
  }

  /** Does not block. The fence, and not this, keeps the worker from committing. */
  void stop() {
    context.stop();
    Thread.startVirtualThread(connector::close);
  }

  void waitUntilStopped(Duration timeout) {
    try {
      var _ = thread.join(timeout);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
