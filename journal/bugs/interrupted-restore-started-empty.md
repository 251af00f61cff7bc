# An interrupted restore could start as an empty cluster

Found by an independent tester (a model). A signal or a power loss left `--data-dir` half written. If that happened just as `log/` appeared,
`start --bootstrap` began an empty cluster there.

**Cause.** A node recognized an unfinished restore only by a log without an identity, and the first files of a restore are no log yet. The output was
deleted only after an exception, which a signal does not raise.

**Fix.** `restore` durably creates `restore-incomplete` before any other file, and deletes it after all others are durable. A node refuses a directory
that has it. The file also excludes a second restore. On SIGTERM or SIGINT, the restore stops at its next file or batch and empties the directory.

**Cost.** Such a signal delays the exit by up to 60 s. A repeated restore does not delete what a killed one left, since an earlier release, which ignores
the file, may have run there.

**Test.** `RestoreCompletionTest`. The signals were checked with real processes, but have no test in CI.
