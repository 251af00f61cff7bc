# A `json` column or a narrower key stopped the reverse stream

**Found by** an independent tester (a model).

**How it showed.** The first deletion in a table without a key failed in PostgreSQL with "could not identify an equality operator for type json", and
`cutover --back` timed out. A key that was narrowed in Turnstile stopped the stream too.

**Cause.** PostgreSQL's subscriber needs an equality for each column of such a table, and all columns of its own key.

**Fix.** While PostgreSQL follows, the migration's schema gives such a type a default hash operator class that compares the text. A table whose
identity in Turnstile lacks columns of PostgreSQL's gets `REPLICA IDENTITY FULL`. Refusing was the alternative, but such a table works if it only
gets insertions. A value that PostgreSQL's encoding or constraints reject still stops the stream, and the return then fails without a loss.

**Test.** `CutoverSchemaChangeTest.returnKeepsTurnstileWritableUntilAllRowsAreEqual`.
