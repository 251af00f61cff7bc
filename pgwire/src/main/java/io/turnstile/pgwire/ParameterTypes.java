package io.turnstile.pgwire;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.type.BinaryFormat;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.SqlType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Maps the type OIDs that clients declare to SQL types, and decodes parameter values. */
final class ParameterTypes {
  private static final int UNSPECIFIED_OID = 0;

  private ParameterTypes() {}

  static SqlType resolveType(int oid) {
    if (oid == UNSPECIFIED_OID) {
      return SqlType.UNKNOWN;
    }
    return oid >= SqlType.FIRST_USER_OID
        ? SqlType.ofEnumParameter(oid)
        : SqlType.findByOid(oid)
            .orElseThrow(
                () -> SqlException.createUnsupported("the parameter type with OID " + oid));
  }

  /** Returns the declared OIDs, completed with the inferred ones. */
  static int[] mergeOids(int[] declaredOids, List<SqlType> types) {
    int[] oids = Arrays.copyOf(declaredOids, types.size());
    for (int index = 0; index < oids.length; index++) {
      if (resolveType(oids[index]) == SqlType.UNKNOWN) {
        oids[index] = types.get(index).getOid();
      }
    }
    return oids;
  }

  static @Nullable Object readValue(
      MessageReader reader, SqlType type, boolean isBinary, SqlTimeZone timeZone) {
    int length = reader.readInt();
    if (length == -1) {
      return null;
    }
    return isBinary
        ? BinaryFormat.decode(type, reader.readSlice(length))
        : type.parseText(reader.readText(length), timeZone);
  }
}
