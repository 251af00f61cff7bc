package io.turnstile.sql.session;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.StatementScope;
import io.turnstile.sql.access.Identity;
import io.turnstile.sql.access.RoleDefinition;
import io.turnstile.sql.catalog.SearchPath;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.expression.PoolAccount;
import io.turnstile.sql.function.SettingErrors;
import io.turnstile.sql.sort.TemporaryFileLimit;
import io.turnstile.sql.type.OutputStyle;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.Strings;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The settings of one session. Changes are transactional, so each state is immutable. */
final class Settings {
  /**
   * The values that differ from the definitions' defaults, by lower-case name.
   *
   * @param sessionValues what remains after a commit
   * @param currentValues {@code sessionValues} with the transaction's local changes
   */
  record State(Map<String, String> sessionValues, Map<String, String> currentValues) {
    long estimateHeapBytes() {
      return Stream.concat(sessionValues.entrySet().stream(), currentValues.entrySet().stream())
          .mapToLong(entry -> 96L + entry.getKey().length() + entry.getValue().length())
          .sum();
    }
  }

  private static final int MAX_SETTING_COUNT = 256;
  private static final int MAX_TEXT_LENGTH = 1024;
  private static final long ALLOWANCE_BYTES = 16 << 10;

  /** The current state, and the one that a rollback restores. Savepoints have their own account. */
  private static final int RETAINED_STATE_COUNT = 2;

  private static final String CONNECTION_LIFETIME = "turnstile.connection_lifetime";
  static final String SESSION_USER = "session_authorization";
  private static final String ROLE = "role";
  private static final String IS_SUPERUSER = "is_superuser";
  private static final String TRANSACTION_PREFIX = "transaction_";
  static final Set<String> TRANSACTION_MODES =
      Set.of("transaction_isolation", "transaction_read_only", "transaction_deferrable");

  private static final String IDENTIFIER = "[a-z_\\P{ASCII}][\\w$\\P{ASCII}]*";
  private static final Pattern CUSTOM_NAME =
      Pattern.compile(IDENTIFIER + "(?:\\." + IDENTIFIER + ")+");

  private final SessionAccess access;
  private final boolean hasSuperuserLogin;
  private final Map<String, String> startupValues;
  private final PoolAccount memory;

  /**
   * The custom names that were ever assigned, oldest first. As in PostgreSQL, such a setting is
   * empty after a rollback or a reset. Only the session's thread reads them.
   */
  private final SequencedSet<String> customNames = new LinkedHashSet<>();

  private final long startupStateBytes;

  /** The maximum in this transaction. {@link #memory} is charged for its excess over the start. */
  private long largestStateBytes;

  private boolean hasChangedInTransaction;

  /** False while the node and the role supply their defaults. */
  private boolean areChangesChecked;

  /** Whether the role has a default for {@code temp_file_limit}, which it must not lift. */
  private final boolean hasRoleFileLimit;

  /** Other threads read it. */
  private volatile Identity identity;

  /** Other threads read it in {@link #getValue}. */
  private volatile State state;

  private long minLoggedDurationMillis = -1;
  private OutputStyle outputStyle;
  private long statementTimeoutMillis;
  private long maxStalenessMillis;
  private Optional<Duration> lockTimeout = Optional.empty();
  private Optional<Duration> idleLockTimeout;
  private Optional<Duration> idleInTransactionTimeout = Optional.empty();
  private StatementScope scope;
  private boolean isReadOnly;
  private boolean hasUnreportedChange = true;

  Settings(
      SessionAccess access,
      Optional<Duration> minLoggedDuration,
      Map<String, String> startupSettings,
      MemoryPool pool,
      SqlTimeZone defaultZone) {
    outputStyle = new OutputStyle(defaultZone, false);
    memory = new PoolAccount(pool, ALLOWANCE_BYTES);
    this.access = access;
    SessionAccess.Defaults defaults = access.admitLogin();
    hasSuperuserLogin = defaults.isSuperuser();
    identity = Identity.ofLogin(access.getLogin());
    Map<String, String> values =
        Map.of(
            SESSION_USER, identity.sessionUser(), IS_SUPERUSER, hasSuperuserLogin ? "on" : "off");
    state = new State(values, values);
    scope = createScope();
    minLoggedDuration.ifPresent(
        duration ->
            setValue(SettingDefinitions.MIN_LOGGED_DURATION, duration.toMillis() + "ms", false));
    defaults.settings().forEach(this::applyRoleSetting);
    hasRoleFileLimit = state.currentValues.containsKey(TemporaryFileLimit.SETTING_NAME);
    areChangesChecked = true;
    startupSettings.forEach((name, value) -> setValue(Strings.toLowerCase(name), value, false));
    startupValues = state.sessionValues;
    startupStateBytes = state.estimateHeapBytes();
    largestStateBytes = startupStateBytes;
    idleLockTimeout = findTimeout("turnstile.idle_lock_timeout");
  }

  private void applyRoleSetting(RoleDefinition.Setting setting) {
    try {
      setValue(setting.name(), setting.value(), false);
    } catch (SqlException e) {
      // As in PostgreSQL, a default that has become invalid does not prevent the login.
      e.rethrowIfTransient();
    }
  }

  Identity getIdentity() {
    return identity;
  }

  boolean hasSuperuserLogin() {
    return hasSuperuserLogin;
  }

  @Nullable String findValue(String name) {

    String key = Strings.toLowerCase(name);
    String value = state.currentValues.get(key);
    if (value == null && TRANSACTION_MODES.contains(key)) {
      return findValue("default_" + key);
    }
    return value != null
        ? value
        : SettingDefinitions.findByKey(key)
            .map(SettingDefinitions.Definition::defaultValue)
            .orElseGet(() -> customNames.contains(key) ? "" : null);
  }

  Map<String, String> listValues() {
    Map<String, String> values = new LinkedHashMap<>();
    SettingDefinitions.getAll()
        .forEach(definition -> values.put(definition.name(), getValue(definition.name())));
    return values;
  }

  String getValue(String name) {
    String value = findValue(name);
    if (value == null) {
      throw SettingErrors.createUnrecognized(name);
    }
    return value;
  }

  void assign(Command.Assignment assignment, boolean isLocal) {
    String key = Strings.toLowerCase(assignment.name());
    String defaultValue =
        SettingDefinitions.findByKey(key)
            .map(SettingDefinitions.Definition::defaultValue)
            .orElse("");
    if (key.startsWith("default_" + TRANSACTION_PREFIX)) {
      // The open transaction keeps the mode that it started with.
      String transactionKey = key.substring("default_".length());
      setValue(transactionKey, getValue(transactionKey), true);
    }
    State previous = state;
    setValue(
        key, assignment.value().orElse(startupValues.getOrDefault(key, defaultValue)), isLocal);
    long growthBytes = Math.max(0, state.estimateHeapBytes() - largestStateBytes);
    boolean isNewName = SettingDefinitions.findByKey(key).isEmpty() && !customNames.contains(key);
    try {
      memory.reserve(RETAINED_STATE_COUNT * growthBytes + (isNewName ? estimateNameBytes(key) : 0));
    } catch (SqlException e) {
      restoreState(previous);
      throw e;
    }
    largestStateBytes += growthBytes;
    if (isNewName) {
      customNames.add(key);
    }
  }

  private static long estimateNameBytes(String name) {
    return 96L + name.length();
  }

  /** Returns an action that restores the values and custom names, for a retry. */
  Runnable saveForRetry() {
    State savedState = state;
    int savedNameCount = customNames.size();
    return () -> {
      restoreState(savedState);
      while (customNames.size() > savedNameCount) {
        memory.release(estimateNameBytes(customNames.removeLast()));
      }
    };
  }

  /** Reduces the charge to the current state. Call it when no earlier state can be restored. */
  void releaseEarlierStates() {
    if (hasChangedInTransaction) {
      hasChangedInTransaction = false;
      long stateBytes = Math.clamp(state.estimateHeapBytes(), startupStateBytes, largestStateBytes);
      memory.release(RETAINED_STATE_COUNT * (largestStateBytes - stateBytes));
      memory.returnUnusedBytes();
      largestStateBytes = stateBytes;
    }
  }

  /** Ends the session. */
  void close() {
    largestStateBytes = startupStateBytes;
    memory.close();
  }

  /**
   * Keeps the connection's lifetime, which a pooler declares once for all of its clients, and
   * unless {@code shouldResetIdentity} the user and the role.
   */
  void resetAll(boolean shouldResetIdentity) {
    List<String> keptKeys =
        shouldResetIdentity ? List.of() : List.of(SESSION_USER, ROLE, IS_SUPERUSER);
    Map<String, String> sessionValues = new HashMap<>(startupValues);
    copyValues(state.sessionValues, List.of(CONNECTION_LIFETIME), sessionValues);
    Map<String, String> currentValues = new HashMap<>(sessionValues);
    sessionValues.keySet().removeAll(keptKeys);
    currentValues.keySet().removeAll(keptKeys);
    copyValues(state.sessionValues, keptKeys, sessionValues);
    copyValues(state.currentValues, keptKeys, currentValues);
    currentValues.put("transaction_read_only", getValue("transaction_read_only"));
    restoreState(new State(sessionValues, currentValues));
  }

  private static void copyValues(
      Map<String, String> source, List<String> keys, Map<String, String> target) {
    keys.stream().filter(source::containsKey).forEach(key -> target.put(key, source.get(key)));
  }

  State getState() {
    return state;
  }

  void restoreState(State newState) {
    if (newState.equals(state)) {
      return;
    }
    boolean hasNewSearchPath =
        !Objects.equals(
            state.currentValues.get("search_path"), newState.currentValues.get("search_path"));
    state = newState;
    hasChangedInTransaction = true;
    hasUnreportedChange = true;
    outputStyle =
        new OutputStyle(
            parseTimeZone(getValue("timezone")), getValue("intervalstyle").equals("iso_8601"));
    statementTimeoutMillis = getMillis("statement_timeout");
    maxStalenessMillis = getMillis("turnstile.max_staleness");
    minLoggedDurationMillis =
        getValue(SettingDefinitions.MIN_LOGGED_DURATION).equals(SettingDefinitions.DISABLED)
            ? -1
            : getMillis(SettingDefinitions.MIN_LOGGED_DURATION);
    lockTimeout = findTimeout("lock_timeout");
    idleInTransactionTimeout = findTimeout("idle_in_transaction_session_timeout");
    idleLockTimeout = findTimeout("turnstile.idle_lock_timeout");
    isReadOnly = getValue("transaction_read_only").equals("on");
    Identity newIdentity = createIdentity(getValue(SESSION_USER), getValue(ROLE));
    if (hasNewSearchPath || !newIdentity.equals(identity)) {
      identity = newIdentity;
      scope = createScope();
    }
  }

  private Identity createIdentity(String sessionUser, String role) {
    return new Identity(access.getLogin(), sessionUser, role.equals("none") ? sessionUser : role);
  }

  private StatementScope createScope() {
    return new StatementScope(
        identity, SearchPath.parse(getValue("search_path"), identity.currentUser()));
  }

  StatementScope getScope() {
    return scope;
  }

  /** Follows an update of the cluster's rules. */
  void refreshTimeZone() {
    Optional<String> regionName = outputStyle.timeZone().regionName();
    if (regionName.isPresent()) {
      outputStyle = new OutputStyle(parseTimeZone(regionName.get()), outputStyle.hasIsoIntervals());
    }
  }

  private SqlTimeZone parseTimeZone(String name) {
    return SettingDefinitions.parseTimeZone(name, outputStyle.timeZone());
  }

  /** Ends a {@code SET TRANSACTION READ ONLY} that followed {@code earlierState}. */
  void restoreAccessMode(State earlierState) {
    if (isReadOnly) {
      Map<String, String> values = earlierState.currentValues;
      String key = "transaction_read_only";
      setValue(key, values.getOrDefault(key, values.getOrDefault("default_" + key, "off")), true);
    }
  }

  void discardLocalValues() {
    restoreState(new State(state.sessionValues, state.sessionValues));
  }

  /** Returns the reported settings if any setting may have changed since the last call. */
  Map<String, String> pollReportedValues() {
    if (!hasUnreportedChange) {
      return Map.of();
    }
    hasUnreportedChange = false;
    return SettingDefinitions.getAll().stream()
        .filter(SettingDefinitions.Definition::isReported)
        .collect(
            Collectors.toMap(
                SettingDefinitions.Definition::name, definition -> getValue(definition.name())));
  }

  OutputStyle getOutputStyle() {
    return outputStyle;
  }

  long getStatementTimeoutMillis() {
    return statementTimeoutMillis;
  }

  Optional<Duration> getLockTimeout() {
    return lockTimeout;
  }

  /** Any thread may call it. */
  Optional<Duration> findConnectionLifetime() {
    return findTimeout(CONNECTION_LIFETIME);
  }

  Optional<Duration> getIdleLockTimeout() {
    return idleLockTimeout;
  }

  Optional<Duration> getIdleInTransactionTimeout() {
    return idleInTransactionTimeout;
  }

  /** Returns -1 if no statement is logged. */
  long getMinLoggedDurationMillis() {
    return minLoggedDurationMillis;
  }

  long getMaxStalenessMillis() {
    return maxStalenessMillis;
  }

  boolean isReadOnly() {
    return isReadOnly;
  }

  private void setValue(String key, String value, boolean isLocal) {
    Map<String, String> changes = new HashMap<>();
    changes.put(key, normalizeValue(key, value));
    if (key.equals(SESSION_USER) || key.equals(ROLE)) {
      String role = key.equals(ROLE) ? value : "none";
      Identity newIdentity =
          createIdentity(key.equals(ROLE) ? identity.sessionUser() : value, role);
      changes.put(ROLE, role);
      changes.put(IS_SUPERUSER, access.admitIdentity(newIdentity) ? "on" : "off");
    }
    restoreState(
        new State(
            isLocal || TRANSACTION_MODES.contains(key)
                ? state.sessionValues
                : copyWith(state.sessionValues, changes),
            copyWith(state.currentValues, changes)));
  }

  /** Returns {@code value} as {@code SHOW} would, or fails if the user cannot set it. */
  String normalizeValue(String key, String value) {
    if (key.length() + value.length() > MAX_TEXT_LENGTH
        || (state.currentValues.size() >= MAX_SETTING_COUNT
            && !state.currentValues.containsKey(key))) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session has at most "
              + MAX_SETTING_COUNT
              + " settings of "
              + MAX_TEXT_LENGTH
              + " characters");
    }
    Optional<SettingDefinitions.Definition> definition = SettingDefinitions.findByKey(key);
    boolean isCustom = key.contains(".") && !key.startsWith("turnstile.");

    if (areChangesChecked
        && (key.equals(SettingDefinitions.MIN_LOGGED_DURATION)
            || (hasRoleFileLimit && key.equals(TemporaryFileLimit.SETTING_NAME)))) {
      requireSuperuser(key);
    }
    if (definition.isEmpty() && !isCustom) {
      throw SettingErrors.createUnrecognized(key);
    }
    if (isCustom && !CUSTOM_NAME.matcher(key).matches()) {
      throw new SqlException(
              SqlState.INVALID_NAME, "invalid configuration parameter name \"" + key + "\"")
          .withDetail(
              "Custom parameter names must be two or more simple identifiers separated by dots.");
    }
    String normalized = definition.map(known -> known.normalizer().apply(value)).orElse(value);
    return key.equals("timezone")
        ? parseTimeZone(normalized).regionName().orElse(normalized)
        : normalized;
  }

  void requireSuperuser(String key) {
    if (!access.hasAttribute(identity, RoleDefinition.Attribute.SUPERUSER)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: setting parameter \"" + key + "\" requires a superuser");
    }
  }

  private Optional<Duration> findTimeout(String name) {
    return Optional.of(Duration.ofMillis(getMillis(name))).filter(Duration::isPositive);
  }

  private long getMillis(String name) {
    return SettingDefinitions.parseMillis(name, getValue(name));
  }

  private static Map<String, String> copyWith(
      Map<String, String> values, Map<String, String> changes) {
    Map<String, String> copy = new HashMap<>(values);
    copy.putAll(changes);
    return copy;
  }
}
