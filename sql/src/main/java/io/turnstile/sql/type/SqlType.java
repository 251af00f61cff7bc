package io.turnstile.sql.type;

import io.turnstile.sql.SqlException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type. {@link Kind} names the Java class of its values. Equal types are the same object, so
 * {@code ==} compares them. Immutable.
 */
public final class SqlType {
  /** The representation of a type. Only the last five kinds have more than one type. */
  public enum Kind {
    /** {@link Boolean}. */
    BOOL,
    /** {@link Long}. */
    INT2,
    /** {@link Long}. */
    INT4,
    /** {@link Long}. */
    INT8,
    /** {@link Double} whose value a {@code float} can hold. */
    FLOAT4,
    /** {@link Double}. NaN is the largest value, and the two zeros are equal. */
    FLOAT8,
    /** {@link java.math.BigDecimal} with a non-negative scale. */
    NUMERIC,
    /** {@link String}. */
    TEXT,
    /** {@link String}. */
    VARCHAR,
    /** {@link String}, padded with spaces that comparisons ignore. */
    CHAR,
    /** {@link String} of at most 63 bytes. */
    NAME,
    /** {@link String} of at most one ASCII character: the {@code "char"} of the system catalogs. */
    CHAR_CODE,
    /** {@code byte[]}. */
    BYTEA,
    /** {@link java.util.UUID}. */
    UUID,
    /** {@link Long}: days since 2000-01-01. The extreme values are the infinities. */
    DATE,
    /** {@link Long}: microseconds since midnight, up to 24 hours. */
    TIME,
    /** {@link Long}: microseconds since 2000-01-01. The extreme values are the infinities. */
    TIMESTAMP,
    /** {@link Long}: as {@link #TIMESTAMP}, in UTC. */
    TIMESTAMPTZ,
    /** {@link Interval}. */
    INTERVAL,
    /** {@link String}: a valid document, as it was written. */
    JSON,
    /** {@link String} in the normalized form of {@link Json#format}. */
    JSONB,
    /** {@link Long}, an unsigned 32-bit number. */
    OID,
    /** {@link Long}; see {@link UnsignedValues}. */
    PG_LSN,
    /** {@link Long}; see {@link UnsignedValues}. */
    XID8,
    /** {@code byte[]}; see {@link NetworkAddress}. */
    INET,
    /** {@code byte[]}: as {@link #INET}, without host bits. */
    CIDR,
    /** The empty {@link String}. */
    VOID,
    /** {@link String}: a literal or parameter whose type is not yet inferred. */
    UNKNOWN,
    /** {@link ObjectReference}: {@code regclass} and its siblings. */
    OBJECT_REFERENCE,
    /** {@link Long}: the rank of a label of an {@link EnumType}. */
    ENUM,
    /** {@link String}: an enum parameter, whose label is resolved by each execution. */
    ENUM_LABEL,
    /** {@link List} with an element, which may be null, for each field. */
    RECORD,
    /**
     * A one-dimensional {@link List} whose elements may be null; see also {@link ZeroBasedList}.
     */
    ARRAY
  }

  /** PostgreSQL's type categories, which guide the resolution of overloads. */
  public enum Category {
    BOOLEAN('B'),
    NUMERIC('N'),
    STRING('S'),
    DATETIME('D'),
    TIMESPAN('T'),
    ARRAY('A'),
    ENUM('E'),
    NETWORK('I'),
    PSEUDO('P'),
    INTERNAL('Z'),
    OTHER('U'),
    UNKNOWN('X');

    private final char code;

    Category(char code) {
      this.code = code;
    }

    /** Returns {@code pg_type.typcategory}. */
    public String getCode() {
      return String.valueOf(code);
    }
  }

  /** A field of a record type. */
  public record Field(String name, SqlType type) {}

  /** The OIDs of users' objects start here, as in PostgreSQL. */
  public static final int FIRST_USER_OID = 16_384;

  private static final List<SqlType> BUILT_IN_TYPES = new ArrayList<>();
  private static final Map<Integer, SqlType> TYPES_BY_OID = new HashMap<>();
  private static final Map<String, SqlType> TYPES_BY_NAME = new HashMap<>();

  /** The enum and record types in use, by definition. Guarded by itself. */
  private static final Map<Object, WeakReference<SqlType>> DYNAMIC_TYPES = new WeakHashMap<>();

  public static final SqlType BOOL = define(Kind.BOOL, 16, 1000, "bool", "boolean", 1);
  public static final SqlType INT2 = define(Kind.INT2, 21, 1005, "int2", "smallint", 2);
  public static final SqlType INT4 = define(Kind.INT4, 23, 1007, "int4", "integer", 4);
  public static final SqlType INT8 = define(Kind.INT8, 20, 1016, "int8", "bigint", 8);
  public static final SqlType FLOAT4 = define(Kind.FLOAT4, 700, 1021, "float4", "real", 4);
  public static final SqlType FLOAT8 =
      define(Kind.FLOAT8, 701, 1022, "float8", "double precision", 8);
  public static final SqlType NUMERIC = define(Kind.NUMERIC, 1700, 1231, "numeric", "numeric", -1);
  public static final SqlType TEXT = define(Kind.TEXT, 25, 1009, "text", "text", -1);
  public static final SqlType VARCHAR =
      define(Kind.VARCHAR, 1043, 1015, "varchar", "character varying", -1);
  public static final SqlType CHAR = define(Kind.CHAR, 1042, 1014, "bpchar", "character", -1);
  public static final SqlType NAME = define(Kind.NAME, 19, 1003, "name", "name", 64);
  public static final SqlType CHAR_CODE = define(Kind.CHAR_CODE, 18, 1002, "char", "\"char\"", 1);
  public static final SqlType BYTEA = define(Kind.BYTEA, 17, 1001, "bytea", "bytea", -1);
  public static final SqlType UUID = define(Kind.UUID, 2950, 2951, "uuid", "uuid", 16);
  public static final SqlType DATE = define(Kind.DATE, 1082, 1182, "date", "date", 4);
  public static final SqlType TIME =
      define(Kind.TIME, 1083, 1183, "time", "time without time zone", 8);
  public static final SqlType TIMESTAMP =
      define(Kind.TIMESTAMP, 1114, 1115, "timestamp", "timestamp without time zone", 8);
  public static final SqlType TIMESTAMPTZ =
      define(Kind.TIMESTAMPTZ, 1184, 1185, "timestamptz", "timestamp with time zone", 8);
  public static final SqlType INTERVAL =
      define(Kind.INTERVAL, 1186, 1187, "interval", "interval", 16);
  public static final SqlType JSON = define(Kind.JSON, 114, 199, "json", "json", -1);
  public static final SqlType JSONB = define(Kind.JSONB, 3802, 3807, "jsonb", "jsonb", -1);
  public static final SqlType OID = define(Kind.OID, 26, 1028, "oid", "oid", 4);
  public static final SqlType PG_LSN = define(Kind.PG_LSN, 3220, 3221, "pg_lsn", "pg_lsn", 8);
  public static final SqlType XID8 = define(Kind.XID8, 5069, 271, "xid8", "xid8", 8);
  public static final SqlType INET = define(Kind.INET, 869, 1041, "inet", "inet", -1);
  public static final SqlType CIDR = define(Kind.CIDR, 650, 651, "cidr", "cidr", -1);
  public static final SqlType REGCLASS = defineReference(2205, 2210, "regclass");
  public static final SqlType REGTYPE = defineReference(2206, 2211, "regtype");
  public static final SqlType REGPROC = defineReference(24, 1008, "regproc");
  public static final SqlType REGPROCEDURE = defineReference(2202, 2207, "regprocedure");
  public static final SqlType REGNAMESPACE = defineReference(4089, 4090, "regnamespace");
  public static final SqlType REGROLE = defineReference(4096, 4097, "regrole");
  public static final SqlType VOID = define(Kind.VOID, 2278, 0, "void", "void", 4);
  public static final SqlType UNKNOWN = define(Kind.UNKNOWN, 705, 0, "unknown", "unknown", -2);
  public static final SqlType INT2_VECTOR =
      register(new SqlType(22, "int2vector", "int2vector", INT2));
  public static final SqlType OID_VECTOR = register(new SqlType(30, "oidvector", "oidvector", OID));
  public static final SqlType TEXT_ARRAY = TEXT.getArrayType();

  static {
    TYPES_BY_NAME.putAll(
        Map.of(
            "int",
            INT4,
            "float",
            FLOAT8,
            "decimal",
            NUMERIC,
            "dec",
            NUMERIC,
            "char",
            CHAR,
            "char varying",
            VARCHAR));
  }

  private final Kind kind;
  private final int oid;
  private final String catalogName;
  private final String displayName;
  private final int sizeBytes;
  private final @Nullable SqlType elementType;
  private final @Nullable SqlType arrayType;

  /** The key in {@link #DYNAMIC_TYPES}, which this reference keeps there. */
  private final @Nullable Object definition;

  private SqlType(
      Kind kind,
      int oid,
      int arrayOid,
      String catalogName,
      String displayName,
      int sizeBytes,
      @Nullable Object definition) {
    this.kind = kind;
    this.oid = oid;
    this.catalogName = catalogName;
    this.displayName = displayName;
    this.sizeBytes = sizeBytes;
    this.definition = definition;
    elementType = null;
    arrayType =
        arrayOid == 0 ? null : new SqlType(arrayOid, "_" + catalogName, displayName + "[]", this);
  }

  private SqlType(int oid, String catalogName, String displayName, SqlType elementType) {
    this.oid = oid;
    this.catalogName = catalogName;
    this.displayName = displayName;
    this.elementType = elementType;
    kind = Kind.ARRAY;
    sizeBytes = -1;
    arrayType = null;
    definition = null;
  }

  private static SqlType define(
      Kind kind, int oid, int arrayOid, String catalogName, String displayName, int sizeBytes) {
    return register(new SqlType(kind, oid, arrayOid, catalogName, displayName, sizeBytes, null));
  }

  private static SqlType defineReference(int oid, int arrayOid, String name) {
    return define(Kind.OBJECT_REFERENCE, oid, arrayOid, name, name, 4);
  }

  private static SqlType register(SqlType type) {
    BUILT_IN_TYPES.add(type);
    TYPES_BY_OID.put(type.oid, type);
    TYPES_BY_NAME.put(type.catalogName, type);
    TYPES_BY_NAME.put(type.displayName, type);
    if (type.arrayType != null) {
      register(type.arrayType);
    }
    return type;
  }

  /** Returns the type of an enum, whose array type has the next OID. */
  public static SqlType ofEnum(EnumType enumType) {
    return intern(
        new SqlType(
            Kind.ENUM,
            enumType.oid(),
            enumType.oid() + 1,
            enumType.fullName().name(),
            enumType.fullName().name(),
            4,
            enumType));
  }

  public static SqlType ofRecord(List<Field> fields) {
    return intern(
        new SqlType(Kind.RECORD, 2249, 2287, "record", "record", -1, List.copyOf(fields)));
  }

  /** Returns the type of a parameter whose {@code oid} is that of an enum or of its array type. */
  public static SqlType ofEnumParameter(int oid) {
    int enumOid = oid & ~1;
    SqlType type =
        intern(
            new SqlType(
                Kind.ENUM_LABEL,
                enumOid,
                enumOid + 1,
                "anyenum",
                "anyenum",
                4,
                new ObjectReference(enumOid, "")));
    return oid == enumOid ? type : type.getArrayType();
  }

  private static SqlType intern(SqlType type) {
    synchronized (DYNAMIC_TYPES) {
      WeakReference<SqlType> reference = DYNAMIC_TYPES.get(type.definition);
      SqlType existing = reference == null ? null : reference.get();
      if (existing != null) {
        return existing;
      }
      DYNAMIC_TYPES.remove(type.definition);
      DYNAMIC_TYPES.put(type.definition, new WeakReference<>(type));
      return type;
    }
  }

  /** Returns the types that every database has, with their array types. */
  public static List<SqlType> getBuiltInTypes() {
    return Collections.unmodifiableList(BUILT_IN_TYPES);
  }

  /** Finds a built-in type. */
  public static Optional<SqlType> findByOid(int oid) {
    return Optional.ofNullable(TYPES_BY_OID.get(oid));
  }

  /** Finds a built-in type by a lower-case name without modifiers, with single spaces. */
  public static Optional<SqlType> findByName(String name) {
    return Optional.ofNullable(TYPES_BY_NAME.get(name));
  }

  public Kind getKind() {
    return kind;
  }

  public int getOid() {
    return oid;
  }

  /** Returns the name in {@code pg_type}, such as {@code int4}. */
  public String getCatalogName() {
    return catalogName;
  }

  /** Returns the name in error messages, such as {@code integer}. */
  public String getDisplayName() {
    return displayName;
  }

  /** Returns {@code pg_type.typlen}, which is negative for a variable size. */
  public int getSizeBytes() {
    return sizeBytes;
  }

  public boolean isArray() {
    return elementType != null;
  }

  /** Returns whether this is {@code int2vector} or {@code oidvector}. */
  public boolean isVector() {
    return this == INT2_VECTOR || this == OID_VECTOR;
  }

  public boolean isInteger() {
    return this == INT2 || this == INT4 || this == INT8;
  }

  /** Returns whether values can be compared, sorted and grouped. */
  public boolean isComparable() {
    Kind scalarKind = getScalarType().kind;
    return scalarKind != Kind.JSON && scalarKind != Kind.VOID && scalarKind != Kind.RECORD;
  }

  public SqlType getElementType() {
    return Objects.requireNonNull(elementType, "type is not an array");
  }

  /** Returns the element type of an array type, and any other type itself. */
  public SqlType getScalarType() {
    return elementType == null ? this : elementType;
  }

  public boolean hasArrayType() {
    return arrayType != null;
  }

  public SqlType getArrayType() {
    if (this == UNKNOWN) {
      return TEXT_ARRAY;
    }
    if (arrayType == null) {
      throw SqlException.createUnsupported("an array of " + displayName);
    }
    return arrayType;
  }

  /**
   * Returns the type of a parameter for this type's values. A statement outlives an enum's labels.
   */
  public SqlType toParameterType() {
    return getScalarType().kind == Kind.ENUM ? ofEnumParameter(oid) : this;
  }

  public EnumType getEnumType() {
    return (EnumType) Objects.requireNonNull(definition, "type is not an enum");
  }

  @SuppressWarnings("unchecked") // Only ofRecord creates this kind.
  public List<Field> getFields() {
    return (List<Field>) Objects.requireNonNull(definition, "type is not a record");
  }

  public Category getCategory() {
    return switch (kind) {
      case BOOL -> Category.BOOLEAN;
      case INT2, INT4, INT8, FLOAT4, FLOAT8, NUMERIC, OID, OBJECT_REFERENCE -> Category.NUMERIC;
      case TEXT, VARCHAR, CHAR, NAME -> Category.STRING;
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> Category.DATETIME;
      case INTERVAL -> Category.TIMESPAN;
      case ARRAY -> Category.ARRAY;
      case ENUM, ENUM_LABEL -> Category.ENUM;
      case VOID, RECORD -> Category.PSEUDO;
      case CHAR_CODE -> Category.INTERNAL;
      case BYTEA, UUID, JSON, JSONB, PG_LSN, XID8 -> Category.OTHER;
      case INET, CIDR -> Category.NETWORK;
      case UNKNOWN -> Category.UNKNOWN;
    };
  }

  /** Returns whether overload resolution prefers this type within its category. */
  public boolean isPreferred() {
    return switch (kind) {
      case BOOL, FLOAT8, OID, TEXT, TIMESTAMPTZ, INTERVAL, INET -> true;
      default -> false;
    };
  }

  /** Orders two values as PostgreSQL does with the C collation. */
  public int compare(Object left, Object right) {
    return ValueOrder.compare(this, left, right);
  }

  /** Returns a hash key: two keys are equal exactly if {@link #compare} returns 0. */
  public Object normalize(Object value) {
    return ValueOrder.normalize(this, value);
  }

  public Object parseText(String text, SqlTimeZone timeZone) {
    return TextFormat.parse(this, text, timeZone);
  }

  public String formatText(Object value, OutputStyle style) {
    return TextFormat.format(this, value, style);
  }

  @Override
  public String toString() {
    return displayName;
  }
}
