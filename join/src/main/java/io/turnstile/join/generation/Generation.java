package io.turnstile.join.generation;

import io.turnstile.log.ConsensusLog;
import io.turnstile.replication.Tail;
import io.turnstile.storage.Store;

/** A change log, the shards that apply it, and the tail that extends it. */
public record Generation(ConsensusLog changeLog, Store store, Tail tail) {}
