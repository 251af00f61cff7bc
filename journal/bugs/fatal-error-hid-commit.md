# A fatal error replaced the reply to a commit

Found by reading the request path for errors that can follow a commit.

**Cause.** Replies stay in the output buffer until Sync or Flush. Before a fatal error, `Connection.close` emptied that buffer, because it can hold unvalidated results.
That also dropped the reply to a `COMMIT` earlier in the pipeline, so the client took the error as the reply to that transaction's first statement.
Termination flushed first. A malformed message (`08P01`) did not, and neither did a TLS record for which the node has no memory: its `53200` means "not committed".
Only the first of these was reproduced; both leave through the same call.

**Fix.** Closing discards only the output of a transaction with unvalidated reads, as an ordinary error does.
Calling `failTransaction` there was rejected: its undo actions reserve memory, and their failure would skip the release of the session.

**Tests.** `ReportedOutcomeTest.fatalErrorFollowsTheReplyToAnEarlierCommit` and `fatalErrorDiscardsUnvalidatedResults`.
