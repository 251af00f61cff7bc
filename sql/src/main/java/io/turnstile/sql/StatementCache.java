package io.turnstile.sql;

import io.turnstile.runtime.BlockingHook;
import io.turnstile.sql.access.Authorizer;
import io.turnstile.sql.catalog.SearchPath;
import io.turnstile.sql.executor.SkipLockedQueue;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.sql.parser.Lexer;
import io.turnstile.sql.parser.Parser;
import io.turnstile.sql.parser.StatementShape;
import io.turnstile.sql.parser.Token;
import io.turnstile.sql.planner.StatementPlan;
import io.turnstile.sql.planner.StatementValues;
import io.turnstile.sql.type.SqlType;
import io.turnstile.transaction.TransactionView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Shares plans between statements that differ only in their literals, so that a client of the
 * simple protocol pays for the lexer alone. Thread-safe.
 */
final class StatementCache {
  /** Longer statements are mostly bulk inserts, which rarely repeat. */
  private static final int MAX_KEY_LENGTH = 16 << 10;

  /** The cache is emptied when its keys, weighed by their text, exceed this. */
  private static final long MAX_TOTAL_LENGTH = 1 << 20;

  /** Counts each token as this many characters, because a list of digits makes a large plan. */
  private static final long TOKEN_WEIGHT = 4;

  /** For one search path. With a schema for each tenant, each has plans of its own. */
  private static final int MAX_PLANS_PER_PATH = 16;

  /** All plans are dropped when they exceed this. It includes those of prepared statements. */
  private static final long MAX_TOTAL_PLAN_BYTES = 32 << 20;

  private static final long MAX_PLAN_BYTES = MAX_TOTAL_PLAN_BYTES / 2;

  /** Bounds how long one session's planning delays another, and that one's cancellation. */
  private static final long PLANNING_WAIT_MILLIS = 500;

  /** What the statements with one normalized text have in common. */
  final class Entry {
    private final Parser.Properties properties;
    private final List<SqlType> parameterTypes;
    private final long statementId;
    private final StatementShape shape;
    private final SkipLockedQueue skipLockedQueue = new SkipLockedQueue();

    /** The newest first. They differ in their pinned literals, estimates, search path or schema. */
    private volatile List<StatementPlan> plans = List.of();

    /** Held while the entry has no plan, and a session creates one. */
    private final ReentrantLock firstPlanningLock = new ReentrantLock();

    private Entry(
        Parser.Properties properties,
        List<SqlType> parameterTypes,
        long statementId,
        StatementShape shape) {
      this.shape = shape;
      this.statementId = statementId;
      this.properties = properties;
      this.parameterTypes = parameterTypes;
    }

    long getStatementId() {
      return statementId;
    }

    StatementShape getShape() {
      return shape;
    }

    boolean usesRelation(long relationId) {
      return plans.stream().anyMatch(plan -> plan.relationIds().contains(relationId));
    }

    SkipLockedQueue getSkipLockedQueue() {
      return skipLockedQueue;
    }

    Parser.Properties getProperties() {
      return properties;
    }

    List<SqlType> getParameterTypes() {
      return parameterTypes;
    }

    /**
     * Returns a plan for the schema that {@code view} sees.
     *
     * @param isExecuted whether to fail unless {@code authorizer} meets the plan's requirements
     */
    StatementPlan getPlan(
        String text,
        StatementValues values,
        TransactionView view,
        SearchPath path,
        Authorizer authorizer,
        boolean isExecuted,
        EngineServices services) {
      StatementPlan plan = findPlan(values, view, path, authorizer, services);
      if (plan != null) {
        return plan;
      }
      plan = planOnce(text, values, view, path, authorizer, services);
      if (isExecuted) {
        authorizer.requireAll(plan.requirements());
      }
      return plan;
    }

    private StatementPlan planOnce(
        String text,
        StatementValues values,
        TransactionView view,
        SearchPath path,
        Authorizer authorizer,
        EngineServices services) {
      if (!plans.isEmpty() || !tryLockFirstPlanning()) {
        return createPlan(text, values, view, path, authorizer, services);
      }
      try {
        StatementPlan plan = findPlan(values, view, path, authorizer, services);
        return plan != null ? plan : createPlan(text, values, view, path, authorizer, services);
      } finally {
        firstPlanningLock.unlock();
      }
    }

    /**
     * The clients of a new replica send the same statements at once, to code that is not compiled
     * yet, so all but one wait for the plan. See journal/warm-up.md.
     */
    private boolean tryLockFirstPlanning() {
      try {
        return firstPlanningLock.tryLock()
            || (BlockingHook.tryPrepareToBlock()
                && firstPlanningLock.tryLock(PLANNING_WAIT_MILLIS, TimeUnit.MILLISECONDS));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return false;
      }
    }

    /** A plan that the user may not run is made again, since its names can resolve otherwise. */
    private @Nullable StatementPlan findPlan(
        StatementValues values,
        TransactionView view,
        SearchPath path,
        Authorizer authorizer,
        EngineServices services) {
      for (StatementPlan plan : plans) {
        if (plan.acceptsLiterals(values.literals(), values.literalZone())
            && plan.pathCondition().acceptsPath(path)
            && plan.isCurrent(view)
            && plan.suitsEstimates(services.statistics(), values)) {
          return authorizer.findViolation(plan.requirements()) == null ? plan : null;
        }
      }
      return null;
    }

    private StatementPlan createPlan(
        String text,
        StatementValues values,
        TransactionView view,
        SearchPath path,
        Authorizer authorizer,
        EngineServices services) {
      StatementPlan plan =
          services
              .memoryPool()
              .runWithReservation(
                  memoryAccount ->
                      StatementPlan.create(
                          text,
                          Lexer.tokenize(text, memoryAccount),
                          parameterTypes,
                          values,
                          view,
                          path,
                          authorizer,
                          services.statistics(),
                          memoryAccount));
      // The result of EXPLAIN is part of its plan, and changes with the statistics.
      if (!properties.command().equals("EXPLAIN")
          && text.length() <= MAX_KEY_LENGTH
          && plan.heapBytes() <= MAX_PLAN_BYTES
          && !plan.isUserSpecific()
          && authorizer.findViolation(plan.requirements()) == null) {
        addPlan(this, plan);
      }
      return plan;
    }
  }

  private record Key(String normalizedText, List<SqlType> declaredTypes) {}

  private final Map<Key, Entry> entries = new ConcurrentHashMap<>();
  private final AtomicLong totalLength = new AtomicLong();

  /** The entries that have plans, also those that only a prepared statement refers to. */
  private final List<Entry> plannedEntries = new ArrayList<>();

  private long totalPlanBytes;

  private synchronized void addPlan(Entry entry, StatementPlan plan) {
    if (totalPlanBytes + plan.heapBytes() > MAX_TOTAL_PLAN_BYTES) {
      plannedEntries.forEach(planned -> planned.plans = List.of());
      plannedEntries.clear();
      totalPlanBytes = 0;
    }
    if (entry.plans.isEmpty()) {
      plannedEntries.add(entry);
    }
    List<StatementPlan> plans = new ArrayList<>(entry.plans.size() + 1);
    plans.add(plan);
    totalPlanBytes += plan.heapBytes();
    int samePathCount = 1;
    for (StatementPlan older : entry.plans) {
      if (older.pathCondition().equals(plan.pathCondition())
          && ++samePathCount > MAX_PLANS_PER_PATH) {
        totalPlanBytes -= older.heapBytes();
      } else {
        plans.add(older);
      }
    }
    entry.plans = List.copyOf(plans);
  }

  Entry getEntry(String text, List<Token> tokens, List<SqlType> declaredTypes) {
    var key = new Key(normalize(text, tokens), List.copyOf(declaredTypes));
    if (text.length() > MAX_KEY_LENGTH) {
      return createEntry(text, tokens, key);
    }
    Entry entry = entries.get(key);
    if (entry == null) {
      entry = createEntry(text, tokens, key);
      if (totalLength.addAndGet(text.length() + TOKEN_WEIGHT * tokens.size() + declaredTypes.size())
          > MAX_TOTAL_LENGTH) {
        totalLength.set(0);
        entries.clear();
      }
      entry = Objects.requireNonNullElse(entries.putIfAbsent(key, entry), entry);
    }
    return entry;
  }

  /** Replaces each literal by its class in a form that no valid statement contains. */
  private static String normalize(String text, List<Token> tokens) {
    StringBuilder result = null;
    int offset = 0;
    for (Token token : tokens) {
      if (token.literalIndex() >= 0) {
        result = result == null ? new StringBuilder(text.length()) : result;
        result
            .append(text, offset, token.start())
            .append('\'')
            .append((char) ('0' + token.kind().ordinal()))
            .append('\'');
        offset = token.end();
      }
    }
    return result == null ? text : result.append(text, offset, text.length()).toString();
  }

  private Entry createEntry(String text, List<Token> tokens, Key key) {
    Parser.Properties properties = Parser.parseStatement(text, tokens).properties();
    List<SqlType> parameterTypes = new ArrayList<>(key.declaredTypes());
    while (parameterTypes.size() < properties.parameterCount()) {
      parameterTypes.add(SqlType.UNKNOWN);
    }
    return new Entry(
        properties,
        parameterTypes,
        key.normalizedText().hashCode(),
        StatementShape.create(text, tokens));
  }
}
