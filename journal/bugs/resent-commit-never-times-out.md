# A large commit over a slow link got neither a result nor an error

**Found by.** An independent tester (a model).

**How it showed.** With the links to both followers limited to 800 kbit/s, an `INSERT` of 3 MB caused an election and then had no answer after 110 s. Release 0.3.0 returned `40003` after 37 s.

**Cause.** Packet loss stalled the connection for over 5 s again and again. Each stall ended the session, so the transfer restarted. The timeout of 30 s covered only the wait for one session, and each loss reset it.

**Fix.** An operation counts its lost sessions. From the fourth on, it gets `57P03` if the first was over 30 s ago. This covers reads and lock requests too. A commit that was sent completely is first looked up in the
change log, so the error means that it did not commit.

**Failed attempt.** A count for each operation alone missed repeated elections: a new term refuses the resent commit as stale, and the transaction submits a new operation. That one now inherits the count.

**Result.** With real processes, one run each: `57P03` after 58 s for 3 MB at 800 kbit/s, and after 47 s for 1.2 MB at 400 kbit/s.

**Cost.** An operation that loses four sessions in more than 30 s fails, although a fifth might have served it. That [also hit lock waiters](lock-waiters-fail-after-failovers.md).

**Not changed.** A transfer does not resume in the next session, which would need a protocol change. One that keeps its session has no time limit.

**Tests.** `OverloadTest.commitFailsIfEverySessionEndsDuringItsTransfer`, `unfragmentedCommitFailsIfItsCallTimesOutInEverySession` and `commitFailsIfEveryTermEndsBeforeItIsLogged`.
