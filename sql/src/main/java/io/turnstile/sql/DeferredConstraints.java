package io.turnstile.sql;

import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.TableDefinition.ForeignKey;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.expression.PoolAccount;
import io.turnstile.sql.parser.SchemaStatement.Deferral;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The modes that {@code SET CONSTRAINTS} chose in one transaction, and the violations of deferred
 * foreign keys that it must remove before it commits. Not thread-safe.
 */
public final class DeferredConstraints {
  /**
   * A key that rows of {@code tableName} referred to, and that was absent when a statement ended.
   *
   * @param values in the order of the foreign key's columns
   * @param writtenTableName the table whose change caused the violation
   */
  public record Violation(
      ObjectName tableName,
      ForeignKey foreignKey,
      List<Object> values,
      ObjectName writtenTableName) {}

  /** Identifies a foreign key, whose name is unique only within its table. */
  public record ConstraintName(ObjectName tableName, String name) {}

  /** An immutable list, so that a savepoint needs no copy. */
  private record Node(Violation violation, @Nullable Node previous) {}

  /** The keys of {@code isDeferredByName} are the names after {@code nameChangeCount} changes. */
  private record Modes(
      @Nullable Boolean areAllDeferred,
      Map<ConstraintName, Boolean> isDeferredByName,
      int nameChangeCount,
      long setAllCount) {}

  /** Undoes one call of {@link #renameModes}. */
  private record NameChange(
      Predicate<ConstraintName> isNewName,
      UnaryOperator<ConstraintName> swapNames,
      Map<ConstraintName, Boolean> discardedModes,
      long setAllCount) {
    Map<ConstraintName, Boolean> restoreNames(
        Map<ConstraintName, Boolean> modes, long keptSetAllCount) {
      Map<ConstraintName, Boolean> restored = new HashMap<>();
      modes.forEach((name, isDeferred) -> restored.put(swapNames.apply(name), isDeferred));
      restored.keySet().removeIf(isNewName);
      if (keptSetAllCount == setAllCount) {
        restored.putAll(discardedModes);
      }
      return restored;
    }
  }

  private static final long NAME_CHANGE_BYTES = 256;
  private static final long ALLOWANCE_BYTES = 16 << 10;
  private static final long VIOLATION_BYTES = 64;
  private static final long MODE_BYTES = 48;

  private final PoolAccount memory;
  private @Nullable Node lastViolation;
  private @Nullable Boolean areAllDeferred;
  private Map<ConstraintName, Boolean> isDeferredByName = Map.of();
  private boolean areModesCharged;

  /** The number of {@link #setModeOfAll} calls that no rollback has undone. */
  private long setAllCount;

  private @Nullable Savepoint lastSavepoint;
  private final ArrayList<NameChange> nameChanges = new ArrayList<>(0);

  public DeferredConstraints(MemoryPool pool) {
    memory = new PoolAccount(pool, ALLOWANCE_BYTES);
  }

  public boolean isDeferred(ObjectName tableName, ForeignKey foreignKey) {
    return foreignKey.deferral() != Deferral.NOT_DEFERRABLE
        && isDeferredByName.getOrDefault(
            new ConstraintName(tableName, foreignKey.name()),
            Objects.requireNonNullElse(
                areAllDeferred, foreignKey.deferral() == Deferral.INITIALLY_DEFERRED));
  }

  /** Sets the mode of all constraints, including those that are created later. */
  public void setModeOfAll(boolean isDeferred) {
    saveModes();
    isDeferredByName = Map.of();
    areAllDeferred = isDeferred;
    setAllCount++;
  }

  public void setMode(List<ConstraintName> names, boolean isDeferred) {
    saveModes();
    Map<ConstraintName, Boolean> modes = new HashMap<>(isDeferredByName);
    names.forEach(name -> modes.put(name, isDeferred));
    replaceModes(modes);
  }

  /** Keeps a new constraint from inheriting the mode of a dropped one with the same name. */
  public void resetMode(ObjectName tableName, String name) {
    renameModes(new ConstraintName(tableName, name)::equals, UnaryOperator.identity());
  }

  /**
   * Discards the modes of dropped constraints with a new name, and applies {@code swapNames}, which
   * is its own inverse.
   */
  private void renameModes(
      Predicate<ConstraintName> isNewName, UnaryOperator<ConstraintName> swapNames) {
    Map<ConstraintName, Boolean> modes = new HashMap<>();
    Map<ConstraintName, Boolean> discardedModes = new HashMap<>();
    isDeferredByName.forEach(
        (name, isDeferred) -> {
          if (isNewName.test(name)) {
            discardedModes.put(name, isDeferred);
          } else {
            modes.put(swapNames.apply(name), isDeferred);
          }
        });
    if (lastSavepoint != null) {
      memory.reserve(NAME_CHANGE_BYTES + MODE_BYTES * discardedModes.size());
      nameChanges.add(
          new NameChange(isNewName, swapNames, Map.copyOf(discardedModes), setAllCount));
    }
    replaceModes(modes);
  }

  private void replaceModes(Map<ConstraintName, Boolean> modes) {
    if (!modes.equals(isDeferredByName)) {
      isDeferredByName = modes;
      areModesCharged = false;
    }
  }

  /** Makes the modes and violations follow a renamed table. */
  public void renameTable(ObjectName oldName, ObjectName newName) {
    UnaryOperator<ObjectName> rename = name -> name.equals(oldName) ? newName : name;
    renameModes(
        key -> key.tableName.equals(newName),
        key ->
            new ConstraintName(
                key.tableName.equals(newName) ? oldName : rename.apply(key.tableName), key.name));
    replaceViolations(
        violation ->
            new Violation(
                rename.apply(violation.tableName),
                violation.foreignKey.withNames(
                    violation.foreignKey.name(),
                    rename.apply(violation.foreignKey.referencedTableName())),
                violation.values,
                rename.apply(violation.writtenTableName)));
  }

  /** Makes the modes and violations follow a renamed foreign key of {@code tableName}. */
  public void renameForeignKey(ObjectName tableName, String oldName, String newName) {
    var oldKey = new ConstraintName(tableName, oldName);
    var newKey = new ConstraintName(tableName, newName);
    renameModes(
        newKey::equals, key -> key.equals(oldKey) ? newKey : key.equals(newKey) ? oldKey : key);
    replaceViolations(
        violation ->
            violation.tableName.equals(tableName) && violation.foreignKey.name().equals(oldName)
                ? new Violation(
                    tableName,
                    violation.foreignKey.withNames(
                        newName, violation.foreignKey.referencedTableName()),
                    violation.values,
                    violation.writtenTableName)
                : violation);
  }

  private void replaceViolations(UnaryOperator<Violation> change) {
    List<Violation> violations = listViolations();
    if (violations.stream().allMatch(violation -> change.apply(violation).equals(violation))) {
      return;
    }
    setViolations(violations.stream().map(change).toList());
  }

  /** Removes the violations of a dropped foreign key of {@code tableName}. */
  public void removeViolations(ObjectName tableName, ForeignKey foreignKey) {
    List<Violation> violations = new ArrayList<>(listViolations());
    if (violations.removeIf(
        violation ->
            violation.tableName.equals(tableName) && violation.foreignKey.equals(foreignKey))) {
      setViolations(violations);
    }
  }

  private void setViolations(List<Violation> violations) {
    // A savepoint can retain the old list, with which the new one shares only the values.
    memory.reserve(2 * VIOLATION_BYTES * violations.size());
    lastViolation = null;
    violations.forEach(violation -> lastViolation = new Node(violation, lastViolation));
  }

  public void addViolation(Violation violation) {
    memory.reserve(VIOLATION_BYTES + MemoryPool.estimateSizeBytes(violation.values));
    lastViolation = new Node(violation, lastViolation);
  }

  public boolean hasPendingChecks() {
    return lastViolation != null;
  }

  public boolean hasPendingChecksOfWrites(ObjectName tableName) {
    return listViolations().stream()
        .anyMatch(violation -> violation.writtenTableName.equals(tableName));
  }

  /** Removes and returns the violations of the constraints that are no longer deferred. */
  public List<Violation> takeDueViolations() {
    List<Violation> violations = listViolations();
    lastViolation = null;
    violations.stream()
        .filter(violation -> isDeferred(violation.tableName, violation.foreignKey))
        .forEach(violation -> lastViolation = new Node(violation, lastViolation));
    return violations.stream()
        .filter(violation -> !isDeferred(violation.tableName, violation.foreignKey))
        .toList();
  }

  private List<Violation> listViolations() {
    List<Violation> violations = new ArrayList<>();
    for (Node node = lastViolation; node != null; node = node.previous) {
      violations.add(node.violation);
    }
    return violations.reversed();
  }

  /** Returns a savepoint that is valid until {@link #clear}. */
  public Savepoint createSavepoint() {
    var savepoint = new Savepoint();
    lastSavepoint = savepoint;
    return savepoint;
  }

  /** Precedes a {@code SET CONSTRAINTS}. */
  private void saveModes() {
    Savepoint savepoint = lastSavepoint;
    if (savepoint != null && savepoint.savedModes == null) {
      if (!areModesCharged) {
        memory.reserve(MODE_BYTES * isDeferredByName.size());
        areModesCharged = true;
      }
      savepoint.savedModes = getModes();
    }
  }

  private Modes getModes() {
    return new Modes(areAllDeferred, isDeferredByName, nameChanges.size(), setAllCount);
  }

  /**
   * As in PostgreSQL, only the innermost savepoint saves the modes before a {@code SET
   * CONSTRAINTS}, and its release discards them. An outer rollback can therefore keep a later mode.
   */
  public final class Savepoint {
    private final @Nullable Savepoint previous = lastSavepoint;
    private final @Nullable Node savedViolation = lastViolation;
    private final int nameChangeCount = nameChanges.size();
    private @Nullable Modes savedModes;

    private Savepoint() {}

    /** Removes this savepoint and the later ones. */
    public void release() {
      lastSavepoint = previous;
    }

    /** Rolls back this savepoint, and removes the later ones. */
    public void restoreState() {
      Modes restored = getModes();
      for (Savepoint level = lastSavepoint;
          level != null && !level.equals(previous);
          level = level.previous) {
        restored = Objects.requireNonNullElse(level.savedModes, restored);
      }
      Map<ConstraintName, Boolean> modes = restored.isDeferredByName;
      for (int index = restored.nameChangeCount - 1; index >= nameChangeCount; index--) {
        modes = nameChanges.get(index).restoreNames(modes, restored.setAllCount);
      }
      nameChanges.subList(nameChangeCount, nameChanges.size()).clear();
      areAllDeferred = restored.areAllDeferred;
      setAllCount = restored.setAllCount;
      isDeferredByName = modes;
      lastViolation = savedViolation;
      savedModes = null;
      lastSavepoint = this;
    }
  }

  /** Ends the transaction. */
  public void clear() {
    lastViolation = null;
    areAllDeferred = null;
    isDeferredByName = Map.of();
    lastSavepoint = null;
    nameChanges.clear();
    nameChanges.trimToSize();
    memory.close();
  }
}
