package io.turnstile.sql.parser;

import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;

/**
 * Edits SQL text at the syntax nodes that were parsed from it. The edited ranges nest or are
 * disjoint.
 */
public final class TextRewriter {
  /** The offsets of a node's text; {@code end} is exclusive. */
  record Span(int start, int end) {}

  /** Replaces {@code span}; edits at one offset apply in ascending {@code order}. */
  private record Edit(Span span, int order, String replacement) {}

  private final String text;
  private final IdentityHashMap<Object, Span> spans = new IdentityHashMap<>();
  private final Set<Edit> edits = new LinkedHashSet<>();

  public TextRewriter(String text) {
    this.text = text;
  }

  public String getText() {
    return text;
  }

  /** The first span of a node is kept, which excludes the parentheses around it. */
  void addSpan(Object node, Span span) {
    spans.putIfAbsent(node, span);
  }

  Set<Object> getNodes() {
    return spans.keySet();
  }

  Span getSpan(Object node) {
    return Objects.requireNonNull(spans.get(node));
  }

  /** Returns false for a node of another text, and for one that the syntax implies. */
  public boolean containsNode(Object node) {
    return spans.containsKey(node);
  }

  public void replaceNode(Object node, String replacement) {
    replaceSpan(Objects.requireNonNull(spans.get(node)), replacement);
  }

  void replaceSpan(Span span, String replacement) {
    edits.add(new Edit(span, Integer.MAX_VALUE, replacement));
  }

  public void encloseNode(Object node, String prefix, String suffix) {
    Span span = Objects.requireNonNull(spans.get(node));
    int outsideLength = text.length() - (span.end - span.start);
    edits.add(new Edit(new Span(span.start, span.start), outsideLength, prefix));
    edits.add(new Edit(new Span(span.end, span.end), -outsideLength, suffix));
  }

  public String applyEdits() {
    var result = new StringBuilder();
    int offset = 0;
    for (Edit edit :
        edits.stream()
            .sorted(
                Comparator.<Edit>comparingInt(edit -> edit.span.start)
                    .thenComparingInt(Edit::order))
            .toList()) {
      appendSeparated(result, text.substring(offset, edit.span.start));
      appendSeparated(result, edit.replacement);
      offset = edit.span.end;
    }
    appendSeparated(result, text.substring(offset));
    return result.toString();
  }

  /** Appends {@code part}, after a space if its first token would merge with the preceding one. */
  private static void appendSeparated(StringBuilder result, String part) {
    if (!result.isEmpty()
        && !part.isEmpty()
        && canMerge(result.charAt(result.length() - 1))
        && canMerge(part.charAt(0))) {
      result.append(' ');
    }
    result.append(part);
  }

  private static boolean canMerge(char character) {
    return Character.isLetterOrDigit(character)
        || character > 0x7f
        || "_$'\"".indexOf(character) >= 0;
  }
}
