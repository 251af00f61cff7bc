package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.executor.FunctionScan;
import io.turnstile.sql.executor.PlanNode;
import io.turnstile.sql.executor.QueryPlan;
import io.turnstile.sql.executor.StreamingOperators;
import io.turnstile.sql.expression.Containers;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves.Column;
import io.turnstile.sql.function.SetFunctions;
import io.turnstile.sql.parser.Statement;
import io.turnstile.sql.parser.Statement.Alias;
import io.turnstile.sql.parser.Statement.DerivedTable;
import io.turnstile.sql.parser.Statement.FromItem;
import io.turnstile.sql.parser.Statement.Join;
import io.turnstile.sql.parser.Statement.JoinType;
import io.turnstile.sql.parser.Statement.TableFunction;
import io.turnstile.sql.parser.Statement.TableReference;
import io.turnstile.sql.planner.Namespace.Field;
import io.turnstile.sql.planner.Relation.JoinTree;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Binds one {@code FROM} clause to a join tree. */
final class FromBinder {
  /** A bound part of {@code FROM}. */
  record From(JoinTree tree, Namespace namespace) {
    static final From EMPTY = new From(JoinTree.EMPTY, Namespace.EMPTY);

    static From ofDerived(PlanNode node, List<Column> columns, BitSet requiredSlots, Alias alias) {
      return ofDerived(node, columns, requiredSlots, false, alias);
    }

    static From ofDerived(
        PlanNode node,
        List<Column> columns,
        BitSet requiredSlots,
        boolean isVolatile,
        Alias alias) {
      List<Field> fields =
          columns.stream().map(column -> new Field(column.name(), column)).toList();
      return new From(
          JoinTree.of(new Relation.Derived(node, columns, requiredSlots, isVolatile)),
          Namespace.of(alias, fields));
    }

    From toScalar() {
      return new From(tree, namespace.toScalar());
    }

    From crossJoin(From other) {
      return new From(tree.join(other.tree), namespace.concatenate(other.namespace));
    }
  }

  private final PlanningState state;
  private final Scope outerScope;
  private final List<String> subqueryAliases = new ArrayList<>();

  /** Relations of different schemas can share a name. */
  private final Set<String> storedRelationNames = new HashSet<>();

  FromBinder(PlanningState state, Scope outerScope) {
    this.state = state;
    this.outerScope = outerScope;
  }

  List<String> getSubqueryAliases() {
    return subqueryAliases;
  }

  From bindList(List<FromItem> items) {
    From result = From.EMPTY;
    for (FromItem item : items) {
      result = result.crossJoin(bindItem(item, outerScope, result.namespace));
    }
    return result;
  }

  private From bindItem(FromItem item, Scope scope, Namespace lateralNamespace) {
    Scope lateralScope = scope.enter(lateralNamespace);
    return switch (item) {
      case TableReference reference ->
          recordAlias(
              item,
              reference.alias(),
              new RelationBinder(state, scope, subqueryAliases::add).bindReference(reference));
      case DerivedTable derived -> {
        subqueryAliases.add(derived.alias().name());
        yield recordAlias(
            item,
            derived.alias(),
            bindSubquery(
                derived.query(), derived.isLateral() ? lateralScope : scope, derived.alias()));
      }
      case TableFunction function ->
          recordAlias(item, function.alias(), bindFunction(function, lateralScope));
      case Join join -> state.planNested(1, () -> bindJoin(join, scope, lateralNamespace));
    };
  }

  /** In a view's text, replaces an alias that is absent or that another relation has too. */
  private From recordAlias(FromItem item, Alias alias, From from) {
    state
        .getViewAnalyzer()
        .filter(
            _ ->
                alias.name().isEmpty()
                    || outerScope.hasTable(alias.name())
                    || (from.namespace.tables().getFirst().schemaName() != null
                        && !storedRelationNames.add(alias.name())))
        .ifPresent(
            analyzer ->
                analyzer.replaceAlias(
                    alias, from.namespace.fields(), item instanceof TableFunction));
    return from;
  }

  From bindSubquery(Statement.Query query, Scope scope, Alias alias) {
    return bindQuery(new QueryPlanner(state).planQuery(query, scope), alias);
  }

  From bindQuery(QueryPlan untypedQuery, Alias alias) {
    QueryPlan query = new Coercions(state).resolveUnknown(untypedQuery);
    List<Column> columns = state.allocateColumns(query);
    var projection =
        new StreamingOperators.Projection(query.root(), query.outputs(), getSlots(columns));
    return From.ofDerived(projection, columns, query.outerSlots(), query.isVolatile(), alias);
  }

  static int[] getSlots(List<Column> columns) {
    return columns.stream().mapToInt(Column::slot).toArray();
  }

  private From bindFunction(TableFunction function, Scope scope) {
    ExpressionBinder binder = ExpressionBinder.create(state, scope, "functions in FROM");
    if (!SetFunctionBinder.isSetFunction(function.call().name())) {
      if (function.hasOrdinality()) {
        throw SqlException.createUnsupported("WITH ORDINALITY on a scalar function");
      }
      Expression value = binder.bind(function.call());
      return bindQuery(
              new QueryPlan(
                  StreamingOperators.ValuesScan.SINGLE_ROW,
                  List.of(value),
                  List.of(function.alias().name()),
                  value.getSlots(),
                  value.isVolatile()),
              function.alias())
          .toScalar();
    }
    var functions =
        state.capture(() -> new SetFunctionBinder(binder).bindFunctions(function.call()));
    String name = functions.result().size() == 1 ? function.alias().name() : function.call().name();
    List<Column> results =
        functions.result().stream()
            .map(
                setFunction ->
                    state
                        .getCollations()
                        .setImplicit(
                            new Column(
                                state.allocateSlots(1),
                                setFunction.getResultType(),
                                TypeModifiers.NONE,
                                SetFunctions.findColumnName(function.call().name()).orElse(name)),
                            state.getCollations().findCollation(setFunction.arguments())))
            .toList();
    int ordinalitySlot = function.hasOrdinality() ? state.allocateSlots(1) : -1;
    PlanNode scan = new FunctionScan(functions.result(), getSlots(results), ordinalitySlot);
    List<Column> columns = new ArrayList<>();
    for (Column result : results) {
      if (result.type().getKind() == SqlType.Kind.RECORD) {
        List<Expression> fields = Containers.FieldValue.listAll(result);
        List<Column> fieldColumns =
            fields.stream().map(field -> state.allocateColumn(field, field.getLabel())).toList();
        scan = new StreamingOperators.Projection(scan, fields, getSlots(fieldColumns));
        columns.addAll(fieldColumns);
      } else {
        columns.add(result);
      }
    }
    if (function.hasOrdinality()) {
      columns.add(new Column(ordinalitySlot, SqlType.INT8, TypeModifiers.NONE, "ordinality"));
    }
    From from =
        From.ofDerived(
            scan, columns, functions.outerSlots(), functions.isVolatile(), function.alias());
    return columns.equals(results) && results.size() == 1 ? from.toScalar() : from;
  }

  private From bindJoin(Join join, Scope scope, Namespace lateralNamespace) {
    From left =
        bindItem(
            join.left(),
            join.type() == JoinType.RIGHT ? scope.enterNullableSide() : scope,
            lateralNamespace);
    From right =
        bindItem(
            join.right(),
            join.type() == JoinType.LEFT ? scope.enterNullableSide() : scope,
            join.type() == JoinType.RIGHT
                ? lateralNamespace
                : lateralNamespace.concatenate(left.namespace));
    Namespace namespace =
        (join.type() == JoinType.RIGHT ? left.namespace.toNullable() : left.namespace)
            .concatenate(
                join.type() == JoinType.LEFT ? right.namespace.toNullable() : right.namespace);
    ExpressionBinder binder =
        ExpressionBinder.create(state, outerScope.enter(namespace), "JOIN/ON");
    List<Expression> conjuncts = new ArrayList<>(binder.bindConjuncts(join.condition()));
    List<Field> fields = new ArrayList<>();
    for (String name : join.usingColumnNames()) {
      if (Namespace.findField(fields, name) != null) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN,
            "column name \"" + name + "\" appears more than once in USING clause");
      }
      List<Expression> pair =
          List.of(
              binder.useField(getUsingColumn(left, name)),
              binder.useField(getUsingColumn(right, name)));
      List<Expression> commonPair = binder.getCoercions().coerceToCommonType(pair, "JOIN/USING");
      conjuncts.add(new ComparisonBinder(binder).applyOperator("=", pair));
      // An inner join prefers the side that needs no conversion, which matters for 1 and 1.00.
      boolean isRightPreferred =
          join.type() == JoinType.RIGHT
              || (join.type() == JoinType.INNER
                  && !isUnconverted(pair, commonPair, 0)
                  && isUnconverted(pair, commonPair, 1));
      Expression merged = commonPair.get(isRightPreferred ? 1 : 0);
      fields.add(
          new Field(
              name,
              Coercions.applyModifier(merged, Coercions.findCommonModifier(commonPair), false)));
    }
    namespace.fields().stream()
        .filter(field -> !join.usingColumnNames().contains(field.name()))
        .forEach(fields::add);
    JoinTree tree =
        switch (join.type()) {
          case INNER -> left.tree.join(right.tree).filter(conjuncts);
          case LEFT ->
              left.tree.join(JoinTree.of(new Relation.OuterJoined(right.tree.filter(conjuncts))));
          case RIGHT ->
              right.tree.join(JoinTree.of(new Relation.OuterJoined(left.tree.filter(conjuncts))));
        };
    return new From(tree, new Namespace(namespace.tables(), fields));
  }

  private static boolean isUnconverted(
      List<Expression> pair, List<Expression> commonPair, int index) {
    return pair.get(index).type() == commonPair.get(index).type()
        && pair.get(index).typeModifier() == Coercions.findCommonModifier(commonPair);
  }

  private static Expression getUsingColumn(From side, String name) {
    Field field = Namespace.findField(side.namespace.fields(), name);
    if (field == null) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "column \"" + name + "\" specified in USING clause does not exist in both tables");
    }
    return field.expression();
  }
}
