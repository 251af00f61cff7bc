package io.turnstile.replication;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Serves single reads of the change log, for repairs and tools. */
public final class LogReader {
  /** The arguments of {@link ChangeLog#read}; the server limits {@code maxBytes} to 4 MiB. */
  public record Request(Cursor cursor, int maxBytes) {}

  public static final int MAX_READ_BYTES = 4 << 20;

  public static final RpcMethod<Request, ChangeLog.ReadResult> READ =
      RpcMethod.of("log.read", TrafficClass.BULK, Request.class, ChangeLog.ReadResult.class);

  public static final RpcMethod<ChangeLog.RepairRequest, ChangeLog.RepairResponse> READ_FOR_REPAIR =
      RpcMethod.of(
          "log.readForRepair",
          TrafficClass.BULK,
          ChangeLog.RepairRequest.class,
          ChangeLog.RepairResponse.class);

  private LogReader() {}

  static void register(Network network, ChangeLog changeLog, Executor diskReaders) {
    network.register(
        READ,
        diskReaders,
        request ->
            CompletableFuture.completedFuture(
                changeLog.read(request.cursor, Math.min(request.maxBytes, MAX_READ_BYTES))));
    network.register(
        READ_FOR_REPAIR,
        diskReaders,
        request ->
            CompletableFuture.completedFuture(
                changeLog
                    .getRepair()
                    .readForRepair(
                        new ChangeLog.RepairRequest(
                            request.cursor(),
                            Math.min(request.maxBytes(), MAX_READ_BYTES),
                            request.laterCursors()))));
  }
}
