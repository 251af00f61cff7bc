package io.turnstile.sql.replication;

import io.turnstile.log.RowChanges;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.TableDefinition;

/** How a commit names a table whose changes it counts; {@code relationId} is that of its rows. */
public record CountedTable(long relationId, ObjectName name) {
  public static RowChanges.Table encodeTable(TableDefinition table) {
    var output = new BinaryWriter(32);
    output.writeVarLong(table.getPrimaryIndex().relationId());
    ObjectName.CODEC.write(table.fullName(), output);
    return new RowChanges.Table(output.toByteArray());
  }

  public static CountedTable decodeTable(RowChanges.Table table) {
    var input = new BinaryReader(table.getBytes());
    return new CountedTable(input.readVarLong(), ObjectName.CODEC.read(input));
  }
}
