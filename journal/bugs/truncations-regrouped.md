# Two TRUNCATE statements stopped a PostgreSQL subscriber

**Found by** an independent tester (a model).

**How it showed.** `TRUNCATE tickets CASCADE; TRUNCATE orders CASCADE` arrived as `{tickets, orders}` and `{tickets, payments}`. The
subscriber failed on a foreign key at every retry.

**Cause.** The log had no statement boundaries, so the stream joined truncations until a table repeated.

**Fix.** A flag marks the first logged table of each statement. The old grouping remains for the log of cluster version 1, and for truncations that a
subscription applies.

**Tests.** `PublisherTest.sendsEachTruncationAsItsOwnMessage`, `FeedUpgradeTest`.
