package io.turnstile.sql.expression;

import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.SessionSequenceValues;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.Authorizer;
import io.turnstile.sql.access.Privilege;
import io.turnstile.sql.access.Requirement;
import io.turnstile.sql.access.Securable;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.CounterAllocator;
import io.turnstile.sql.catalog.NameResolver;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.SearchPath;
import io.turnstile.sql.catalog.SequenceDefinition;
import io.turnstile.sql.catalog.SequenceFence;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.parser.Parser;
import io.turnstile.transaction.Transaction;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The sequence functions of one statement. */
public final class SequenceAccess {
  /** {@code laterDistance} is the sum of the increments that this node has handed out since. */
  private record EarlierValue(SessionSequenceValues.Allocation allocation, double laterDistance) {}

  /** Where the name of a sequence comes from, which decides the privileges that it needs. */
  public enum Source {
    /** On the sequence and on its schema. */
    STATEMENT,
    /** On the sequence. */
    STORED_TEXT,
    /** None. */
    IDENTITY
  }

  /** The arguments of {@link #getSequence}, which the statement resolves and checks once. */
  private record Use(String argument, Source source, List<Privilege> privileges) {}

  private static final List<Privilege> ADVANCING_PRIVILEGES =
      List.of(Privilege.USAGE, Privilege.UPDATE);
  private static final List<Privilege> READING_PRIVILEGES =
      List.of(Privilege.USAGE, Privilege.SELECT);

  private final Transaction transaction;
  private final Authorizer authorizer;
  private final Catalog catalog;
  private final CounterAllocator counters;
  private final ExecutionContext context;
  private final SearchPath searchPath;
  private final Map<Use, SequenceDefinition> sequencesByUse = new HashMap<>();

  /** The last result of {@code nextval} for each counter, after {@link #followOtherNodes}. */
  private final Map<Long, Long> lastValuesByCounterId = new HashMap<>();

  /** The counters for which the statement has read this node's revocation. */
  private final Set<Long> checkedCounterIds = new HashSet<>();

  private boolean shouldFollowOtherNodes;

  public SequenceAccess(
      Transaction transaction,
      EngineServices services,
      ExecutionContext context,
      SearchPath searchPath) {
    this.searchPath = searchPath;
    authorizer = services.createAuthorizer(transaction, context);
    this.transaction = transaction;
    this.catalog = new Catalog(transaction);
    counters = services.counters();
    this.context = context;
  }

  /**
   * Makes {@code nextval} continue after the blocks of the other nodes, so that {@code setval('s',
   * nextval('s') + n)} does not move a sequence below their values.
   */
  public void followOtherNodes() {
    shouldFollowOtherNodes = true;
  }

  public Long getNextValue(String argument, Source source) {
    SequenceDefinition sequence = getSequence(argument, source, ADVANCING_PRIVILEGES);
    long counterId = sequence.origin().counterId();
    // The retry of a statement with setval has protected its read of the counter.
    boolean isProtector = shouldFollowOtherNodes && transaction.isRetry();
    if (checkedCounterIds.add(counterId)) {
      counters.revokeNumbers(counterId, SequenceFence.readRevokedCount(counterId, transaction));
      if (shouldFollowOtherNodes) {
        counters.discardOvertakenBlocks(counterId, isProtector, context);
      }
    }
    long usableCount = sequence.getUsableCount();
    // Without a usable value the call fails, and a reservation would only conflict with a restart.
    Long value =
        sequence.getValue(
            usableCount == 0
                ? 0
                : counters.allocate(
                    counterId,
                    sequence.parameters().getMinBlockSize(),
                    usableCount,
                    isProtector,
                    context));
    if (shouldFollowOtherNodes) {
      lastValuesByCounterId.put(counterId, value);
    }
    context
        .getSequenceValues()
        .recordNextValue(sequence, value, counters.getAllocationCount(counterId));
    return value;
  }

  public Long getCurrentValue(String argument, Source source) {
    SequenceDefinition sequence = getSequence(argument, source, READING_PRIVILEGES);
    return requireDefined(
        context.getSequenceValues().getCurrentValue(sequence.id()),
        "currval of sequence \"" + sequence.name() + "\"");
  }

  public Long getLastValue() {
    SessionSequenceValues values = context.getSequenceValues();
    SequenceDefinition last = values.getLastSequence();
    if (last == null || findCurrentDefinition(last).isEmpty()) {
      return requireDefined(null, "lastval");
    }
    requireAnyPrivilege(last, READING_PRIVILEGES);
    return requireDefined(values.getCurrentValue(last.id()), "lastval");
  }

  /**
   * Changes the definition, so that the blocks of other nodes end when this transaction commits.
   */
  public Long setValue(String argument, Source source, Long value, boolean isUsed) {
    SequenceDefinition sequence = getSequence(argument, source, List.of(Privilege.UPDATE));
    SequenceDefinition.Parameters parameters = sequence.parameters();
    if (value < parameters.minValue() || value > parameters.maxValue()) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "setval: value %d is out of bounds for sequence \"%s\" (%d..%d)"
              .formatted(value, sequence.name(), parameters.minValue(), parameters.maxValue()));
    }
    context.markDataModified();
    catalog.replaceCounter(sequence, createOrigin(sequence, value, isUsed), parameters);
    sequencesByUse.clear();
    if (isUsed) {
      context.getSequenceValues().recordValue(sequence.id(), value);
    }
    return value;
  }

  /**
   * A {@code value} beyond this session's own {@code nextval} advances the sequence. It must then
   * not move back over the values that other sessions take before the commit.
   */
  private SequenceDefinition.Origin createOrigin(
      SequenceDefinition sequence, long value, boolean isUsed) {
    var origin = new SequenceDefinition.Origin(counters.allocateObjectId(context), value, isUsed);
    long counterId = sequence.origin().counterId();
    Long ownValue = lastValuesByCounterId.get(counterId);
    EarlierValue earlier = findEarlierValue(sequence);
    if (ownValue == null
        ? earlier == null || !advancesEarlierValue(sequence, origin, earlier)
        : !startsAfter(origin, ownValue, sequence.parameters())) {
      fenceChange(sequence, sequence.withValues(origin, sequence.parameters()));
      return origin;
    }
    if (earlier != null) {
      context
          .getSequenceValues()
          .continueAllocation(
              sequence,
              earlier.allocation,
              origin.counterId(),
              getUsedBound(sequence, value, isUsed));
    }
    long usedCount = counters.countUsedNumbers(counterId, transaction, context);
    long lastValue = sequence.getLastValue(usedCount);
    boolean isLastValueUsed = usedCount > 0 || sequence.origin().isUsed();
    return startsAfter(
            origin, getUsedBound(sequence, lastValue, isLastValueUsed), sequence.parameters())
        ? origin
        : new SequenceDefinition.Origin(origin.counterId(), lastValue, isLastValueUsed);
  }

  /** A change that commits with its statement needs no fence: it takes effect within the call. */
  public void fenceChange(SequenceDefinition sequence, SequenceDefinition changed) {
    if (context.isInWritableBlock() || context.canLaterStatementWrite()) {
      SequenceFence.addFence(sequence, changed, counters, transaction, context);
    }
  }

  /** Returns {@code value} if it is used, and otherwise the integer before it, if there is one. */
  private static long getUsedBound(SequenceDefinition sequence, long value, boolean isUsed) {
    int direction = Long.signum(sequence.parameters().increment());
    return isUsed || value == (direction > 0 ? Long.MIN_VALUE : Long.MAX_VALUE)
        ? value
        : value - direction;
  }

  /**
   * Returns whether {@code origin} lies beyond the {@code nextval} of an earlier statement, by at
   * least as many values as this node has handed out since. A lower one would move the sequence
   * back without blocks too, so the caller intends that.
   */
  private static boolean advancesEarlierValue(
      SequenceDefinition sequence, SequenceDefinition.Origin origin, EarlierValue earlier) {
    long value = earlier.allocation.value();
    if (sequence.parameters().isOrdered() || !startsAfter(origin, value, sequence.parameters())) {
      return false;
    }
    double distance =
        BigInteger.valueOf(origin.firstValue()).subtract(BigInteger.valueOf(value)).doubleValue();
    double excess =
        (distance - earlier.laterDistance) * Long.signum(sequence.parameters().increment());
    return origin.isUsed() ? excess >= 0 : excess > 0;
  }

  /**
   * Returns the session's last {@code nextval} if it came from the present counter, or from one
   * that {@code ALTER SEQUENCE} has continued up to the present one.
   */
  private @Nullable EarlierValue findEarlierValue(SequenceDefinition sequence) {
    for (var allocation : context.getSequenceValues().listAllocations(sequence.id()).reversed()) {
      double increment = (double) allocation.increment();
      double distance = -increment * (double) allocation.allocationCount();
      for (Long counterId = allocation.counterId();
          counterId != null;
          counterId = CounterAllocator.findSuccessorId(counterId, transaction)) {
        distance += increment * (double) counters.getAllocationCount(counterId);
        if (counterId == sequence.origin().counterId()) {
          return new EarlierValue(allocation, distance);
        }
        increment = (double) sequence.parameters().increment();
      }
    }
    return null;
  }

  private static boolean startsAfter(
      SequenceDefinition.Origin origin, long value, SequenceDefinition.Parameters parameters) {
    return origin.firstValue() == value
        ? origin.isUsed()
        : (origin.firstValue() > value) == (parameters.increment() > 0);
  }

  /** Returns the quoted name of the sequence of a serial or identity column, or null. */
  public @Nullable String findSerialSequence(String tableArgument, String columnName) {
    TableDefinition table = createResolver().getTable(Parser.parseQualifiedName(tableArgument));
    return table.columns().get(table.getColumnIndex(columnName)).ownedSequenceNames().stream()
        .findFirst()
        .map(ObjectName::formatQualified)
        .orElse(null);
  }

  /** Returns {@code sequence} after all writes of the transaction, perhaps under a new name. */
  public Optional<SequenceDefinition> findCurrentDefinition(SequenceDefinition sequence) {
    return catalog.findSameSequence(sequence);
  }

  private SequenceDefinition getSequence(
      String argument, Source source, List<Privilege> privileges) {
    return sequencesByUse.computeIfAbsent(
        new Use(argument, source, privileges),
        _ -> {
          SequenceDefinition sequence =
              (source == Source.STATEMENT ? createResolver() : new NameResolver(catalog))
                  .getSequence(Parser.parseQualifiedName(argument));
          if (source != Source.IDENTITY) {
            requireAnyPrivilege(sequence, privileges);
          }
          return sequence;
        });
  }

  private void requireAnyPrivilege(SequenceDefinition sequence, List<Privilege> privileges) {
    authorizer.require(
        new Requirement.ObjectUse(
            Securable.of(sequence), privileges, Requirement.WHOLE_OBJECT, null));
  }

  private NameResolver createResolver() {
    return authorizer.createResolver(catalog, searchPath);
  }

  private static Long requireDefined(@Nullable Long value, String description) {
    if (value == null) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          description + " is not yet defined in this session");
    }
    return value;
  }

  public Long allocateRowId() {
    return counters.allocateRowId(context);
  }
}
