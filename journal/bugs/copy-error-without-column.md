# `COPY` did not name the column of a value that was too long

**Found by.** An independent tester (a model).

**How it showed.** A value beyond `varchar(n)` gave an error with the line only.

**Cause.** The length was checked after the row had been parsed, where no column is current.

**Fix.** After a failed row, `CopyLoader` applies the type modifiers again, one column at a time.

**Cost.** None.

**Test.** `QueryProtocolTest.copyNamesTheColumnOfAValueThatIsTooLong`
