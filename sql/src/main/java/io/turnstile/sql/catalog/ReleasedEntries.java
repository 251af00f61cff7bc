package io.turnstile.sql.catalog;

import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.Codec;
import io.turnstile.sql.parser.ChangedExpressions;
import io.turnstile.sql.parser.UpgradeCollation;
import io.turnstile.sql.type.SqlType;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Reads the catalog entries of versions 1 to 4. This is the only code that knows how earlier
 * releases evaluated expressions: an index whose entries can differ becomes {@link
 * IndexLayout#STALE}, and such a check is not validated.
 */
final class ReleasedEntries {
  /** The index of {@link TableDefinition} among the subtypes of {@link CatalogEntry}. */
  private static final byte TABLE_TAG = 0;

  /** An earlier table lacks up to this many lists at its end. An empty one is a zero byte. */
  private static final int MAX_MISSING_LIST_COUNT = 4;

  private static final Codec<Version1Entry> VERSION_1_CODEC = Codec.derive(Version1Entry.class);
  private static final Codec<Version4Table> TABLE_CODEC = Codec.derive(Version4Table.class);
  private static final Codec<CatalogEntry> ENTRY_CODEC = Codec.derive(CatalogEntry.class);

  private ReleasedEntries() {}

  /** Decodes {@code value}, whose first byte is {@code version}. */
  static CatalogEntry decodeEntry(int version, byte[] value) {
    var input = new BinaryReader(Arrays.copyOf(value, value.length + MAX_MISSING_LIST_COUNT));
    input.skipBytes(1);
    CatalogEntry entry;
    if (version == 1) {
      entry = VERSION_1_CODEC.read(input).upgrade();
    } else if (value[1] == TABLE_TAG) {
      input.skipBytes(1);
      entry = TABLE_CODEC.read(input).upgrade();
    } else {
      entry = ENTRY_CODEC.read(input);
    }
    return switch (entry) {
      case TableDefinition table -> upgradeTable(version, table);
      case ViewDefinition view when version < 4 ->
          view.withQueryText(ChangedExpressions.castNestedArraysInQuery(view.queryText()));
      default -> entry;
    };
  }

  private static TableDefinition upgradeTable(int version, TableDefinition storedTable) {
    TableDefinition table = storedTable;
    if (version < 3) {
      // Only ASCII had a case. Releases 0.3.0 and 0.3.1 have stored these clauses.
      table = replaceIndexExpressions(table, UpgradeCollation::addClauses);
      table = replaceChecks(table, UpgradeCollation::addClauses);
    }
    if (version < 4) {
      Map<String, SqlType> typesByColumnName = new HashMap<>();
      table.columns().stream()
          .filter(ColumnDefinition::isVisible)
          .forEach(column -> typesByColumnName.put(column.name(), column.getType()));
      var changes = new ChangedExpressions(typesByColumnName);
      table = markIndexesStale(table, changes::canDiffer);
      table =
          markChecksUnvalidated(
              table,
              text -> changes.canDiffer(text) || UpgradeCollation.restrictsCaseMapping(text));
      table =
          replaceChecks(
              table,
              text ->
                  UpgradeCollation.restrictsCaseMapping(text)
                      ? UpgradeCollation.removeClauses(text)
                      : text);
      table = replaceExpressions(table, changes::castNestedArrays);
    }
    table = markChecksUnvalidated(table, ChangedExpressions::dependedOnJdk);
    table =
        markIndexesStale(
            table,
            text -> ChangedExpressions.dependedOnJdk(text) || UpgradeCollation.hasClauses(text));
    return replaceIndexExpressions(table, UpgradeCollation::removeClauses);
  }

  private static TableDefinition markIndexesStale(
      TableDefinition table, Predicate<String> canDiffer) {
    return replaceIndexes(
        table,
        index ->
            table.listExpressions(index).anyMatch(canDiffer)
                ? index.withStorage(index.relationId(), IndexLayout.STALE)
                : index);
  }

  private static TableDefinition markChecksUnvalidated(
      TableDefinition table, Predicate<String> canDiffer) {
    return modifyTable(
        table,
        builder -> {
          for (int i = 0; i < table.checks().size(); i++) {
            TableDefinition.Check check = table.checks().get(i);
            if (table.isValidated(check.name()) && canDiffer.test(check.expression())) {
              builder
                  .unvalidatedConstraints()
                  .add(TableDefinition.UnvalidatedConstraint.createUpgraded(check.name(), i));
            }
          }
        });
  }

  private static TableDefinition replaceChecks(
      TableDefinition table, UnaryOperator<String> change) {
    return modifyTable(
        table,
        builder ->
            builder
                .checks()
                .replaceAll(check -> check.withExpression(change.apply(check.expression()))));
  }

  private static TableDefinition replaceIndexExpressions(
      TableDefinition table, UnaryOperator<String> change) {
    return modifyTable(
        replacePredicates(table, change),
        builder ->
            builder
                .columns()
                .replaceAll(
                    column ->
                        column.kind() == ColumnDefinition.Kind.INDEX_EXPRESSION
                            ? column.withExpression(column.expression().map(change))
                            : column));
  }

  private static TableDefinition replaceExpressions(
      TableDefinition table, UnaryOperator<String> change) {
    return TableBuilder.modify(table, builder -> builder.replaceExpressions(change))
        .withPendingIndexes(replacePredicates(table, change).pendingIndexes());
  }

  private static TableDefinition replacePredicates(
      TableDefinition table, UnaryOperator<String> change) {
    return replaceIndexes(table, index -> index.withPredicate(index.predicate().map(change)));
  }

  private static TableDefinition replaceIndexes(
      TableDefinition table, UnaryOperator<IndexDefinition> change) {
    return TableBuilder.modify(table, builder -> builder.indexes().replaceAll(change))
        .withPendingIndexes(table.pendingIndexes().stream().map(change).toList());
  }

  /** Like {@link TableBuilder#modify}, but keeps the pending indexes. */
  private static TableDefinition modifyTable(TableDefinition table, Consumer<TableBuilder> change) {
    return TableBuilder.modify(table, change).withPendingIndexes(table.pendingIndexes());
  }
}
