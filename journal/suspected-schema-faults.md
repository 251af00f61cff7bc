# Suspected faults in cascades and schema changes

Independent testers (models) had reported these as leads. Each ran on three nodes on one shared machine.

| Suspicion | Method | Result |
|---|---|---|
| A self-referencing cascade stores an orphan | About 19,000 random transactions, each followed by a search for orphans | None. The [order of checks](bugs/cascade-and-check-order.md) differs from PostgreSQL's. |
| A large cascading delete is slower than in 0.3.0, or superlinear | One run of both releases side by side: delete 80,000, 160,000, 320,000 and 640,000 parents with two indexed children each | 2.7, 12.6, 29.6 and 68.6 s; 0.3.0 took 2.5, 11.9, 32.5 and 69.1 s. In both, the time for a row more than doubles after the first size, and then grows slowly. One parent with 640,000 children took 19 s against 17 s; chains and trees of 160,000 rows took 3 to 4 s in both. |
| DDL gets `40001` or `40P01` beside unrelated DDL | Nine to twelve sessions change their own objects: 34 kinds of statement, in autocommit, in blocks and in multi-statement queries; rewrites of up to 400,000 rows; blocks that create 400 tables | No error in over 16,000 statements. 0.3.0 gave hundreds of `40001` in the first of these loads, which was [fixed earlier](bugs/unrelated-schema-change-conflicts.md). |
