package io.turnstile.log;

import io.turnstile.runtime.Codec;
import java.util.UUID;

/** A batch boundary: the position of the batch's last record and the chained hash up to there. */
public record Cursor(UUID clusterId, LogPosition position, long hash) {
  public static final Codec<Cursor> CODEC =
      Codec.of(
          (cursor, writer) -> {
            writer.writeLong(cursor.clusterId.getMostSignificantBits());
            writer.writeLong(cursor.clusterId.getLeastSignificantBits());
            writer.writeLong(cursor.position.value());
            writer.writeLong(cursor.hash);
          },
          reader ->
              new Cursor(
                  new UUID(reader.readLong(), reader.readLong()),
                  new LogPosition(reader.readLong()),
                  reader.readLong()));

  /**
   * Leaves a restored cluster at least 2^44 positions whose LSNs are positive as signed numbers.
   */
  private static final long MIN_RESTORED_POSITION = 1L << 43;

  /**
   * Returns the cursor at which a cluster from a backup begins. The random cluster ID selects its
   * position, so that an LSN of the backup's cluster, or of another restore, is outside its log.
   * See journal/restored-positions.md. Running clusters rely on the result: never change it.
   */
  public static Cursor createRestored(UUID clusterId) {
    long offset = Math.floorMod(clusterId.getLeastSignificantBits(), MIN_RESTORED_POSITION);
    return new Cursor(clusterId, new LogPosition(MIN_RESTORED_POSITION + offset), 0);
  }

  /** Returns the cursor of a new cluster's empty log. */
  public static Cursor createInitial(UUID clusterId) {
    return new Cursor(clusterId, LogPosition.ZERO, 0);
  }
}
