package io.turnstile.sql.planner;

import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.encoding.IndexCodec;
import io.turnstile.sql.executor.UnicodeUniqueKey;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.Operations;
import io.turnstile.sql.parser.Identifiers;
import io.turnstile.sql.parser.UpgradeCollation;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Binds and reports the constraints whose expressions had other values in an earlier release. */
final class UpgradedConstraints {
  private static final Logger LOGGER = LoggerFactory.getLogger(UpgradedConstraints.class);
  private static final Set<String> LOGGED_MESSAGES = ConcurrentHashMap.newKeySet();
  private static final int MAX_LOGGED_MESSAGE_COUNT = 10_000;

  private UpgradedConstraints() {}

  static void logChecks(TableDefinition table) {
    for (TableDefinition.UnvalidatedConstraint check : table.unvalidatedConstraints()) {
      if (check.isUpgraded()) {
        logOnce(
            "check constraint",
            check.name(),
            table,
            "ALTER TABLE %s VALIDATE CONSTRAINT %s"
                .formatted(
                    Identifiers.quoteIfNeeded(table.name()),
                    Identifiers.quoteIfNeeded(check.name())));
      }
    }
  }

  /** Returns null unless {@code index} is unique, and is stale or has ASCII entries. */
  static @Nullable UnicodeUniqueKey bindUniqueKey(TableSource source, IndexDefinition index) {
    TableDefinition table = source.getTable();
    List<Integer> columnIndexes = index.columnIndexes().stream().distinct().toList();
    boolean isPredicateAffected =
        index.predicate().filter(UpgradeCollation::restrictsCaseMapping).isPresent();
    boolean isStale = table.isStale(index);
    if (isStale) {
      logOnce(
          "index \"%s\" of table \"%s\" can have entries that an earlier release computed differently; until it is created again, queries ignore it%s"
              .formatted(
                  index.name(),
                  table.name(),
                  index.isUnique() ? " and each new key scans the table" : ""));
    }
    if (!index.isUnique()
        || (!isStale
            && !isPredicateAffected
            && columnIndexes.stream().noneMatch(i -> isAffected(table.columns().get(i))))) {
      return null;
    }
    logIndex(table, index);
    List<UnicodeUniqueKey.Component> components = new ArrayList<>();
    boolean canSearchIndex = !isStale && !isPredicateAffected;
    for (int i : columnIndexes) {
      boolean isAffected = isAffected(table.columns().get(i));
      components.add(
          new UnicodeUniqueKey.Component(
              isAffected ? source.bindDeclaredIndexKey(i) : source.bindIndexKey(i), isAffected));
      canSearchIndex &= !isAffected || differsOnlyInCase(components.getLast().value());
    }
    return new UnicodeUniqueKey(
        new IndexCodec(table, index),
        components,
        index
            .predicate()
            .map(text -> isPredicateAffected ? UpgradeCollation.removeClauses(text) : text)
            .map(text -> source.bindStoredCondition(text, "index predicates"))
            .orElse(Leaves.Constant.TRUE),
        canSearchIndex);
  }

  private static boolean isAffected(ColumnDefinition column) {
    return column.kind() == ColumnDefinition.Kind.INDEX_EXPRESSION
        && column.expression().filter(UpgradeCollation::restrictsCaseMapping).isPresent();
  }

  /** Returns whether the ASCII variant of {@code value} differs only in the case of characters. */
  private static boolean differsOnlyInCase(Expression value) {
    Expression expression = value.stripRelabeling();
    if (!usesCollation(expression)) {
      return true;
    }
    List<Expression> operands = expression.operands();
    boolean keepsCharacters =
        switch (expression.getLabel()) {
          case "lower", "upper", "btrim", "ltrim", "rtrim" -> operands.size() == 1;
          case "||", "coalesce" -> true;
          default -> false;
        };
    return keepsCharacters
        && expression.type() == SqlType.TEXT
        && operands.stream().allMatch(UpgradedConstraints::differsOnlyInCase);
  }

  private static boolean usesCollation(Expression expression) {
    return (expression instanceof Operations.Call call
            && UpgradeCollation.dependsOnCollation(call.function().name()))
        || expression.operands().stream().anyMatch(UpgradedConstraints::usesCollation);
  }

  private static void logIndex(TableDefinition table, IndexDefinition index) {
    List<String> names = table.getColumnNames(index.columnIndexes());
    String keys =
        IntStream.range(0, names.size())
            .mapToObj(
                i ->
                    table.columns().get(index.columnIndexes().get(i)).isVisible()
                        ? Identifiers.quoteIfNeeded(names.get(i))
                        : UpgradeCollation.removeClauses(names.get(i)))
            .collect(Collectors.joining(", "));
    logOnce(
        "unique index",
        index.name(),
        table,
        "SELECT %s FROM %s WHERE (%s) IS NOT NULL%s GROUP BY %s HAVING count(*) > 1"
            .formatted(
                keys,
                Identifiers.quoteIfNeeded(table.name()),
                keys,
                index
                    .predicate()
                    .map(text -> " AND (" + UpgradeCollation.removeClauses(text) + ")")
                    .orElse(""),
                keys));
  }

  private static void logOnce(String kind, String name, TableDefinition table, String statement) {
    logOnce(
        "%s \"%s\" of table \"%s\" was evaluated differently before an upgrade, so stored rows can violate it; find them with: %s"
            .formatted(kind, name, table.name(), statement));
  }

  private static void logOnce(String message) {
    if (LOGGED_MESSAGES.size() < MAX_LOGGED_MESSAGE_COUNT && LOGGED_MESSAGES.add(message)) {
      LOGGER.warn("{}", message);
    }
  }
}
