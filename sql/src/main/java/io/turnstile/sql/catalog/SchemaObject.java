package io.turnstile.sql.catalog;

import io.turnstile.sql.type.SqlType;
import java.util.List;

/** A table, sequence, view or enum. */
public interface SchemaObject {
  ObjectName fullName();

  /** Returns an ID that stays the same when the object is renamed, truncated or rewritten. */
  long id();

  List<Comment> comments();

  CatalogEntry withComments(List<Comment> newComments);

  /** Returns an even OID. The odd one after it is that of an index or an array type. */
  default long getOid() {
    return toOid(id());
  }

  static long toOid(long id) {
    return SqlType.FIRST_USER_OID + 2 * id;
  }
}
