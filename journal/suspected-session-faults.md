# Suspected faults of sessions

Independent testers (models) had seen each of these once, or read it in the code.

| Suspicion | Method | Result |
|---|---|---|
| Read-only blocks get `40001` | Eight clients on three nodes read two rows in blocks, with and without `READ ONLY`, beside eight writers of those rows | No error in 2,400 blocks. [One cause](bugs/reader-fails-after-loss.md) was fixed earlier. |
| psycopg's `executemany(returning=True)` is not retried | The same load | Reproduced, and [fixed for the rows that it changes](bugs/flushed-pipeline-conflicts.md) |
| A `users` line with swapped fields logs its verifier | Reading `PgUser` | [Fixed earlier](bugs/verifier-in-log.md) |
| A large transaction starves if each retry uses another connection | Eight attempts with a new `ClientHistory` each, beside a writer of a row that it changes | Reproduced, and open. The losses are counted for each connection, and nothing identifies a retry on another. Counting them for a node would let one client's losses lock tables for all. `StarvationTest.loadStillStarvesIfEachAttemptUsesAnotherConnection` is expected to fail. |
| An abandoned advisory request gets its error after 54 s | Not run | Unconfirmed. The [handling of failed requests](bugs/failed-request-abandoned-advisory-locks.md) has been replaced since. |
| Many origins' commits exhaust a small sequencer's heap | Reading; not run | Unconfirmed. Only each origin's own budget bounds them, as [node-memory.md](node-memory.md) says. |
