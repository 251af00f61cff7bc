package io.turnstile.sql.catalog;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.type.SqlType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Optional;

/**
 * A sequence.
 *
 * @param ownerTableName the table of the column that owns it
 */
public record SequenceDefinition(
    ObjectName fullName,
    long id,
    Origin origin,
    Parameters parameters,
    Optional<ObjectName> ownerTableName,
    List<Comment> comments)
    implements CatalogEntry, SchemaObject {

  /**
   * Where the values continue.
   *
   * @param counterId identifies the stored count of allocated values. {@code setval} and {@code
   *     RESTART} assign a new one, which invalidates the blocks that nodes hold.
   * @param firstValue the value that the counter's first unit stands for, or follows if {@code
   *     isUsed}
   */
  public record Origin(long counterId, long firstValue, boolean isUsed) {}

  /**
   * The options of {@code CREATE SEQUENCE}.
   *
   * @param isOrdered whether each value takes a commit, so that values ascend across nodes
   */
  public record Parameters(
      int typeOid,
      long startValue,
      long increment,
      long minValue,
      long maxValue,
      long cacheSize,
      boolean isOrdered) {
    public SqlType getType() {
      return SqlType.findByOid(typeOid).orElseThrow();
    }

    /** Returns the argument for {@link CounterAllocator#allocate}. */
    public long getMinBlockSize() {
      return isOrdered ? 1 : cacheSize == 1 ? 0 : cacheSize;
    }
  }

  public SequenceDefinition withName(ObjectName newName) {
    return new SequenceDefinition(newName, id, origin, parameters, ownerTableName, comments);
  }

  public SequenceDefinition withValues(Origin newOrigin, Parameters newParameters) {
    return new SequenceDefinition(fullName, id, newOrigin, newParameters, ownerTableName, comments);
  }

  public SequenceDefinition withOwner(Optional<ObjectName> tableName) {
    return new SequenceDefinition(fullName, id, origin, parameters, tableName, comments);
  }

  @Override
  public SequenceDefinition withComments(List<Comment> newComments) {
    return new SequenceDefinition(fullName, id, origin, parameters, ownerTableName, newComments);
  }

  /** Returns the value for the counter's unit {@code ordinal}, counted from 0. */
  public long getValue(long ordinal) {
    long stepCount = ordinal + (origin.isUsed ? 1 : 0);
    if (Long.compareUnsigned(stepCount, getMaxStepCount()) > 0) {
      boolean isAscending = parameters.increment > 0;
      throw new SqlException(
          SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
          "nextval: reached %s value of sequence \"%s\" (%d)"
              .formatted(
                  isAscending ? "maximum" : "minimum",
                  name(),
                  isAscending ? parameters.maxValue : parameters.minValue));
    }
    return origin.firstValue + stepCount * parameters.increment;
  }

  /** Returns the last value that any node may have used after {@code reservedCount} units. */
  public long getLastValue(long reservedCount) {
    long stepCount = Math.max(0, reservedCount - (origin.isUsed ? 0 : 1));
    long maxStepCount = getMaxStepCount();
    return origin.firstValue
        + (Long.compareUnsigned(stepCount, maxStepCount) > 0 ? maxStepCount : stepCount)
            * parameters.increment;
  }

  /** Returns how many of the counter's units have a value, or a little less if that overflows. */
  public long getUsableCount() {
    long maxStepCount = getMaxStepCount();
    return maxStepCount < 0 || maxStepCount == Long.MAX_VALUE
        ? Long.MAX_VALUE
        : maxStepCount + (origin.isUsed ? 0 : 1);
  }

  /** Returns how many of the counter's units have values before all those of {@code changed}. */
  long countValuesBefore(SequenceDefinition changed) {
    if ((parameters.increment > 0) != (changed.parameters.increment > 0)) {
      return 0;
    }
    return changed
        .getFirstUnusedValue()
        .subtract(getFirstUnusedValue())
        .divide(BigDecimal.valueOf(parameters.increment), RoundingMode.CEILING)
        .max(BigDecimal.ZERO)
        .min(BigDecimal.valueOf(Long.MAX_VALUE))
        .longValueExact();
  }

  private BigDecimal getFirstUnusedValue() {
    return BigDecimal.valueOf(origin.firstValue)
        .add(BigDecimal.valueOf(origin.isUsed ? parameters.increment : 0));
  }

  /** Returns the unsigned number of increments from the first value to the limit. */
  private long getMaxStepCount() {
    return parameters.increment > 0
        ? Long.divideUnsigned(parameters.maxValue - origin.firstValue, parameters.increment)
        : Long.divideUnsigned(origin.firstValue - parameters.minValue, -parameters.increment);
  }
}
