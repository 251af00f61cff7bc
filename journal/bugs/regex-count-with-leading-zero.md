# A regular expression misread a count with a leading zero

**Found by.** An independent tester (a model).

**How it showed.** `'12' ~ '^\d{02}$'` was false.

**Cause.** Counts went to RE2 unchanged, which reads one with a leading zero as literal text.

**Fix.** `RegexTranslator` removes the zeros.

**Rejected or failed.** A first version parsed all quantifiers and ranges as PostgreSQL does, errors included, and 1,500 random patterns agreed. But
the manual says that `^*` and `[\w-.]` are accepted, so stored checks with them would have begun to fail writes.

**Cost.** None.

**Test.** The patterns with `{02}` in `functions.sql` of `PostgresDifferentialTest`
