package io.turnstile.transport;

/** Each class has its own connections, so that one never queues behind another. */
public enum TrafficClass {
  CONTROL,

  /** Between origins and the sequencer. */
  COMMIT,
  /** Batches, in Raft appends and in the tail. */
  LOG,
  /** Calls with large messages. */
  BULK,
  /** Between origins and voters, which serve it apart from the thread that acknowledges appends. */
  READ_INDEX,
  /** Every {@link BulkMethod}, and no other. Each connection has a blocking thread at both ends. */
  FILE_TRANSFER,
  /** From followers to origins. It is served on the thread that acknowledges appends. */
  ACKNOWLEDGMENT
}
