package io.turnstile.subscriber.source;

import static io.turnstile.sql.parser.Identifiers.quoteLiteral;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.parser.Identifiers;
import io.turnstile.sql.subscription.SourceCommit;
import io.turnstile.sql.subscription.SourceMarker;
import io.turnstile.sql.subscription.SourcePosition;
import io.turnstile.sql.type.UnsignedValues;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** A subscription's replication slot on its source. The methods block. */
public record SourceSlot(Connector connector, String name) {
  static final String GAP_HINT = "Drop the subscription, empty its tables, and create it again.";

  static final Duration QUERY_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration BUSY_RETRY_INTERVAL = Duration.ofMillis(50);
  private static final int BUSY_ATTEMPT_COUNT = 60;

  /**
   * An open stream, which continues exactly at {@code start}; {@code serverLsn} ends its backlog.
   *
   * @param confirmedLsn that of the slot
   * @param repeatedCommit the stream's actual start, for a {@link HistoryCheck}
   * @param standby a second connection, if the source is a standby
   * @param partitionKeysByRootOid the partitions' identities, for each table whose replica identity
   *     has a column that a partition's lacks
   */
  public record Stream(
      SqlConnection connection,
      PGReplicationStream messages,
      SourcePosition start,
      long serverLsn,
      long confirmedLsn,
      Optional<SourceCommit> repeatedCommit,
      Optional<SqlConnection> standby,
      Map<Long, List<List<String>>> partitionKeysByRootOid)
      implements AutoCloseable {
    /**
     * Fails unless all that was received is from the timeline of {@code start}. A stream outlives
     * the promotion of its standby, and does not announce it. The next stream checks the new
     * timeline's history.
     */
    public void requireSameTimeline() {
      long timeline =
          standby.map(server -> identifySystem(server).timeline()).orElse(start.timeline());
      if (timeline != start.timeline()) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE, "the source has changed to timeline=" + timeline);
      }
    }

    @Override
    public void close() {
      connection.close();
      standby.ifPresent(SqlConnection::close);
    }
  }

  public SourcePosition create() {
    try (SqlConnection connection = connector.connectForReplication(Connector.LONG_TIMEOUT)) {
      SourcePosition server = identifySystem(connection);
      return server.withLsn(
          UnsignedValues.parseLsn(
              connection
                  .queryRows(
                      "CREATE_REPLICATION_SLOT %s LOGICAL pgoutput NOEXPORT_SNAPSHOT"
                          .formatted(Identifiers.quote(name)))
                  .getFirst()
                  .get(1)));
    }
  }

  /** Waits until the slot is free, and drops it if it exists. */
  public void drop() {
    try (SqlConnection connection = connector.connectForReplication(Connector.LONG_TIMEOUT)) {
      dropIfExists(connection, name);
      dropIfExists(connection, getSnapshotSlotName());
    }
  }

  /** Exports a snapshot, and imports it into {@code connectionCount} new connections. */
  public SourceSnapshot openSnapshot(int connectionCount) {
    try (SqlConnection exporter = connector.connectForReplication(Connector.LONG_TIMEOUT)) {
      // Turnstile has no temporary slots, so a fixed name lets the next attempt remove a leftover.
      boolean isTemporary = !exporter.isTurnstile();
      String slotName =
          isTemporary
              ? "turnstile_" + UUID.randomUUID().toString().replace("-", "")
              : getSnapshotSlotName();
      if (!isTemporary) {
        dropIfExists(exporter, slotName);
      }
      List<String> slot =
          exporter
              .queryRows(
                  "CREATE_REPLICATION_SLOT %s %s LOGICAL pgoutput EXPORT_SNAPSHOT"
                      .formatted(slotName, isTemporary ? "TEMPORARY" : ""))
              .getFirst();
      var snapshot =
          SourceSnapshot.open(
              connector,
              connectionCount,
              UnsignedValues.parseLsn(slot.get(1)),
              "SET TRANSACTION SNAPSHOT " + quoteLiteral(slot.get(2)));
      dropIfExists(exporter, slotName);
      return snapshot;
    }
  }

  private String getSnapshotSlotName() {
    return "turnstile_snapshot_"
        + UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)).toString().replace("-", "");
  }

  private static void dropIfExists(SqlConnection connection, String slotName) {
    try {
      connection.execute("DROP_REPLICATION_SLOT " + Identifiers.quote(slotName) + " WAIT");
    } catch (SqlException e) {
      if (e.getState() != SqlState.UNDEFINED_OBJECT) {
        throw e;
      }
    }
  }

  /**
   * Starts the stream at {@code position}, or at the slot's if that is unknown. Fails if the source
   * cannot continue there, because it would otherwise skip the gap without an error.
   */
  public Stream startStream(
      List<String> publicationNames,
      SourcePosition position,
      Optional<SourceCommit> lastCommit,
      Optional<SourceMarker> marker) {
    SqlConnection connection = connector.connectForReplication(QUERY_TIMEOUT);
    try {
      boolean isPostgres = !connection.isTurnstile();
      boolean isStandby =
          isPostgres && connection.queryValue("SELECT pg_is_in_recovery()").equals("t");
      // Turnstile refuses an LSN of another history by itself.
      Optional<SourceCommit> repeatedCommit = lastCommit.filter(_ -> isPostgres);
      SourcePosition server = identifySystem(connection);
      boolean isKnown = !position.equals(SourcePosition.UNKNOWN);
      if (isKnown) {
        requireSameHistory(connection, server, position);
      }
      if (marker.isPresent()
          && repeatedCommit.isPresent()
          && repeatedCommit.get().timestamp().isEmpty()) {
        new MarkerCheck(this, repeatedCommit.get().lsn())
            .requireHistory(marker.get(), publicationNames, position.lsn());
      }
      Map<Long, List<List<String>>> partitionKeysByRootOid =
          isPostgres ? readPartitionKeys(connection) : Map.of();
      PGReplicationStream messages =
          acquireSlot(
              connection,
              publicationNames,
              repeatedCommit.map(SourceCommit::lsn).orElse(position.lsn()));
      // With a read timeout, pgjdbc would return from the middle of a message, and lose its start.
      connection.removeReadTimeout();
      // Only now can nothing else advance the slot.
      long confirmedLsn = readConfirmedLsn();
      if (isKnown && confirmedLsn > position.lsn()) {
        throw createGapError(
            "slot \"%s\" has confirmed_flush_lsn=%s, which is after the applied lsn=%s"
                .formatted(
                    name,
                    UnsignedValues.formatLsn(confirmedLsn),
                    UnsignedValues.formatLsn(position.lsn())));
      }
      return new Stream(
          connection,
          messages,
          server.withLsn(isKnown ? position.lsn() : confirmedLsn),
          server.lsn(),
          confirmedLsn,
          repeatedCommit,
          isStandby
              ? Optional.of(connector.connectForReplication(QUERY_TIMEOUT))
              : Optional.empty(),
          partitionKeysByRootOid);
    } catch (RuntimeException e) {
      connection.close();
      throw e;
    }
  }

  /** The stream describes only a root's identity, although it sends the keys of its partitions. */
  private static Map<Long, List<List<String>>> readPartitionKeys(SqlConnection connection) {
    List<List<String>> rows =
        connection.queryRows(
            """
            WITH identities AS NOT MATERIALIZED (
              SELECT c.oid, relkind, relispartition, ARRAY(
                SELECT attname FROM pg_attribute
                WHERE attrelid = c.oid AND attnum = ANY (indkey[0:indnkeyatts - 1])) AS names
              FROM pg_class c JOIN pg_index ON indrelid = c.oid
              WHERE (relreplident = 'd' AND indisprimary) OR (relreplident = 'i' AND indisreplident)),
            keys AS (
              SELECT DISTINCT root.oid, leaf.names, bool_and(leaf.names @> root.names) OVER (PARTITION BY root.oid) AS is_covered
              FROM identities leaf, pg_partition_ancestors(leaf.oid) ancestor, identities root
              WHERE leaf.relispartition AND leaf.relkind = 'r' AND root.oid = ancestor.relid AND root.relkind = 'p')
            SELECT oid, names, unnest(names) FROM keys WHERE NOT is_covered""");
    Map<Long, List<List<String>>> keysByRootOid = new HashMap<>();
    rows.stream()
        .collect(
            Collectors.groupingBy(
                row -> row.subList(0, 2), Collectors.mapping(List::getLast, Collectors.toList())))
        .forEach(
            (group, columnNames) ->
                keysByRootOid
                    .computeIfAbsent(Long.valueOf(group.getFirst()), _ -> new ArrayList<>())
                    .add(columnNames));
    return keysByRootOid;
  }

  private PGReplicationStream acquireSlot(
      SqlConnection connection, List<String> publicationNames, long startLsn) {
    String publications = formatPublicationNames(publicationNames);
    return retryWhileBusy(
        () ->
            connection.call(
                () ->
                    connection
                        .getDriverConnection()
                        .getReplicationAPI()
                        .replicationStream()
                        .logical()
                        .withSlotName(Identifiers.quote(name))
                        .withStartPosition(LogSequenceNumber.valueOf(startLsn))
                        .withSlotOption("proto_version", 1)
                        .withSlotOption("publication_names", publications.replace("'", "''"))
                        .withAutomaticFlush(false)
                        // With 0, the driver looks for input only once a second.
                        .withStatusInterval(1, TimeUnit.HOURS)
                        .start()));
  }

  static String formatPublicationNames(List<String> publicationNames) {
    return publicationNames.stream().map(Identifiers::quote).collect(Collectors.joining(","));
  }

  /** The source releases the slot of a closed connection shortly afterwards. */
  static <T> T retryWhileBusy(Supplier<T> acquisition) {
    for (int attempt = 1; ; attempt++) {
      try {
        return acquisition.get();
      } catch (SqlException e) {
        if (e.getState() != SqlState.OBJECT_IN_USE || attempt == BUSY_ATTEMPT_COUNT) {
          throw e;
        }
        LockSupport.parkNanos(BUSY_RETRY_INTERVAL.toNanos());
      }
    }
  }

  /** Asks on a new connection, so that it also fails if the source is unreachable. */
  public void requireActive() {
    if (!queryColumn("active").equals("t")) {
      throw new SqlException(SqlState.CONNECTION_FAILURE, "the source has ended the stream");
    }
  }

  long readConfirmedLsn() {
    String lsn = queryColumn("confirmed_flush_lsn");
    if (lsn.isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "replication slot \"" + name + "\" does not exist");
    }
    return UnsignedValues.parseLsn(lsn);
  }

  private String queryColumn(String columnName) {
    try (SqlConnection connection = connector.connect(QUERY_TIMEOUT)) {
      return connection.queryValue(
          "SELECT %s FROM pg_replication_slots WHERE slot_name = %s"
              .formatted(columnName, quoteLiteral(name)));
    }
  }

  private static SourcePosition identifySystem(SqlConnection connection) {
    List<String> row = connection.queryRows("IDENTIFY_SYSTEM").getFirst();
    return new SourcePosition(
        row.get(0), Long.parseLong(row.get(1)), UnsignedValues.parseLsn(row.get(2)));
  }

  /** A standby that was promoted, or a restored server, can lack transactions that were applied. */
  private static void requireSameHistory(
      SqlConnection connection, SourcePosition server, SourcePosition applied) {
    if (!server.systemId().equals(applied.systemId())) {
      throw createGapError(
          "the source has systemid=%s; expected %s"
              .formatted(server.systemId(), applied.systemId()));
    }
    long endLsn =
        server.timeline() == applied.timeline()
            ? server.lsn()
            : server.timeline() < applied.timeline()
                ? 0
                : findTimelineEnd(connection, server.timeline(), applied.timeline());
    if (endLsn < applied.lsn()) {
      throw createGapError(
          "the source has timeline=%d only until lsn=%s, which is before the applied lsn=%s"
              .formatted(
                  applied.timeline(),
                  UnsignedValues.formatLsn(endLsn),
                  UnsignedValues.formatLsn(applied.lsn())));
    }
  }

  /** Returns 0 if {@code timeline} is no ancestor of {@code serverTimeline}. */
  private static long findTimelineEnd(
      SqlConnection connection, long serverTimeline, long timeline) {
    return connection
        .queryRows("TIMELINE_HISTORY " + serverTimeline)
        .getFirst()
        .get(1)
        .lines()
        .map(line -> line.split("\t", -1))
        .filter(fields -> fields[0].equals(Long.toString(timeline)))
        .mapToLong(fields -> UnsignedValues.parseLsn(fields[1]))
        .findAny()
        .orElse(0);
  }

  static SqlException createGapError(String message) {
    return new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message).withHint(GAP_HINT);
  }
}
