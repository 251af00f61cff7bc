# The way back lost changes of a table without a key after `ADD COLUMN`

**Found by** an independent tester (a model).

**How it showed.** After the documented order, PostgreSQL skipped an update and a deletion. `cutover --back` made it writable, exited with 5 only afterwards,
and dropped the slot.

**Cause.** PostgreSQL's subscriber finds such a row by all its local columns, including one that the stream lacks. The comparison followed the switch.

**Fix.** The comparison precedes the switch, so Turnstile keeps the writes and the stream after a mismatch, and the rows can be repaired. The manual
gives an order in which PostgreSQL skips nothing. PostgreSQL itself still skips such a change.

**Test.** `CutoverSchemaChangeTest.returnKeepsTurnstileWritableUntilAllRowsAreEqual`.
