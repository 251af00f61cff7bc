# An upgraded index on `nullif` missed its rows

**Found by** an independent tester (a model), who compared the binders of two releases.

**How it showed.** An index of 0.3.0 on `nullif(time, interval)` returned none of its old rows after the upgrade, and `verify` exited with 5.

**Cause.** 0.3.1 changed that expression's type from `time` to `interval`, as in PostgreSQL, and `ChangedExpressions` did not list the change.

**Fix.** In a catalog entry of 0.3.0 or earlier, a `nullif` whose first argument can be a `time` and whose second can be an `interval` makes
its index stale and its check unvalidated.

**Rejected.** Treating every expression as changed unless it is known to be unchanged would also cover changes that nobody has noticed. But
the mark is derived whenever an old entry is read, so during a rolling upgrade the two releases would disagree about correct indexes, and
correct checks would become `NOT VALID`. The narrow rule affects only indexes that are already wrong.

**Not covered.** An entry that 0.3.1 or 0.4.0 has stored again no longer shows its age. `verify` finds such an index.

**Test.** The `nullif` cases of `ChangedExpressionUpgradeTest`.
