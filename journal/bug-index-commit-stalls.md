# The commit of a large index sometimes stalls (open)

Found by a rerun of an independent tester's (a model's) script, on two nodes of a loaded machine: `BEGIN; CREATE INDEX; COMMIT`, while a client of the other node updates one row.

**How it showed.** With 15,000,000 rows, one `COMMIT` had no answer after 467 s, and the writer waited as long. No node logged a warning. Another run committed 33,700,000 rows in 23 s.
In 72 repetitions with a `DROP INDEX` between them, on 1,000,000 to 10,000,000 rows, two commits took 25 s instead of about 2 s. The writer got the lock meanwhile, and both ended with `40001`.

**Cause.** Not found, and the two symptoms may have different ones. An origin gives up its locks if a worker's task lasts 5 s, so one read is probably unbounded, perhaps over the deleted entries of a stage or index.
A thread dump during such a commit should show it.

**No fix was attempted, and no test shows it,** because the trigger is unknown.
