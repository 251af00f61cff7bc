package io.turnstile.sql.activity;

import java.util.List;

/** The sessions of all nodes, as one session can see and signal them. */
public interface ClusterSessions {
  int getOwnProcessId();

  /** Asks every node. It warns the client of each node that does not answer, and omits that one. */
  ClusterActivity collectActivity();

  /**
   * Returns false, with a warning, if there is no such session. Fails if the user may not signal
   * it, or if its node does not answer.
   */
  boolean signalSession(int processId, Signal.Kind kind);

  /** Terminates a session, and returns whether it has ended within {@code timeoutMillis}. */
  boolean terminateAndWait(int processId, long timeoutMillis);

  /** Returns the totals of all nodes, with a warning for each that does not answer. */
  List<StatementTotals> collectStatements();

  /**
   * Resets the totals of all nodes, with such warnings. Fails unless the user is an administrator.
   */
  void resetStatements();

  /** Returns the totals of this node. */
  StatementStatistics.DatabaseTotals getDatabaseTotals();

  /** Returns the number of this node's sessions. */
  int getLocalSessionCount();
}
