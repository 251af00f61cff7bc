# Another node published the index of a session that had lost its advisory lock

Found by repeating the reproduction of an earlier bug. It pauses a node during `CREATE UNIQUE INDEX` under `pg_advisory_lock`.

**Cause.** Another node continues a build after 10 s, without the session's fence. The lock can be taken after 30 s, so a longer build became valid
while the next holder ran its own migration.

**Fix.** A session with advisory locks stores no `BuildProgress`, so no node continues its build. The index stays invalid until the statement is repeated, which
the migration tools that take such locks do. After a takeover, that repetition got `42P07`.

**Rejected.** Storing the lease's ID in the progress, so that the other node reads the fence. It needs a new format, and helps only builds of under 20 s.

**Test.** `IndexBuildTest.buildUnderAnAdvisoryLockIsNotTakenOverButCanBeRepeated`.
