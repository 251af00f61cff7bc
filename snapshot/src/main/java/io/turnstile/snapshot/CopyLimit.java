package io.turnstile.snapshot;

/** What limits a copy. The names are part of {@code /status}. */
public enum CopyLimit {
  /** No copy is running. */
  NONE,
  /** The network, or the processors that drive it. */
  NETWORK,
  /** The receiver's disk. */
  DISK,

  /** {@code --max-copy-rate}, on the receiver or on a source. */
  MAX_COPY_RATE,
  /** No source of the shards in flight answers. */
  SOURCE_UNAVAILABLE,
  /** The rest of the copy does not fit on the receiver's disk. */
  DISK_SPACE,
  /** The receiver's process may open too few files and sockets. */
  FILE_DESCRIPTORS,
  /** Writing or installing files fails on the receiver. */
  DISK_ERROR
}
