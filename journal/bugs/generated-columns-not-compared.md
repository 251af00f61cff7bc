# A cutover called different generated values equal

**Found by** an independent tester (a model).

**How it showed.** With the locale C, a stored `lower(email)` had another value in Turnstile, and the command printed that all rows are equal.

**Cause.** The comparison read the publication's columns, which omit the generated ones.

**Fix.** It reads every column of the writing side's catalog.

**Test.** `CutoverSchemaChangeTest.comparesGeneratedColumns`.
