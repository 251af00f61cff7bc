package io.turnstile.server;

import io.turnstile.server.warmup.CodeWarmer;
import java.util.List;

/**
 * The scheduling priority of each kind of thread, relative to the nice value with which the
 * operator started the node. The order holds across processes: every thread of a joiner ranks below
 * the statements of a node that has clients. See journal/thread-priorities.md.
 */
enum ThreadRole {
  /**
   * The whole cluster waits for these threads. A higher priority only shrinks the batches on
   * saturated processors. See journal/slow-host.md.
   */
  COMMIT(-5, -5, 6, "peer-log", "peer-commit", "consensus-log-w"),

  /** The commit threads stand still during a collection. */
  COLLECTOR(-10, -10, 6, "GC Thread", "VM Thread"),

  STATEMENT(5, 5, 8, "sql"),
  COPY(5, 5, 8, "peer-bulk", "copy-"),

  /** Below the priority of statements, compaction falls behind on a saturated node. */
  MAINTENANCE(5, 12, 12, "ForkJoinPool-", "store-f", "store-delete", "shard-", "rocksdb:"),

  /** As {@link #MAINTENANCE}, but no write waits for it within seconds. */
  COMPACTION(5, 12, 12, "rocksdb:low", "rocksdb:bottom"),

  /** Strict reads wait for these threads. */
  APPLY(0, 0, 8, "store"),

  /** Must not wait behind a new replica's statements, which are interpreted until it has run. */
  BASELINE_COMPILER(-5, 5, 8, "C1 Compiler"),

  /** Takes a third of a joiner's processor time, and repays it only under load. */
  OPTIMIZING_COMPILER(5, ThreadRole.IDLE, ThreadRole.IDLE, "C2 Compiler"),

  BACKGROUND(
      12,
      16,
      16,
      "shard-reclaim",
      "store-scrub",
      "sql-backfill",
      "sql-statistics",
      HeapPrefaulter.THREAD_NAME),
  WARM_UP(16, 16, 16, CodeWarmer.THREAD_NAME, CodeWarmer.SCRATCH_THREAD_NAME),
  OTHER(0, 0, 8);

  /** What depends on a node. */
  enum Duty {
    /** It has clients, or votes. */
    ACTIVE,
    /**
     * It has clients, does not vote and has only just begun to serve. Its statements are slowest
     * then, and compete with the work that waited for the end of the copy. See
     * journal/read-convoys.md.
     */
    WARMING,
    /** It has joined, and can relay the log to an active node. */
    STANDBY,
    /** It neither serves nor votes, so only other joiners wait for it. */
    JOINING
  }

  /** Stands for {@code SCHED_IDLE}, whose threads yield at once to any other thread. */
  static final int IDLE = Integer.MAX_VALUE;

  private final int activeIncrement;
  private final int standbyIncrement;
  private final int joiningIncrement;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> namePrefixes;

  ThreadRole(
      int activeIncrement, int standbyIncrement, int joiningIncrement, String... namePrefixes) {
    this.activeIncrement = activeIncrement;
    this.standbyIncrement = standbyIncrement;
    this.joiningIncrement = joiningIncrement;
    this.namePrefixes = List.of(namePrefixes);
  }

  /** The longest prefix decides. Linux truncates {@code threadName} to 15 characters. */
  static ThreadRole findByThreadName(String threadName) {
    ThreadRole match = OTHER;
    int matchLength = 0;
    for (ThreadRole role : values()) {
      for (String prefix : role.namePrefixes) {
        if (prefix.length() > matchLength && threadName.startsWith(prefix)) {
          match = role;
          matchLength = prefix.length();
        }
      }
    }
    return match;
  }

  /** Returns what is added to the process's nice value, or {@link #IDLE}. */
  int getNiceIncrement(Duty duty) {
    return switch (duty) {
      case ACTIVE -> activeIncrement;
      case WARMING -> getWarmingIncrement();
      case STANDBY -> standbyIncrement;
      case JOINING -> joiningIncrement;
    };
  }

  private int getWarmingIncrement() {
    return switch (this) {
      case COMMIT -> -15;
      case APPLY -> -10;
      case STATEMENT -> -5;
      case COMPACTION, OPTIMIZING_COMPILER -> IDLE;
      case COLLECTOR, COPY, MAINTENANCE, BASELINE_COMPILER, BACKGROUND, WARM_UP, OTHER ->
          activeIncrement;
    };
  }
}
