# Truncating the commit mark halted the node

Found by an independent tester (a model).

After the `.commit` file of a running only voter was truncated, its next commit ended the process with 7.

**Cause.** The file was memory-mapped, and a store beyond its end raises `SIGBUS`.

**Fix.** Each mark is an ordinary write of the whole record, which also restores a truncated file. A file whose write fails is deleted, so
that its earlier position does not stay valid. Catching the JVM's `InternalError` was rejected, because compiled code throws it later.

**Cost.** With one or two voters, two system calls for each batch and file, in place of one store.

**Test.** `CommitMarkFileTest.writesAgainAfterATruncation`.
