# Two failing transactions of one backlog could not both be skipped

**Found by.** Reading `ChangeReceiver` while profiling the tail.

**How it showed.** After `ALTER SUBSCRIPTION ... SKIP` of one transaction, the next failed. After a skip of that one, the first failed again.

**Cause.** A subscription has one `skipLsn`. Both transactions were in one batch, so the second failure rolled back the position after the first.

**Fix.** A batch ends with the skipped transaction.

**Cost.** One more commit for each skip.

**Test.** `SubscriberTest.skipsConsecutiveFailingTransactionsOfABacklog`
