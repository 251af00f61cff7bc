package io.turnstile.sql.parser;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The clause {@code ((operand) COLLATE "C")}, by which the expressions of catalog versions 1 and 2
 * are read. It is recognized by its exact spelling, which 0.3.0 has stored.
 */
public final class UpgradeCollation {
  private static final String KEYWORDS = " COLLATE \"C\"";
  private static final String CASE_FUNCTION_NAMES = "lower|upper|initcap|!?~~?\\*";
  private static final String CLASS_FUNCTION_NAMES = "regexp_replace|!?~";

  /** One clause, which ends at the offset {@code end}. */
  private record Clause(int end, boolean isCaseMapping) {}

  /** A call that maps or classifies the characters of {@code operand}. */
  private record Call(Object node, String name, ExpressionSyntax operand) {}

  private UpgradeCollation() {}

  private static boolean dependsOnCollation(String functionName) {
    return functionName.matches(CASE_FUNCTION_NAMES + "|" + CLASS_FUNCTION_NAMES);
  }

  /** Adds the clause to every call in {@code expression} that maps or classifies characters. */
  public static String addClauses(String expression) {
    var rewriter = new TextRewriter(expression);
    for (Call call : listCalls(rewriter)) {
      int count = call.operand instanceof ExpressionSyntax.Operator ? 2 : 1;
      rewriter.encloseNode(
          call.operand, "(" + "(".repeat(count), ")".repeat(count) + KEYWORDS + ")");
    }
    return rewriter.applyEdits();
  }

  public static boolean hasClauses(String expression) {
    return !listClauses(expression).isEmpty();
  }

  /** Returns whether the clause restricts a case mapping in {@code expression} to ASCII. */
  public static boolean restrictsCaseMapping(String expression) {
    return listClauses(expression).stream().anyMatch(Clause::isCaseMapping);
  }

  /** Returns {@code expression} without the clauses, and so with its meaning in a new query. */
  public static String removeClauses(String expression) {
    var rewriter = new TextRewriter(expression);
    for (Clause clause : listClauses(expression)) {
      rewriter.replaceSpan(new TextRewriter.Span(clause.end - KEYWORDS.length(), clause.end), "");
    }
    return rewriter.applyEdits();
  }

  private static List<Clause> listClauses(String text) {
    if (!text.contains(")" + KEYWORDS + ")")) {
      return List.of();
    }
    var rewriter = new TextRewriter(text);
    List<Clause> clauses = new ArrayList<>();
    for (Call call : listCalls(rewriter)) {
      ExpressionSyntax operand = call.operand;
      while (operand instanceof ExpressionSyntax.TypeCast cast) {
        operand = cast.operand();
      }
      if (!(operand instanceof ExpressionSyntax.Collate collate)) {
        continue;
      }
      TextRewriter.Span span = rewriter.getSpan(collate);
      int operandStart = rewriter.getSpan(collate.operand()).start();
      boolean followsCallParenthesis =
          call.node instanceof ExpressionSyntax.FunctionCall
              && text.indexOf('(', rewriter.getSpan(call.node).start()) == span.start() - 1;
      if (operandStart > span.start()
          && !followsCallParenthesis
          && text.startsWith("((", span.start() - 1)
          && text.startsWith(")" + KEYWORDS + ")", span.end() - KEYWORDS.length() - 1)) {
        clauses.add(new Clause(span.end(), call.name.matches(CASE_FUNCTION_NAMES)));
      }
    }
    return clauses;
  }

  private static List<Call> listCalls(TextRewriter rewriter) {
    Parser.parseExpression(rewriter);
    List<Call> calls = new ArrayList<>();
    for (Object node : rewriter.getNodes()) {
      Call call = findCall(node);
      if (call != null && dependsOnCollation(call.name)) {
        calls.add(call);
      }
    }
    return calls;
  }

  private static @Nullable Call findCall(Object node) {
    return switch (node) {
      case ExpressionSyntax.FunctionCall call when !call.arguments().isEmpty() ->
          new Call(node, call.name(), call.arguments().getFirst());
      case ExpressionSyntax.Operator operator when operator.operands().size() == 2 ->
          new Call(node, operator.name(), operator.operands().getFirst());
      case ExpressionSyntax.Quantified quantified ->
          new Call(node, quantified.operator(), quantified.left());
      default -> null;
    };
  }
}
