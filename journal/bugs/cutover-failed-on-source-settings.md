# A cutover failed on the source's timeouts, encoding or truncations

**Found by** an independent tester (a model).

**How it showed.** `idle_session_timeout` or `transaction_timeout` ended its sessions. In LATIN1, `jsonb` with non-ASCII keys gave a false exit code 5. A table that
was truncated often never compared.

**Cause.** The sessions kept those two timeouts. PostgreSQL orders the keys of `jsonb` by their length in its own encoding. A truncation after the snapshot
failed the whole comparison.

**Fix.** The sessions clear both timeouts, the comparison sorts the keys again for another encoding than UTF-8, and a truncated table is compared in the pause.

**Test.** `CutoverSchemaChangeTest.movesADatabaseWithOtherDefaults` and `movesATableThatIsTruncatedDuringTheComparison`.
