package io.turnstile.cli;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/**
 * Installs signal handlers. Java's only API for that is in {@code jdk.unsupported}, whose direct
 * use is a compiler warning that cannot be suppressed.
 */
final class Signals {
  private Signals() {}

  /** Replaces the JVM's handler of a signal such as {@code TERM}. */
  static void setHandler(String signalName, Runnable handler) throws ReflectiveOperationException {
    Class<?> signalType = Class.forName("sun.misc.Signal");
    Class<?> handlerType = Class.forName("sun.misc.SignalHandler");
    MethodHandle runHandler =
        MethodHandles.publicLookup()
            .findVirtual(Runnable.class, "run", MethodType.methodType(void.class))
            .bindTo(handler);
    signalType
        .getMethod("handle", signalType, handlerType)
        .invoke(
            null,
            signalType.getConstructor(String.class).newInstance(signalName),
            MethodHandleProxies.asInterfaceInstance(
                handlerType, MethodHandles.dropArguments(runHandler, 0, signalType)));
  }
}
