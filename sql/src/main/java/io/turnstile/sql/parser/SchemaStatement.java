package io.turnstile.sql.parser;

import io.turnstile.sql.catalog.Publication;
import io.turnstile.sql.catalog.TableReplication;
import io.turnstile.sql.parser.ExpressionSyntax.TypeName;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A schema change as written. Expressions are kept as source text, which the catalog stores. */
public sealed interface SchemaStatement extends Statement {
  /** With a {@code source}, it has no {@code elements}. */
  record CreateTable(
      QualifiedName name,
      boolean isIfNotExists,
      List<TableAction> elements,
      @Nullable TableQuery source)
      implements SchemaStatement {}

  /** The query of {@code CREATE TABLE AS}, whose leading columns get {@code columnNames}. */
  record TableQuery(String text, List<String> columnNames, boolean hasData) {}

  record AlterTable(QualifiedName name, boolean isIfExists, List<TableAction> actions)
      implements SchemaStatement {}

  record RefreshTimeZoneRules() implements SchemaStatement {}

  record CreateIndex(
      @Nullable String name,
      QualifiedName tableName,
      List<IndexKey> keys,
      List<String> includedColumnNames,
      boolean isUnique,
      boolean hasEqualNulls,
      @Nullable String predicate,
      boolean isIfNotExists,
      boolean isConcurrent)
      implements SchemaStatement {}

  /** A column of an index, or an expression. */
  record IndexKey(
      String text, @Nullable String operatorClass, boolean isDescending, boolean isNullsFirst) {}

  record CreateSequence(QualifiedName name, boolean isIfNotExists, SequenceOptions options)
      implements SchemaStatement {}

  record AlterSequence(QualifiedName name, boolean isIfExists, SequenceOptions options)
      implements SchemaStatement {}

  record CreateView(
      QualifiedName name, boolean isReplacing, List<String> columnNames, String queryText)
      implements SchemaStatement {}

  /** A statement on schemas themselves. */
  sealed interface NamespaceStatement extends SchemaStatement {}

  /** Without a name, the schema gets that of {@code owner}. */
  record CreateSchema(
      @Nullable String name, AccessStatement.@Nullable RoleName owner, boolean isIfNotExists)
      implements NamespaceStatement {}

  record RenameSchema(String name, String newName) implements NamespaceStatement {}

  record ChangeSchemaOwner(String name, AccessStatement.RoleName owner)
      implements NamespaceStatement {}

  record CommentOnSchema(String name, @Nullable String text) implements NamespaceStatement {}

  record DropSchemas(List<String> names, boolean isIfExists, boolean isCascade)
      implements NamespaceStatement {}

  /** A statement on extensions. */
  sealed interface ExtensionStatement extends SchemaStatement {}

  record CreateExtension(String name, boolean isIfNotExists, @Nullable String schemaName)
      implements ExtensionStatement {}

  record CommentOnExtension(String name, @Nullable String text) implements ExtensionStatement {}

  record DropExtensions(List<String> names, boolean isIfExists) implements ExtensionStatement {}

  record SetSchema(ObjectType objectType, QualifiedName name, boolean isIfExists, String schemaName)
      implements SchemaStatement {}

  record ColumnName(QualifiedName tableName, String name) {}

  record CreateEnum(QualifiedName name, List<String> labels) implements SchemaStatement {}

  /** Adds {@code label} before or after {@code neighbor}, or last if that is null. */
  record AddEnumLabel(
      QualifiedName typeName,
      String label,
      boolean isIfNotExists,
      @Nullable String neighbor,
      boolean isBefore)
      implements SchemaStatement {}

  record RenameEnumLabel(QualifiedName typeName, String label, String newLabel)
      implements SchemaStatement {}

  record Rename(ObjectType objectType, QualifiedName name, boolean isIfExists, String newName)
      implements SchemaStatement {}

  record ChangeAccess(AccessStatement change) implements SchemaStatement {}

  record ChangeOwner(
      ObjectType objectType, QualifiedName name, boolean isIfExists, AccessStatement.RoleName owner)
      implements SchemaStatement {}

  /** {@code COMMENT ON} a whole object; a null {@code text} removes the comment. */
  record CommentOnObject(ObjectType objectType, QualifiedName name, @Nullable String text)
      implements SchemaStatement {}

  /** {@code COMMENT ON} a column or, unless {@code isColumn}, a constraint. */
  record CommentOnPart(
      QualifiedName relationName, boolean isColumn, String name, @Nullable String text)
      implements SchemaStatement {}

  record Drop(
      ObjectType objectType,
      List<QualifiedName> names,
      boolean isIfExists,
      boolean isCascade,
      boolean isConcurrent)
      implements SchemaStatement {}

  record Truncate(List<QualifiedName> tableNames, boolean shouldRestartIdentity, boolean isCascade)
      implements SchemaStatement {}

  /** A statement on publications. */
  sealed interface PublicationStatement extends SchemaStatement {}

  record CreatePublication(
      String name,
      boolean hasAllTables,
      List<QualifiedName> tableNames,
      List<Publication.Operation> operations)
      implements PublicationStatement {}

  /** {@code ALTER PUBLICATION ... ADD}, {@code SET} or {@code DROP TABLE}. */
  record AlterPublicationTables(String name, TableListChange change, List<QualifiedName> tableNames)
      implements PublicationStatement {}

  record AlterPublicationOperations(String name, List<Publication.Operation> operations)
      implements PublicationStatement {}

  record RenamePublication(String name, String newName) implements PublicationStatement {}

  record ChangePublicationOwner(String name) implements PublicationStatement {}

  record DropPublications(List<String> names, boolean isIfExists) implements PublicationStatement {}

  /** How a statement changes the tables of a publication. */
  enum TableListChange {
    ADD,
    SET,
    DROP
  }

  /** The keyword that names an object's type. */
  enum ObjectType {
    TABLE,
    INDEX,
    SEQUENCE,
    VIEW,
    TYPE;

    public String getKeyword() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** A numeric option of a sequence, by its keyword. */
  enum SequenceOption {
    START,
    RESTART,
    INCREMENT,
    MINVALUE,
    MAXVALUE,
    CACHE
  }

  /**
   * The options of a sequence. Those that were not written are null or absent.
   *
   * @param values empty for {@code NO MINVALUE}, {@code NO MAXVALUE} and a bare {@code RESTART}
   * @param owner one column, or nothing for {@code OWNED BY NONE}
   * @param name {@code SEQUENCE NAME}, in the options of an identity column
   */
  record SequenceOptions(
      @Nullable TypeName type,
      Map<SequenceOption, OptionalLong> values,
      @Nullable Boolean isOrdered,
      @Nullable List<ColumnName> owner,
      @Nullable QualifiedName name) {
    public static final SequenceOptions DEFAULTS =
        new SequenceOptions(null, Map.of(), null, null, null);
  }

  /** An element of {@code CREATE TABLE} or an action of {@code ALTER TABLE}. */
  sealed interface TableAction {}

  /** If {@code isGenerated}, {@code defaultExpression} is the generation expression. */
  record AddColumn(
      String name,
      TypeName type,
      boolean isNotNull,
      @Nullable String defaultExpression,
      boolean isGenerated,
      @Nullable Identity identity,
      List<TableAction> constraints,
      boolean isIfNotExists)
      implements TableAction {}

  record Identity(boolean isAlways, SequenceOptions options) {}

  /** {@code LIKE tableName}. */
  record CopyColumns(QualifiedName tableName) implements TableAction {}

  record AddUnique(
      @Nullable String name,
      List<String> columnNames,
      List<String> includedColumnNames,
      boolean isPrimary,
      boolean hasEqualNulls)
      implements TableAction {
    public List<String> listAllColumnNames() {
      return Stream.concat(columnNames.stream(), includedColumnNames.stream()).toList();
    }
  }

  record AddCheck(@Nullable String name, String expression) implements TableAction {}

  record AddForeignKey(
      @Nullable String name,
      List<String> columnNames,
      QualifiedName referencedTableName,
      List<String> referencedColumnNames,
      ReferentialAction onDelete,
      ReferentialAction onUpdate,
      Deferral deferral)
      implements TableAction {}

  /** An {@link AddCheck} or {@link AddForeignKey} with {@code NOT VALID}. */
  record AddUnvalidated(TableAction constraint) implements TableAction {}

  record ValidateConstraint(String name) implements TableAction {}

  record DropColumn(String name, boolean isIfExists, boolean isCascade) implements TableAction {}

  record DropConstraint(String name, boolean isIfExists, boolean isCascade)
      implements TableAction {}

  record SetDefault(String columnName, @Nullable String expression) implements TableAction {}

  record SetNotNull(String columnName, boolean isNotNull) implements TableAction {}

  record SetType(String columnName, TypeName type, @Nullable String usingExpression)
      implements TableAction {}

  record AddIdentity(String columnName, Identity identity) implements TableAction {}

  record DropExpression(String columnName, boolean isIfExists) implements TableAction {}

  record DropIdentity(String columnName, boolean isIfExists) implements TableAction {}

  /** {@code indexName} is empty except for {@code USING INDEX}. */
  record SetReplicaIdentity(TableReplication.Identity identity, String indexName)
      implements TableAction {}

  record SetReadOnly(boolean isReadOnly) implements TableAction {}

  record RenameColumn(String name, String newName) implements TableAction {}

  record RenameConstraint(String name, String newName) implements TableAction {}

  /** What a foreign key does when a referenced key is removed. The catalog stores the ordinal. */
  enum ReferentialAction {
    NO_ACTION,
    RESTRICT,
    CASCADE,
    SET_NULL
  }

  /** Whether a foreign key can be checked at commit. The catalog stores the ordinal. */
  enum Deferral {
    NOT_DEFERRABLE,
    INITIALLY_IMMEDIATE,
    INITIALLY_DEFERRED
  }
}
