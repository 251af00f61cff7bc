package io.turnstile.storage.benchmark;

import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Resets a change log and appends generated transactions to it. Used by one thread. */
final class LogFeeder {
  private static final LogKey LOG_KEY = new LogKey(1L << 50, 1, new LogPosition(1));

  private final ChangeLog changeLog;
  private Cursor cursor = Cursor.createInitial(new UUID(1, 1));
  private long logicalBytes;

  LogFeeder(ChangeLog changeLog) {
    this.changeLog = changeLog;
    changeLog.reset(cursor);
  }

  Cursor getCursor() {
    return cursor;
  }

  /** Returns the size of all appended keys and values. */
  long getLogicalBytes() {
    return logicalBytes;
  }

  void appendBatch(List<List<Mutation>> transactions) {
    List<LogRecord> records = new ArrayList<>();
    for (List<Mutation> mutations : transactions) {
      records.add(new LogRecord.Commit(LOG_KEY, mutations));
      mutations.forEach(
          mutation -> logicalBytes += mutation.key().length + mutation.value().length);
    }
    Batch batch = Batch.create(1, cursor, records);
    ChangeLog.AppendResult result = changeLog.append(batch);
    if (result != ChangeLog.AppendResult.APPENDED) {
      throw new IllegalStateException("append returned result=" + result);
    }
    cursor = batch.getEndCursor();
  }
}
