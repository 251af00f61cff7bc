package io.turnstile.pgwire;

import io.turnstile.runtime.LargeAllocations;
import io.turnstile.runtime.MemoryBudget;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.StatementDescription;
import io.turnstile.sql.StatementResult;
import io.turnstile.sql.StatementScope;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.session.Portal;
import io.turnstile.sql.session.PreparedCommand;
import io.turnstile.sql.session.Session;
import io.turnstile.sql.session.TransactionStatus;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Handles Parse, Bind, Describe, Execute and Close. Each method is a step that can be repeated. */
final class ExtendedQueryHandler {
  private static final class Statement extends NamedObjects.Entry {
    final PreparedCommand command;
    final int[] parameterOids;

    /**
     * Set if the reply to its Parse or Close was discarded. Some drivers then assume that the
     * statement exists, and others that it does not, so both Bind and Parse accept its name.
     */
    boolean isReplaceable;

    Statement(PreparedCommand command, int[] parameterOids, long heapBytes) {
      super(heapBytes);
      this.command = command;
      this.parameterOids = parameterOids;
    }
  }

  private final class BoundStatement extends NamedObjects.Entry {
    final Statement statement;
    final PreparedCommand command;
    final @Nullable Object[] parameters;
    final FormatCodes resultFormats;
    final long savepointNumber;
    final StatementScope scope;
    @Nullable Portal portal;
    boolean isStarting;
    boolean isComplete;

    BoundStatement(
        Statement statement,
        @Nullable Object[] parameters,
        FormatCodes resultFormats,
        long heapBytes,
        long savepointNumber,
        StatementScope scope) {
      super(heapBytes);
      this.scope = scope;
      this.savepointNumber = savepointNumber;
      this.statement = statement;
      command = statement.command;
      this.parameters = parameters;
      this.resultFormats = resultFormats;
    }

    @Override
    void onReleased() {
      statements.release(statement);
    }
  }

  private static final int MAX_STATEMENT_COUNT = 10_000;
  private static final int MAX_PORTAL_COUNT = 1000;

  /** The text, and the copies of its names and literals. */
  private static final int HEAP_BYTES_PER_STATEMENT_BYTE = 4;

  private static final byte STATEMENT_TARGET = 'S';
  private static final byte PORTAL_TARGET = 'P';

  private final Session session;
  private final MessageWriter writer;
  private final RetryingExecutor executor;
  private final RowSender rowSender;
  private final MemoryBudget budget;
  private final NamedObjects<Statement> statements;
  private final NamedObjects<BoundStatement> portals;
  private final Runnable portalCleanup;

  ExtendedQueryHandler(
      Session session, MessageWriter writer, RetryingExecutor executor, MemoryBudget budget) {
    this.session = session;
    this.writer = writer;
    this.executor = executor;
    this.budget = budget;
    rowSender = new RowSender(session, writer, executor);
    statements = new NamedObjects<>("prepared statement", MAX_STATEMENT_COUNT, budget);
    portals = new NamedObjects<>("portal", MAX_PORTAL_COUNT, budget);
    portalCleanup = portals::clear;
  }

  Step handleParse(Message message) {
    MessageReader reader = message.createReader();
    String name = reader.readString();
    String text = reader.readString();
    int[] declaredOids = new int[reader.readUnsignedShort()];
    List<SqlType> declaredTypes = new ArrayList<>();
    for (int index = 0; index < declaredOids.length; index++) {
      declaredOids[index] = reader.readInt();
      declaredTypes.add(ParameterTypes.resolveType(declaredOids[index]));
    }
    reader.expectEnd();
    Statement existing = statements.find(name);
    if (existing != null && (name.isEmpty() || existing.isReplaceable)) {
      removeStatement(name);
      removeFinishedPortalUnderPressure(existing);
    }
    Supplier<PreparedCommand> describe = session.startPrepare(text, declaredTypes);
    return Step.createFinal(() -> finishParse(message, name, declaredOids, describe.get()));
  }

  private void finishParse(
      Message message, String name, int[] declaredOids, PreparedCommand command) {
    int[] oids = ParameterTypes.mergeOids(declaredOids, command.getDescription().parameterTypes());
    var statement =
        new Statement(
            command,
            oids,
            message.estimateHeapBytes() * HEAP_BYTES_PER_STATEMENT_BYTE
                + command.estimateHeapBytes()
                + command.getDescription().estimateHeapBytes());
    addStatement(name, statement);
    executor.addUndoAction(() -> markReplaceable(name));
    writer.writeEmpty(MessageWriter.Type.PARSE_COMPLETE);
  }

  void handleBind(Message message) {
    MessageReader reader = message.createReader();
    String portalName = reader.readString();
    Statement statement = getStatement(reader.readString());
    session.enterTransaction(statement.command);
    StatementDescription description = statement.command.getDescription();
    @Nullable Object[] parameters = readParameters(reader, statement);
    FormatCodes resultFormats = FormatCodes.read(reader, description.columns().size());
    reader.expectEnd();
    if (portalName.isEmpty()) {
      removePortal(portalName);
    }
    long heapBytes = message.estimateHeapBytes();
    for (Object parameter : parameters) {
      heapBytes += MemoryPool.estimateExpansionBytes(parameter);
    }
    var bound =
        new BoundStatement(
            statement,
            parameters,
            resultFormats,
            heapBytes,
            session.getLastSavepointNumber(),
            session.getScope());
    portals.add(portalName, bound, SqlState.DUPLICATE_CURSOR);
    statements.retain(statement);
    executor.addUndoAction(portalCleanup);
    writer.writeEmpty(MessageWriter.Type.BIND_COMPLETE);
  }

  void handleDescribe(Message message) {
    MessageReader reader = message.createReader();
    boolean isStatement = readTarget(reader);
    String name = reader.readString();
    reader.expectEnd();
    if (isStatement) {
      Statement statement = getStatement(name);
      checkDescribable(statement.command);
      writer.writeParameterDescription(statement.parameterOids);
      describeRows(statement.command, FormatCodes.ALL_TEXT);
    } else if (session.findCursorColumns(name).isPresent()) {
      writer.writeRowDescription(
          session.findCursorColumns(name).orElseThrow(), FormatCodes.ALL_TEXT);
    } else {
      BoundStatement bound = portals.get(name, SqlState.INVALID_CURSOR_NAME);
      checkDescribable(bound.command);
      describeRows(bound.command, bound.resultFormats);
    }
  }

  /** Returns the command that the Execute {@code message} names, if its portal exists. */
  @Nullable PreparedCommand findPortalCommand(Message message) {
    BoundStatement bound = portals.find(message.createReader().readString());
    return bound == null ? null : bound.command;
  }

  /** The unnamed portal has no name in SQL. */
  boolean hasPortal(String name) {
    return !name.isEmpty() && portals.find(name) != null;
  }

  void startBoundQueries() {
    for (String name : portals.getNames()) {
      BoundStatement bound = portals.get(name, SqlState.INVALID_CURSOR_NAME);
      if (bound.portal == null && !bound.isStarting && bound.command.isQuery()) {
        startPortal(bound, () -> session.startWithoutRows(bound.command, bound.parameters));
      }
    }
  }

  private Portal startPortal(BoundStatement bound, Supplier<Portal> start) {
    bound.isStarting = true;
    try {
      bound.portal = session.startBoundPortal(bound.savepointNumber, bound.scope, start);
      return bound.portal;
    } finally {
      bound.isStarting = false;
    }
  }

  long skipPortalRows(String name, long maxRowCount) {
    BoundStatement bound = portals.get(name, SqlState.INVALID_CURSOR_NAME);
    if (!bound.command.returnsRows()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "portal \"" + name + "\" returns no rows");
    }
    if (bound.portal == null) {
      bound.portal =
          startPortal(
              bound,
              () -> session.startPortal(bound.command, bound.parameters, false, maxRowCount));
    }
    bound.portal.prepareFetch(maxRowCount);
    long rowCount = 0;
    while (!bound.isComplete && rowCount < maxRowCount && bound.portal.nextRow() != null) {
      rowCount++;
    }
    bound.portal.suspend();
    return rowCount;
  }

  boolean hasPortals() {
    return !portals.getNames().isEmpty();
  }

  Step handleExecute(Message message, boolean isSyncNext) {
    MessageReader reader = message.createReader();
    BoundStatement bound = portals.get(reader.readString(), SqlState.INVALID_CURSOR_NAME);
    int maxRowCount = reader.readInt();
    reader.expectEnd();
    long rowLimit = maxRowCount > 0 ? maxRowCount : StatementResult.ALL_ROWS;
    Portal resumed = bound.portal;
    if (resumed != null) {
      session.enterTransaction(bound.command);
      return Step.createFinal(() -> sendResult(bound, resumed, rowLimit, true));
    }
    session.prefetchSnapshot(bound.command, isSyncNext);
    return () -> {
      Portal portal =
          startPortal(
              bound, () -> session.execute(bound.command, bound.parameters, isSyncNext, rowLimit));
      return () -> {
        session.finishCommit();
        sendResult(bound, portal, rowLimit, false);
        return null;
      };
    };
  }

  private void sendResult(BoundStatement bound, Portal portal, long rowLimit, boolean isResumed) {
    long rowCount = 0;
    if (!bound.isComplete || !bound.command.returnsRows()) {
      rowCount = rowSender.sendRows(portal, bound.resultFormats, rowLimit);
    }
    if (rowCount == rowLimit) {
      portal.suspend();
      writer.writeEmpty(MessageWriter.Type.PORTAL_SUSPENDED);
      return;
    }
    String commandTag = portal.getCommandTag();
    bound.isComplete = true;
    portal.close();
    // After a suspension, the tag counts only the rows of this Execute.
    writer.writeCommandComplete(
        isResumed ? commandTag.replaceFirst("[0-9]+$", Long.toString(rowCount)) : commandTag);
  }

  void handleClose(Message message) {
    MessageReader reader = message.createReader();
    boolean isStatement = readTarget(reader);
    String name = reader.readString();
    reader.expectEnd();
    if (isStatement) {
      removeStatement(name);
    } else {
      removePortal(name);
    }
    writer.writeEmpty(MessageWriter.Type.CLOSE_COMPLETE);
  }

  void deallocateStatements(Optional<String> name) {
    name.ifPresent(this::getStatement);
    name.map(List::of).orElseGet(statements::getNames).stream()
        .filter(each -> !each.isEmpty())
        .forEach(this::removeStatement);
  }

  /** A simple query replaces the unnamed statement and portal. */
  void removeUnnamedObjects() {
    removeStatement("");
    removePortal("");
  }

  void closePortalsSince(long savepointNumber) {
    for (String name : portals.getNames()) {
      if (portals.get(name, SqlState.INVALID_CURSOR_NAME).savepointNumber >= savepointNumber) {
        removePortal(name);
      }
    }
  }

  /** Forgets the portals, whose results the session has closed with their transaction. */
  void clearPortals() {
    portals.clear();
  }

  void close() {
    portals.clear();
    statements.clear();
  }

  private @Nullable Object[] readParameters(MessageReader reader, Statement statement) {
    List<SqlType> types = statement.command.getDescription().parameterTypes();
    FormatCodes formats = FormatCodes.read(reader, types.size());
    @Nullable Object[] values = new Object[reader.readUnsignedShort()];
    if (values.length != types.size()) {
      throw Message.createViolation(
          "bind message supplies "
              + values.length
              + " parameters, but the prepared statement requires "
              + types.size());
    }
    // The portal takes over the charge for the values.
    long valueBytes = 0;
    long reservedBytes = 0;
    int index = 0;
    try {
      for (; index < values.length; index++) {
        values[index] =
            ParameterTypes.readValue(
                reader, types.get(index), formats.isBinary(index), session.getTimeZone());
        valueBytes += MemoryPool.estimateExpansionBytes(values[index]);
        if (valueBytes - reservedBytes > LargeAllocations.MIN_RESERVED_BYTES) {
          Reservations.reserve(budget, valueBytes - reservedBytes, "parameters");
          reservedBytes = valueBytes;
        }
      }
    } catch (SqlException exception) {
      throw exception.withContext("parameter $" + (index + 1));
    } finally {
      if (reservedBytes > 0) {
        budget.release(reservedBytes);
      }
    }
    return values;
  }

  /** A failed transaction describes only statements without rows, such as {@code ROLLBACK}. */
  private void checkDescribable(PreparedCommand command) {
    if (command.returnsRows() && session.getTransactionStatus() == TransactionStatus.FAILED) {
      session.enterTransaction(command);
    }
  }

  private void describeRows(PreparedCommand command, FormatCodes formats) {
    if (command.returnsRows()) {
      writer.writeRowDescription(command.getDescription().columns(), formats);
    } else {
      writer.writeEmpty(MessageWriter.Type.NO_DATA);
    }
  }

  /** Returns true for a statement and false for a portal. */
  private static boolean readTarget(MessageReader reader) {
    byte target = reader.readByte();
    if (target != STATEMENT_TARGET && target != PORTAL_TARGET) {
      throw Message.createViolation("invalid Describe or Close target " + target);
    }
    return target == STATEMENT_TARGET;
  }

  private Statement getStatement(String name) {
    return statements.get(name, SqlState.INVALID_SQL_STATEMENT_NAME);
  }

  private void addStatement(String name, Statement statement) {
    statements.add(name, statement, SqlState.DUPLICATE_PREPARED_STATEMENT);
  }

  private void removeStatement(String name) {
    Statement removed = statements.remove(name);
    if (removed != null) {
      executor.addRestoreAction(
          name,
          removed.heapBytes,
          () -> {
            statements.remove(name);
            removed.isReplaceable = true;
            addStatement(name, removed);
          });
    }
  }

  private void markReplaceable(String name) {
    Statement statement = statements.find(name);
    if (statement != null) {
      statement.isReplaceable = true;
    }
  }

  /** The next Bind would release {@code replaced}, but its successor needs the memory first. */
  private void removeFinishedPortalUnderPressure(Statement replaced) {
    BoundStatement bound = portals.find("");
    if (bound != null
        && bound.isComplete
        && bound.statement.equals(replaced)
        && replaced.heapBytes > LargeAllocations.MIN_RESERVED_BYTES
        && budget.isUnderPressure()) {
      removePortal("");
    }
  }

  private void removePortal(String name) {
    BoundStatement removed = portals.remove(name);
    if (removed == null) {
      return;
    }

    if (removed.portal != null) {
      removed.portal.close();
    }
  }
}
