package io.turnstile.subscriber.migration;

import io.turnstile.subscriber.source.Connector;
import io.turnstile.subscriber.source.SourceSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Shows that both sides have the same rows at the moment of the switch. A table is equal then if it
 * was equal in two earlier snapshots of one LSN, the stream has applied all later changes, and its
 * {@link TableLayout} is the same on each side as in the snapshot. Any other table is compared in
 * the pause.
 */
final class EqualityProof implements AutoCloseable {
  private record Layouts(Map<String, TableLayout> writer, Map<String, TableLayout> follower) {
    List<String> listTablesChangedSince(Layouts earlier) {
      return writer.keySet().stream()
          .filter(
              name ->
                  !Objects.equals(writer.get(name), earlier.writer.get(name))
                      || !Objects.equals(follower.get(name), earlier.follower.get(name)))
          .toList();
    }
  }

  private final Migration migration;
  private final Side writer;
  private final Side follower;
  private final Connector writerConnector;
  private final Connector followerConnector;
  private Layouts comparedLayouts = new Layouts(Map.of(), Map.of());

  EqualityProof(Migration migration, Side writer, Side follower) {
    this.migration = migration;
    this.writer = writer;
    this.follower = follower;
    writerConnector = writer.server().createConnector();
    followerConnector = follower.server().createConnector();
  }

  /** Its connections end with this object. */
  Connector getWriterConnector() {
    return writerConnector;
  }

  /** Must be called while no row of the writing side changes. */
  SourceSnapshot openWriterSnapshot() {
    return SourceSnapshot.openCurrent(writerConnector, RowComparison.CONNECTION_COUNT);
  }

  /** Must be called while the subscription has nothing to apply. */
  SourceSnapshot openFollowerSnapshot() {
    return SourceSnapshot.openCurrent(followerConnector, RowComparison.CONNECTION_COUNT);
  }

  /** Compares every table, and closes the snapshots. */
  void compareSnapshots(SourceSnapshot expected, SourceSnapshot actual) {
    RowComparison.Result result;
    try (expected;
        actual) {
      comparedLayouts =
          new Layouts(
              writer.readLayouts(expected.connections().getFirst(), false),
              follower.readLayouts(actual.connections().getFirst(), true));
      migration.printLine("Comparing the rows of " + comparedLayouts.writer.size() + " tables");
      result =
          compareTables(
              comparedLayouts, List.copyOf(comparedLayouts.writer.keySet()), expected, actual);
    }
    // PostgreSQL's snapshot shows a table as empty if it was truncated or rewritten since then.
    result
        .withoutTables(readLayouts().listTablesChangedSince(comparedLayouts))
        .requireEqualRows(migration);
  }

  /** Must be called in the pause, after the stream has applied the last change. */
  void compareChangedTables(Deadline pause) {
    while (true) {
      Layouts layouts = readLayouts();
      List<String> changedTables = layouts.listTablesChangedSince(comparedLayouts);
      if (changedTables.isEmpty()) {
        return;
      }
      migration.printLine(
          "Comparing again, after a truncation or a schema change: "
              + String.join(", ", changedTables));
      pause
          .callBeforeEnd(
              "the comparison",
              () -> {
                try (SourceSnapshot expected = openWriterSnapshot();
                    SourceSnapshot actual = openFollowerSnapshot()) {
                  return compareTables(layouts, changedTables, expected, actual);
                }
              })
          .requireEqualRows(migration);
      comparedLayouts = layouts;
    }
  }

  private static RowComparison.Result compareTables(
      Layouts layouts, List<String> names, SourceSnapshot expected, SourceSnapshot actual) {
    return RowComparison.compareTables(
        names.stream()
            .map(
                name -> {
                  TableLayout layout = Objects.requireNonNull(layouts.writer.get(name));
                  return new RowComparison.Table(
                      name,
                      layout.columns(),
                      layout.isPartitioned()
                          || Optional.ofNullable(layouts.follower.get(name))
                              .filter(TableLayout::isPartitioned)
                              .isPresent());
                })
            .toList(),
        expected,
        actual);
  }

  private Layouts readLayouts() {
    return new Layouts(
        writer.server().callOnSession(session -> writer.readLayouts(session, false)),
        follower.server().callOnSession(session -> follower.readLayouts(session, true)));
  }

  @Override
  public void close() {
    writerConnector.close();
    followerConnector.close();
  }
}
