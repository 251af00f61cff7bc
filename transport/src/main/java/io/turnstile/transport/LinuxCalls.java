package io.turnstile.transport;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * Functions of the C library, for use only where Netty's epoll transport is available. They share
 * one handle, because linking each signature generates classes. Linux's 64-bit calling conventions
 * pass six integers in registers, of which a function ignores the surplus.
 */
final class LinuxCalls {
  /** What {@link #mapMemory} returns if it fails. */
  static final long MAP_FAILED = -1;

  private static final int F_SETFL = 4;
  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int PROT_READ_WRITE = 3;
  private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
  private static final int MADV_HUGEPAGE = 14;

  private static final MemorySegment FCNTL = findFunction("fcntl");
  private static final MemorySegment OPEN = findFunction("open");
  private static final MemorySegment CLOSE = findFunction("close");
  private static final MemorySegment SENDFILE = findFunction("sendfile");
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

  /** Sends a range of a file from the page cache to a blocking socket, without a copy. */
  static void sendFile(int socket, Path path, long offset, int lengthBytes) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long pathAddress = arena.allocateFrom(path.toString()).address();
      int file = (int) callFunction(OPEN, pathAddress, O_RDONLY_CLOEXEC, 0, 0, 0);
      if (file < 0) {
        throw new IOException("cannot open file=" + path);
      }
      long offsetAddress = arena.allocateFrom(JAVA_LONG, offset).address();
      long remainingBytes = lengthBytes;
      for (long byteCount = 1; remainingBytes > 0 && byteCount > 0; ) {
        byteCount = callFunction(SENDFILE, socket, file, offsetAddress, remainingBytes, 0);
        remainingBytes -= Math.max(0, byteCount);
      }
      var _ = callFunction(CLOSE, file, 0, 0, 0, 0);
      if (remainingBytes > 0) {
        throw new IOException(
            "sendfile left remainingBytes=" + remainingBytes + " of file=" + path);
      }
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
