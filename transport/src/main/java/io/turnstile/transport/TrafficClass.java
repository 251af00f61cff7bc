package io.turnstile.transport;

/** Each class has its own connections, so that one never queues behind another. */
public enum TrafficClass {
  CONTROL,

  /** Between origins and the sequencer. */
  COMMIT,
  /** Batches, in Raft appends and in the tail. */
  LOG,
  BULK,
  /** Between origins and voters, which serve it apart from the thread that acknowledges appends. */
  READ_INDEX
}
