package io.turnstile.sql.session;

import io.turnstile.sql.FixedResult;
import io.turnstile.sql.ResultColumn;
import io.turnstile.sql.RowInserter;
import io.turnstile.sql.SqlEngine;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.SqlStatement;
import io.turnstile.sql.StatementDescription;
import io.turnstile.sql.StatementResult;
import io.turnstile.sql.StatementRetryLoop;
import io.turnstile.sql.access.FileRole;
import io.turnstile.sql.access.Identity;
import io.turnstile.sql.access.Privilege;
import io.turnstile.sql.access.Requirement;
import io.turnstile.sql.access.Securable;
import io.turnstile.sql.catalog.SchemaObject;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.copy.CopyFormatter;
import io.turnstile.sql.copy.CopyLoader;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.parser.ExpressionSyntax;
import io.turnstile.sql.parser.Parser;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.parser.Token;
import io.turnstile.sql.systemcatalog.SystemRelation;
import io.turnstile.sql.systemcatalog.SystemRelations;
import io.turnstile.sql.type.CastContext;
import io.turnstile.sql.type.Casts;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import io.turnstile.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Executes each kind of {@link Command}, after checking the user's role and the access mode. */
final class CommandExecutor {
  private final SqlEngine engine;

  private final StatementContext context;
  private final Settings settings;
  private final TransactionBlock block;
  private final NamedStatements namedStatements;
  private final SessionConnection client;
  private final StatementStepRunner steps;
  private final SessionCatalog sessionCatalog;

  CommandExecutor(
      SqlEngine engine,
      StatementContext context,
      TransactionBlock block,
      NamedStatements namedStatements,
      SessionConnection client) {
    this.namedStatements = namedStatements;
    this.engine = engine;

    this.context = context;
    this.block = block;
    this.client = client;
    settings = context.getSettings();
    steps = new StatementStepRunner(context, block, client);
    sessionCatalog = new SessionCatalog(engine, context, block);
    context.setLaterStepRunner(steps::runLaterStep);
  }

  StatementDescription describe(Command command, List<SqlType> declaredTypes) {
    if (command instanceof Command.Engine(SqlStatement statement) && !statement.isSchemaChange()) {
      Transaction transaction = steps.getTransaction(statement, false);
      return StatementRetryLoop.runStep(
          transaction,
          context,
          () -> statement.withLiteralZone(context.getTimeZone()).describe(transaction, context));
    }
    List<SqlType> parameterTypes = new ArrayList<>(declaredTypes);
    if (command instanceof Command.DeclareCursor declare) {
      return new StatementDescription(
          describe(new Command.Engine(declare.query()), declaredTypes).parameterTypes(), List.of());
    }
    parameterTypes.replaceAll(type -> type == SqlType.UNKNOWN ? SqlType.TEXT : type);
    return new StatementDescription(parameterTypes, getColumns(command));
  }

  /** Requests the snapshot for which {@link #describe} would wait. */
  void prefetchDescriptionSnapshot(SqlStatement statement) {
    if (!statement.isSchemaChange()) {
      block.getStorage().prefetchSnapshot(steps.chooseValidation(statement, false));
    }
  }

  /** Requests the snapshot for which {@link #execute} would wait. */
  void prefetchSnapshot(SqlStatement statement, boolean isLastStatement) {
    if (!statement.isSchemaChange() && !beginsWithLocks(statement, isLastStatement)) {
      block.getStorage().prefetchSnapshot(steps.chooseValidation(statement, !isLastStatement));
    }
  }

  private boolean beginsWithLocks(SqlStatement statement, boolean isLastStatement) {
    return context.isInWritableBlock()
        && block.getStorage().beginsWithLocks(statement, isLastStatement);
  }

  StatementResult execute(
      PreparedCommand prepared,
      @Nullable Object[] parameters,
      boolean isLastStatement,
      long rowLimit) {
    Command command = prepared.getCommand();
    // A query string with several statements is a transaction block up to and including its last.
    boolean isInImplicitBlock = !isLastStatement || prepared.isPartOfScript();
    if (!client.canRetry()) {
      context.getAdvisoryLocks().releaseRetainedLocks();
    }
    return switch (command) {
      case Command.Engine(SqlStatement statement) ->
          runFirstStep(statement, parameters, isLastStatement, rowLimit);
      case Command.Empty _ -> new FixedResult("");
      case Command.NoEffect(String tag) -> new FixedResult(tag);
      case Command.DeclareCursor declare ->
          runCommand("DECLARE CURSOR", () -> declareCursor(declare, parameters, isInImplicitBlock));
      case Command.Fetch fetch -> fetchRows(fetch);
      case Command.CloseCursor(Optional<String> name) ->
          runCommand(
              name.isPresent() ? "CLOSE CURSOR" : "CLOSE CURSOR ALL", () -> closeCursors(name));
      case Command.Prepare prepare -> runCommand("PREPARE", () -> prepareStatement(prepare));
      case Command.Execute execute -> executeNamedStatement(execute, isLastStatement, rowLimit);
      case Command.SetConstraints set ->
          runCommand(
              "SET CONSTRAINTS",
              () -> new ConstraintModeExecutor(context, block, sessionCatalog).setConstraints(set));
      case Command.LockTables(List<QualifiedName> names) ->
          runCommand(
              "LOCK TABLE",
              () -> {
                requireTransactionBlock("LOCK TABLE", isInImplicitBlock);
                lockTables(names);
              });
      case Command.Begin begin ->
          runCommand(
              begin.tag(),
              () -> {
                block.beginExplicit();
                begin.modes().forEach(mode -> block.assignSetting(mode, true));
              });
      case Command.EndTransaction end -> {
        var result = new FixedResult(block.endExplicit(end));
        // With AND CHAIN, a retry of the next transaction would otherwise repeat this one.
        if (!block.getStorage().isCommitting()) {
          client.preventRetry();
        }
        if (end.shouldChain()) {
          client.closePortalsSince(0);
        }
        yield result;
      }
      case Command.CreateSavepoint(String name) ->
          runCommand("SAVEPOINT", () -> block.createSavepoint(name));
      case Command.ReleaseSavepoint(String name) ->
          runCommand("RELEASE", () -> block.releaseSavepoint(name));
      case Command.RollbackToSavepoint(String name) ->
          runCommand(
              "ROLLBACK",
              () -> {
                block.rollbackToSavepoint(name, client::closePortalsSince);
                steps.releaseUnusedAdvisoryLocks(isLastStatement);
              });
      case Command.ChangeSettings change ->
          runCommand(change.tag(), () -> changeSettings(change, isInImplicitBlock));
      case Command.ImportSnapshot(String name) ->
          runCommand(
              "SET",
              () ->
                  block.useSnapshot(
                      "SET TRANSACTION SNAPSHOT",
                      () -> engine.getReplicationSlots().importSnapshot(name, context)));
      case Command.ResetAll _ -> runCommand("RESET", () -> settings.resetAll(false));
      case Command.Show(String name) ->
          new FixedResult(
              "SHOW",
              getColumns(command),
              List.<@Nullable Object[]>of(new Object[] {settings.getValue(name)}));
      case Command.ShowAll _ -> {
        List<@Nullable Object[]> rows = new ArrayList<>();
        settings.listValues().forEach((name, value) -> rows.add(new Object[] {name, value, ""}));
        yield new FixedResult("SHOW", getColumns(command), rows);
      }
      case Command.DiscardAll _ -> runCommand("DISCARD ALL", this::discardAll);
      case Command.Deallocate(Optional<String> name) ->
          runCommand(
              name.isPresent() ? "DEALLOCATE" : "DEALLOCATE ALL", () -> deallocateStatements(name));
      case Command.Maintain maintain -> runCommand(maintain.tag(), () -> maintainTables(maintain));
      case Command.CopyFrom copy ->
          new FixedResult(
              "COPY "
                  + context.getTracker().trackLoad(copy.tableName(), () -> copyFromClient(copy)));
      case Command.CopyTo copy -> new FixedResult("COPY " + copyToClient(copy));
    };
  }

  private static StatementResult runCommand(String commandTag, Runnable action) {
    action.run();
    return new FixedResult(commandTag);
  }

  private List<ResultColumn> getColumns(Command command) {
    return switch (command) {
      case Command.Fetch fetch ->
          block.getCursors().findColumns(fetch.cursorName()).orElse(List.of());
      case Command.Execute execute ->
          namedStatements.getEntry(execute.name()).description().columns();
      case Command.ShowAll _ ->
          Stream.of("name", "setting", "description")
              .map(CommandExecutor::createTextColumn)
              .toList();
      case Command.Show(String name) ->
          List.of(
              createTextColumn(
                  SettingDefinitions.findByKey(name)
                      .map(SettingDefinitions.Definition::name)
                      .orElse(name)));
      default -> List.of();
    };
  }

  private static ResultColumn createTextColumn(String name) {
    return new ResultColumn(name, SqlType.TEXT, TypeModifiers.NONE);
  }

  private StatementResult executeStatement(
      SqlStatement statement,
      @Nullable Object[] parameters,
      boolean isLastStatement,
      long rowLimit) {
    if (parameters.length < statement.getParameterCount()) {
      throw new SqlException(
          SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + statement.getParameterCount());
    }
    if (!statement.isReadOnly()) {
      prepareWrite(statement.isSchemaChange() ? FileRole.ADMIN : FileRole.READ_WRITE);
      if (!statement.isQuery()) {
        context.markDataModified();
      }
      if (statement.isSchemaChange()) {
        if (!statement.checksPrivileges()) {
          context.getAccess().requireSuperuser(context.getIdentity());
        }
        context.markSchemaChanged();
      }
    }
    if (statement.canRunOnline()
        && isLastStatement
        && block.getStatus() == TransactionStatus.IMPLICIT
        && !block.getStorage().hasStarted()) {
      client.preventRetry();
      try {
        return new FixedResult(statement.executeOnline(context));
      } finally {
        block.getStorage().recordCommittedWrite();
      }
    }
    if (beginsWithLocks(statement, isLastStatement)) {
      return block
          .getStorage()
          .beginWithLocks(
              transaction -> statement.execute(transaction, parameters, context, rowLimit));
    }
    return statement.execute(
        steps.getTransaction(statement, !isLastStatement), parameters, context, rowLimit);
  }

  /**
   * The role in the users file is an upper bound under any {@code SET ROLE}. The statement itself
   * checks the privileges of a stored role.
   */
  private void prepareWrite(FileRole requiredRole) {
    if (context.getIdentity().login() instanceof Identity.FileLogin(String _, FileRole role)
        && !role.includes(requiredRole)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: user \"%s\" has role %s, and the statement requires %s"
              .formatted(
                  context.getUserName(), role.getDisplayName(), requiredRole.getDisplayName()));
    }
    if (settings.isReadOnly()) {
      throw new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot write or lock rows in a read-only transaction");
    }
    client.startBoundQueries();

    block.stageRetainedWrites();
    block.getStorage().markWritten();
  }

  private long copyFromClient(Command.CopyFrom copy) {
    prepareWrite(FileRole.READ_WRITE);
    context.markDataModified();
    Transaction transaction = block.getWriteTransaction();
    transaction.startStatement(copy.tableName().hashCode());
    StatementRetryLoop.lockLostAccesses(transaction, context);
    try (RowInserter inserter =
        StatementRetryLoop.runStep(
            transaction,
            context,
            () ->
                engine.createInserter(
                    transaction, copy.tableName(), copy.columnNames(), context))) {
      var loader = new CopyLoader(copy.tableName().name(), inserter, copy.options(), context);
      client.startCopyIn(inserter.getColumns().size(), copy.options().isBinary());
      return loader.loadRows(client::readCopyData, client::reserveMemory);
    }
  }

  private void lockTables(List<QualifiedName> names) {
    for (QualifiedName name : names) {
      if (sessionCatalog.resolveNames(resolver -> resolver.getRelation(name))
          instanceof SchemaObject object) {
        engine
            .createAuthorizer(block.getReadTransaction(), context)
            .require(Requirement.of(Securable.of(object), Privilege.SELECT));
      }
    }
  }

  private void maintainTables(Command.Maintain command) {
    if (command.isFull()) {
      prepareWrite(FileRole.ADMIN);
      var _ = block.getWriteTransaction();
    }
    new MaintenanceExecutor(engine, context, block, sessionCatalog).maintainTables(command);
  }

  /** Returns the query of a {@code COPY TO} of the table {@code name}. */
  private SqlStatement prepareTableCopy(QualifiedName name, Command.CopyTo copy) {
    SystemRelation systemRelation = SystemRelations.resolveRelation(name);
    if (systemRelation instanceof SystemRelation.Table) {
      return copy.query();
    }
    if (systemRelation != null
        || !(sessionCatalog.resolveNames(resolver -> resolver.getRelation(name))
            instanceof TableDefinition table)) {
      throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE, "cannot copy from \"" + name + "\", which is not a table")
          .withHint("Use COPY (SELECT ...) TO.");
    }
    return table.getGeneratedColumnIndexes().isEmpty()
        ? copy.query()
        : engine.prepare(
            CopyParser.formatQuery(
                name, table.getColumnNames(table.getCopiedColumnIndexes(copy.columnNames()))),
            List.of());
  }

  private long copyToClient(Command.CopyTo copy) {
    SqlStatement query =
        copy.tableName().map(name -> prepareTableCopy(name, copy)).orElse(copy.query());
    try (StatementResult result =
        runFirstStep(query, new Object[0], false, StatementResult.ALL_ROWS)) {
      var formatter =
          new CopyFormatter(result.getColumns(), copy.options(), settings.getOutputStyle());
      client.startCopyOut(result.getColumns().size(), copy.options().isBinary());
      formatter.formatHeader().ifPresent(client::writeCopyData);
      long rowCount = 0;
      for (@Nullable Object[] row = result.nextRow(); row != null; row = result.nextRow()) {
        context.checkCancellation();
        client.writeCopyData(formatter.formatRow(row));
        rowCount++;
      }
      formatter.formatTrailer().ifPresent(client::writeCopyData);
      client.endCopyOut();
      return rowCount;
    }
  }

  private void changeSettings(Command.ChangeSettings change, boolean isInImplicitBlock) {
    if (change.isLocal() && !isInImplicitBlock && block.getStatus() == TransactionStatus.IMPLICIT) {
      context.sendWarning(
          SqlState.NO_ACTIVE_SQL_TRANSACTION,
          "SET LOCAL and SET TRANSACTION can only be used in transaction blocks");
    }
    change.assignments().forEach(assignment -> block.assignSetting(assignment, change.isLocal()));
  }

  private StatementResult runFirstStep(
      SqlStatement statement,
      @Nullable Object[] parameters,
      boolean isLastStatement,
      long rowLimit) {
    return steps.runStep(
        statement,
        isLastStatement,
        () ->
            context
                .getTracker()
                .trackStatement(
                    statement,
                    rowLimit != StatementResult.ALL_ROWS,
                    () -> executeStatement(statement, parameters, isLastStatement, rowLimit)),
        StatementResult::close);
  }

  private void requireTransactionBlock(String commandName, boolean isInImplicitBlock) {
    if (!isInImplicitBlock) {
      block.requireExplicit(commandName);
    }
  }

  private void declareCursor(
      Command.DeclareCursor declare, @Nullable Object[] parameters, boolean isInImplicitBlock) {
    if (!declare.isHoldable()) {
      requireTransactionBlock("DECLARE CURSOR", isInImplicitBlock);
    }
    block
        .getCursors()
        .declare(
            declare.name(),
            declare.isHoldable(),
            block.getLastSavepointNumber(),
            MemoryPool.estimateSizeBytes(parameters),
            () -> runFirstStep(declare.query(), parameters, false, 0));
  }

  private StatementResult fetchRows(Command.Fetch fetch) {
    Cursors cursors = block.getCursors();
    if (cursors.findColumns(fetch.cursorName()).isEmpty() && client.hasPortal(fetch.cursorName())) {
      if (!fetch.isMove()) {
        throw SqlException.createUnsupported("FETCH from a portal of the protocol");
      }
      return new FixedResult(
          "MOVE " + client.skipPortalRows(fetch.cursorName(), fetch.maxRowCount()));
    }
    preventRetryIfCursorsAreHeld();
    StatementResult rows =
        cursors.fetchRows(
            fetch.cursorName(), fetch.maxRowCount(), fetch.isMove() ? "MOVE" : "FETCH", context);
    if (!fetch.isMove()) {
      return rows;
    }
    while (rows.nextRow() != null) {
      context.checkCancellation();
    }
    return new FixedResult(rows.getCommandTag());
  }

  private void closeCursors(Optional<String> name) {
    Cursors cursors = block.getCursors();
    preventRetryIfCursorsAreHeld();
    name.ifPresentOrElse(cursors::close, cursors::closeAll);
    if (name.isEmpty()) {
      client.closePortalsSince(0);
    }
  }

  /** A retry declares this transaction's cursors again, but cannot move an earlier one back. */
  private void preventRetryIfCursorsAreHeld() {
    if (block.getCursors().hasCommittedCursor()) {
      client.preventRetry();
    }
  }

  private void prepareStatement(Command.Prepare prepare) {
    List<SqlType> declaredTypes =
        sessionCatalog.resolveNames(
            resolver ->
                prepare.parameterTypes().stream()
                    .map(resolver::resolveType)
                    .map(SqlType::toParameterType)
                    .toList());
    StatementDescription description =
        describe(new Command.Engine(engine.prepare(prepare.text(), declaredTypes)), declaredTypes);
    namedStatements.add(
        prepare.name(),
        prepare.text(),
        engine
            .prepare(prepare.text(), description.parameterTypes())
            .withLiteralZone(context.getTimeZone()),
        description);
  }

  private StatementResult executeNamedStatement(
      Command.Execute execute, boolean isLastStatement, long rowLimit) {
    NamedStatements.Entry entry = namedStatements.getEntry(execute.name());
    List<SqlType> types = entry.description().parameterTypes();
    if (types.size() != execute.argumentTexts().size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "wrong number of parameters for prepared statement \"" + execute.name() + "\"");
    }
    var query = new StringJoiner(", ", "SELECT ", "");
    for (int i = 0; i < types.size(); i++) {
      SqlType type = types.get(i);
      boolean isLabel = type.getScalarType().getKind() == SqlType.Kind.ENUM_LABEL;
      String typeName =
          TypeModifiers.formatType(
              !isLabel ? type : type.isArray() ? SqlType.TEXT_ARRAY : SqlType.TEXT,
              TypeModifiers.NONE);
      if (!isLabel) {
        requireAssignable(execute.argumentTexts().get(i), type);
      }
      query.add("CAST((" + execute.argumentTexts().get(i) + ") AS " + typeName + ")");
    }
    StatementResult result;
    long parameterBytes;
    try (StatementResult arguments =
        executeStatement(
            engine.prepare(query.toString(), List.of()),
            new Object[0],
            false,
            StatementResult.ALL_ROWS)) {
      @Nullable Object[] parameters = arguments.nextRow();
      if (parameters == null || arguments.nextRow() != null) {
        throw SqlException.createUnsupported(
            "a set-returning function in the parameters of EXECUTE");
      }
      parameterBytes = MemoryPool.estimateSizeBytes(parameters);
      result = runFirstStep(entry.statement(), parameters, isLastStatement, rowLimit);
    }
    if (!entry.statement().returnsRows()) {
      return result;
    }
    try {
      if (!ResultColumn.haveSameDescription(entry.description().columns(), result.getColumns())) {
        throw PreparedCommand.createResultTypeChanged();
      }
      result.reserveForParameters(parameterBytes);
      return result;
    } catch (SqlException e) {
      result.close();
      throw e;
    }
  }

  /**
   * The argument of {@code EXECUTE} is converted with a cast, which allows more than PostgreSQL.
   */
  private void requireAssignable(String argumentText, SqlType parameterType) {
    ExpressionSyntax syntax = Parser.parseExpression(argumentText);
    if (syntax instanceof ExpressionSyntax.NullLiteral
        || (syntax instanceof ExpressionSyntax.Literal literal
            && literal.kind() == Token.Kind.STRING)) {
      return;
    }
    var query = new Command.Engine(engine.prepare("SELECT (" + argumentText + ")", List.of()));
    SqlType type = describe(query, List.of()).columns().getFirst().type();
    if (type != parameterType
        && Casts.find(type, parameterType, CastContext.ASSIGNMENT).isEmpty()) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "parameter of type " + type + " cannot be coerced to the expected type " + parameterType);
    }
  }

  private void deallocateStatements(Optional<String> name) {
    if (name.flatMap(namedStatements::findEntry).isPresent()) {
      namedStatements.remove(name.orElseThrow());
      return;
    }
    if (name.isEmpty()) {
      namedStatements.clear();
    }
    client.deallocateStatements(name);
  }

  private void discardAll() {
    client.preventRetry();
    settings.resetAll(true);
    context.getSequenceValues().clear();
    context.getAdvisoryLocks().unlockAll();
    block.getCursors().closeAll();
    block.getStorage().forgetConflicts();
    deallocateStatements(Optional.empty());
  }
}
