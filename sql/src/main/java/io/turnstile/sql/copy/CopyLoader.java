package io.turnstile.sql.copy;

import io.turnstile.sql.ResultColumn;
import io.turnstile.sql.RowInserter;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.function.FunctionContext;
import io.turnstile.sql.type.BinaryFormat;
import io.turnstile.sql.type.TypeModifiers;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses the input of {@code COPY FROM} and inserts its rows. */
public final class CopyLoader {
  private final String tableName;
  private final RowInserter inserter;
  private final CopyOptions options;
  private final FunctionContext context;
  private final List<ResultColumn> columns;
  private final FieldSplitter splitter;
  private final boolean[] isForcedNotNull;
  private final boolean[] isForcedNull;

  /** The column whose value is being parsed, for the context of an error. */
  private int parsedColumnIndex = -1;

  public CopyLoader(
      String tableName, RowInserter inserter, CopyOptions options, FunctionContext context) {
    this.tableName = tableName;
    this.inserter = inserter;
    this.options = options;
    this.context = context;
    columns = inserter.getColumns();
    splitter = new FieldSplitter(options);
    isForcedNotNull = options.getForcedFlags("force_not_null", columns);
    isForcedNull = options.getForcedFlags("force_null", columns);
  }

  /**
   * Reads chunks until {@code source} returns null, and returns the row count.
   *
   * @param memoryReserver receives the bytes that an unusually long record is about to allocate
   */
  public long loadRows(Supplier<byte @Nullable []> source, LongConsumer memoryReserver) {
    if (options.isBinary()) {
      var reader = new BinaryRecords(source, memoryReserver);
      runWithContext(() -> loadBinaryRows(reader), reader::getRecordNumber);
    } else {
      var reader = new RecordReader(source, memoryReserver, options);
      runWithContext(() -> loadTextRows(reader), reader::getLineNumber);
    }
    return inserter.finish();
  }

  private void runWithContext(Runnable loading, LongSupplier lineNumber) {
    try {
      loading.run();
    } catch (SqlException exception) {
      throw exception.withContext(
          "COPY "
              + tableName
              + ", line "
              + lineNumber.getAsLong()
              + (parsedColumnIndex < 0 ? "" : ", column " + columns.get(parsedColumnIndex).name()));
    }
  }

  private void loadTextRows(RecordReader reader) {
    CharBuffer record = reader.readRecord();
    if (record != null && options.header() != CopyOptions.Header.ABSENT) {
      checkHeader(record);
      record = reader.readRecord();
    }
    for (; record != null; record = reader.readRecord()) {
      context.checkCancellation();
      insertRow(parseRow(record));
    }
  }

  private void loadBinaryRows(BinaryRecords reader) {
    reader.readHeader();
    for (@Nullable Object[] values = reader.readRecord(columns.size());
        values != null;
        values = reader.readRecord(columns.size())) {
      for (parsedColumnIndex = 0; parsedColumnIndex < values.length; parsedColumnIndex++) {
        if (values[parsedColumnIndex] instanceof byte[] field) {
          values[parsedColumnIndex] =
              BinaryFormat.decode(columns.get(parsedColumnIndex).type(), ByteBuffer.wrap(field));
        }
      }
      parsedColumnIndex = -1;
      context.checkCancellation();
      insertRow(values);
    }
  }

  /** The inserter applies the type modifiers. After a failure, this finds the column to name. */
  private void insertRow(@Nullable Object[] values) {
    try {
      inserter.insertRow(values);
    } catch (SqlException exception) {
      for (parsedColumnIndex = 0; parsedColumnIndex < values.length; parsedColumnIndex++) {
        ResultColumn column = columns.get(parsedColumnIndex);
        Object value = values[parsedColumnIndex];
        if (value != null && column.typeModifier() != TypeModifiers.NONE) {
          var _ = TypeModifiers.apply(column.type(), column.typeModifier(), value, false);
        }
      }
      parsedColumnIndex = -1;
      throw exception;
    }
  }

  private void checkHeader(CharBuffer record) {
    if (options.header() != CopyOptions.Header.MATCH) {
      return;
    }
    splitter.startRecord(record);
    List<String> names = columns.stream().map(ResultColumn::name).toList();
    boolean isMatch =
        names.stream().allMatch(name -> splitter.hasField() && name.equals(splitter.readField()));
    if (!isMatch || splitter.hasField()) {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "header line does not match the columns " + String.join(", ", names));
    }
  }

  private @Nullable Object[] parseRow(CharBuffer record) {
    splitter.startRecord(record);
    @Nullable Object[] values = new Object[columns.size()];
    int fieldCount = 0;
    while (fieldCount < values.length && splitter.hasField()) {
      values[fieldCount++] = splitter.readField();
    }
    if (splitter.hasField() && (values.length > 0 || record.hasRemaining())) {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT, "extra data after last expected column");
    }
    for (int index = 0; index < values.length; index++) {
      if (index == fieldCount) {
        throw new SqlException(
            SqlState.BAD_COPY_FILE_FORMAT,
            "missing data for column \"" + columns.get(index).name() + "\"");
      }
      String field = (String) values[index];
      if (field == null && isForcedNotNull[index]) {
        field = options.nullText();
      } else if (isForcedNull[index] && options.nullText().equals(field)) {
        field = null;
      }
      parsedColumnIndex = index;
      values[index] =
          field == null ? null : columns.get(index).type().parseText(field, context.getTimeZone());
      parsedColumnIndex = -1;
    }
    return values;
  }
}
