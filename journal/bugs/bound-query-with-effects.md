# A bound query with effects saw later writes

**Found by.** An independent tester (a model) saw it once with `set_config`; reading found the other forms.

**How it showed.** Bind, `SAVEPOINT`, `INSERT`, Execute with a row limit, and `ROLLBACK TO`: the next Execute returned the undone row.

**Cause.** A write [starts only the bound queries without effects](portal-sees-later-write.md). One with `set_config`, an advisory lock, `nextval`, `setval` or
`FOR UPDATE` ran at its first Execute on all writes so far, and buffered its rows.

**Fix.** The first write after the Bind gives such a query a `WriteBoundary`, and it runs with the later writes hidden. Sequence functions still use the present counter.
As in PostgreSQL, `FOR UPDATE` skips a row that the transaction has changed since the Bind.

**Cost.** Until its Execute, the portal holds a savepoint, which keeps the earlier buffered writes in memory.

**Test.** `PortalTest.boundQueryWithEffectsSeesNoLaterWrite`, `boundLockingQuerySkipsRowsThatItsTransactionChangedLater` and `boundNextvalFollowsALaterSetval`
