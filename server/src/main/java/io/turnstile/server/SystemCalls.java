package io.turnstile.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.BitSet;

/** C library functions. Linked on first use, because linking would delay the node's start. */
final class SystemCalls {
  private static final int PRIO_PROCESS = 0;
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_IDLE = 5;
  private static final int MADV_POPULATE_WRITE = 23;

  /** The size of an affinity mask, for the 8,192 processors that Linux supports at most. */
  private static final int MASK_WORD_COUNT = 128;

  private static final MethodHandle GET_PRIORITY = linkFunction("getpriority", JAVA_INT, JAVA_INT);
  private static final MethodHandle SET_PRIORITY =
      linkFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);
  private static final MethodHandle SET_SCHEDULER =
      linkFunction("sched_setscheduler", JAVA_INT, JAVA_INT, JAVA_LONG);
  private static final MethodHandle GET_AFFINITY =
      linkFunction("sched_getaffinity", JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle SET_AFFINITY =
      linkFunction("sched_setaffinity", JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle MADVISE =
      linkFunction("madvise", JAVA_LONG, JAVA_LONG, JAVA_INT);

  /** A {@code struct sched_param} of zeros, as every policy but the real-time ones requires. */
  private static final long ZERO_PARAMETER_ADDRESS = Arena.global().allocate(64, 8).address();

  private SystemCalls() {}

  static int getOwnNiceValue() {
    return callFunction(GET_PRIORITY, PRIO_PROCESS, 0);
  }

  /** Has no effect if the value would fall and the process lacks the right to lower it. */
  static void trySetNiceValue(int threadId, int niceValue) {
    var _ = callFunction(SET_PRIORITY, PRIO_PROCESS, threadId, niceValue);
  }

  /** Leaving the idle policy needs the same right as lowering a nice value. */
  static void trySetIdlePolicy(int threadId, boolean isIdle) {
    var _ =
        callFunction(
            SET_SCHEDULER, threadId, isIdle ? SCHED_IDLE : SCHED_OTHER, ZERO_PARAMETER_ADDRESS);
  }

  /** Returns the processors of the calling thread, or none if the call is refused. */
  static BitSet getOwnAffinity() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORD_COUNT);
      var _ = callFunction(GET_AFFINITY, 0, mask.byteSize(), mask.address());
      return BitSet.valueOf(mask.toArray(JAVA_LONG));
    }
  }

  /** Skips the threads that have exited. */
  static void trySetAffinity(int[] threadIds, BitSet processorSet) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask =
          arena.allocateFrom(JAVA_LONG, Arrays.copyOf(processorSet.toLongArray(), MASK_WORD_COUNT));
      for (int threadId : threadIds) {
        var _ = callFunction(SET_AFFINITY, threadId, mask.byteSize(), mask.address());
      }
    }
  }

  /** Faults pages in for writing, and leaves their contents unchanged. Fails before Linux 5.14. */
  static boolean tryPopulatePages(long address, long lengthBytes) {
    return callFunction(MADVISE, address, lengthBytes, MADV_POPULATE_WRITE) == 0;
  }

  private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }

  private static int callFunction(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call function=" + function, e);
    }
  }
}
