# A retry after `DEALLOCATE ALL` got `26000`

**Found by.** An independent tester (a model).

**How it showed.** `EXECUTE p; DEALLOCATE ALL` in one query string failed whenever its commit met a conflict.

**Cause.** The retry restored the protocol's prepared statements, but not those of SQL `PREPARE`.

**Fix.** `NamedStatements` keeps removed statements until the transaction can no longer be retried, and a restart restores them. `DEALLOCATE name` no
longer prevents the retry either.

**Rejected or failed.** Preventing the retry gives `40001` where the manual promises none. Releasing the memory at once lets the restoration fail with
`53200`.

**Cost.** None.

**Test.** `RetryTest.retryRestoresOnlyTheStatementsThatItsTransactionDeallocated`
