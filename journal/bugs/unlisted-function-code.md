# Unlisted functions of PostgreSQL got `42883`

Found by an independent tester (a model), who ran PostgreSQL's regression SQL. `sind(30)` and `int4range(1, 2)` "did not exist", where the
manual promises `0A000`.

**Cause.** Only a pattern of common names was refused as unsupported.

**Fix.** `unsupported-functions.txt` lists the other names in `pg_proc` of PostgreSQL 15, from its `postgres.bki`, without those that take or return
`internal`, `cstring` or `trigger`.

**Cost.** A call of such a name with wrong argument types also gets `0A000`. Rare forms of dates were not examined.

**Test.** The script `unsupported.sql` of `PostgresDifferentialTest`.
