package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.transaction.Transaction;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 1, unit = TimeUnit.MINUTES)
final class ConcurrentPlanningTest {
  private static final String TEXT = "SELECT id FROM seat";

  @AutoClose private final TestDatabase database = new TestDatabase();
  private final CountDownLatch planningStarted = new CountDownLatch(1);
  private final CountDownLatch planningResumed = new CountDownLatch(1);
  private final FutureTask<StatementDescription> first = new FutureTask<>(this::describeSlowly);

  @BeforeEach
  void startFirstPlanning() throws InterruptedException {
    database.query("CREATE TABLE seat (id int PRIMARY KEY)");
    database.query(TEXT + " /* loads the planner's classes */");
    Thread.ofPlatform().daemon().start(first);
    planningStarted.await();
  }

  @Test
  void secondSessionUsesThePlanThatIsBeingCreated() throws Exception {
    var second = new FutureTask<>(this::describeStatement);
    Thread thread = Thread.ofPlatform().daemon().start(second);
    while (thread.getState() != Thread.State.TIMED_WAITING && !second.isDone()) {
      Thread.sleep(1);
    }
    planningResumed.countDown();

    assertThat(second.get()).isSameAs(first.get());
  }

  @Test
  void stalledPlanningDoesNotBlockAnotherSession() throws Exception {
    StatementDescription description = describeStatement();
    planningResumed.countDown();

    assertThat(description).isEqualTo(first.get());
  }

  private StatementDescription describeStatement() {
    try (Transaction transaction = database.begin()) {
      return database.getEngine().prepare(TEXT, List.of()).describe(transaction, database);
    }
  }

  private StatementDescription describeSlowly() {
    try (Transaction transaction = database.begin()) {
      Object stalling =
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {Transaction.class},
              (_, method, arguments) -> {
                planningStarted.countDown();
                planningResumed.await();
                return method.invoke(transaction, arguments);
              });
      return database
          .getEngine()
          .prepare(TEXT, List.of())
          .describe((Transaction) stalling, database);
    }
  }
}
