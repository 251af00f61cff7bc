package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.access.Privilege;
import io.turnstile.sql.access.Requirement;
import io.turnstile.sql.catalog.CatalogEntry;
import io.turnstile.sql.catalog.SequenceDefinition;
import io.turnstile.sql.catalog.ViewDefinition;
import io.turnstile.sql.executor.CommonTableScan;
import io.turnstile.sql.executor.QueryPlan;
import io.turnstile.sql.executor.RecursiveUnion;
import io.turnstile.sql.executor.SequenceScan;
import io.turnstile.sql.executor.StreamingOperators;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.Leaves.Column;
import io.turnstile.sql.parser.Parser;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.parser.Statement;
import io.turnstile.sql.parser.Statement.Alias;
import io.turnstile.sql.parser.Statement.TableReference;
import io.turnstile.sql.parser.TextRewriter;
import io.turnstile.sql.planner.FromBinder.From;
import io.turnstile.sql.systemcatalog.SystemRelation;
import io.turnstile.sql.systemcatalog.SystemRelations;
import io.turnstile.sql.systemcatalog.SystemTableScan;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Binds a name in {@code FROM}: a common table, a system table, or a user's table, view or
 * sequence.
 */
final class RelationBinder {
  private final PlanningState state;
  private final Scope scope;

  private final Consumer<String> viewAliasListener;

  RelationBinder(PlanningState state, Scope scope, Consumer<String> viewAliasListener) {
    this.viewAliasListener = viewAliasListener;
    this.state = state;
    this.scope = scope;
  }

  From bindReference(TableReference reference) {
    QualifiedName name = reference.name();
    Alias alias = reference.alias();
    CommonTable commonTable = name.schemaName() == null ? scope.findCommonTable(name.name()) : null;
    if (commonTable != null) {
      return bindCommonTable(commonTable, name.name(), alias);
    }
    SystemRelation systemRelation = SystemRelations.resolveRelation(name);
    if (systemRelation != null) {
      From from =
          switch (systemRelation) {
            case SystemRelation.Table table -> bindSystemTable(table, alias);
            case SystemRelation.View view -> bindView(view.queryText(), List.of(), alias);
          };
      return addSchema(from, reference, Objects.requireNonNull(systemRelation.name().schemaName()));
    }
    CatalogEntry entry = state.getRelation(name);
    state.getViewAnalyzer().ifPresent(analyzer -> analyzer.recordRelation(name, entry.fullName()));
    return addSchema(bindEntry(entry, alias), reference, entry.fullName().schemaName());
  }

  private static From addSchema(From from, TableReference reference, String schemaName) {
    return reference.alias().name().equals(reference.name().name())
        ? new From(from.tree(), from.namespace().withSchema(schemaName))
        : from;
  }

  private From bindEntry(CatalogEntry entry, Alias alias) {
    return switch (entry) {
      case ViewDefinition view -> {
        From from =
            state
                .getRequirements()
                .enterView(view, () -> bindView(view.queryText(), view.getColumnNames(), alias));
        state.getRequirements().addView(view, from.namespace().fields());
        yield from;
      }
      case SequenceDefinition sequence -> bindSequence(sequence, alias);
      default -> {
        var source = new TableSource(state, state.referenceTable(entry, false), alias.name());
        state.getViewAnalyzer().ifPresent(analyzer -> analyzer.recordTable(source));
        state.getRequirements().addTable(source, true);
        yield new From(
            Relation.JoinTree.of(source), Namespace.ofNamedRowType(alias, source.getFields()));
      }
    };
  }

  private From bindCommonTable(CommonTable commonTable, String name, Alias alias) {
    return switch (commonTable) {
      case CommonTable.Unavailable unavailable ->
          throw new SqlException(unavailable.state(), unavailable.message());
      case CommonTable.WorkingTable table -> {
        table.scanCount().incrementAndGet();
        var requiredSlots = new BitSet();
        requiredSlots.set(table.slot());
        state.markUsed(requiredSlots);
        List<Column> columns = state.allocateColumns(table.initialQuery());
        yield From.ofDerived(
            new RecursiveUnion.WorkingTableScan(table.slot(), FromBinder.getSlots(columns)),
            columns,
            requiredSlots,
            alias);
      }
      case CommonTable.Planned table -> {
        if (!table.isReadable()) {
          throw SqlException.createUnsupported(
              "reading WITH query \"" + name + "\", which has no RETURNING clause,");
        }
        table.scanCount().incrementAndGet();
        QueryPlan query = table.query();
        state.recordHeight(table.height());
        state.markUsed(query.outerSlots());
        if (table.isRecomputed()) {
          state.recordVolatileCall();
        }
        List<Column> columns = state.allocateColumns(query);
        int[] slots = FromBinder.getSlots(columns);
        var scan =
            new CommonTableScan(
                name,
                query,
                table.cache(),
                slots,
                table::isStreamed,
                table.isLazy(),
                new StreamingOperators.Projection(query.root(), query.outputs(), slots));
        yield From.ofDerived(scan, columns, query.outerSlots(), table.isRecomputed(), alias);
      }
    };
  }

  private From bindView(String queryText, List<String> columnNames, Alias alias) {
    viewAliasListener.accept(alias.name());
    Statement.Query query = Parser.parseStoredQuery(new TextRewriter(queryText));
    From from =
        state.enterView(
            () ->
                new FromBinder(state, Scope.EMPTY)
                    .bindSubquery(query, Scope.EMPTY, new Alias(alias.name(), columnNames)));
    return new From(from.tree(), Namespace.ofNamedRowType(alias, from.namespace().fields()));
  }

  private From bindSystemTable(SystemRelation.Table table, Alias alias) {
    List<Column> columns =
        table.columns().stream()
            .map(column -> allocateColumn(column.name(), column.type()))
            .toList();
    var scan =
        new SystemTableScan(
            table, FromBinder.getSlots(columns), state.getSystemCatalogSlot(), null);
    From from = From.ofDerived(scan, columns, new BitSet(), alias);
    List<Namespace.Field> fields = new ArrayList<>(from.namespace().fields());
    fields.add(
        new Namespace.Field("tableoid", new Leaves.Constant(table.oid(), SqlType.OID), true));
    return new From(from.tree(), Namespace.of(new Alias(alias.name(), List.of()), fields));
  }

  private From bindSequence(SequenceDefinition sequence, Alias alias) {
    state.getRequirements().addUse(sequence, Privilege.SELECT, Requirement.WHOLE_OBJECT);
    List<Column> columns =
        SequenceScan.COLUMNS.stream()
            .map(field -> allocateColumn(field.name(), field.type()))
            .toList();
    return From.ofDerived(
        new SequenceScan(sequence, FromBinder.getSlots(columns)), columns, new BitSet(), alias);
  }

  private Column allocateColumn(String name, SqlType type) {
    return new Column(state.allocateSlots(1), type, TypeModifiers.NONE, name);
  }
}
