package io.turnstile.sql;

import io.turnstile.sql.access.Authorizer;
import io.turnstile.sql.access.Privilege;
import io.turnstile.sql.access.Requirement;
import io.turnstile.sql.access.Securable;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.TableReplication;
import io.turnstile.sql.executor.TableWriter;
import io.turnstile.sql.expression.DeferredActions;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.planner.TablePlanner;
import io.turnstile.sql.type.TypeModifiers;
import io.turnstile.transaction.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rows of {@code COPY FROM}, which may also set a {@code GENERATED ALWAYS} column. */
final class CopyInserter implements RowInserter {
  private final TableWriter writer;
  private final Frame frame;
  private final List<ResultColumn> columns = new ArrayList<>();
  private final int[] suppliedColumnIndexes;
  private final int[] defaultedColumnIndexes;
  private final List<Expression> defaults;
  private long rowCount;

  CopyInserter(
      Transaction transaction,
      QualifiedName tableName,
      List<String> columnNames,
      ExecutionContext context,
      EngineServices services) {
    var catalog = new Catalog(transaction);
    Authorizer authorizer = services.createAuthorizer(transaction, context);
    var planner = new TablePlanner(catalog);
    TableDefinition table =
        authorizer.createResolver(catalog, context.getSearchPath()).getTable(tableName);
    List<Integer> columnIndexes = table.getCopiedColumnIndexes(columnNames);
    authorizer.require(Requirement.ofColumns(Securable.of(table), Privilege.INSERT, columnIndexes));
    TableReplication.requireWritable(table);
    for (int columnIndex : columnIndexes) {
      ColumnDefinition column = table.columns().get(columnIndex);
      columns.add(new ResultColumn(column.name(), column.getType(), column.typeModifier()));
    }
    suppliedColumnIndexes = columnIndexes.stream().mapToInt(Integer::intValue).toArray();
    defaultedColumnIndexes =
        IntStream.range(0, table.columns().size())
            .filter(i -> !columnIndexes.contains(i))
            .toArray();
    defaults =
        Arrays.stream(defaultedColumnIndexes)
            .mapToObj(i -> planner.bindDefault(table.columns().get(i)))
            .toList();
    writer = planner.createWriter(table, false);
    frame = planner.createFrame(transaction, context, services, DeferredActions.create(false));
  }

  @Override
  public List<ResultColumn> getColumns() {
    return columns;
  }

  @Override
  public void insertRow(@Nullable Object[] values) {
    frame.countRow();
    @Nullable Object[] row =
        new Object[suppliedColumnIndexes.length + defaultedColumnIndexes.length];
    for (int i = 0; i < suppliedColumnIndexes.length; i++) {
      Object value = values[i];
      ResultColumn column = columns.get(i);
      boolean hasModifier = column.typeModifier() != TypeModifiers.NONE;
      row[suppliedColumnIndexes[i]] =
          value != null && hasModifier
              ? TypeModifiers.apply(column.type(), column.typeModifier(), value, false)
              : value;
    }
    for (int i = 0; i < defaultedColumnIndexes.length; i++) {
      row[defaultedColumnIndexes[i]] = defaults.get(i).evaluate(frame);
    }
    writer.completeRow(frame, row);
    writer.insertRow(frame, row);
    rowCount++;
  }

  @Override
  public long finish() {
    frame.runDeferredActions();
    return rowCount;
  }

  @Override
  public void close() {
    frame.close();
  }
}
