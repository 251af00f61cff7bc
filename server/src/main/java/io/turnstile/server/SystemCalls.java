package io.turnstile.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;

/** C library functions. Linked on first use, because linking would delay the node's start. */
final class SystemCalls {
  static final MethodHandle GET_PRIORITY = linkIntFunction("getpriority", JAVA_INT, JAVA_INT);
  static final MethodHandle SET_PRIORITY =
      linkIntFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);

  static final MethodHandle MADVISE = linkIntFunction("madvise", JAVA_LONG, JAVA_LONG, JAVA_INT);

  private SystemCalls() {}

  private static MethodHandle linkIntFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }
}
