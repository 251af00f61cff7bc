package io.turnstile.sql.access;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A privilege that a statement needs. */
public sealed interface Requirement {
  /**
   * {@code USAGE} on a schema whose objects the statement names. {@link AccessControl} remembers a
   * passed check by {@code schemaName}. So an absent schema does not meet it, and dropping or
   * renaming a schema counts as a revocation.
   */
  record SchemaUsage(String schemaName) implements Requirement {}

  /**
   * One of {@code privileges}, on the whole object or on each of {@code columnIndexes}.
   *
   * @param columnIndexes empty if any column suffices, and {@link #WHOLE_OBJECT} if none does
   * @param view the view whose owner needs the privilege; null for the current user
   */
  record ObjectUse(
      Securable object,
      List<Privilege> privileges,
      List<Integer> columnIndexes,
      @Nullable Securable view)
      implements Requirement {}

  List<Integer> WHOLE_OBJECT = List.of(Grant.WHOLE_OBJECT);

  /** Requires one of {@code privileges} on the whole {@code object}. */
  static Requirement of(Securable object, Privilege... privileges) {
    return new ObjectUse(object, List.of(privileges), WHOLE_OBJECT, null);
  }

  static Requirement ofColumns(Securable object, Privilege privilege, List<Integer> columnIndexes) {
    return new ObjectUse(object, List.of(privilege), columnIndexes, null);
  }

  default SqlException createViolation() {
    return new SqlException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        "permission denied for "
            + switch (this) {
              case SchemaUsage usage -> "schema " + usage.schemaName;
              case ObjectUse use -> use.object.toString();
            });
  }
}
