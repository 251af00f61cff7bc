package io.turnstile.sql.sort;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The memory and the temporary files of one operator, which are released together. It can be used
 * again after {@link #close}. Not thread-safe.
 */
public class Workspace implements AutoCloseable {
  /** The statement or cursor that a workspace is charged to. */
  public interface Owner {
    SpillLimits getSpillLimits();

    /** Fails with {@code 53200}. */
    void reserveMemory(long byteCount);

    void releaseMemory(long byteCount);

    /** Periodically checks for cancellation. */
    default void countRow() {}

    /** Makes the owner close {@code workspace} at its own end, because that can have files. */
    default void addWorkspace(Workspace workspace) {}

    default void removeWorkspace(Workspace workspace) {}

    /** Reports that the files have grown by {@code byteCount}, which is negative at their end. */
    default void countTemporaryBytes(long byteCount) {}
  }

  private final Owner owner;
  private long sizeBytes;
  private long fileBytes;
  private @Nullable List<Runnable> closers;

  public Workspace(Owner owner) {
    this.owner = owner;
  }

  Owner getOwner() {
    return owner;
  }

  public final SpillLimits getLimits() {
    return owner.getSpillLimits();
  }

  public final long getSizeBytes() {
    return sizeBytes;
  }

  public final void reserveBytes(long byteCount) {
    owner.reserveMemory(byteCount);
    sizeBytes += byteCount;
  }

  public final void releaseBytes(long byteCount) {
    sizeBytes -= byteCount;
    owner.releaseMemory(byteCount);
  }

  void countFileBytes(long byteCount) {
    fileBytes += byteCount;
    owner.countTemporaryBytes(byteCount);
  }

  void addCloser(Runnable closer) {
    if (closers == null) {
      closers = new ArrayList<>();
      owner.addWorkspace(this);
    }
    closers.add(closer);
  }

  @Override
  public final void close() {
    releaseBytes(sizeBytes);
    List<Runnable> actions = closers;
    if (actions != null) {
      closers = null;
      owner.removeWorkspace(this);
      countFileBytes(-fileBytes);
      actions.forEach(Runnable::run);
    }
  }
}
