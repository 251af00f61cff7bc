# A unique `lower(email)` from 0.2.0 admitted `É` and `é`

Found by an independent tester (a model). After an upgrade, such an index admitted two rows whose `lower(email)` was equal, a check
`name = lower(name)` admitted `Émile`, and `ON CONFLICT (lower(email))` got `42P10`.

**Cause.** These expressions were read with `COLLATE "C"`, because their entries have the case mapping of ASCII, but queries use that of Unicode.

**Fix.** The added clause has a spelling of its own, which 0.3.0 has stored too (`UpgradeCollation`).

- A check is read without the clause, as `NOT VALID`.
- A unique index keeps its entries. A write also searches them for the other spellings of its key, one character at a time, and compares the rows
  that it finds. The empty ranges are in its read set, so two concurrent spellings conflict.
- `ON CONFLICT` infers only an index with that spelling.
- A node logs each such object at its first write, with the statement that finds the violating rows. Nothing is deleted.

**Failed attempts.** Binding the target again with `COLLATE "C"` also inferred indexes that were declared with it. Rejected: a rebuild at the upgrade,
which takes hours and fails on stored duplicates.

**Cost.** One index probe for each `k` and `s`, two for each `i`, and one or two for each other cased character outside ASCII. Each probe reads
all shards: on a loaded machine, 2,000 rows with five probes each took 4 s. An index such as
`md5(lower(email))`, or with a case mapping in its predicate, needs a table scan for each new key until it is created again. A row that violates an
upgraded check cannot be updated without correcting it. [A large statement](upgraded-index-fails-large-load.md) avoids most probes and scans.

**Test.** `AsciiCaseUpgradeTest`, which compares an upgraded index with a new one, and `PostgresDifferentialTest.writtenCollationOfAnIndexOrCheckKeepsItsMeaning`.
