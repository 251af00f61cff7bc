package io.turnstile.storage;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;

/** Wraps a factory, and calls a hook before each method of the engines that it opens. */
final class FaultyEngineFactory implements ShardEngine.Factory {
  private final ShardEngine.Factory delegate;
  private volatile BiConsumer<Path, String> hook = (_, _) -> {};
  private volatile boolean isCompactionEnabled = true;

  FaultyEngineFactory(ShardEngine.Factory delegate) {
    this.delegate = delegate;
  }

  /** The hook receives the engine's directory and the method's name, and may block or throw. */
  void setHook(BiConsumer<Path, String> hook) {
    this.hook = hook;
  }

  /** Applies to the engines that are opened afterward. */
  void disableCompaction() {
    isCompactionEnabled = false;
  }

  @Override
  public void createEngine(Path directory, byte[] state) {
    delegate.createEngine(directory, state);
  }

  @Override
  public ShardEngine openEngine(Path directory) {
    hook.accept(directory, "openEngine");
    ShardEngine engine =
        isCompactionEnabled
            ? delegate.openEngine(directory)
            : delegate.openEngineWithoutCompaction(directory);
    return (ShardEngine)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ShardEngine.class},
            (_, method, arguments) -> {
              hook.accept(directory, method.getName());
              try {
                return method.invoke(engine, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  @Override
  public ShardEngine openEngineWithoutCompaction(Path directory) {
    return delegate.openEngineWithoutCompaction(directory);
  }

  @Override
  public byte[] readCheckpointState(Path directory) {
    return delegate.readCheckpointState(directory);
  }

  @Override
  public boolean isTableFile(String name) {
    hook.accept(Path.of(name), "isTableFile");
    return delegate.isTableFile(name);
  }

  @Override
  public void verifyTableFiles(List<Path> paths) {
    paths.forEach(path -> hook.accept(path, "verifyTableFile"));
    delegate.verifyTableFiles(paths);
  }
}
