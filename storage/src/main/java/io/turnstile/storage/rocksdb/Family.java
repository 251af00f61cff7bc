package io.turnstile.storage.rocksdb;

import java.nio.charset.StandardCharsets;

/**
 * The column families of a shard. Each has its own levels, so the compaction of one rewrites no row
 * of another, and a read visits only the files of its own. The names and the order are part of the
 * format. See journal/column-families.md.
 */
enum Family {
  /** Indexes, narrow tables, the shard's private keys, and every relation until it is moved. */
  DEFAULT("default"),
  /** Tables of wide rows. */
  WIDE("wide"),
  /** Small relations whose entries are overwritten or deleted often, and staged writes. */
  BUSY("busy");

  private final String storedName;

  Family(String storedName) {
    this.storedName = storedName;
  }

  byte[] encodeName() {
    return storedName.getBytes(StandardCharsets.US_ASCII);
  }
}
