package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.type.Limits;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Formats a plan for {@code EXPLAIN}. */
public final class PlanPrinter {
  private final List<String> lines = new ArrayList<>();
  private final Set<Integer> printedCacheSlots = new HashSet<>();

  private final @Nullable PlanProfile profile;
  private long totalLength;

  private PlanPrinter(@Nullable PlanProfile profile) {
    this.profile = profile;
  }

  /** Returns the lines of {@code query}, followed by the modifications that it does not read. */
  public static List<String> printPlan(QueryPlan query, List<CommonTableScan> modifications) {
    return printPlan(query, modifications, null);
  }

  static List<String> printPlan(
      QueryPlan query, List<CommonTableScan> modifications, @Nullable PlanProfile profile) {
    var printer = new PlanPrinter(profile);
    printer.printNode(query.root(), 0);
    query.outputs().forEach(output -> printer.printSubplans(output, 1));
    for (CommonTableScan modification : modifications) {
      if (!printer.printedCacheSlots.contains(modification.cache().slot())) {
        printer.printNode(modification, 0);
      }
    }
    return printer.lines;
  }

  private void printNode(PlanNode node, int depth) {
    String description = node.describe();
    if (!description.isEmpty()) {
      addLine(profile == null ? description : description + profile.formatCounters(node), depth);
    }
    int inputDepth = description.isEmpty() ? depth : depth + 1;
    if (!(node instanceof CommonTableScan scan) || printedCacheSlots.add(scan.cache().slot())) {
      (profile == null ? node.getInputs() : node.listExecutedInputs(profile::hasRun))
          .forEach(input -> printNode(input, inputDepth));
    }
    node.getExpressions().forEach(expression -> printSubplans(expression, depth + 1));
  }

  private void printSubplans(Expression expression, int depth) {
    if (expression instanceof SubqueryExpressions.Subplan subplan
        && printedCacheSlots.add(subplan.cache().slot())) {
      addLine(subplan.getLabel(), depth);
      printNode(subplan.query().root(), depth + 1);
    }
    expression.operands().forEach(operand -> printSubplans(operand, depth));
  }

  private void addLine(String text, int depth) {
    lines.add(depth == 0 ? text : "    ".repeat(depth - 1) + "  -> " + text);
    totalLength += lines.getLast().length();
    Limits.checkValueLength(totalLength);
  }
}
