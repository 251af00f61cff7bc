package io.turnstile.sql.type;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.ObjectName;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * An enum. A value is the rank of its label, so that a new label can go between two others without
 * a change to stored rows. The catalog stores this record.
 *
 * @param labels in the order of their ranks
 */
public record EnumType(int oid, ObjectName fullName, List<Label> labels) {
  /** A value of an enum. */
  public record Label(String name, long rank) {}

  /** Returns the index of the label {@code labelName}, or -1. */
  public int findLabelIndex(String labelName) {
    for (int i = 0; i < labels.size(); i++) {
      if (labels.get(i).name.equals(labelName)) {
        return i;
      }
    }
    return -1;
  }

  long parseLabel(String text) {
    int index = findLabelIndex(text);
    if (index < 0) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "invalid input value for enum " + fullName + ": \"" + text + "\"");
    }
    return labels.get(index).rank;
  }

  String formatRank(long rank) {
    return labels.get(
            Collections.binarySearch(
                labels, new Label("", rank), Comparator.comparingLong(Label::rank)))
        .name;
  }
}
