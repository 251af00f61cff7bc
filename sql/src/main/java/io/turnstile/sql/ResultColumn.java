package io.turnstile.sql;

import io.turnstile.sql.type.Collation;
import io.turnstile.sql.type.SqlType;
import java.util.List;

/**
 * A column of a result.
 *
 * @param typeModifier in PostgreSQL's encoding, or -1
 * @param tableOid the table whose column it shows unchanged, or 0
 * @param attributeNumber the {@code attnum} of that column, or 0
 */
public record ResultColumn(
    String name,
    SqlType type,
    int typeModifier,
    long tableOid,
    int attributeNumber,
    Collation collation) {
  public ResultColumn(String name, SqlType type, int typeModifier) {
    this(name, type, typeModifier, 0, 0, Collation.DEFAULT);
  }

  public ResultColumn withCollation(Collation newCollation) {
    return new ResultColumn(name, type, typeModifier, tableOid, attributeNumber, newCollation);
  }

  /** Returns whether a client sees no difference; a new label of an enum makes none. */
  public static boolean haveSameDescription(List<ResultColumn> left, List<ResultColumn> right) {
    if (left.size() != right.size()) {
      return false;
    }
    for (int i = 0; i < left.size(); i++) {
      ResultColumn first = left.get(i);
      ResultColumn second = right.get(i);
      if (!first.name.equals(second.name)
          || first.type.getOid() != second.type.getOid()
          || first.typeModifier != second.typeModifier) {
        return false;
      }
    }
    return true;
  }
}
