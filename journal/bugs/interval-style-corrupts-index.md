# `IntervalStyle` corrupted an index on an interval's text

Found by an independent tester (a model). With a unique index on `name || duration`, a session with `iso_8601` inserted a
duplicate, and its deletion left an entry without a row.

**Cause.** The conversion of an interval to text counted as immutable, but reads the session's style.

**Fix.** It is no longer immutable, so a new index gets `42P17`, as in PostgreSQL, and `SKIP LOCKED` does not share such a
condition between connections. An existing index can have entries in both styles, and stale ones. Queries therefore ignore
it. Writers use the default style, and its uniqueness check searches both styles and compares the rows themselves.

**Cost.** Queries lose such an index. Duplicates that it has admitted remain; docs/upgrade.md has a query for them.

**Test.** `IntervalTextIndexTest`.
