package io.turnstile.runtime;

/**
 * Lets blocking code run on a thread that other tasks are queued behind. Such code calls {@link
 * #prepareToBlock} before it waits, reads the disk or computes for long. On any other thread the
 * methods have no effect. See journal/statement-scheduler.md.
 */
public final class BlockingHook {
  /** Implemented by the threads of a scheduler. Only the thread itself calls the methods. */
  public interface SharedThread {
    boolean isShared();

    boolean handOff();
  }

  private BlockingHook() {}

  /** Returns whether other tasks would wait for the current thread. */
  public static boolean isThreadShared() {
    return Thread.currentThread() instanceof SharedThread thread && thread.isShared();
  }

  /** Leaves the queued tasks to another thread. The current task keeps this one, and its stack. */
  public static void prepareToBlock() {
    var _ = tryPrepareToBlock();
  }

  /**
   * Like {@link #prepareToBlock}, before a wait that can depend on a queued task. Returns false if
   * no thread runs those, because the operating system has refused one.
   */
  public static boolean tryPrepareToBlock() {
    return !(Thread.currentThread() instanceof SharedThread thread) || thread.handOff();
  }
}
