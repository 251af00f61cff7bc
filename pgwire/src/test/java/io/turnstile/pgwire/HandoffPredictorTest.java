package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.runtime.BlockingHook;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

final class HandoffPredictorTest {
  /** Executes a statement 100 times, and counts the executions that began on a shared thread. */
  private static final class StatementThread extends Thread implements BlockingHook.SharedThread {
    private final IntPredicate blocksAtIndex;
    private boolean isShared;
    private int sharedStartCount;

    StatementThread(IntPredicate blocksAtIndex) {
      this.blocksAtIndex = blocksAtIndex;
    }

    @Override
    public void run() {
      var predictor = new HandoffPredictor();
      for (int index = 0; index < 100; index++) {
        isShared = true;
        predictor.startExecution();
        sharedStartCount += isShared ? 1 : 0;
        isShared &= !blocksAtIndex.test(index);
        predictor.finishExecution();
      }
    }

    @Override
    public boolean isShared() {
      return isShared;
    }

    @Override
    public boolean handOff() {
      isShared = false;
      return true;
    }
  }

  @Test
  void predictsOnlyWhileEachTestHandsOff() throws Exception {
    assertThat(countSharedStarts(index -> index % 2 == 0)).isEqualTo(100);
    assertThat(countSharedStarts(_ -> true)).isEqualTo(8);
    assertThat(countSharedStarts(index -> index < 10)).isEqualTo(85);
  }

  private static int countSharedStarts(IntPredicate blocksAtIndex) throws InterruptedException {
    var thread = new StatementThread(blocksAtIndex);
    thread.start();
    thread.join();
    return thread.sharedStartCount;
  }
}
