package io.turnstile.subscriber.migration;

import static io.turnstile.subscriber.migration.Migration.NAME;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Checks that the stream from {@code writer} to {@code follower} has every change of a row. */
record CutoverCheck(Server writer, Server follower) {
  /** Returns the writer's tables. */
  List<String> requireFollowedTables() {
    List<String> tables = List.copyOf(writer.listColumnsByTable().keySet());
    List<String> problems = new ArrayList<>(writer.listObjectsMissingFrom(follower));
    Set<String> publishedTables =
        Set.copyOf(
            writer
                .queryRows(
                    "SELECT schemaname, tablename FROM pg_publication_tables WHERE pubname = '%s'"
                        .formatted(NAME))
                .stream()
                .map(Server::formatName)
                .toList());
    Set<String> copiedTables = Migration.listCopiedTables(follower);
    for (String table : tables) {
      if (!publishedTables.contains(table)) {
        problems.add("table " + table + " is not in publication " + NAME);
      } else if (!copiedTables.contains(table)) {
        problems.add(
            "table %s is not copied yet; run ALTER SUBSCRIPTION %s REFRESH PUBLICATION in %s, and wait for the copy"
                .formatted(table, NAME, follower.getName()));
      }
    }
    if (writer.hasRows(
        Migration.PUBLICATION
            + " AND NOT (pubinsert AND pubupdate AND pubdelete AND pubtruncate)")) {
      problems.add("publication " + NAME + " omits an operation");
    }
    if (writer.callOnSession(
        session -> !session.isTurnstile() && session.getMajorVersion() >= 15)) {
      writer
          .listRelations(
              "c.oid IN (SELECT prrelid FROM pg_publication_rel WHERE (prqual IS NOT NULL OR prattrs IS NOT NULL) AND prpubid IN (SELECT oid FROM %s))"
                  .formatted(Migration.PUBLICATION))
          .forEach(
              table ->
                  problems.add(
                      "table " + table + " is published with a row filter or a column list"));
    }
    writer
        .listRelations("c.relkind = 'r' AND c.relpersistence = 'u'")
        .forEach(
            table ->
                problems.add("table " + table + " is unlogged; use ALTER TABLE ... SET LOGGED"));
    listOtherSubscriptions(writer)
        .forEach(
            name ->
                problems.add(
                    "subscription " + name + " would still write after the cutover; disable it"));
    if (!problems.isEmpty()) {
      throw new MigrationException(
          "%s does not get all changes of %s: %s"
              .formatted(follower.getName(), writer.getName(), String.join("; ", problems)));
    }
    return tables;
  }

  /** Neither a statement trigger nor {@code READ ONLY} stops a subscription's changes. */
  static List<String> listOtherSubscriptions(Server server) {
    return server.queryColumn(
        "SELECT subname FROM %s AND subenabled AND subname <> '%s'"
            .formatted(Migration.DATABASE_SUBSCRIPTIONS, NAME));
  }
}
