package io.turnstile.transport;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Functions of the C library, for use only where Netty's epoll transport is available. They share
 * one handle, because linking each signature generates classes. Linux's 64-bit calling conventions
 * pass six integers in registers, of which a function ignores the surplus.
 */
final class LinuxCalls {
  /** What {@link #mapMemory} returns if it fails. */
  static final long MAP_FAILED = -1;

  private static final int F_SETFL = 4;
  private static final int SIOCOUTQ = 0x5411;
  private static final int PROT_READ_WRITE = 3;
  private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
  private static final int MADV_HUGEPAGE = 14;

  private static final MemorySegment FCNTL = findFunction("fcntl");
  private static final MemorySegment IOCTL = findFunction("ioctl");
  private static final MemorySegment MMAP = findFunction("mmap");
  private static final MemorySegment MUNMAP = findFunction("munmap");
  private static final MemorySegment MADVISE = findFunction("madvise");
  private static final MethodHandle CALL =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
              Linker.Option.firstVariadicArg(2));

  private LinuxCalls() {}

  static boolean tryMakeBlocking(int descriptor) {
    return (int) callFunction(FCNTL, descriptor, F_SETFL, 0, 0, 0) == 0;
  }

  /** Returns the unsent and the unacknowledged bytes of a TCP socket, or zero after an error. */
  static int readSendQueueBytes(int descriptor) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment byteCount = arena.allocate(JAVA_INT);
      var _ = callFunction(IOCTL, descriptor, SIOCOUTQ, byteCount.address(), 0, 0);
      return byteCount.get(JAVA_INT, 0);
    }
  }

  /** Returns the address of new memory, which takes no page until it is touched. */
  static long mapMemory(long sizeBytes) {
    return callFunction(MMAP, 0, sizeBytes, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1);
  }

  static void unmapMemory(long address, long sizeBytes) {
    var _ = callFunction(MUNMAP, address, sizeBytes, 0, 0, 0);
  }

  /** Has no effect if the kernel has no transparent huge pages. */
  static void requestHugePages(long address, long sizeBytes) {
    var _ = callFunction(MADVISE, address, sizeBytes, MADV_HUGEPAGE, 0, 0);
  }

  private static MemorySegment findFunction(String name) {
    return Linker.nativeLinker().defaultLookup().findOrThrow(name);
  }

  private static long callFunction(
      MemorySegment function, long first, long second, long third, long fourth, long fifth) {
    try {
      return (long) CALL.invokeExact(function, first, second, third, fourth, fifth, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call function=" + function, e);
    }
  }
}
