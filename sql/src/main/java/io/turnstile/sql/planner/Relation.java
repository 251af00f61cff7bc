package io.turnstile.sql.planner;

import io.turnstile.sql.executor.PlanNode;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** An input of a join. */
sealed interface Relation permits TableSource, Relation.Derived, Relation.OuterJoined {
  /** Returns the slots that the relation sets. */
  BitSet getSlots();

  /** Returns the slots of other relations that must be set before this one is opened. */
  BitSet getRequiredSlots();

  /** An inner join of {@code relations}, in any order, under the conditions {@code conjuncts}. */
  record JoinTree(List<Relation> relations, List<Expression> conjuncts) {
    static final JoinTree EMPTY = new JoinTree(List.of(), List.of());

    static JoinTree of(Relation relation) {
      return new JoinTree(List.of(relation), List.of());
    }

    JoinTree join(JoinTree other) {
      return new JoinTree(
              Stream.concat(relations.stream(), other.relations.stream()).toList(), conjuncts)
          .filter(other.conjuncts);
    }

    JoinTree filter(List<Expression> moreConjuncts) {
      return new JoinTree(
          relations, Stream.concat(conjuncts.stream(), moreConjuncts.stream()).toList());
    }

    BitSet getSlots() {
      var slots = new BitSet();
      relations.forEach(relation -> slots.or(relation.getSlots()));
      return slots;
    }

    /** Returns the base tables, without those on the nullable side of an outer join if asked. */
    List<TableSource> getTables(boolean shouldIncludeNullable) {
      List<TableSource> tables = new ArrayList<>();
      for (Relation relation : relations) {
        if (relation instanceof TableSource table) {
          tables.add(table);
        } else if (relation instanceof OuterJoined outerJoined && shouldIncludeNullable) {
          tables.addAll(outerJoined.tree.getTables(true));
        }
      }
      return tables;
    }
  }

  /** A subquery, common table or function, which is already planned. */
  record Derived(
      PlanNode node, List<Leaves.Column> columns, BitSet requiredSlots, boolean isVolatile)
      implements Relation {
    @Override
    public BitSet getSlots() {
      var slots = new BitSet();
      columns.forEach(column -> slots.set(column.slot()));
      return slots;
    }

    @Override
    public BitSet getRequiredSlots() {
      return requiredSlots;
    }
  }

  /**
   * The nullable side of an outer join, with the {@code ON} condition among its conjuncts. It
   * yields at least one row for each preceding row, so it commutes with the inner joins around it.
   */
  record OuterJoined(JoinTree tree) implements Relation {
    @Override
    public BitSet getSlots() {
      return tree.getSlots();
    }

    @Override
    public BitSet getRequiredSlots() {
      var slots = new BitSet();
      tree.relations.forEach(relation -> slots.or(relation.getRequiredSlots()));
      tree.conjuncts.forEach(conjunct -> conjunct.collectSlots(slots));
      slots.andNot(getSlots());
      return slots;
    }
  }
}
