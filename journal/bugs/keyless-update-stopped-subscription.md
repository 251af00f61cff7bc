# A large update of a table without a key stopped a subscription for good

**Found by** an independent tester (a model).

**How it showed.** An update of 20,000 of 300,000 rows ended with `54000` after 5 minutes, in every attempt.

**Cause.** Each change scanned the table.

**Fix.** After two scans, a transaction builds a hash index of the table, which spills to a file. Its own writes are kept beside the index
up to a memory limit; a search that needs a discarded one builds the index again. An iterator for each group of equal rows keeps their cost
linear. The first version failed when it spilled, because a background task had no `temp_file_limit`.

**Test.** `SubscriptionStreamTest.appliesLargeChangesOfATableWithoutAKey` and `findsRowsWithoutAKeyAfterEarlierChangesOfTheirTransaction`.
