# A large load failed under a unique `lower(email)` from 0.2.0

Found by an independent tester (a model), as a regression of [the search for other spellings](upsert-after-upgrade.md). A `COPY` or table
rewrite of 150,000 ASCII addresses got `54000` after a minute, and the time grew faster than the row count.

**Cause.** Each key took about nine probes whose ranges end inside a component. No marker can stand for such a range, so staging left all of them in
memory. Each move to a newer snapshot, which staging and the commit need, then repeated all probes so far, on all shards.

**Fix.** After 2,000 searches a statement reads the index once, which is one range that can be staged. It puts the case-folded entries with characters outside
ASCII, and its own later ones, into a Bloom filter of 4 MiB (`UnicodeKeyFilter`). A key that the filter excludes needs only the lookup of its exact spelling.
An index that cannot be searched, such as `md5(lower(email))`, filters all keys of the table after eight scans.

**Failed attempt.** The filter alone left a transaction of 24 statements with 1,000 rows each unable to commit within a minute. After 20,000 probes of a
relation, a transaction now records one read of the whole relation, and no further probes (`Transaction.probeRange`).

**Rejected.** A set of those entries grows with the index instead of the statement. An untracked scan misses a concurrent spelling.

**Cost.** Such a transaction reads the whole index, so it conflicts with every concurrent change of it. The `COPY` takes 14 s; on a loaded machine it took 29 s, and 18 s with a new index.

**Test.** `AsciiCaseUpgradeTest.largeStatementStopsSearchingForSpellings`, `largeStatementRefusesOtherSpellings` and
`StagingTest.manyProbesTakeBoundedMemoryAndStillConflict`.
