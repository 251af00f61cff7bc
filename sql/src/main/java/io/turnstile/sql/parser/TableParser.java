package io.turnstile.sql.parser;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.TableReplication;
import io.turnstile.sql.parser.SchemaStatement.AddCheck;
import io.turnstile.sql.parser.SchemaStatement.AddColumn;
import io.turnstile.sql.parser.SchemaStatement.AddForeignKey;
import io.turnstile.sql.parser.SchemaStatement.AddIdentity;
import io.turnstile.sql.parser.SchemaStatement.AddUnique;
import io.turnstile.sql.parser.SchemaStatement.CopyColumns;
import io.turnstile.sql.parser.SchemaStatement.CreateIndex;
import io.turnstile.sql.parser.SchemaStatement.CreateTable;
import io.turnstile.sql.parser.SchemaStatement.Deferral;
import io.turnstile.sql.parser.SchemaStatement.DropColumn;
import io.turnstile.sql.parser.SchemaStatement.DropConstraint;
import io.turnstile.sql.parser.SchemaStatement.DropIdentity;
import io.turnstile.sql.parser.SchemaStatement.Identity;
import io.turnstile.sql.parser.SchemaStatement.IndexKey;
import io.turnstile.sql.parser.SchemaStatement.ReferentialAction;
import io.turnstile.sql.parser.SchemaStatement.RenameColumn;
import io.turnstile.sql.parser.SchemaStatement.RenameConstraint;
import io.turnstile.sql.parser.SchemaStatement.SequenceOptions;
import io.turnstile.sql.parser.SchemaStatement.SetDefault;
import io.turnstile.sql.parser.SchemaStatement.SetNotNull;
import io.turnstile.sql.parser.SchemaStatement.SetType;
import io.turnstile.sql.parser.SchemaStatement.TableAction;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Parses the columns, constraints and indexes of {@code CREATE TABLE}, {@code ALTER TABLE} and
 * {@code CREATE INDEX}.
 */
final class TableParser {
  private final TokenStream tokens;
  private final ExpressionParser expressions;

  TableParser(TokenStream tokens, ExpressionParser expressions) {
    this.tokens = tokens;
    this.expressions = expressions;
  }

  CreateTable parseCreateTable() {
    boolean isIfNotExists = tokens.accept("if", "not", "exists");
    QualifiedName name = tokens.parseQualifiedName();
    tokens.refuse("CREATE TABLE", "of", "partition of");
    if (tokens.isAtAny("as", "with")
        || (tokens.isAt("(")
            && !tokens.peek(1).matches(")")
            && (tokens.peek(2).matches(",") || tokens.peek(2).matches(")")))) {
      return new CreateTable(name, isIfNotExists, List.of(), parseTableQuery());
    }
    List<TableAction> elements =
        tokens.accept("(", ")") ? List.of() : tokens.parseParenthesizedList(this::parseElement);
    skipStorageHints();
    tokens.refuse("CREATE TABLE", "inherits", "partition by", "using", "on commit", "tablespace");
    return new CreateTable(name, isIfNotExists, elements, null);
  }

  private SchemaStatement.TableQuery parseTableQuery() {
    List<String> columnNames = tokens.parseOptionalNames();
    skipStorageHints();
    tokens.expect("as");
    tokens.refuse("CREATE TABLE AS", "execute");
    String text = tokens.captureText(new QueryParser(tokens)::parseQuery);
    return new SchemaStatement.TableQuery(
        text, columnNames, tokens.accept("with", "data") || !tokens.accept("with", "no", "data"));
  }

  private TableAction parseElement() {
    if (tokens.accept("like")) {
      QualifiedName tableName = tokens.parseQualifiedName();
      tokens.refuse("LIKE", "including", "excluding");
      return new CopyColumns(tableName);
    }
    TableAction element = parseColumnOrConstraint(false);
    // A new table has no rows, so its constraints are valid.
    return element instanceof SchemaStatement.AddUnvalidated add ? add.constraint() : element;
  }

  private TableAction parseColumnOrConstraint(boolean isIfNotExists) {
    tokens.refuse("", "exclude (", "exclude using");
    if (tokens.isAtAny("constraint", "primary", "unique", "check", "foreign")) {
      TableAction constraint = parseConstraint(parseConstraintName(), null);
      if (constraint instanceof AddUnique) {
        tokens.refuse("a key with", "not valid");
      }
      return tokens.accept("not", "valid")
          ? new SchemaStatement.AddUnvalidated(constraint)
          : constraint;
    }
    return parseColumn(isIfNotExists);
  }

  private @Nullable String parseConstraintName() {
    return tokens.accept("constraint") ? tokens.parseIdentifier() : null;
  }

  private AddColumn parseColumn(boolean isIfNotExists) {
    String name = tokens.parseIdentifier();
    ExpressionSyntax.TypeName type = TypeNameParser.parseTypeName(tokens);
    boolean isNotNull = type.isSerial();
    boolean isNullable = false;
    int defaultCount = type.isSerial() ? 1 : 0;
    String defaultExpression = null;
    Identity identity = null;
    boolean isGenerated = false;
    List<TableAction> constraints = new ArrayList<>();
    while (tokens.peek().kind() == Token.Kind.WORD) {
      String constraintName = parseConstraintName();
      tokens.refuse("", "compression", "storage");
      if (tokens.isAt("collate")) {
        type = type.withCollation(ExpressionParser.parseCollation(tokens));
      } else if (tokens.accept("not", "null")) {
        isNotNull = true;
      } else if (tokens.accept("null")) {
        isNullable = true;
      } else if (tokens.accept("default")) {
        defaultExpression = tokens.captureText(expressions::parseRestrictedExpression);
        defaultCount++;
      } else if (tokens.accept("generated", "always", "as", "(")) {
        defaultExpression = tokens.captureText(expressions::parseExpression);
        tokens.expect(")");
        tokens.refuse("a generated column that is", "virtual");
        tokens.expect("stored");
        isGenerated = true;
        defaultCount++;
      } else if (tokens.accept("generated")) {
        identity = parseIdentity();
        isNotNull = true;
        defaultCount++;
      } else {
        constraints.add(parseConstraint(constraintName, name));
      }
    }
    if (isNotNull && isNullable) {
      throw tokens.createSyntaxError(
          "conflicting NULL/NOT NULL declarations for column \"" + name + "\"");
    }
    if (defaultCount > 1) {
      throw tokens.createSyntaxError(
          "multiple default values specified for column \"" + name + "\"");
    }
    return new AddColumn(
        name,
        type,
        isNotNull,
        defaultExpression,
        isGenerated,
        identity,
        constraints,
        isIfNotExists);
  }

  private Identity parseIdentity() {
    boolean isAlways = tokens.accept("always");
    if (!isAlways) {
      tokens.expect("by", "default");
    }
    tokens.expect("as");

    tokens.expect("identity");
    SequenceOptions options = SequenceOptions.DEFAULTS;
    if (tokens.accept("(")) {
      options = SequenceOptionParser.parseOptions(tokens);
      tokens.expect(")");
    }
    return new Identity(isAlways, options);
  }

  /** Parses a constraint of the column {@code columnName}, or of the table if that is null. */
  private TableAction parseConstraint(@Nullable String name, @Nullable String columnName) {
    Supplier<List<String>> columnParser =
        () ->
            columnName != null
                ? List.of(columnName)
                : tokens.parseParenthesizedList(tokens::parseIdentifier);
    tokens.refuse("", "exclude");
    TableAction constraint;
    boolean isPrimary = tokens.accept("primary", "key");
    if (isPrimary || tokens.accept("unique")) {
      tokens.refuse("", "using index");
      boolean hasEqualNulls = !isPrimary && parseNullTreatment();
      constraint =
          new AddUnique(
              name,
              columnParser.get(),
              columnName == null && tokens.accept("include")
                  ? tokens.parseParenthesizedList(tokens::parseIdentifier)
                  : List.of(),
              isPrimary,
              hasEqualNulls);
      skipStorageHints();
    } else if (tokens.accept("check", "(")) {
      constraint = new AddCheck(name, tokens.captureText(expressions::parseExpression));
      tokens.expect(")");
    } else {
      if (columnName == null) {
        tokens.expect("foreign", "key");
      }
      constraint = parseReferences(name, columnParser.get());
    }
    if (parseDeferral() != Deferral.NOT_DEFERRABLE) {
      throw SqlException.createUnsupported("a deferrable constraint other than a foreign key");
    }
    tokens.refuse("", "no inherit", "using index");
    return constraint;
  }

  /** Returns true for {@code NULLS NOT DISTINCT}. */
  private boolean parseNullTreatment() {
    return !tokens.accept("nulls", "distinct") && tokens.accept("nulls", "not", "distinct");
  }

  private AddForeignKey parseReferences(@Nullable String name, List<String> columnNames) {
    tokens.expect("references");
    QualifiedName tableName = tokens.parseQualifiedName();
    List<String> referencedNames = tokens.parseOptionalNames();
    tokens.refuse("", "match full", "match partial");
    tokens.accept("match", "simple");
    ReferentialAction onDelete = ReferentialAction.NO_ACTION;
    ReferentialAction onUpdate = ReferentialAction.NO_ACTION;
    while (tokens.accept("on")) {
      if (tokens.accept("delete")) {
        onDelete = parseReferentialAction();
      } else {
        tokens.expect("update");
        onUpdate = parseReferentialAction();
      }
    }
    return new AddForeignKey(
        name, columnNames, tableName, referencedNames, onDelete, onUpdate, parseDeferral());
  }

  private Deferral parseDeferral() {
    Boolean isDeferrable = null;
    boolean isDeferred = false;
    while (true) {
      if (tokens.accept("deferrable")) {
        isDeferrable = true;
      } else if (tokens.accept("not", "deferrable")) {
        isDeferrable = false;
      } else if (tokens.accept("initially", "deferred")) {
        isDeferred = true;
      } else if (!tokens.accept("initially", "immediate")) {
        break;
      }
    }
    if (isDeferred && Boolean.FALSE.equals(isDeferrable)) {
      throw tokens.createSyntaxError("constraint declared INITIALLY DEFERRED must be DEFERRABLE");
    }
    return isDeferred
        ? Deferral.INITIALLY_DEFERRED
        : Boolean.TRUE.equals(isDeferrable)
            ? Deferral.INITIALLY_IMMEDIATE
            : Deferral.NOT_DEFERRABLE;
  }

  private ReferentialAction parseReferentialAction() {
    tokens.refuse("the referential action", "set default", "set null (");
    for (ReferentialAction action : ReferentialAction.values()) {
      if (tokens.accept(action.name().toLowerCase(Locale.ROOT).split("_"))) {
        return action;
      }
    }
    throw tokens.createSyntaxError();
  }

  /** Skips the parameters of PostgreSQL's storage layer, which cannot change a result. */
  private void skipStorageHints() {
    if (tokens.accept("with")) {
      tokens.parseParenthesizedList(
          () -> {
            String name = tokens.parseLabel();
            if (!name.matches("fillfactor|deduplicate_items|parallel_workers|autovacuum_.*")) {
              throw SqlException.createUnsupported("storage parameter \"" + name + "\"");
            }
            if (tokens.accept("=")) {
              tokens.accept("-");
              tokens.next();
            }
            return name;
          });
    }
  }

  CreateIndex parseCreateIndex(boolean isUnique) {
    boolean isConcurrent = tokens.accept("concurrently");
    boolean isIfNotExists = tokens.accept("if", "not", "exists");
    String name = isIfNotExists || !tokens.isAt("on") ? tokens.parseIdentifier() : null;
    tokens.expect("on");
    QualifiedName tableName = tokens.parseTableName();
    if (tokens.accept("using") && !tokens.accept("btree")) {
      throw tokens.createUnsupportedKeyword("index method");
    }
    List<IndexKey> keys = tokens.parseParenthesizedList(this::parseIndexKey);
    List<String> includedNames =
        tokens.accept("include")
            ? tokens.parseParenthesizedList(this::parseIncludedColumn)
            : List.of();
    boolean hasEqualNulls = parseNullTreatment() && isUnique;
    skipStorageHints();
    tokens.refuse("CREATE INDEX", "tablespace");
    String predicate =
        tokens.accept("where") ? tokens.captureText(expressions::parseExpression) : null;
    return new CreateIndex(
        name,
        tableName,
        keys,
        includedNames,
        isUnique,
        hasEqualNulls,
        predicate,
        isIfNotExists,
        isConcurrent);
  }

  private String parseIncludedColumn() {
    IndexKey key = parseIndexKey();
    if (!(Parser.parseExpression(key.text()) instanceof ExpressionSyntax.ColumnReference column)) {
      throw SqlException.createUnsupported("an expression in INCLUDE");
    }
    if (key.operatorClass() != null || key.isDescending() || key.isNullsFirst()) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "included column \""
              + column.columnName()
              + "\" cannot have an operator class or an order");
    }
    return column.columnName();
  }

  private IndexKey parseIndexKey() {
    String text;
    if (tokens.accept("(")) {
      text = tokens.captureText(expressions::parseExpression);
      tokens.expect(")");
    } else {
      text = tokens.captureText(expressions::parseIndexElement);
    }
    if (tokens.isAt("collate")) {
      // All collations order alike.
      var _ = ExpressionParser.parseCollation(tokens);
    }
    String operatorClass = parseOperatorClass(tokens);
    boolean isDescending = !tokens.accept("asc") && tokens.accept("desc");
    boolean isNullsFirst =
        tokens.accept("nulls", "first") || (!tokens.accept("nulls", "last") && isDescending);
    return new IndexKey(text, operatorClass, isDescending, isNullsFirst);
  }

  static @Nullable String parseOperatorClass(TokenStream tokens) {
    boolean isQualified = tokens.acceptQualifier(QualifiedName.CATALOG_SCHEMA);
    String operatorClass =
        isQualified || (tokens.isAtIdentifier() && !tokens.isAt("nulls"))
            ? tokens.parseIdentifier()
            : null;
    // With the C collation, these classes order values as the default ones do.
    if (operatorClass != null && !operatorClass.matches("(text|varchar|bpchar)_pattern_ops")) {
      throw SqlException.createUnsupported("operator class " + operatorClass);
    }
    return operatorClass;
  }

  List<TableAction> parseAlterActions() {
    if (!tokens.accept("rename")) {
      return tokens.parseList(this::parseAlterAction);
    }
    boolean isConstraint = !tokens.accept("column") && tokens.accept("constraint");
    String name = tokens.parseIdentifier();
    tokens.expect("to");
    String newName = tokens.parseIdentifier();
    return List.of(
        isConstraint ? new RenameConstraint(name, newName) : new RenameColumn(name, newName));
  }

  private TableAction parseReplicaIdentity() {
    if (tokens.accept("using", "index")) {
      return new SchemaStatement.SetReplicaIdentity(
          TableReplication.Identity.INDEX, tokens.parseIdentifier());
    }
    if (!tokens.isAtAny("default", "full", "nothing")) {
      throw tokens.createSyntaxError();
    }
    return new SchemaStatement.SetReplicaIdentity(
        TableReplication.Identity.valueOf(tokens.next().text().toUpperCase(Locale.ROOT)), "");
  }

  private TableAction parseAlterAction() {
    if (tokens.accept("add")) {
      tokens.accept("column");
      return parseColumnOrConstraint(tokens.accept("if", "not", "exists"));
    } else if (tokens.accept("drop", "constraint")) {
      boolean isIfExists = tokens.accept("if", "exists");
      return new DropConstraint(tokens.parseIdentifier(), isIfExists, tokens.parseCascade());
    } else if (tokens.accept("drop")) {
      tokens.accept("column");
      boolean isIfExists = tokens.accept("if", "exists");
      return new DropColumn(tokens.parseIdentifier(), isIfExists, tokens.parseCascade());
    } else if (tokens.accept("validate", "constraint")) {
      return new SchemaStatement.ValidateConstraint(tokens.parseIdentifier());
    } else if (tokens.accept("replica", "identity")) {
      return parseReplicaIdentity();
    } else if (tokens.accept("read", "only")) {
      return new SchemaStatement.SetReadOnly(true);
    } else if (tokens.accept("read", "write")) {
      return new SchemaStatement.SetReadOnly(false);
    } else if (!tokens.accept("alter")) {
      throw tokens.createUnsupportedKeyword("ALTER TABLE");
    }
    if (tokens.isAt("constraint")) {
      throw SqlException.createUnsupported("ALTER TABLE ALTER CONSTRAINT");
    }
    tokens.accept("column");
    String name = tokens.parseIdentifier();
    if (tokens.accept("set", "default")) {
      return new SetDefault(name, tokens.captureText(expressions::parseExpression));
    } else if (tokens.accept("drop", "default")) {
      return new SetDefault(name, null);
    } else if (tokens.accept("set", "not", "null")) {
      return new SetNotNull(name, true);
    } else if (tokens.accept("drop", "not", "null")) {
      return new SetNotNull(name, false);
    } else if (tokens.accept("add", "generated")) {
      return new AddIdentity(name, parseIdentity());
    } else if (tokens.accept("drop", "expression")) {
      return new SchemaStatement.DropExpression(name, tokens.accept("if", "exists"));
    } else if (tokens.accept("drop", "identity")) {
      return new DropIdentity(name, tokens.accept("if", "exists"));
    } else if (tokens.accept("type") || tokens.accept("set", "data", "type")) {
      ExpressionSyntax.TypeName type = TypeNameParser.parseTypeName(tokens);
      if (tokens.isAt("collate")) {
        type = type.withCollation(ExpressionParser.parseCollation(tokens));
      }
      return new SetType(
          name,
          type,
          tokens.accept("using") ? tokens.captureText(expressions::parseExpression) : null);
    }
    throw tokens.createUnsupportedKeyword("ALTER COLUMN");
  }
}
