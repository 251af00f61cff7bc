package io.turnstile.cli;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Left-aligned columns for a terminal. */
public final class TextTable {
  private final List<List<String>> rows = new ArrayList<>();

  public TextTable(String... headings) {
    rows.add(List.of(headings));
  }

  /** Adds a row, which may omit its last cells. Control characters become spaces. */
  public void addRow(Object... cells) {
    rows.add(Stream.of(cells).map(cell -> cell.toString().replaceAll("\\p{Cc}", " ")).toList());
  }

  public String render() {
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      Arrays.setAll(
          widths, i -> i < row.size() ? Math.max(widths[i], row.get(i).length()) : widths[i]);
    }
    var text = new StringBuilder();
    for (List<String> row : rows) {
      var line = new StringBuilder();
      for (int i = 0; i < row.size(); i++) {
        line.append(row.get(i)).repeat(' ', widths[i] - row.get(i).length() + 2);
      }
      text.append(line.toString().stripTrailing()).append('\n');
    }
    return text.toString();
  }
}
