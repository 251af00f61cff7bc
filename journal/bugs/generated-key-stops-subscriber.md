# A generated column in a key stopped a PostgreSQL subscriber

**Found by** an independent tester (a model).

**How it showed.** With the key `(bucket, id)`, where `bucket` is generated from `id`, the first `INSERT` stopped the subscriber at every
retry.

**Cause.** The stream included every generated column of the replica identity, and a PostgreSQL subscriber refuses to receive a column that
it generates.

**Fix.** The stream omits such a column if the rest of the identity determines it.

**Not covered.** A generated column that depends on a column outside the identity is still sent, and still stops that subscriber. PostgreSQL
15 omits it, but the remaining key is then ambiguous, so a consumer that works today would silently merge rows. PostgreSQL 18 refuses
updates and deletions there, which would stop an application at its upgrade.

**Tests.** `PublisherTest.sendsAGeneratedColumnOfTheKeyOnlyIfRowsAreAmbiguousWithoutIt`.
