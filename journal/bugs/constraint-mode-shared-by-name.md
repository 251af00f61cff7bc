# A new foreign key inherited the `SET CONSTRAINTS` mode of another

Found by an independent tester (a model), also in 0.3.0. After `SET CONSTRAINTS k DEFERRED`, a key `k` that the block added later was deferred too.

**Cause.** A transaction kept the modes by name alone.

**Fix.** It keeps them by table and name. A rename moves them, and a new key starts without one.

**Cost.** None.

**Test.** `mode_key` in `foreign-keys.sql` of `PostgresDifferentialTest`.
