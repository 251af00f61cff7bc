# Valid conflict targets and dates got syntax errors

Found by an independent tester (a model). `ON CONFLICT (name text_pattern_ops)` got `42601`, although an index can have that class.
`'J2451187'`, `'1999.008'`, `'tomorrow 10:00'` and the zone `MSK` got `22007`, which says that the data is invalid.

**Cause.** Only `CREATE INDEX` read an operator class, and the date parser had one error for all that it could not read.

**Fix.** A conflict target reads the class with the same code, and as in PostgreSQL infers only an index that has it. A date that fails to parse gets `0A000`
if it resembles a form that PostgreSQL reads, and so does each of PostgreSQL's default abbreviations that is not supported.

**Cost.** The forms are recognized by patterns, so an invalid date in one of them gets `0A000` too, and an unusual order of fields can still get `22007`.

**Not reproduced.** The tester also saw `42P10` for an index on `lower()` from 0.2.0 after a type change.
`AsciiCaseUpgradeTest.upsertInfersAnUpgradedIndexLikeANewOneAfterTypeChanges` tries seven such indexes, and passed without a change.

**Test.** The scripts `modifications.sql` and `unsupported.sql` of `PostgresDifferentialTest`.
