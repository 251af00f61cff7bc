package io.turnstile.sql.ddl;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.access.Securable;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.SequenceDefinition;
import io.turnstile.sql.catalog.SequenceDefinition.Origin;
import io.turnstile.sql.catalog.SequenceDefinition.Parameters;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.parser.SchemaStatement;
import io.turnstile.sql.parser.SchemaStatement.AlterSequence;
import io.turnstile.sql.parser.SchemaStatement.CreateSequence;
import io.turnstile.sql.parser.SchemaStatement.ObjectType;
import io.turnstile.sql.parser.SchemaStatement.SequenceOption;
import io.turnstile.sql.parser.SchemaStatement.SequenceOptions;
import io.turnstile.sql.subscription.MigrationFence;
import io.turnstile.sql.type.SqlType;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates, alters and drops sequences. */
final class SequenceChanges {
  private final SchemaEditor editor;
  private final Catalog catalog;

  SequenceChanges(SchemaEditor editor) {
    this.editor = editor;
    this.catalog = editor.getCatalog();
  }

  void createStandaloneSequence(CreateSequence create) {
    ObjectName name = editor.resolveNewName(create.name());
    if (editor.checkNameIsFree(name, create.isIfNotExists())) {
      new OwnerChanges(editor)
          .addObject(createSequence(name, create.options(), SqlType.INT8, Optional.empty()));
      changeOwner(name, create.options());
      editor.applyMigrationFence(name);
    }
  }

  SequenceDefinition createSequence(
      ObjectName name,
      SequenceOptions options,
      SqlType defaultType,
      Optional<ObjectName> ownerTableName) {
    Parameters parameters = resolveParameters(options, resolveType(options, defaultType), null);
    long id = editor.allocateId();
    var origin =
        new Origin(
            id, getOption(options, SequenceOption.RESTART, null, parameters.startValue()), false);
    var sequence = new SequenceDefinition(name, id, origin, parameters, ownerTableName, List.of());
    putSequence(sequence);
    return sequence;
  }

  void alterSequence(AlterSequence alter) {
    if (editor.findObject(ObjectType.SEQUENCE, alter.name(), alter.isIfExists())
        instanceof SequenceDefinition sequence) {
      SequenceOptions options = alter.options();
      if (options.type() != null || options.isOrdered() != null || !options.values().isEmpty()) {
        changeParameters(sequence, options, resolveType(options, sequence.parameters().getType()));
      }
      changeOwner(sequence.fullName(), options);
    }
  }

  void changeType(ObjectName name, SqlType type) {
    changeParameters(catalog.getSequence(name), SequenceOptions.DEFAULTS, type);
  }

  void enableOrder(ObjectName name) {
    SequenceDefinition sequence = catalog.getSequence(name);
    changeParameters(
        sequence,
        new SequenceOptions(null, Map.of(), true, null, null),
        sequence.parameters().getType());
  }

  void restartSequence(ObjectName name) {
    SequenceDefinition sequence = catalog.getSequence(name);
    editor.getChecker().requireOwner(Securable.of(sequence));
    replaceCounter(
        sequence,
        new Origin(editor.allocateId(), sequence.parameters().startValue(), false),
        sequence.parameters());
  }

  /**
   * Continues with a new counter after the last value that this node has used or another has
   * reserved.
   */
  private void changeParameters(
      SequenceDefinition sequence, SequenceOptions options, SqlType type) {
    Parameters parameters = resolveParameters(options, type, sequence.parameters());
    Origin origin;
    boolean isRestart = options.values().containsKey(SequenceOption.RESTART);
    if (isRestart) {
      origin =
          new Origin(
              editor.allocateId(),
              getOption(options, SequenceOption.RESTART, null, parameters.startValue()),
              false);
    } else if (MigrationFence.tryAlterClosedSequence(
        editor.getTransaction(), catalog, sequence, parameters)) {
      return;
    } else {
      long reservedCount = editor.countUsedNumbers(sequence.origin().counterId());
      origin =
          new Origin(
              editor.allocateId(),
              sequence.getLastValue(reservedCount),
              sequence.origin().isUsed() || reservedCount > 0);
      requireWithinLimits("the last used or reserved", origin.firstValue(), parameters);
    }
    replaceCounter(sequence, origin, parameters);
    if (isRestart) {
      editor.fenceSequence(sequence, sequence.withValues(origin, parameters));
    } else {
      editor.recordSuccessor(sequence.origin().counterId(), origin.counterId());
    }
  }

  private void replaceCounter(SequenceDefinition sequence, Origin origin, Parameters parameters) {
    requireWithinLimits("RESTART", origin.firstValue(), parameters);
    catalog.replaceCounter(sequence, origin, parameters);
  }

  private void putSequence(SequenceDefinition sequence) {
    requireWithinLimits("RESTART", sequence.origin().firstValue(), sequence.parameters());
    catalog.putEntry(sequence);
  }

  private SqlType resolveType(SequenceOptions options, SqlType defaultType) {
    return options.type() == null ? defaultType : editor.getNames().resolveType(options.type());
  }

  /** Applies {@code options} to {@code old}, or to the defaults if that is null. */
  private static Parameters resolveParameters(
      SequenceOptions options, SqlType type, @Nullable Parameters old) {
    requireValid(type.isInteger(), "sequence type must be smallint, integer, or bigint");
    long typeMax = getMaxValue(type);
    long increment =
        getOption(options, SequenceOption.INCREMENT, old == null ? null : old.increment(), 1);
    // A limit that was the old type's follows the new type.
    Long oldMin =
        old == null
            ? null
            : old.minValue() == ~getMaxValue(old.getType()) ? ~typeMax : old.minValue();
    Long oldMax =
        old == null
            ? null
            : old.maxValue() == getMaxValue(old.getType()) ? typeMax : old.maxValue();
    long minValue =
        getOption(options, SequenceOption.MINVALUE, oldMin, increment > 0 ? 1 : ~typeMax);
    long maxValue =
        getOption(options, SequenceOption.MAXVALUE, oldMax, increment > 0 ? typeMax : -1);
    var parameters =
        new Parameters(
            type.getOid(),
            getOption(
                options,
                SequenceOption.START,
                old == null ? null : old.startValue(),
                increment > 0 ? minValue : maxValue),
            increment,
            minValue,
            maxValue,
            getOption(options, SequenceOption.CACHE, old == null ? null : old.cacheSize(), 1),
            Objects.requireNonNullElse(options.isOrdered(), old != null && old.isOrdered()));
    requireValid(increment != 0, "INCREMENT must not be zero");
    requireValid(
        parameters.cacheSize() > 0,
        "CACHE (" + parameters.cacheSize() + ") must be greater than zero");
    requireValid(
        ~typeMax <= minValue && minValue < maxValue && maxValue <= typeMax,
        "MINVALUE (%d) must be less than MAXVALUE (%d), and both must fit type %s"
            .formatted(minValue, maxValue, type));
    requireWithinLimits("START", parameters.startValue(), parameters);
    return parameters;
  }

  private static long getOption(
      SequenceOptions options, SequenceOption option, @Nullable Long oldValue, long defaultValue) {
    OptionalLong value = options.values().get(option);
    return value != null
        ? value.orElse(defaultValue)
        : Objects.requireNonNullElse(oldValue, defaultValue);
  }

  private static long getMaxValue(SqlType type) {
    return Long.MAX_VALUE >> (Long.SIZE - Byte.SIZE * type.getSizeBytes());
  }

  private static void requireWithinLimits(String optionName, long value, Parameters parameters) {
    requireValid(
        parameters.minValue() <= value && value <= parameters.maxValue(),
        "%s value (%d) must be between MINVALUE (%d) and MAXVALUE (%d)"
            .formatted(optionName, value, parameters.minValue(), parameters.maxValue()));
  }

  private static void requireValid(boolean isValid, String message) {
    if (!isValid) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
    }
  }

  private void changeOwner(ObjectName name, SequenceOptions options) {
    if (options.name() != null) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "invalid sequence option SEQUENCE NAME");
    }
    List<SchemaStatement.ColumnName> owner = options.owner();
    if (owner == null) {
      return;
    }
    SequenceDefinition sequence = catalog.getSequence(name);
    if (isOwnedByIdentity(sequence)) {
      throw SqlException.createUnsupported("changing the owner of an identity's sequence");
    }
    replaceInOwner(sequence, Optional.empty());
    TableDefinition table =
        owner.isEmpty() ? null : editor.getNames().getTable(owner.getFirst().tableName());
    catalog.putEntry(sequence.withOwner(Optional.ofNullable(table).map(TableDefinition::fullName)));
    if (table != null) {
      var owners = new OwnerChanges(editor);
      if (!owners.getOwner(sequence).equals(owners.getOwner(table))) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "sequence must have same owner as table it is linked to");
      }
      requireSameSchema(name, table);
      int columnIndex = table.getColumnIndex(owner.getFirst().name());
      ColumnDefinition column = table.columns().get(columnIndex);
      editor.modifyTable(
          table.fullName(),
          builder -> builder.columns().set(columnIndex, column.withOwnedSequence(name)));
    }
  }

  static void requireSameSchema(ObjectName name, TableDefinition table) {
    if (!name.schemaName().equals(table.fullName().schemaName())) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "sequence must be in same schema as table it is linked to");
    }
  }

  private Optional<TableDefinition> findOwner(SequenceDefinition sequence) {
    return sequence
        .ownerTableName()
        .map(catalog::findEntry)
        .filter(TableDefinition.class::isInstance)
        .map(TableDefinition.class::cast);
  }

  private boolean isOwnedByIdentity(SequenceDefinition sequence) {
    return findOwner(sequence).stream()
        .flatMap(table -> table.columns().stream())
        .anyMatch(column -> column.hasIdentitySequence(sequence.fullName()));
  }

  /** Makes the column that owns {@code sequence} own the sequence {@code newName} instead. */
  void replaceInOwner(SequenceDefinition sequence, Optional<ObjectName> newName) {
    findOwner(sequence)
        .ifPresent(
            table ->
                editor.modifyTable(
                    table.fullName(),
                    builder ->
                        builder
                            .columns()
                            .replaceAll(
                                column ->
                                    column.withOwnedSequences(
                                        replaceName(
                                            column.ownedSequenceNames(),
                                            sequence.fullName(),
                                            newName)))));
  }

  private static List<ObjectName> replaceName(
      List<ObjectName> names, ObjectName oldName, Optional<ObjectName> newName) {
    return names.stream()
        .flatMap(name -> name.equals(oldName) ? newName.stream() : Stream.of(name))
        .toList();
  }

  /** Drops a sequence, and with {@code isCascade} the views and column defaults that use it. */
  void dropSequence(ObjectName name, boolean isCascade) {
    SequenceDefinition sequence = catalog.getSequence(name);
    if (isOwnedByIdentity(sequence)) {
      editor.requireCascade(
          false,
          "sequence " + name,
          "an identity column of table " + sequence.ownerTableName().orElseThrow());
    }
    new Dependents(editor).dropDependents(name, "sequence " + name, isCascade);
    replaceInOwner(sequence, Optional.empty());
    editor.deleteObject(name);
  }
}
