package io.turnstile.sql.ddl;

import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.executor.TableWriter;
import io.turnstile.sql.expression.Frame;
import org.jspecify.annotations.Nullable;

/** A declared change that writers already maintain, and that the table's older rows still lack. */
interface PendingChange {
  /** A change that processes the rows in the order of their keys. */
  interface OfRows extends PendingChange {
    /** Returns the definition whose writer {@link #processRow} receives. */
    TableDefinition getWrittenTable(TableDefinition table);

    void processRow(TableWriter writer, Frame frame, byte[] key, @Nullable Object[] row);

    /** Checks, without writing, what only a snapshot with all processed rows can show. */
    default void verifyRows(SchemaEditor editor, TableDefinition table) {}
  }

  /** Returns false if another schema change has removed, invalidated or published this one. */
  boolean isDeclaredIn(TableDefinition table);

  /** Returns whether an equal statement or another node has published the change. */
  default boolean isPublishedIn(TableDefinition table) {
    return false;
  }

  void publishChange(SchemaEditor editor, TableDefinition table);

  void removeDeclaration(SchemaEditor editor, TableDefinition table);
}
