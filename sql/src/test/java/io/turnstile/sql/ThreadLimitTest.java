package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.testing.KnownIssue;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The operating system refuses a thread, as at the PID limit of a container. */
final class ThreadLimitTest {
  @AutoClose private final TestDatabase database = new TestDatabase();
  private final CountDownLatch refusal = new CountDownLatch(1);

  /** Fails the creation of a thread by a scan thread that has inherited the value. */
  @SuppressWarnings("ThreadLocalUsage")
  private final InheritableThreadLocal<Boolean> threadLimit =
      new InheritableThreadLocal<>() {
        @Override
        protected Boolean childValue(Boolean parentValue) {
          if (Thread.currentThread().getName().equals("sql-backfill")) {
            refusal.countDown();
            throw new OutOfMemoryError("unable to create native thread");
          }
          return parentValue;
        }
      };

  /** The statement ignores interrupts, so its daemon threads stay parked after the test. */
  @Test
  void indexBuildEndsIfItsSecondScanThreadIsRefused() throws InterruptedException {
    database.query("CREATE TABLE orders (id int PRIMARY KEY, number int)");
    // A scan thread shares its range after 32,768 rows.
    database.query("INSERT INTO orders SELECT n, n FROM generate_series(1, 40000) n");
    Thread statement =
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  threadLimit.set(true);
                  var _ = database.tryExecute("CREATE INDEX ON orders (number)");
                });
    assertThat(refusal.await(2, TimeUnit.MINUTES)).as("a thread was refused").isTrue();
    boolean hasEnded = statement.join(Duration.ofSeconds(5));
    KnownIssue.expectFailure(() -> assertThat(hasEnded).isTrue());
  }
}
