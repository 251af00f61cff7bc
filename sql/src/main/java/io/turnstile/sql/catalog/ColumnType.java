package io.turnstile.sql.catalog;

import io.turnstile.runtime.Codec;
import io.turnstile.sql.type.Collation;
import io.turnstile.sql.type.EnumType;
import io.turnstile.sql.type.SqlType;
import java.util.Optional;

/**
 * The type of a column.
 *
 * @param enumType a copy of the enum, if {@code oid} is that of one or of its array type
 */
public record ColumnType(int oid, int modifier, Optional<EnumType> enumType, Collation collation) {
  private static final int ENUM_TAG = 1;
  private static final int C_COLLATION_TAG = 2;
  private static final Codec<EnumType> ENUM_CODEC = Codec.derive(EnumType.class);

  /** The OID, the modifier, a tag or 0, and the enum if there is one. */
  public static final Codec<ColumnType> CODEC =
      Codec.of(
          (type, writer) -> {
            writer.writeVarLong(type.oid);
            writer.writeVarLong(type.modifier);
            writer.writeByte(
                type.enumType.isPresent()
                    ? ENUM_TAG
                    : type.collation == Collation.C ? C_COLLATION_TAG : 0);
            type.enumType.ifPresent(enumType -> ENUM_CODEC.write(enumType, writer));
          },
          reader -> {
            int oid = (int) reader.readVarLong();
            int modifier = (int) reader.readVarLong();
            int tag = reader.readUnsignedByte();
            return new ColumnType(
                oid,
                modifier,
                tag == ENUM_TAG ? Optional.of(ENUM_CODEC.read(reader)) : Optional.empty(),
                tag == C_COLLATION_TAG ? Collation.C : Collation.DEFAULT);
          });

  public static ColumnType of(SqlType type, int modifier) {
    SqlType scalarType = type.getScalarType();
    return new ColumnType(
        type.getOid(),
        modifier,
        scalarType.getKind() == SqlType.Kind.ENUM
            ? Optional.of(scalarType.getEnumType())
            : Optional.empty(),
        Collation.DEFAULT);
  }

  public ColumnType withCollation(Collation newCollation) {
    Collation.requireCollatable(toSqlType());
    return new ColumnType(oid, modifier, enumType, newCollation);
  }

  public SqlType toSqlType() {
    if (enumType.isEmpty()) {
      return SqlType.findByOid(oid).orElseThrow();
    }
    SqlType scalarType = SqlType.ofEnum(enumType.get());
    return oid == scalarType.getOid() ? scalarType : scalarType.getArrayType();
  }

  public boolean usesEnum(EnumType other) {
    return enumType.filter(own -> own.oid() == other.oid()).isPresent();
  }

  /** Returns this type with {@code changed} in place of an earlier version of that enum. */
  public ColumnType updateEnum(EnumType changed) {
    return usesEnum(changed)
        ? new ColumnType(oid, modifier, Optional.of(changed), collation)
        : this;
  }
}
