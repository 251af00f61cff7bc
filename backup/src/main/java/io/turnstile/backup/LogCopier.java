package io.turnstile.backup;

import io.turnstile.backup.BackupException.Kind;
import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.replication.LogReader;
import io.turnstile.runtime.Release;
import io.turnstile.transport.Address;
import io.turnstile.transport.Network;
import java.util.concurrent.CompletableFuture;

/** Extends a change log outside a node. Methods block. */
record LogCopier(ChangeLog changeLog) {
  Cursor getEnd() {
    return changeLog.getBounds().orElseThrow().end();
  }

  static CompletableFuture<ChangeLog.ReadResult> startFetch(
      Network network, Address address, Cursor cursor) {
    return network.call(
        address,
        LogReader.READ,
        new LogReader.Request(cursor, LogReader.MAX_READ_BYTES),
        ClusterConnection.CALL_TIMEOUT);
  }

  void appendBatch(Batch batch) {
    ChangeLog.AppendResult result = changeLog.append(batch);
    if (result == ChangeLog.AppendResult.VERSION_REFUSED) {
      Release.CURRENT.checkReads(
          "the log after position=" + getEnd().position(),
          batch.findLastMembership().orElseThrow().clusterVersion());
    }
    if (result != ChangeLog.AppendResult.APPENDED) {
      throw new BackupException(
          Kind.FAILURE,
          "cannot store the log after position=" + getEnd().position() + ": " + result);
    }
  }
}
