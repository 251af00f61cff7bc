# A malformed line of `users` put its verifier in the log

Suspected by an independent tester (a model) from reading, and confirmed by a test.

**Cause.** The errors for an invalid role or name quoted the field. With exchanged fields, or a verifier in quotation marks, that
field is the verifier, which allows guessing the password offline.

**Fix.** `PgUser` omits a field that contains `$` or `:`. The error still names the file and the line.

**Cost.** None.

**Test.** `PgUserTest`.
