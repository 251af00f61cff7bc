package io.turnstile.sql.parser;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.parser.SchemaStatement.AddEnumLabel;
import io.turnstile.sql.parser.SchemaStatement.AlterSequence;
import io.turnstile.sql.parser.SchemaStatement.AlterTable;
import io.turnstile.sql.parser.SchemaStatement.ChangeOwner;
import io.turnstile.sql.parser.SchemaStatement.CommentOnObject;
import io.turnstile.sql.parser.SchemaStatement.CommentOnPart;
import io.turnstile.sql.parser.SchemaStatement.CreateEnum;
import io.turnstile.sql.parser.SchemaStatement.CreateSequence;
import io.turnstile.sql.parser.SchemaStatement.CreateView;
import io.turnstile.sql.parser.SchemaStatement.Drop;
import io.turnstile.sql.parser.SchemaStatement.ObjectType;
import io.turnstile.sql.parser.SchemaStatement.Rename;
import io.turnstile.sql.parser.SchemaStatement.RenameEnumLabel;
import io.turnstile.sql.parser.SchemaStatement.Truncate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses {@code CREATE}, {@code ALTER}, {@code DROP}, {@code TRUNCATE} and {@code COMMENT}. */
final class SchemaParser {

  private final TokenStream tokens;
  private final QueryParser queries;
  private final TableParser tables;

  SchemaParser(TokenStream tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
    this.tables = new TableParser(tokens, queries.getExpressionParser());
  }

  SchemaStatement parseSchemaStatement() {
    AccessStatement change = new AccessParser(tokens).tryParseStatement();
    if (change != null) {
      return new SchemaStatement.ChangeAccess(change);
    }
    if (tokens.accept("create", "publication")) {
      return new PublicationParser(tokens).parseCreate();
    } else if (tokens.accept("alter", "publication")) {
      return new PublicationParser(tokens).parseAlter();
    } else if (tokens.accept("drop", "publication")) {
      return new PublicationParser(tokens).parseDrop();
    }
    if (tokens.accept("create", "extension")) {
      return parseCreateExtension();
    } else if (tokens.accept("drop", "extension")) {
      boolean isIfExists = tokens.accept("if", "exists");
      var drop =
          new SchemaStatement.DropExtensions(tokens.parseList(tokens::parseIdentifier), isIfExists);
      var _ = tokens.parseCascade();
      return drop;
    }
    if (tokens.accept("alter", "schema")) {
      return parseAlterSchema();
    } else if (tokens.accept("drop", "schema")) {
      boolean isIfExists = tokens.accept("if", "exists");
      return new SchemaStatement.DropSchemas(
          tokens.parseList(tokens::parseIdentifier), isIfExists, tokens.parseCascade());
    }
    return switch (tokens.next().text()) {
      case "create" -> parseCreate();
      case "alter" ->
          tokens.accept("system", "refresh", "time", "zone", "rules")
              ? new SchemaStatement.RefreshTimeZoneRules()
              : parseAlter(parseObjectType("ALTER"));
      case "drop" -> parseDrop(parseObjectType("DROP"));
      case "comment" -> parseComment();
      case "truncate" -> parseTruncate();
      default -> throw tokens.createSyntaxError();
    };
  }

  private SchemaStatement parseCreateExtension() {
    boolean isIfNotExists = tokens.accept("if", "not", "exists");
    String name = tokens.parseIdentifier();
    tokens.accept("with");
    String schemaName = tokens.accept("schema") ? tokens.parseIdentifier() : null;
    tokens.refuse("CREATE EXTENSION with", "version");
    tokens.accept("cascade");
    return new SchemaStatement.CreateExtension(name, isIfNotExists, schemaName);
  }

  private SchemaStatement parseAlterSchema() {
    String name = tokens.parseIdentifier();
    if (tokens.accept("rename", "to")) {
      return new SchemaStatement.RenameSchema(name, tokens.parseIdentifier());
    }
    tokens.expect("owner", "to");
    return new SchemaStatement.ChangeSchemaOwner(name, AccessParser.parseRoleName(tokens));
  }

  private ObjectType parseObjectType(String context) {
    for (ObjectType type : ObjectType.values()) {
      if (tokens.accept(type.getKeyword())) {
        return type;
      }
    }
    throw tokens.createUnsupportedKeyword(context);
  }

  private SchemaStatement parseCreate() {
    if (tokens.accept("or", "replace")) {
      if (!tokens.accept("view")) {
        throw tokens.createUnsupportedKeyword("CREATE");
      }
      return parseCreateView(true);
    }
    if (tokens.accept("schema")) {
      boolean isIfNotExists = tokens.accept("if", "not", "exists");
      String name = tokens.isAt("authorization") ? null : tokens.parseIdentifier();
      AccessStatement.RoleName owner =
          tokens.accept("authorization") ? AccessParser.parseRoleName(tokens) : null;
      tokens.refuse("CREATE SCHEMA with", "create", "grant");
      return new SchemaStatement.CreateSchema(name, owner, isIfNotExists);
    }
    if (tokens.accept("unique", "index")) {
      return tables.parseCreateIndex(true);
    }
    return switch (parseObjectType("CREATE")) {
      case TABLE -> tables.parseCreateTable();
      case INDEX -> tables.parseCreateIndex(false);
      case VIEW -> parseCreateView(false);
      case TYPE -> parseCreateEnum();
      case SEQUENCE -> {
        boolean isIfNotExists = tokens.accept("if", "not", "exists");
        yield new CreateSequence(
            tokens.parseQualifiedName(), isIfNotExists, SequenceOptionParser.parseOptions(tokens));
      }
    };
  }

  private CreateView parseCreateView(boolean isReplacing) {
    QualifiedName name = tokens.parseQualifiedName();
    List<String> columnNames = tokens.parseOptionalNames();
    tokens.refuse("CREATE VIEW", "with");
    tokens.expect("as");
    String queryText = tokens.captureText(queries::parseQuery);
    tokens.refuse("CREATE VIEW", "with");
    return new CreateView(name, isReplacing, columnNames, queryText);
  }

  private CreateEnum parseCreateEnum() {
    QualifiedName name = tokens.parseQualifiedName();
    if (!tokens.accept("as", "enum")) {
      throw SqlException.createUnsupported("a user-defined type other than an enum");
    }
    return new CreateEnum(
        name,
        tokens.accept("(", ")") ? List.of() : tokens.parseParenthesizedList(tokens::parseString));
  }

  private SchemaStatement parseAlter(ObjectType type) {
    boolean isIfExists = tokens.accept("if", "exists");
    QualifiedName name = tokens.parseTableName();
    if (type != ObjectType.INDEX && tokens.accept("set", "schema")) {
      return new SchemaStatement.SetSchema(type, name, isIfExists, tokens.parseIdentifier());
    }
    if (tokens.accept("rename", "to")) {
      return new Rename(type, name, isIfExists, tokens.parseIdentifier());
    }
    if (tokens.accept("owner", "to")) {
      return new ChangeOwner(type, name, isIfExists, AccessParser.parseRoleName(tokens));
    }
    return switch (type) {
      case TABLE -> new AlterTable(name, isIfExists, tables.parseAlterActions());
      case TYPE -> parseAlterEnum(name);
      case SEQUENCE -> {
        tokens.refuse("ALTER SEQUENCE", "set");
        yield new AlterSequence(name, isIfExists, SequenceOptionParser.parseOptions(tokens));
      }
      case INDEX, VIEW -> throw tokens.createUnsupportedKeyword("ALTER " + type);
    };
  }

  private SchemaStatement parseAlterEnum(QualifiedName name) {
    if (tokens.accept("rename", "value")) {
      String label = tokens.parseString();
      tokens.expect("to");
      return new RenameEnumLabel(name, label, tokens.parseString());
    }
    if (!tokens.accept("add", "value")) {
      throw tokens.createUnsupportedKeyword("ALTER TYPE");
    }
    boolean isIfNotExists = tokens.accept("if", "not", "exists");
    String label = tokens.parseString();
    boolean isBefore = tokens.accept("before");
    return new AddEnumLabel(
        name,
        label,
        isIfNotExists,
        isBefore || tokens.accept("after") ? tokens.parseString() : null,
        isBefore);
  }

  private Drop parseDrop(ObjectType type) {
    boolean isConcurrent = type == ObjectType.INDEX && tokens.accept("concurrently");
    boolean isIfExists = tokens.accept("if", "exists");
    var drop =
        new Drop(
            type,
            tokens.parseList(tokens::parseQualifiedName),
            isIfExists,
            tokens.parseCascade(),
            isConcurrent);
    if (isConcurrent && (drop.isCascade() || drop.names().size() > 1)) {
      throw SqlException.createUnsupported(
          "DROP INDEX CONCURRENTLY with CASCADE or several indexes");
    }
    return drop;
  }

  private Truncate parseTruncate() {
    tokens.accept("table");
    List<QualifiedName> names = tokens.parseList(tokens::parseTableName);
    boolean shouldRestart =
        !tokens.accept("continue", "identity") && tokens.accept("restart", "identity");
    return new Truncate(names, shouldRestart, tokens.parseCascade());
  }

  private SchemaStatement parseComment() {
    tokens.expect("on");
    if (tokens.accept("column")) {
      SchemaStatement.ColumnName column = tokens.parseColumnName();
      return new CommentOnPart(column.tableName(), true, column.name(), parseCommentText());
    }
    if (tokens.accept("schema")) {
      return new SchemaStatement.CommentOnSchema(tokens.parseIdentifier(), parseCommentText());
    }
    if (tokens.accept("extension")) {
      return new SchemaStatement.CommentOnExtension(tokens.parseIdentifier(), parseCommentText());
    }
    if (tokens.accept("constraint")) {
      String name = tokens.parseIdentifier();
      tokens.expect("on");
      return new CommentOnPart(tokens.parseQualifiedName(), false, name, parseCommentText());
    }
    return new CommentOnObject(
        parseObjectType("COMMENT ON"), tokens.parseQualifiedName(), parseCommentText());
  }

  private @Nullable String parseCommentText() {
    tokens.expect("is");
    String text = tokens.accept("null") ? "" : tokens.parseString();
    return text.isEmpty() ? null : text;
  }
}
