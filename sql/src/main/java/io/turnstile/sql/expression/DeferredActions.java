package io.turnstile.sql.expression;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The foreign key checks and referential actions that run, in the order of their rows, when a
 * statement ends. The statements that those actions run add to the same queue.
 */
public final class DeferredActions {
  private record Check(String constraintName, ByteBuffer rowKey) {}

  private final Queue<Runnable> actions = new ArrayDeque<>();
  private final Set<Check> checks = new HashSet<>();
  private final boolean canRemoveReferencedKeys;
  private final boolean canDeferToCommit;

  private DeferredActions(boolean canRemoveReferencedKeys, boolean canDeferToCommit) {
    this.canRemoveReferencedKeys = canRemoveReferencedKeys;
    this.canDeferToCommit = canDeferToCommit;
  }

  public static DeferredActions create(boolean canRemoveReferencedKeys) {
    return new DeferredActions(canRemoveReferencedKeys, true);
  }

  public static DeferredActions createForSchemaChange() {
    return new DeferredActions(false, false);
  }

  /** Returns false if a referenced key that is present now is still present when the checks run. */
  public boolean canRemoveReferencedKeys() {
    return canRemoveReferencedKeys;
  }

  /** Returns false if even a deferred constraint must hold when the statement ends. */
  public boolean canDeferToCommit() {
    return canDeferToCommit;
  }

  public void add(Runnable action) {
    actions.add(action);
  }

  /** Records that an action checks the row at {@code rowKey}. */
  public void recordCheck(String constraintName, byte[] rowKey) {
    checks.add(new Check(constraintName, ByteBuffer.wrap(rowKey)));
  }

  public boolean hasCheck(String constraintName, byte[] rowKey) {
    return checks.contains(new Check(constraintName, ByteBuffer.wrap(rowKey)));
  }

  @Nullable Runnable poll() {
    return actions.poll();
  }
}
