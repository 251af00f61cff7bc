package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.Privilege;
import io.turnstile.sql.executor.LockRows;
import io.turnstile.sql.executor.PhantomCheck;
import io.turnstile.sql.executor.Sort;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Operations;
import io.turnstile.sql.parser.Statement.Locking;
import io.turnstile.sql.parser.Statement.WaitPolicy;
import io.turnstile.sql.planner.Relation.JoinTree;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Binds {@code FOR UPDATE} and its variants, and plans what {@link LockRows} must check. */
final class LockingClauses {
  private LockingClauses() {}

  /**
   * Checks the clause, and returns the key slots of the tables that it locks.
   *
   * @param returnsTableRows whether each result row stems from one row of each table
   */
  static int[] bindLocking(
      PlanningState state,
      Scope scope,
      JoinTree tree,
      Locking locking,
      boolean returnsTableRows,
      List<String> subqueryAliases) {
    // A second execution could lock other rows.
    state.recordVolatileCall();
    List<String> names = locking.tableNames();
    Predicate<String> isLocked = name -> names.isEmpty() || names.contains(name);
    if (!returnsTableRows || subqueryAliases.stream().anyMatch(isLocked)) {
      throw SqlException.createUnsupported(
          "FOR UPDATE with grouping, DISTINCT, a window or set-returning function, a view or a subquery in FROM");
    }
    List<TableSource> tables =
        tree.getTables(true).stream().filter(table -> isLocked.test(table.getAlias())).toList();
    for (String name : names) {
      if (tables.stream().noneMatch(table -> table.getAlias().equals(name))) {
        throw scope.namespace().hasTable(name)
            ? SqlException.createUnsupported("FOR UPDATE of a function or WITH query")
            : new SqlException(
                SqlState.UNDEFINED_TABLE,
                "relation \"" + name + "\" in FOR UPDATE clause not found in FROM clause");
      }
    }
    if (!tree.getTables(false).containsAll(tables)) {
      throw SqlException.createUnsupported("FOR UPDATE on the nullable side of an outer join");
    }
    if (locking.waitPolicy() == WaitPolicy.SKIP_LOCKED) {
      if (tables.size() > 1) {
        throw SqlException.createUnsupported("SKIP LOCKED on more than one table");
      }
      tables.forEach(TableSource::disableTracking);
    }
    tables.forEach(
        table -> state.getRequirements().addUse(table.getTable(), Privilege.UPDATE, List.of()));
    return tables.stream().mapToInt(TableSource::useKeySlot).toArray();
  }

  /** Returns empty unless the query has {@code SKIP LOCKED}. */
  static Optional<PhantomCheck> planPhantomCheck(JoinTree tree, List<Sort.Key> sortKeys) {
    // A key such as random() permits any order among the rows that the earlier keys leave equal.
    List<Sort.Key> order =
        sortKeys.stream().takeWhile(key -> !isRandomCall(key.expression())).toList();
    return tree.getTables(false).stream()
        .filter(table -> !table.isTracked())
        .findAny()
        .map(
            table ->
                new PhantomCheck(
                    table.createOutput(),
                    tree.conjuncts().stream()
                        .filter(condition -> readsOnlyRow(condition, table, true))
                        .toList(),
                    order.stream()
                        .takeWhile(key -> readsOnlyRow(key.expression(), table, false))
                        .toList(),
                    order.size()));
  }

  private static boolean isRandomCall(Expression expression) {
    return expression instanceof Operations.Call call && call.function().name().equals("random");
  }

  private static boolean readsOnlyRow(
      Expression expression, TableSource table, boolean allowsSubqueries) {
    return !expression.isVolatile()
        && !Immutability.readsTables(expression, !allowsSubqueries)
        && expression.getSlots().stream().allMatch(table.getSlots()::get);
  }

  static boolean containsVolatileCall(JoinTree tree) {
    return tree.conjuncts().stream().anyMatch(Expression::isVolatile)
        || tree.relations().stream()
            .anyMatch(
                relation ->
                    relation instanceof Relation.OuterJoined(JoinTree inner)
                        ? containsVolatileCall(inner)
                        : JoinRewriter.containsVolatileQuery(relation));
  }
}
