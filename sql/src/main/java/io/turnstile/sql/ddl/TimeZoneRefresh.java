package io.turnstile.sql.ddl;

import io.turnstile.sql.catalog.ClusterTimeZones;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.parser.ChangedExpressions;
import io.turnstile.sql.parser.SchemaStatement.DropConstraint;
import io.turnstile.sql.type.TimeZoneDatabase;
import java.util.Arrays;

/**
 * {@code ALTER SYSTEM REFRESH TIME ZONE RULES}. One transaction stores the rules of this node's JDK
 * and recomputes all that depends on them, so a violation changes nothing.
 */
final class TimeZoneRefresh {
  private TimeZoneRefresh() {}

  static void refreshRules(SchemaEditor editor) {
    TimeZoneDatabase current = editor.readTimeZones();
    TimeZoneDatabase jdk = TimeZoneDatabase.readJdk();
    TimeZoneDatabase updated =
        jdk.getVersion().compareTo(current.getVersion()) < 0 ? current : current.updateFrom(jdk);
    byte[] encoded = updated.encode();
    boolean hasChanged = !Arrays.equals(encoded, current.encode());
    if (hasChanged) {
      ClusterTimeZones.write(encoded, editor.getTransaction());
    }
    for (TableDefinition table : editor.getCatalog().listTables()) {
      editor.runAsOwner(table, () -> validateChecks(editor, table, hasChanged));
      rebuildIndexes(editor, table, hasChanged);
    }
    editor.sendNotice(
        "the time zone rules are those of %s; the cluster had %s, and this node's JDK has %s"
            .formatted(updated.getVersion(), current.getVersion(), jdk.getVersion()));
  }

  private static void validateChecks(
      SchemaEditor editor, TableDefinition table, boolean hasChanged) {
    var constraints = new ConstraintChanges(editor);
    for (TableDefinition.Check check : table.checks()) {
      var unvalidated = table.findUnvalidated(check.name()).orElse(null);
      if (unvalidated != null && unvalidated.isUpgraded()) {
        if (ChangedExpressions.dependedOnJdk(check.expression())) {
          constraints.validateConstraint(table.fullName(), check.name());
        }
      } else if (hasChanged && ChangedExpressions.usesZoneRules(check.expression())) {
        if (unvalidated == null) {
          editor.visitRows(
              editor
                  .getCatalog()
                  .getTable(table.fullName())
                  .retainConstraints(check.name()::equals),
              ConstraintChanges::validateRow);
        } else if (unvalidated.isProvisional()) {
          // This and the next end an online validation, which has used the earlier rules.
          constraints.dropConstraint(table, new DropConstraint(check.name(), false, false));
        } else {
          constraints.endValidation(table.fullName(), unvalidated);
        }
      }
    }
  }

  private static void rebuildIndexes(
      SchemaEditor editor, TableDefinition table, boolean hasChanged) {
    for (IndexDefinition index : table.indexes()) {
      if (hasChanged && table.listExpressions(index).anyMatch(ChangedExpressions::usesZoneRules)) {
        new IndexChanges(editor).rebuildIndex(table.fullName(), index);
      }
    }
  }
}
