package io.turnstile.sql.type;

import static io.turnstile.sql.type.CastContext.ASSIGNMENT;
import static io.turnstile.sql.type.CastContext.EXPLICIT;
import static io.turnstile.sql.type.CastContext.IMPLICIT;
import static io.turnstile.sql.type.SqlType.BOOL;
import static io.turnstile.sql.type.SqlType.CHAR;
import static io.turnstile.sql.type.SqlType.CHAR_CODE;
import static io.turnstile.sql.type.SqlType.DATE;
import static io.turnstile.sql.type.SqlType.FLOAT4;
import static io.turnstile.sql.type.SqlType.FLOAT8;
import static io.turnstile.sql.type.SqlType.INT2;
import static io.turnstile.sql.type.SqlType.INT4;
import static io.turnstile.sql.type.SqlType.INT8;
import static io.turnstile.sql.type.SqlType.INTERVAL;
import static io.turnstile.sql.type.SqlType.JSON;
import static io.turnstile.sql.type.SqlType.JSONB;
import static io.turnstile.sql.type.SqlType.NAME;
import static io.turnstile.sql.type.SqlType.NUMERIC;
import static io.turnstile.sql.type.SqlType.OID;
import static io.turnstile.sql.type.SqlType.TEXT;
import static io.turnstile.sql.type.SqlType.TIME;
import static io.turnstile.sql.type.SqlType.TIMESTAMP;
import static io.turnstile.sql.type.SqlType.TIMESTAMPTZ;
import static io.turnstile.sql.type.SqlType.UNKNOWN;
import static io.turnstile.sql.type.SqlType.VARCHAR;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's casts between the supported types. */
public final class Casts {
  private record Entry(CastContext context, Cast cast) {}

  private record TypePair(SqlType source, SqlType target) {}

  private static final MathContext FLOAT4_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);
  private static final MathContext FLOAT8_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);

  /** Stands for a cast to a type such as {@code regclass}, which the planner makes a lookup. */
  private static final Cast CATALOG_LOOKUP =
      (_, _) -> {
        throw SqlException.createUnsupported("this conversion to an object identifier type");
      };

  private static final Map<TypePair, Entry> ENTRIES = new HashMap<>();

  static {
    addStringCasts();
    addNumberCasts();
    addDateTimeCasts();
    addOidCasts();
    addNetworkCasts();
    add(
        JSON,
        JSONB,
        ASSIGNMENT,
        (value, style) -> JSONB.parseText((String) value, style.timeZone()));
    add(JSONB, JSON, ASSIGNMENT, Cast.IDENTITY);
    addJsonCast(BOOL, BOOL, "boolean");
    for (SqlType target : List.of(INT2, INT4, INT8, FLOAT4, FLOAT8, NUMERIC)) {
      addJsonCast(NUMERIC, target, "number");
    }
  }

  private Casts() {}

  public static Optional<Cast> find(SqlType source, SqlType target, CastContext context) {
    if (source == target) {
      return Optional.of(Cast.IDENTITY);
    }
    if (source.isArray() && target.isArray() && !target.isVector()) {
      return find(source.getElementType(), target.getElementType(), context)
          .map(
              cast ->
                  (array, style) ->
                      ArrayValues.mapElements(array, element -> cast.apply(element, style)));
    }
    Entry entry = findEntry(source, target);
    return entry == null || entry.context.compareTo(context) > 0
        ? Optional.empty()
        : Optional.of(entry.cast);
  }

  /** Without a cast of its own, a type converts from and to strings through its text format. */
  private static @Nullable Entry findEntry(SqlType source, SqlType target) {
    Entry entry = ENTRIES.get(new TypePair(source, target));
    if (entry != null || target == UNKNOWN) {
      return entry;
    }
    Cast parser = (value, style) -> target.parseText((String) value, style.timeZone());
    if (source == UNKNOWN
        || (source.getKind() == SqlType.Kind.ENUM_LABEL && source.getOid() == target.getOid())) {
      return new Entry(IMPLICIT, parser);
    }
    if (target.getCategory() == SqlType.Category.STRING) {
      return new Entry(
          ASSIGNMENT, (value, style) -> parser.apply(source.formatText(value, style), style));
    }
    return source.getCategory() == SqlType.Category.STRING ? new Entry(EXPLICIT, parser) : null;
  }

  public static boolean isImplicit(SqlType source, SqlType target) {
    return find(source, target, IMPLICIT).isPresent();
  }

  /**
   * Returns the result type of a construct with several branches, or fails with {@code 42804}.
   *
   * @param constructName such as {@code CASE}, for the error message
   */
  public static SqlType findCommonType(List<SqlType> types, String constructName) {
    SqlType common = UNKNOWN;
    for (SqlType type : types) {
      if (type == UNKNOWN || type == common) {
        continue;
      }
      if (common != UNKNOWN && type.getCategory() != common.getCategory()) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "%s types %s and %s cannot be matched"
                .formatted(constructName, common.getDisplayName(), type.getDisplayName()));
      }
      if (!common.isPreferred() && isImplicit(common, type) && !isImplicit(type, common)) {
        common = type;
      }
    }
    return common == UNKNOWN ? TEXT : common;
  }

  private static void addStringCasts() {
    List<SqlType> stringTypes = List.of(TEXT, VARCHAR, CHAR);
    for (SqlType type : stringTypes) {
      Cast toText =
          type == CHAR ? (value, _) -> Strings.stripPadding((String) value) : Cast.IDENTITY;
      stringTypes.forEach(target -> add(type, target, IMPLICIT, toText));
      add(BOOL, type, ASSIGNMENT, (value, _) -> value.toString());
      add(
          type,
          NAME,
          IMPLICIT,
          (value, style) -> NAME.parseText((String) toText.apply(value, style), style.timeZone()));
      add(
          type,
          CHAR_CODE,
          ASSIGNMENT,
          (value, style) -> CHAR_CODE.parseText((String) value, style.timeZone()));
    }
    add(NAME, TEXT, IMPLICIT, Cast.IDENTITY);
    add(CHAR_CODE, TEXT, IMPLICIT, Cast.IDENTITY);
  }

  private static void addNetworkCasts() {
    add(SqlType.CIDR, SqlType.INET, IMPLICIT, Cast.IDENTITY);
    add(
        SqlType.INET,
        SqlType.CIDR,
        ASSIGNMENT,
        (value, _) -> NetworkAddress.fromValue((byte[]) value).toNetwork().toValue());
    for (SqlType target : List.of(TEXT, VARCHAR, CHAR)) {
      add(
          SqlType.INET,
          target,
          ASSIGNMENT,
          (value, _) -> NetworkAddress.fromValue((byte[]) value).format(false));
    }
  }

  private static void addOidCasts() {
    Cast signedToOid = (value, _) -> (Long) value & Numbers.MAX_OID;
    Cast oidToSigned = (value, _) -> (long) ((Long) value).intValue();
    add(INT2, OID, IMPLICIT, signedToOid);
    add(INT4, OID, IMPLICIT, signedToOid);
    add(
        INT8,
        OID,
        IMPLICIT,
        (value, _) -> {
          if ((Long) value < 0 || (Long) value > Numbers.MAX_OID) {
            throw Numbers.createOutOfRange(OID);
          }
          return value;
        });
    add(OID, INT4, ASSIGNMENT, oidToSigned);
    add(OID, INT8, ASSIGNMENT, Cast.IDENTITY);
    for (SqlType type : SqlType.getBuiltInTypes()) {
      if (type.getKind() == SqlType.Kind.OBJECT_REFERENCE) {
        List.of(INT2, INT4, INT8, OID)
            .forEach(source -> add(source, type, IMPLICIT, CATALOG_LOOKUP));
        Cast toOid = (value, _) -> ((ObjectReference) value).oid();
        add(type, OID, IMPLICIT, toOid);
        add(type, INT8, ASSIGNMENT, toOid);
        add(
            type,
            INT4,
            ASSIGNMENT,
            (value, style) -> oidToSigned.apply(toOid.apply(value, style), style));
      }
    }
    add(TEXT, SqlType.REGCLASS, IMPLICIT, CATALOG_LOOKUP);
    add(VARCHAR, SqlType.REGCLASS, IMPLICIT, CATALOG_LOOKUP);
  }

  private static void addNumberCasts() {
    List<SqlType> integerTypes = List.of(INT2, INT4, INT8);
    for (SqlType type : integerTypes) {
      for (SqlType source : integerTypes) {
        if (source.getSizeBytes() < type.getSizeBytes()) {
          add(source, type, IMPLICIT, Cast.IDENTITY);
        } else {
          add(source, type, ASSIGNMENT, (value, _) -> Numbers.checkRange(type, (Long) value));
        }
      }
      add(type, FLOAT8, IMPLICIT, (value, _) -> ((Long) value).doubleValue());
      add(type, FLOAT4, IMPLICIT, (value, _) -> (double) ((Long) value).floatValue());
      add(FLOAT4, type, ASSIGNMENT, (value, _) -> roundFloat(type, (Double) value));
      add(type, NUMERIC, IMPLICIT, (value, _) -> BigDecimal.valueOf((Long) value));
      add(FLOAT8, type, ASSIGNMENT, (value, _) -> roundFloat(type, (Double) value));
      add(NUMERIC, type, ASSIGNMENT, (value, _) -> roundNumeric(type, (BigDecimal) value));
    }
    for (SqlType type : List.of(FLOAT4, FLOAT8)) {
      MathContext digits = type == FLOAT4 ? FLOAT4_DIGITS : FLOAT8_DIGITS;
      add(NUMERIC, type, IMPLICIT, (value, _) -> Numbers.parseFloat(type, value.toString()));
      add(type, NUMERIC, ASSIGNMENT, (value, _) -> convertToNumeric((Double) value, digits));
    }
    add(FLOAT4, FLOAT8, IMPLICIT, Cast.IDENTITY);
    add(FLOAT8, FLOAT4, ASSIGNMENT, (value, _) -> Numbers.roundToFloat4((Double) value));
    add(INT4, BOOL, EXPLICIT, (value, _) -> (Long) value != 0);
    add(BOOL, INT4, EXPLICIT, (value, _) -> (Boolean) value ? 1L : 0L);
  }

  /** Returns the time of day; PostgreSQL returns null for an infinite {@code timestamp}. */
  private static long getTimeOfDay(long timestamp) {
    if (DateTimes.isInfinite(timestamp)) {
      throw SqlException.createUnsupported("the time of an infinite timestamp");
    }
    return Math.floorMod(timestamp, DateTimes.MICROS_PER_DAY);
  }

  private static void addDateTimeCasts() {
    add(TIMESTAMP, TIME, ASSIGNMENT, (value, _) -> getTimeOfDay((Long) value));
    add(
        TIMESTAMPTZ,
        TIME,
        ASSIGNMENT,
        (value, style) -> getTimeOfDay(DateTimes.convertToLocal((Long) value, style.timeZone())));
    add(TIME, INTERVAL, IMPLICIT, (value, _) -> new Interval(0, 0, (Long) value));
    add(
        INTERVAL,
        TIME,
        ASSIGNMENT,
        (value, _) -> Math.floorMod(((Interval) value).microseconds(), DateTimes.MICROS_PER_DAY));
    add(DATE, TIMESTAMP, IMPLICIT, (value, _) -> DateTimes.convertDateToTimestamp((Long) value));
    add(
        DATE,
        TIMESTAMPTZ,
        IMPLICIT,
        (value, style) ->
            DateTimes.convertToUtc(
                DateTimes.convertDateToTimestamp((Long) value), style.timeZone()));
    add(
        TIMESTAMP,
        TIMESTAMPTZ,
        IMPLICIT,
        (value, style) -> DateTimes.convertToUtc((Long) value, style.timeZone()));
    add(TIMESTAMP, DATE, ASSIGNMENT, (value, _) -> DateTimes.convertTimestampToDate((Long) value));
    add(
        TIMESTAMPTZ,
        TIMESTAMP,
        ASSIGNMENT,
        (value, style) -> DateTimes.convertToLocal((Long) value, style.timeZone()));
    add(
        TIMESTAMPTZ,
        DATE,
        ASSIGNMENT,
        (value, style) ->
            DateTimes.convertTimestampToDate(
                DateTimes.convertToLocal((Long) value, style.timeZone())));
  }

  private static void addJsonCast(SqlType nodeType, SqlType target, String expectedTypeName) {
    Cast nodeCast = find(nodeType, target, EXPLICIT).orElseThrow();
    add(
        JSONB,
        target,
        EXPLICIT,
        (value, style) -> {
          Object node = Json.parse((String) value);
          if (!Json.getTypeName(node).equals(expectedTypeName)) {
            throw new SqlException(
                SqlState.INVALID_PARAMETER_VALUE,
                "cannot cast jsonb "
                    + Json.getTypeName(node)
                    + " to type "
                    + target.getDisplayName());
          }
          return nodeCast.apply(node, style);
        });
  }

  private static long roundFloat(SqlType type, double value) {
    double rounded = Math.rint(value);
    if (Double.isNaN(rounded) || rounded < -0x1p63 || rounded >= 0x1p63) {
      throw Numbers.createOutOfRange(type);
    }
    return Numbers.checkRange(type, (long) rounded);
  }

  private static long roundNumeric(SqlType type, BigDecimal value) {
    try {
      return Numbers.checkRange(type, value.setScale(0, RoundingMode.HALF_UP).longValueExact());
    } catch (ArithmeticException exception) {
      throw Numbers.createOutOfRange(type);
    }
  }

  private static BigDecimal convertToNumeric(double value, MathContext digits) {
    if (!Double.isFinite(value)) {
      throw Numbers.createNonFiniteNumeric();
    }
    return Numbers.checkNumeric(new BigDecimal(value, digits).stripTrailingZeros());
  }

  private static void add(SqlType source, SqlType target, CastContext context, Cast cast) {
    ENTRIES.put(new TypePair(source, target), new Entry(context, cast));
  }
}
