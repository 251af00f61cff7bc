package io.turnstile.sql.planner;

import io.turnstile.sql.ResultColumn;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.NameResolver;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.ViewDefinition;
import io.turnstile.sql.executor.QueryPlan;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.parser.ExpressionSyntax;
import io.turnstile.sql.parser.Identifiers;
import io.turnstile.sql.parser.Lexer;
import io.turnstile.sql.parser.Parser;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.parser.Statement;
import io.turnstile.sql.parser.StoredText;
import io.turnstile.sql.parser.TextRewriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Plans the query of a view, and writes what its names and literals resolve to into its text: it
 * expands {@code *}, qualifies columns and relations, gives each relation an alias that hides no
 * other, and replaces references to result columns by their positions.
 */
public final class ViewAnalyzer {
  /**
   * The text to store, its result, and the catalog entries that it uses.
   *
   * @param referencedColumns the underlying column of each column reference
   */
  public record Result(
      String text,
      List<ResultColumn> columns,
      List<ViewDefinition.Dependency> dependencies,
      List<String> referencedColumns) {}

  private final TextRewriter rewriter;
  private final Map<ObjectName, NavigableSet<Integer>> columnIndexesByName = new TreeMap<>();
  private final List<TableSource> tables = new ArrayList<>();
  private final List<Expression> usedFields = new ArrayList<>();

  /** The new names of relations, by their fields. */
  private final Map<List<Namespace.Field>, String> newAliases = new HashMap<>();

  /** A subquery before {@code BETWEEN} is bound twice, and must get one name. */
  private final IdentityHashMap<Statement.Alias, String> namesByAlias = new IdentityHashMap<>();

  private final Set<String> usedNames = new HashSet<>();
  private final QueryPlan query;

  private ViewAnalyzer(Catalog catalog, NameResolver names, String text, LiteralContext context) {
    rewriter = new TextRewriter(text);
    Lexer.tokenize(text).forEach(token -> usedNames.add(token.text()));
    var annotator = new TypeAnnotator(rewriter);
    var state = new PlanningState(catalog, List.of(), text.length());
    state.setNames(names);
    state.setViewAnalyzer(this);
    state.setTypeAnnotator(annotator);
    query =
        new Coercions(state)
            .resolveUnknown(
                new QueryPlanner(state).planQuery(Parser.parseStoredQuery(rewriter), Scope.EMPTY));
    state.requireNamedSequences();
    // The type of a column cannot change while a view reads it, so no casts are needed.
    annotator.writeAnnotations(TypeAnnotator.Level.LITERAL_VALUES, context);
  }

  /**
   * Analyzes the stored query {@code text}, whose leading columns get the names {@code
   * columnNames}.
   */
  public static Result analyzeQuery(
      Catalog catalog, String text, List<String> columnNames, LiteralContext context) {
    return analyzeNewQuery(catalog, new NameResolver(catalog), text, columnNames, context);
  }

  /** Like {@link #analyzeQuery}, for a query whose relations {@code names} resolves. */
  public static Result analyzeNewQuery(
      Catalog catalog,
      NameResolver names,
      String text,
      List<String> columnNames,
      LiteralContext context) {
    String resolvedText = new ViewAnalyzer(catalog, names, text, context).formatQuery(columnNames);
    ViewAnalyzer stored;
    try {
      // The catalog does not have the new labels yet.
      stored =
          new ViewAnalyzer(
              catalog,
              new NameResolver(catalog),
              context.relabeledEnum().isPresent() ? text : resolvedText,
              LiteralContext.STORED);
    } catch (SqlException e) {
      throw e.getState() == SqlState.AMBIGUOUS_COLUMN
          ? SqlException.createUnsupported("* over columns of the same name in a view")
          : e;
    }
    return new Result(
        resolvedText,
        stored.query.getColumns(),
        stored.listDependencies(),
        stored.usedFields.stream().map(Expression::format).toList());
  }

  private String formatQuery(List<String> columnNames) {
    if (columnNames.size() > query.columnNames().size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns");
    }
    List<String> names =
        Stream.concat(columnNames.stream(), query.columnNames().stream().skip(columnNames.size()))
            .toList();
    Set<String> distinctNames = new HashSet<>();
    for (String name : names) {
      if (!distinctNames.add(name)) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
      }
    }
    return names.equals(query.columnNames())
        ? rewriter.applyEdits()
        : "SELECT %s FROM (%s)%s"
            .formatted(
                names.stream()
                    .map(name -> "query." + Identifiers.quoteIfNeeded(name))
                    .collect(Collectors.joining(", ")),
                rewriter.applyEdits(),
                formatAlias("query", names));
  }

  private static String formatAlias(String name, List<String> columnNames) {
    return " AS " + name + (columnNames.isEmpty() ? "" : Identifiers.formatList(columnNames));
  }

  /** Records that the view needs the catalog entry {@code name}. */
  void recordEntry(ObjectName name) {
    columnIndexesByName.putIfAbsent(name, new TreeSet<>());
  }

  void recordRelation(QualifiedName writtenName, ObjectName name) {
    recordEntry(name);
    rewriter.replaceNode(writtenName, name.formatQualified());
  }

  void recordTable(TableSource table) {
    tables.add(table);
  }

  /** Gives an unused name to the relation with {@code fields}. */
  void replaceAlias(Statement.Alias alias, List<Namespace.Field> fields, boolean isFunction) {
    String name = namesByAlias.computeIfAbsent(alias, _ -> generateAliasName());
    newAliases.put(fields, name);
    // The result of a function is named after its alias.
    boolean isColumnNamedAfterAlias =
        alias.columnNames().isEmpty()
            && !fields.isEmpty()
            && fields.getFirst().name().equals(alias.name());
    rewriter.replaceNode(
        alias,
        formatAlias(
            name,
            isColumnNamedAfterAlias && isFunction ? List.of(alias.name()) : alias.columnNames()));
  }

  private String generateAliasName() {
    int number = 1;
    while (!usedNames.add("relation_" + number)) {
      number++;
    }
    return "relation_" + number;
  }

  void recordUse(Expression field) {
    usedFields.add(field);
  }

  void recordColumn(ExpressionSyntax.ColumnReference column, Namespace.Field field, Scope scope) {
    rewriter.replaceNode(column, formatField(field, scope));
  }

  /** Records that the key {@code syntax} of a clause names the result column at {@code index}. */
  void recordResultColumn(ExpressionSyntax syntax, int index) {
    rewriter.replaceNode(syntax, Integer.toString(index + 1));
  }

  void recordStar(ExpressionSyntax.Star star, List<Namespace.Field> fields, Scope scope) {
    if (rewriter.containsNode(star)) {
      rewriter.replaceNode(
          star,
          fields.stream()
              .map(field -> formatField(field, scope))
              .collect(Collectors.joining(", ")));
    } else if (!Set.of("", QueryPlanner.VALUES_ALIAS)
        .contains(scope.namespace().tables().getFirst().name())) {
      throw SqlException.createUnsupported("TABLE in a view");
    }
  }

  /** A column that {@code USING} merged from two types has no qualifier. */
  private String formatField(Namespace.Field field, Scope scope) {
    return scope
            .findOwner(field)
            .map(table -> newAliases.getOrDefault(table.fields(), table.name()))
            .filter(name -> !name.isEmpty())
            .map(name -> Identifiers.quoteIfNeeded(name) + ".")
            .orElse("")
        + Identifiers.quoteIfNeeded(field.name());
  }

  private List<ViewDefinition.Dependency> listDependencies() {
    StoredText.ofQuery(rewriter.getText()).listObjectNames().forEach(this::recordEntry);
    var usedSlots = new BitSet();
    usedFields.forEach(field -> field.collectSlots(usedSlots));
    for (TableSource source : tables) {
      source.getTable().getVisibleColumnIndexes().stream()
          .filter(columnIndex -> usedSlots.get(source.getFirstSlot() + columnIndex))
          .forEach(
              columnIndexesByName.computeIfAbsent(
                      source.getTable().fullName(), _ -> new TreeSet<>())
                  ::add);
    }
    return columnIndexesByName.entrySet().stream()
        .map(entry -> new ViewDefinition.Dependency(entry.getKey(), List.copyOf(entry.getValue())))
        .toList();
  }
}
