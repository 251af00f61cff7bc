package io.turnstile.sql.systemcatalog;

import io.turnstile.sequencer.lock.LockUse;
import io.turnstile.sql.activity.ClusterActivity;
import io.turnstile.sql.activity.SessionActivity;
import io.turnstile.sql.function.AdvisoryLocks;
import io.turnstile.sql.function.SystemFunctions;
import io.turnstile.sql.type.Numbers;
import java.util.List;
import java.util.Map;

/** The rows of {@code pg_stat_activity} and {@code pg_locks}, which cover all nodes. */
final class ActivityRows {
  private static final long BYTES_PER_SESSION = 512;
  private static final long BYTES_PER_LOCK = 128;
  private static final String ROW_LOCK_TYPE = "transactionid";
  private static final String ADVISORY_LOCK_TYPE = "advisory";

  private ActivityRows() {}

  /** What a session does is shown only to those who can monitor its user. */
  static void addSessions(SystemCatalog catalog, Rows rows) {
    ClusterActivity activity = getActivity(catalog);

    Map<String, Long> roleOids = AccessRows.listRoleOids(catalog);
    for (SessionActivity session : activity.getSessions()) {
      String userName = session.client().userName();
      Rows.Row row =
          rows.addRow()
              .set("datid", ServerRows.DATABASE_OID)
              .set("datname", SystemFunctions.DATABASE_NAME)
              .set("pid", session.processId())
              .set("usesysid", roleOids.get(userName))
              .set("usename", userName)
              .set("application_name", session.client().applicationName())
              .set("backend_xid", session.transactionId().map(Object::toString).orElse(null))
              .set("query", "<insufficient privilege>")
              .set("node_id", session.nodeId());
      if (catalog.getCurrentPrincipal().canMonitor(userName)) {
        setPrivateColumns(row, session);
        setWaitEvent(row, session, activity);
      }
    }
  }

  private static void setPrivateColumns(Rows.Row row, SessionActivity session) {
    SessionActivity.Progress progress = session.progress();
    row.set("client_addr", session.client().host())
        .set("client_port", session.client().port())
        .set("backend_start", session.client().connectTimestamp())
        .set("xact_start", progress.transactionTimestamp().orElse(null))
        .set("query_start", progress.queryTimestamp().orElse(null))
        .set("state_change", progress.stateTimestamp())
        .set("state", progress.state().getDisplayName())
        .set("query", progress.query())
        .set("backend_type", "client backend");
  }

  private static void setWaitEvent(
      Rows.Row row, SessionActivity session, ClusterActivity activity) {
    if (session.progress().state() != SessionActivity.State.ACTIVE) {
      row.set("wait_event_type", "Client").set("wait_event", "ClientRead");
    } else if (session.awaitedAdvisoryLock().isPresent()) {
      row.set("wait_event_type", "Lock").set("wait_event", ADVISORY_LOCK_TYPE);
    } else if (activity.findBlockingTransaction(session).isPresent()) {
      row.set("wait_event_type", "Lock").set("wait_event", ROW_LOCK_TYPE);
    }
  }

  /** As in PostgreSQL, a wait for a row appears as a wait for the transaction that holds it. */
  static void addLocks(SystemCatalog catalog, Rows rows) {
    ClusterActivity activity = getActivity(catalog);
    for (LockUse use : activity.getRowLocks()) {
      addRowLock(rows, activity, use, use.transaction());
      use.blocker().ifPresent(blocker -> addRowLock(rows, activity, use, blocker));
    }
    for (SessionActivity session : activity.getSessions()) {
      session.advisoryLocks().forEach(lock -> addAdvisoryLock(rows, session, lock, true));
      session.awaitedAdvisoryLock().ifPresent(lock -> addAdvisoryLock(rows, session, lock, false));
    }
  }

  static List<Long> listBlockers(SystemCatalog catalog, int processId) {
    return getActivity(catalog).listBlockingProcessIds(processId).stream()
        .map(Integer::longValue)
        .toList();
  }

  private static void addRowLock(
      Rows rows, ClusterActivity activity, LockUse use, LockUse.TransactionId holder) {
    boolean isGranted = holder.equals(use.transaction());
    addLock(rows, ROW_LOCK_TYPE, !isGranted, isGranted)
        .set("transactionid", holder.toString())
        .set("virtualtransaction", use.transaction().toString())
        .set("pid", activity.findProcessId(use.transaction()).orElse(null));
  }

  private static void addAdvisoryLock(
      Rows rows, SessionActivity session, AdvisoryLocks.Lock lock, boolean isGranted) {
    addLock(rows, ADVISORY_LOCK_TYPE, lock.isShared(), isGranted)
        .set("database", ServerRows.DATABASE_OID)
        .set("classid", lock.key() >>> Integer.SIZE)
        .set("objid", lock.key() & Numbers.MAX_OID)
        .set("objsubid", lock.isPair() ? 2 : 1)
        .set("virtualtransaction", session.transactionId().map(Object::toString).orElse(null))
        .set("pid", session.processId());
  }

  private static Rows.Row addLock(Rows rows, String type, boolean isShared, boolean isGranted) {
    return rows.addRow()
        .set("locktype", type)
        .set("mode", isShared ? "ShareLock" : "ExclusiveLock")
        .set("granted", isGranted)
        .set("fastpath", false);
  }

  /** Asks the nodes once for each statement, so that its tables and functions agree. */
  private static ClusterActivity getActivity(SystemCatalog catalog) {
    return catalog.getCachedValue(
        "activity",
        () -> {
          ClusterActivity activity = catalog.getContext().getClusterSessions().collectActivity();
          catalog.reserveMemory(
              activity.getSessions().stream().mapToLong(ActivityRows::estimateHeapBytes).sum());
          return activity;
        });
  }

  private static long estimateHeapBytes(SessionActivity session) {
    return BYTES_PER_SESSION
        + (long) Character.BYTES * session.progress().query().length()
        + BYTES_PER_LOCK * session.advisoryLocks().size();
  }
}
